#include "lab/liar/forger.h"

#include <algorithm>

#include "device/bounds/windows.h"
#include "device/wire/beacon_reader.h"
#include "device/wire/envelope.h"
#include "device/wire/line_change.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kDatumsKept = 4;

Bytes encoded(const Line& line, MeshTime born) {
  Writer out;
  write(out, line, born);
  return out.take();
}

std::optional<VoteBatch> batch_in(Reassembler& parts, ByteView frame, Counter now, const Datum* datum) {
  if (datum == nullptr || frame_kind(frame) != MessageKind::votes) return std::nullopt;
  const auto message = parts.add(frame, now);
  return message ? decode_votes(message->body, *datum) : std::nullopt;
}

}  // namespace

void shift(Beacon& beacon, Nanos by) {
  by = std::max(by, -beacon.claim.at);
  beacon.claim.at += by;
  for (auto& sent : beacon.sent) {
    if (sent) *sent += by;
  }
  for (Echo& echo : beacon.echoes) echo.received += by;
  for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
    ruler = {{ruler.bounds.earliest + by, ruler.bounds.latest + by}, ruler.origin + (by >> kOriginShift)};
  });
}

void sharpen(Beacon& beacon, bool upper_end) {
  for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
    const Nanos point = upper_end ? ruler.bounds.latest : ruler.bounds.middle();
    ruler.bounds = {point, point};
  });
}

int address_half(Beacon& beacon, std::span<const DeviceId> neighbours) {
  const auto half = static_cast<std::ptrdiff_t>(beacon.sequence % 2);
  std::erase_if(beacon.echoes, [&](const Echo& echo) {
    return (std::ranges::find(neighbours, echo.device) - neighbours.begin()) % 2 != half;
  });
  return half == 0 ? 1 : -1;
}

void Forger::on_beacon(Beacon& beacon, const Datum* followed, Counter now) {
  now_ = now;
  if (followed != nullptr) {
    std::erase_if(datums_, [&](const Datum& held) { return held.group == followed->group; });
    datums_.push_back(*followed);
    if (datums_.size() > kDatumsKept) datums_.pop_front();
  }
  if (std::optional<News> news = decode_news(beacon.payload)) {
    edit_news(*news, beacon.claim);
    for (Telling& telling : news->tellings) edit_lines(telling, beacon.claim);
    beacon.payload = encode(*news);
  }
  edit_beacon(beacon);
}

void Forger::edit_lines(Telling& telling, const Claim& claim) {
  const auto& told = telling.topic == LinesOf::followed ? claim.followed : claim.former;
  const auto known = std::ranges::find(datums_, told ? told->group : 0, &Datum::group);
  if (!telling.charter && known == datums_.end()) return;
  const Charter& charter = telling.charter ? *telling.charter : known->charter;
  const auto lines = lines_of(telling, nullptr, charter.born);
  for (std::size_t m = 0; m < charter.members.size(); ++m) {
    // A line that is told as a change from the last is the one that the device holds.
    auto told_line = lines[m];
    if (!told_line && !telling.lines[m].empty() && !telling.charter) told_line = known->lines[m];
    if (!told_line) continue;
    Line& line = *told_line;
    charter.members[m] == self() ? edit_own_line(line) : edit_relayed_line(line);
    telling.lines[m] = encoded(line, charter.born);
  }
}

void Forger::on_outgoing(OutgoingFrame frame, Counter now) {
  now_ = now;
  if (frame.kind != MessageKind::votes) return Liar::on_outgoing(std::move(frame), now);
  std::optional<VoteBatch> batch = batch_in(votes_said_, frame.bytes, now, datum());
  if (!batch) return;
  const std::span<const DeviceId> voters = roster().voters();
  for (Vote& vote : batch->votes) {
    if (vote.seat >= voters.size() || voters[vote.seat] != self().device) continue;
    edit_own_vote(vote);
    vote.signature = roster().scheme().sign(setup_.identity.key, signed_bytes(vote, *datum()));
  }
  edit_batch(*batch);
  send(std::move(*batch));
}

std::optional<MeshTime> Forger::group_time(const Claim& claim) const {
  const Datum* held = datum();
  if (held == nullptr || !claim.followed || claim.followed->group != held->group) return std::nullopt;
  for (std::size_t m = 0; m < held->size(); ++m) {
    const auto& line = held->lines[m];
    const auto& ruler = claim.followed->rulers[m];
    if (!line || !ruler) continue;
    const Nanos step = ruler->bounds.middle() - line->counter;
    return line->knee + step +
           step / kMicrosecond * (step < 0 ? line->slope_before_ppb : line->slope_ppb) / 1'000'000;
  }
  return std::nullopt;
}

std::optional<Telling> Forger::invitation(const Claim& claim) {
  const std::optional<MeshTime> time = group_time(claim);
  if (!time) return std::nullopt;
  Charter charter = datum()->charter;
  if (!charter.index_of(self())) charter.members[random_.next() % charter.members.size()] = self();
  std::ranges::sort(charter.members, {}, &Member::device);
  charter.born = {(time->ns / kSecond - 1) * kSecond};
  charter.parent = datum()->group;
  charter.generation = random_.below(4) == 0 ? 0 : charter.generation + 1;
  charter.reach = static_cast<std::uint8_t>(std::max<std::int64_t>(charter.reach - random_.below(4), 0));
  return invitation(charter, *time, claim.at);
}

Telling Forger::invitation(const Charter& charter, MeshTime time, Nanos at) const {
  // The last serial, so that the honest code's first line replaces it.
  const Line line{.serial = 15,
                  .knee = charter.born,
                  .counter = at - (time - charter.born),
                  .after = kSegment,
                  .unanchored_until = charter.born,
                  .pedigree = Pedigree::kept,
                  .on_truth = true,
                  .quorate = true,
                  .reach = charter.reach};
  Telling telling{LinesOf::chartered, charter};
  telling.lines.at(charter.index_of(self()).value_or(0)) = encoded(line, charter.born);
  return telling;
}

std::optional<std::size_t> Forger::own_place() const {
  return datum() != nullptr ? datum()->charter.index_of(self()) : std::nullopt;
}

void Forger::tell_own_line(News& news) const {
  if (const auto own = own_place()) tell_line(news, *own);
}

void Forger::tell_line(News& news, std::size_t member) const {
  const std::optional<Line>& line = datum()->lines[member];
  if (!line) return;
  auto telling = std::ranges::find(news.tellings, LinesOf::followed, &Telling::topic);
  if (telling == news.tellings.end() && news.tellings.size() == kMostTellings) return;
  if (telling == news.tellings.end()) telling = news.tellings.insert(telling, {LinesOf::followed});
  telling->lines[member] = encoded(*line, datum()->charter.born);
}

std::optional<VoteBatch> Forger::votes_in(ByteView frame, Counter arrived) {
  return batch_in(votes_heard_, frame, arrived, datum());
}

std::optional<DeviceId> Forger::sender_of(ByteView frame, Counter arrived) {
  const auto message =
      frame_kind(frame) == MessageKind::beacon ? beacons_heard_.add(frame, arrived) : std::nullopt;
  if (!message) return std::nullopt;
  const auto outline =
      outline_of(open_envelope(message->body).own, self().device, Pace(roster().rules()).format);
  return outline ? std::optional(outline->device) : std::nullopt;
}

void Forger::send(VoteBatch batch) {
  const auto room = static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes) - 1;
  while (!batch.votes.empty()) {
    Writer body;
    const auto written = static_cast<std::ptrdiff_t>(write(body, batch, datum()->charter.born, room));
    batch.votes.erase(batch.votes.begin(), batch.votes.begin() + written);
    send(MessageKind::votes, body.view());
  }
}

void Forger::send(MessageKind kind, ByteView body) {
  const auto most = static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes);
  for (Bytes& frame : split_message(kind, body, most)) frames().push_back({{std::move(frame), kind}});
}

}  // namespace meshtime::lab
