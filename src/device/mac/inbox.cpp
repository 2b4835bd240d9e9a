#include "device/mac/inbox.h"

#include <utility>

namespace meshtime {
namespace {

// A battery device gives one neighbour a fifth of its time, and much more than that for a while.
constexpr std::int64_t kShare = 5;
constexpr std::int64_t kStrangersShare = 20;
constexpr Nanos kCredit = 60 * kSecond;
constexpr Nanos kIgnored = kCredit + 2 * kSecond;  // One that takes no notice of refusals gets no answers.

constexpr std::size_t kBytesForEachClass = 2048;

std::size_t held_bytes(NeighbourTable& table, Uptime now) {
  std::size_t held = 0;
  for (Station& station : table.all()) {
    for (Inbound& inbound : station.inbound) {
      if (inbound.expires.due(now)) inbound = {};
      held += inbound.bytes.size();
    }
  }
  return held;
}

}  // namespace

Nanos Inbox::charge(const PieceFrame& piece, Station& sender, Uptime now) {
  if (!on_battery_) return 0;
  const bool proven = sender.proven(2 * context_.pace.silence, now);
  Uptime& paid_at = proven ? sender.paid_at : strangers_paid_at_;
  const Nanos cost = context_.exchange_time(piece.bytes.size()) * (proven ? kShare : kStrangersShare);
  paid_at = std::min(std::max(paid_at, now) + cost, now + kIgnored + kSecond);
  return paid_at - now;
}

Inbox::Taken Inbox::take(const PieceFrame& piece, Station& sender, NeighbourTable& table, bool pressed,
                         Uptime now) {
  const Nanos ahead = charge(piece, sender, now);
  if (ahead > kIgnored) return {};
  Inbound& inbound = sender.inbound.at(piece.to ? static_cast<std::size_t>(piece.priority) : kPriorities);
  if (inbound.serial != piece.serial) inbound = {};
  const std::size_t held = held_bytes(table, now) + piece.bytes.size();
  if (held > kMaxHeldBytes || inbound.bytes.size() + piece.bytes.size() > kMaxMessageBytes) inbound = {};
  // Lower classes are the first to be refused.
  const auto rank = static_cast<std::size_t>(piece.priority);
  const bool low = is_low(piece.priority) && piece.to;
  const Nanos since_low = now - low_burst_at_;
  if (low && (!pressed || since_low > context_.pace.period / 2))
    low_burst_at_ = pressed ? now : now - context_.pace.period / 4;
  const bool waits = low && pressed && now - low_burst_at_ > context_.pace.period / 8 && !inbound.whole;
  const bool refused = waits || (inbound.held == 0 && (refusing_.at(rank) ||
                                                       ahead > kCredit - static_cast<Nanos>(rank) * kSecond ||
                                                       held > (kPriorities + 1 - rank) * kBytesForEachClass));

  Taken taken{.stays_on = piece.more && !refused};
  if (!refused && !inbound.whole && piece.index == inbound.held && !piece.only_asks()) {
    inbound.bytes.insert(inbound.bytes.end(), piece.bytes.begin(), piece.bytes.end());
    ++inbound.held;
    inbound.whole = piece.last;
    if (piece.last) taken.message = std::exchange(inbound.bytes, {});
  }
  inbound.serial = piece.serial;
  inbound.expires = now + context_.pace.silence;
  if (piece.to)
    taken.answer = {context_.device, piece.from, piece.priority, piece.serial, inbound.held, refused};
  return taken;
}

}  // namespace meshtime
