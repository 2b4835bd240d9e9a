#include "device/mac/inbox.h"

#include <utility>

namespace meshtime {
namespace {

// A battery device gives one neighbour a fifth of its time, and much more than that for a while.
constexpr std::int64_t kShare = 5;
constexpr std::int64_t kShareForNews =
    25;  // Only records and rosters come in bulk. The rest costs more work.
constexpr std::int64_t kStrangersShare = 20;
constexpr Nanos kCredit = 60 * kSecond;
constexpr Nanos kIgnored = kCredit + 2 * kSecond;  // One that takes no notice of refusals gets no answers.

constexpr std::size_t kBytesForEachClass = 2048;

bool is_proven(const Station& station, const Pace& pace, Uptime now) {
  return station.proven(2 * pace.silence, now);
}

/// The unfinished messages of one sender. Anybody can make strangers up, so they all count as one.
struct Unfinished {
  std::size_t bytes = 0;
  Inbound* longest = nullptr;
};

std::vector<Unfinished> unfinished(NeighbourTable& table, const Pace& pace, Uptime now) {
  std::vector<Unfinished> all(1);
  for (Station& station : table.all()) {
    Unfinished* sender = is_proven(station, pace, now) ? nullptr : &all.front();
    for (Inbound& inbound : station.inbound) {
      if (inbound.size() == 0) continue;
      if (sender == nullptr) sender = &all.emplace_back();
      sender->bytes += inbound.size();
      if (sender->longest == nullptr || inbound.size() > sender->longest->size()) sender->longest = &inbound;
    }
  }
  return all;
}

void drop_expired(NeighbourTable& table, Uptime now) {
  for (Station& station : table.all()) {
    for (Inbound& inbound : station.inbound) {
      if (inbound.expires.due(now)) inbound = {};
    }
  }
}

void shed_excess(NeighbourTable& table, const Pace& pace, Uptime now) {
  for (;;) {
    const std::vector<Unfinished> all = unfinished(table, pace, now);
    std::size_t held = 0;
    for (const Unfinished& each : all) held += each.bytes;
    if (held <= Inbox::kMaxHeldBytes) return;
    *std::ranges::max_element(all, {}, &Unfinished::bytes)->longest = {};
  }
}

bool is_wanted(const PieceFrame& piece, const Inbound& inbound) {
  return !inbound.whole && !piece.only_asks() && piece.index >= inbound.held &&
         piece.index <= inbound.held + (piece.to ? kPiecesAhead : 0) &&
         std::ranges::count(inbound.ahead, piece.index, &Inbound::Piece::index) == 0;
}

void add(const PieceFrame& piece, Inbound& inbound) {
  inbound.ahead.push_back({piece.index, piece.last, {piece.bytes.begin(), piece.bytes.end()}});
  while (!inbound.whole) {
    const auto next = std::ranges::find(inbound.ahead, inbound.held, &Inbound::Piece::index);
    if (next == inbound.ahead.end()) return;
    inbound.bytes.insert(inbound.bytes.end(), next->bytes.begin(), next->bytes.end());
    inbound.whole = next->last;
    ++inbound.held;
    inbound.ahead.erase(next);
  }
  inbound.ahead = std::vector<Inbound::Piece>();
}

std::uint16_t mask_ahead(const Inbound& inbound) {
  unsigned mask = 0;
  for (const Inbound::Piece& piece : inbound.ahead) mask |= 1U << (piece.index - inbound.held - 1);
  return static_cast<std::uint16_t>(mask);
}

}  // namespace

Nanos Inbox::charge(const PieceFrame& piece, Station& sender, Uptime now) {
  if (!on_battery_) return 0;
  const bool proven = is_proven(sender, context_.pace, now);
  Uptime& paid_at = proven ? sender.paid_at : strangers_paid_at_;
  const bool in_bulk = piece.kind == MessageKind::record || piece.kind == MessageKind::roster;
  const std::size_t size = piece.bytes.size();
  const bool in_train =
      piece.goes_on && in_bulk && 2 * std::ssize(piece.bytes) > context_.ratings.max_frame_bytes;
  const Nanos cost = (in_train ? context_.ratings.floor(size) : context_.exchange_time(size)) *
                     std::max(in_bulk ? kShare : kShareForNews, proven ? 0 : kStrangersShare);
  paid_at = std::min(std::max(paid_at, now) + cost, now + kIgnored + kSecond);
  return paid_at - now;
}

// Lower classes are the first to wait. One sender counts for too little to hold up even those, and several
// hold them up for only a round.
bool Inbox::waits_for_room(const PieceFrame& piece, Inbound& inbound, NeighbourTable& table,
                           Uptime now) const {
  // Nobody would send a message for all again.
  if (piece.last || !piece.to) return false;
  std::size_t held = 0;
  for (const Unfinished& each : unfinished(table, context_.pace, now))
    held += std::min(each.bytes, kBytesForEachClass);
  if (held < (kPriorities + 1 - static_cast<std::size_t>(piece.priority)) * kBytesForEachClass) return false;
  if (!inbound.waits_since) inbound.waits_since = now;
  return now - *inbound.waits_since < context_.pace.period;
}

Inbox::Taken Inbox::take(const PieceFrame& piece, Station& sender, NeighbourTable& table, Uptime now) {
  const Nanos ahead = charge(piece, sender, now);
  if (ahead > kIgnored) return {};
  Inbound& inbound = sender.inbound.at(piece.to ? static_cast<std::size_t>(piece.priority) : kPriorities);
  if (piece.bytes.size() > kMaxMessageBytes) return {};
  drop_expired(table, now);
  const bool too_long =
      is_wanted(piece, inbound) && inbound.bytes.size() + piece.bytes.size() > kMaxMessageBytes;
  if (inbound.serial != piece.serial || too_long) inbound = {};
  const auto rank = static_cast<std::size_t>(piece.priority);
  const bool refused =
      inbound.held == 0 && inbound.ahead.empty() &&
      (ahead > kCredit - static_cast<Nanos>(rank) * kSecond || waits_for_room(piece, inbound, table, now));

  Taken taken{.welcome = !refused};
  if (!refused && is_wanted(piece, inbound)) {
    add(piece, inbound);
    if (inbound.bytes.size() > kMaxMessageBytes) inbound = {};
    if (inbound.whole) taken.message = std::exchange(inbound.bytes, {});
    shed_excess(table, context_.pace, now);
  }
  inbound.serial = piece.serial;
  // Its sender may have a long rest to take before it goes on.
  inbound.expires = now + (inbound.whole ? 1 : 2) * context_.pace.silence;
  if (piece.to)
    taken.answer = {.from = context_.device,
                    .to = piece.from,
                    .priority = piece.priority,
                    .serial = piece.serial,
                    .held = inbound.held,
                    .refused = refused,
                    .ahead = mask_ahead(inbound),
                    .mine = context_.mine};
  return taken;
}

}  // namespace meshtime
