#include "device/roster/census.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/base/codec.h"
#include "device/roster/rules.h"

namespace meshtime {
namespace {

// The first byte of a message. The spreader's is 1.
constexpr std::uint8_t kCall = 2;
constexpr std::uint8_t kAnswer = 3;
constexpr std::uint8_t kSummary = 4;

constexpr std::size_t kFilterBytes = 64;
constexpr int kCallSendings = 4;
constexpr int kEnoughHeard = 2;    ///< Copies from neighbours, after which a device's own would add little.
constexpr int kMostSendings = 10;  ///< Of one answer. Summaries are not signed, so anybody can ask for more.
constexpr int kCalmSummaries = 5;
// Spans, in gaps between frames.
constexpr Nanos kRelayGaps = 2;
constexpr Nanos kSummaryGaps = 4;
constexpr Nanos kPatienceInGaps = 120;  ///< For the call and an answer to cross forty hops each.
constexpr Nanos kLongestInGaps = 3000;
constexpr Nanos kWaitForEachHalving = 2 * kSecond;
constexpr Nanos kWaitForUpdate = kSecond / 2;

// A number that ends in this mark is for one group, whose tag comes before it. Release 0.7 relays no other
// form of call, and takes these for a census of all.
constexpr std::uint16_t kOneGroupMark = 0x6E5A;

std::uint32_t ending_for(const GroupId& group) {
  return static_cast<std::uint32_t>(mix(group.high ^ group.low) << 16U) | kOneGroupMark;
}

bool is_of_one_group(std::uint64_t number) { return static_cast<std::uint16_t>(number) == kOneGroupMark; }

/// The least time between two of a device's frames: about 1% of the air.
Nanos frame_gap(const Roster& roster) {
  return std::max(50 * kMillisecond, 80 * roster.rules().ratings.air_time(80));
}

/// How long a device waits before it answers, if about `rank` devices have lower tickets.
Nanos turn_of(std::uint64_t rank) {
  return static_cast<Nanos>(std::bit_width(rank / 16)) * kWaitForEachHalving;
}

/// An answer's place in a summary's filter. Two that share it under one salt will not under the next.
std::size_t bit_of(DeviceId device, std::uint16_t salt) {
  return mix(std::uint64_t{salt} << 32U | device) % (8 * kFilterBytes);
}

Bytes signed_part(const PublicKey& authority, ByteView body) {
  Writer out;
  out.raw(bytes_of("MTRC"));
  out.raw(authority);
  out.raw(body);
  return out.take();
}

Bytes with_signature(Writer body, const PublicKey& authority, const KeyPair& key, const Scheme& scheme) {
  body.raw(scheme.sign(key, signed_part(authority, body.view())));
  return body.take();
}

struct Parsed {
  std::uint8_t kind = 0;
  std::uint64_t number = 0;
  DeviceId device = 0;
  std::vector<DeviceId> named;
  Bytes signed_bytes;
  Signature signature{};
};

/// Its kind is 0 if it is malformed.
Parsed parse(ByteView body, const Roster& roster) {
  Reader in(body);
  Parsed parsed{.kind = in.byte(), .number = in.word<std::uint64_t>()};
  if (parsed.kind == kAnswer) parsed.device = in.word<DeviceId>();
  while (parsed.kind == kCall && in.ok() && in.rest().size() > sizeof(Signature) &&
         parsed.named.size() < kMaxVoters)
    parsed.named.push_back(static_cast<DeviceId>(in.varint(kMaxDevices)));
  parsed.signature = in.array<sizeof(Signature)>();
  if (!in.done()) return {};
  parsed.signed_bytes = signed_part(roster.authority(), body.first(body.size() - sizeof(Signature)));
  return parsed;
}

}  // namespace

std::uint64_t census_number(std::uint64_t last, const std::optional<GroupId>& group) {
  return ((last >> 32U) + 1) << 32U | (group ? ending_for(*group) : 0);
}

Bytes census_call(const KeyPair& signer, std::uint64_t number, const Roster& roster,
                  std::span<const DeviceId> named) {
  Writer body;
  body.byte(kCall);
  body.word(number);
  for (const DeviceId device : named) body.varint(device);
  return with_signature(std::move(body), roster.authority(), signer, roster.scheme());
}

std::optional<DeviceId> census_answerer(ByteView answer, std::uint64_t number, const Roster& roster) {
  const Parsed parsed = parse(answer, roster);
  const bool good = parsed.kind == kAnswer && parsed.number == number &&
                    (can_vote(roster, parsed.device) || has_a_vote(roster, parsed.device)) &&
                    roster.verify(parsed.device, parsed.signed_bytes, parsed.signature);
  return good ? std::optional(parsed.device) : std::nullopt;
}

bool Census::is_asked_after(DeviceId device, const Roster& roster) const {
  return is_voter(roster, device) || std::ranges::find(named_, device) != named_.end();
}

template <class Make>
void Census::keep(DeviceId device, const Roster& roster, Uptime now, Make make) {
  if (!can_vote(roster, device) && !has_a_vote(roster, device)) return;
  const Digest ticket = ticket_of(roster.authority(), device, roster.scheme());
  const auto place =
      std::find_if(items_.begin() + 1, items_.end(), [&](const Item& item) { return item.ticket >= ticket; });
  if (place != items_.end() && place->device == device) return;
  const auto beyond_draw = static_cast<std::ptrdiff_t>(1 + kMaxVoters) +
                           std::count_if(items_.begin() + 1, items_.end(),
                                         [&](const Item& item) { return !can_vote(roster, item.device); });
  if (!is_asked_after(device, roster) && place - items_.begin() >= beyond_draw) return;
  std::optional<Bytes> answer = make();
  if (!answer) return;
  items_.insert(
      place, {std::move(*answer), device, ticket, 0, 0, now + random_.below(kRelayGaps * frame_gap(roster))});
  if (std::ssize(items_) > beyond_draw) {
    items_.erase(std::remove_if(items_.begin() + beyond_draw, items_.end(),
                                [&](const Item& item) { return !is_asked_after(item.device, roster); }),
                 items_.end());
  }
  summarize_soon(roster, now);
  last_news_ = std::max(last_news_, now);
}

bool Census::on_message(ByteView body, const Roster& roster, Uptime now, bool from_outsider) {
  // A neighbour that runs 0.7 answers whatever its group, and passes on all that it hears.
  if (from_outsider && is_of_one_group(number_) && Reader(body).byte() != kCall) return false;
  for (Item& item : items_) {
    if (!std::equal(body.begin(), body.end(), item.bytes.begin(), item.bytes.end())) continue;
    if (item.bytes.front() == kAnswer && item.due != Uptime::never() && ++item.heard >= kEnoughHeard)
      item.due = Uptime::never();
    return false;
  }
  const Parsed parsed = parse(body, roster);
  const bool is_new = parsed.number > number_ || signer_ != roster.signer();
  if (parsed.kind == kCall && (is_new || now >= remind_at_) &&
      roster.scheme().verify(roster.signer(), parsed.signed_bytes, parsed.signature)) {
    if (is_new) named_ = parsed.named;
    is_new ? on_call(body, parsed.number, roster, now) : remind(roster, now);
    return is_new;
  }
  if (!takes_part_ || now >= ends_) return false;
  if (parsed.kind == kAnswer && parsed.number == number_) {
    keep(parsed.device, roster, now, [&]() -> std::optional<Bytes> {
      if (!census_answerer(body, number_, roster)) return std::nullopt;
      return Bytes(body.begin(), body.end());
    });
  }
  on_summary(body, roster, now);
  return false;
}

void Census::on_call(ByteView body, std::uint64_t number, const Roster& roster, Uptime now) {
  number_ = number;
  signer_ = roster.signer();
  items_ = {{.bytes = {body.begin(), body.end()}}};
  summary_at_ = Uptime::never();
  last_news_ = now + turn_of(roster.size());
  ends_ = last_news_ + kLongestInGaps * frame_gap(roster);
  take_part(roster, now);
}

void Census::take_part(const Roster& roster, Uptime now) {
  const auto is_called = [&](const GroupId& group) {
    return ending_for(group) == static_cast<std::uint32_t>(number_);
  };
  takes_part_ = !is_of_one_group(number_) || (group_ && (is_called(*group_) || is_called(parent_)));
  if (!takes_part_) {
    answer_at_ = now < ends_ ? now + kSecond : Uptime::never();
    return;
  }
  items_.front().due = now + random_.below(frame_gap(roster));
  const Digest ticket = ticket_of(roster.authority(), device_, roster.scheme());
  const std::uint64_t rank = std::uint64_t{Reader(ticket).word<std::uint32_t>()} * roster.size() >> 32U;
  // The call goes ahead alone, so that nothing gets in its way.
  answer_at_ = now + kCallSendings * frame_gap(roster) +
               (is_asked_after(device_, roster) ? 0 : turn_of(rank)) + random_.below(kSecond);
}

// The caller's device may have restarted, and would take silence for death. Anybody can replay a call, so
// this is rationed.
void Census::remind(const Roster& roster, Uptime now) {
  Item& call = items_.front();
  call.sent = 0;
  call.due = std::min(call.due, now + random_.below(frame_gap(roster)));
  remind_at_ = now + kPatienceInGaps * frame_gap(roster);
}

void Census::on_neighbour_behind(const Roster& roster, Uptime now) {
  if (!takes_part_ || now >= ends_) return;
  Item& call = items_.front();
  call.sent = 0;
  call.due = std::min(call.due, now + kWaitForUpdate + frame_gap(roster));
  last_news_ = std::max(last_news_, now + turn_of(roster.size()));
}

Bytes Census::summary(std::uint16_t salt) const {
  std::array<std::uint8_t, kFilterBytes> filter{};
  for (std::size_t i = 1; i < items_.size(); ++i) {
    const std::size_t bit = bit_of(items_[i].device, salt);
    filter.at(bit / 8) |= static_cast<std::uint8_t>(1U << (bit % 8));
  }
  Writer out;
  out.byte(kSummary);
  out.word(number_);
  out.word(salt);
  out.raw(filter);
  return out.take();
}

void Census::on_summary(ByteView body, const Roster& roster, Uptime now) {
  Reader in(body);
  if (in.byte() != kSummary || in.word<std::uint64_t>() != number_) return;
  const auto salt = in.word<std::uint16_t>();
  const ByteView filter = in.raw(kFilterBytes);
  if (!in.done()) return;
  if (const Bytes own = summary(salt); std::equal(own.begin(), own.end(), body.begin())) {
    agreeing_ = std::min(agreeing_ + 1, kEnoughHeard);
    return;
  }
  summarize_soon(roster, now);
  for (std::size_t i = 1; i < items_.size(); ++i) {
    Item& item = items_[i];
    const std::size_t bit = bit_of(item.device, salt);
    const bool lacked = (filter[bit / 8] & (1U << (bit % 8))) == 0;
    if (!lacked || item.due != Uptime::never() || item.sent >= kMostSendings) continue;
    item.heard = 1;
    item.due = now + random_.below(kRelayGaps * frame_gap(roster));
  }
}

void Census::summarize_soon(const Roster& roster, Uptime now) {
  const Nanos span = kSummaryGaps * frame_gap(roster);
  calm_summaries_ = agreeing_ = 0;
  summary_at_ = std::min(summary_at_, now + span + random_.below(span));
}

std::optional<Bytes> Census::next_message(const Roster& roster, Uptime now) {
  const Nanos gap = frame_gap(roster);
  if (now >= summary_at_) {
    const Nanos span = kSummaryGaps * gap << ++calm_summaries_;
    summary_at_ = calm_summaries_ < kCalmSummaries ? now + span + random_.below(span) : Uptime::never();
    if (std::exchange(agreeing_, 0) < kEnoughHeard)
      return summary(static_cast<std::uint16_t>(random_.next()));
  }
  const auto next =
      std::find_if(items_.begin(), items_.end(), [&](const Item& item) { return item.due <= now; });
  if (next == items_.end()) return std::nullopt;
  const bool again = ++next->sent < kCallSendings && next == items_.begin();
  next->due = again ? now + gap : Uptime::never();
  return next->bytes;
}

void Census::on_timer(const Credentials& own, bool is_able, Uptime now, std::vector<Message>& out) {
  const Roster& roster = *own.roster;
  if (now >= answer_at_ && !takes_part_) take_part(roster, now);
  if (now >= answer_at_) {
    answer_at_ = Uptime::never();
    summarize_soon(roster, now);
    keep(device_, roster, now, [&]() -> std::optional<Bytes> {
      if (!is_able) return std::nullopt;
      Writer body;
      body.byte(kAnswer);
      body.word(number_);
      body.word(device_);
      return with_signature(std::move(body), roster.authority(), own.key, roster.scheme());
    });
  }
  if (now < quiet_until_) return;
  if (std::optional<Bytes> message = next_message(roster, now)) {
    out.push_back({MessageKind::roster, std::move(*message)});
    quiet_until_ = now + frame_gap(roster) / 2 + random_.below(frame_gap(roster));
  }
}

Uptime Census::next_timer() const {
  Uptime due = summary_at_;
  for (const Item& item : items_) due = std::min(due, item.due);
  return std::min(answer_at_, std::max(due, quiet_until_));
}

CensusReport Census::report(const Roster& roster, Uptime now) const {
  CensusReport report{.number = number_};
  for (std::size_t i = 1; i < items_.size(); ++i) report.answers.push_back(items_[i].bytes);
  const Nanos patience = kSecond + kPatienceInGaps * frame_gap(roster);
  report.finished = report.answers.size() == roster.size() || now - last_news_ > patience;
  return report;
}

}  // namespace meshtime
