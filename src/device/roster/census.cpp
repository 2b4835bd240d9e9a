#include "device/roster/census.h"

#include <algorithm>
#include <bit>

#include "common/base/codec.h"
#include "device/roster/rules.h"

namespace meshtime {
namespace {

// The first byte of a message. The spreader's is 1.
constexpr std::uint8_t kCall = 2;
constexpr std::uint8_t kAnswer = 3;

/// An item is sent once, and then again until it has been heard this often or sent this often.
constexpr int kEnough = 3;
constexpr Nanos kRetryAfter = kSecond;
constexpr Nanos kWaitForEachHalving = 2 * kSecond;

/// The least time between two of a device's frames: about 1% of the air.
Nanos frame_gap(const Roster& roster) {
  return std::max(50 * kMillisecond, 80 * roster.rules().ratings.air_time(80));
}

/// How long a device waits before it answers, if about `rank` devices have lower tickets.
Nanos turn_of(std::uint64_t rank) {
  return static_cast<Nanos>(std::bit_width(rank / 16)) * kWaitForEachHalving;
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
  Bytes signed_bytes;
  Signature signature{};
};

/// Its kind is 0 if it is malformed.
Parsed parse(ByteView body, const Roster& roster) {
  Reader in(body);
  Parsed parsed{.kind = in.byte(), .number = in.word<std::uint64_t>()};
  if (parsed.kind == kAnswer) parsed.device = in.word<DeviceId>();
  parsed.signature = in.array<sizeof(Signature)>();
  if (!in.done()) return {};
  parsed.signed_bytes = signed_part(roster.authority(), body.first(body.size() - sizeof(Signature)));
  return parsed;
}

}  // namespace

Bytes census_call(const KeyPair& authority, std::uint64_t number, const Scheme& scheme) {
  Writer body;
  body.byte(kCall);
  body.word(number);
  return with_signature(std::move(body), authority.public_key, authority, scheme);
}

std::optional<DeviceId> census_answerer(ByteView answer, std::uint64_t number, const Roster& roster) {
  const Parsed parsed = parse(answer, roster);
  const bool good = parsed.kind == kAnswer && parsed.number == number && can_vote(roster, parsed.device) &&
                    roster.verify(parsed.device, parsed.signed_bytes, parsed.signature);
  return good ? std::optional(parsed.device) : std::nullopt;
}

template <class Make>
void Census::keep(DeviceId device, const Roster& roster, Counter now, Make make) {
  if (!can_vote(roster, device)) return;
  const Digest ticket = ticket_of(roster.authority(), device, roster.scheme());
  const auto place =
      std::find_if(items_.begin() + 1, items_.end(), [&](const Item& item) { return item.ticket >= ticket; });
  const auto beyond_draw = static_cast<std::ptrdiff_t>(1 + kMaxVoters);
  if (place != items_.end() && place->device == device) return;
  if (!is_voter(roster, device) && place - items_.begin() >= beyond_draw) return;
  std::optional<Bytes> answer = make();
  if (!answer) return;
  items_.insert(place, {std::move(*answer), device, ticket, 1, 0, now + random_.below(frame_gap(roster))});
  if (std::ssize(items_) > beyond_draw) {
    items_.erase(std::remove_if(items_.begin() + beyond_draw, items_.end(),
                                [&](const Item& item) { return !is_voter(roster, item.device); }),
                 items_.end());
  }
  last_news_ = std::max(last_news_, now);
}

bool Census::on_message(ByteView body, const Roster& roster, Counter now) {
  for (Item& item : items_) {
    if (!std::equal(body.begin(), body.end(), item.bytes.begin(), item.bytes.end())) continue;
    item.heard = std::min(item.heard + 1, kEnough);
    return false;
  }
  const Parsed parsed = parse(body, roster);
  if (parsed.kind == kAnswer && parsed.number == number_ && !items_.empty()) {
    keep(parsed.device, roster, now, [&]() -> std::optional<Bytes> {
      if (!census_answerer(body, number_, roster)) return std::nullopt;
      return Bytes(body.begin(), body.end());
    });
  }
  if (parsed.kind != kCall || parsed.number <= number_ ||
      !roster.scheme().verify(roster.authority(), parsed.signed_bytes, parsed.signature)) {
    return false;
  }
  number_ = parsed.number;
  items_ = {{.bytes = {body.begin(), body.end()}, .heard = 1, .due = now + random_.below(frame_gap(roster))}};
  const Digest ticket = ticket_of(roster.authority(), device_, roster.scheme());
  const std::uint64_t rank = std::uint64_t{Reader(ticket).word<std::uint32_t>()} * roster.size() >> 32U;
  answer_at_ = now + (is_voter(roster, device_) ? 0 : turn_of(rank)) + random_.below(kSecond);
  last_news_ = now + turn_of(roster.size());
  return true;
}

bool Census::wants_sending(const Item& item) {
  return item.sent == 0 || (item.sent < kEnough && item.heard < kEnough);
}

void Census::on_timer(const Credentials& own, Counter now, std::vector<Message>& out) {
  const Roster& roster = *own.roster;
  if (now >= answer_at_) {
    answer_at_ = Counter::never();
    keep(device_, roster, now, [&] {
      Writer body;
      body.byte(kAnswer);
      body.word(number_);
      body.word(device_);
      return std::optional(with_signature(std::move(body), roster.authority(), own.key, roster.scheme()));
    });
  }
  const auto next = std::find_if(items_.begin(), items_.end(),
                                 [&](const Item& item) { return wants_sending(item) && item.due <= now; });
  if (now < quiet_until_ || next == items_.end()) return;
  out.push_back({MessageKind::roster, next->bytes});
  const Nanos gap = frame_gap(roster);
  ++next->sent;
  next->due = now + kRetryAfter + 4 * gap;
  quiet_until_ = now + gap / 2 + random_.below(gap);
}

Counter Census::next_timer() const {
  Counter due = answer_at_;
  for (const Item& item : items_) {
    if (wants_sending(item)) due = std::min(due, std::max(item.due, quiet_until_));
  }
  return due;
}

CensusReport Census::report(const Roster& roster, Counter now) const {
  CensusReport report{.number = number_};
  for (std::size_t i = 1; i < items_.size(); ++i) report.answers.push_back(items_[i].bytes);
  // Time for the call and an answer to cross forty hops each.
  const Nanos patience = 3 * kSecond + 80 * frame_gap(roster);
  report.finished = report.answers.size() == roster.size() || now - last_news_ > patience;
  return report;
}

}  // namespace meshtime
