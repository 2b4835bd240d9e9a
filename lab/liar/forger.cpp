#include "lab/liar/forger.h"

#include <algorithm>

#include "device/bounds/windows.h"
#include "device/wire/line_change.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kDatumsKept = 4;

Bytes encoded(const Line& line, MeshTime born) {
  Writer out;
  write(out, line, born);
  return out.take();
}

Bytes encoded(const VoteBatch& batch, MeshTime born) {
  Writer out;
  write(out, batch, born, kMaxMessageBytes);
  return out.take();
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
    ruler = {{ruler.bounds.earliest + by, ruler.bounds.latest + by},
             ruler.origin + (by >> kOriginShift),
             {},
             ruler.gain};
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

bool Forger::on_parcel(Parcel& parcel) {
  std::optional<VoteBatch> batch = votes_in(parcel.kind, parcel.body);
  if (!batch) return true;
  const std::span<const DeviceId> voters = roster().voters();
  for (Vote& vote : batch->votes) {
    if (vote.seat >= voters.size() || voters[vote.seat] != self().device) continue;
    edit_own_vote(vote);
    vote.signature = roster().scheme().sign(setup_.identity.key, signed_bytes(vote, *datum()));
  }
  edit_batch(*batch);
  if (batch->votes.empty()) return false;
  parcel.body = encoded(*batch, datum()->charter.born);
  return true;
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

std::optional<VoteBatch> Forger::votes_in(MessageKind kind, ByteView body) const {
  return kind == MessageKind::votes && datum() != nullptr ? decode_votes(body, *datum()) : std::nullopt;
}

void Forger::send(const VoteBatch& batch, std::optional<DeviceId> to) {
  if (!batch.votes.empty()) send(MessageKind::votes, encoded(batch, datum()->charter.born), to);
}

void Forger::send(MessageKind kind, ByteView body, std::optional<DeviceId> to) {
  parcels().push_back({kind, Priority::groups, to, {body.begin(), body.end()}});
}

std::optional<DeviceId> Forger::any_neighbour() {
  const std::vector<DeviceId>& near = setup_.neighbours;
  return near.empty() ? std::nullopt : std::optional(near[random_.next() % near.size()]);
}

}  // namespace meshtime::lab
