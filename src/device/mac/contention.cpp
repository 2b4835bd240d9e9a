#include "device/mac/contention.h"

namespace meshtime {
namespace {

constexpr Nanos kLowRestOnOneChannel = 8;  // Times its own air. Each frame there holds up a dozen devices.
constexpr int kCalmPermille = 550;

}  // namespace

bool Contention::is_crowded() const { return crowding_permille_ > kCalmPermille; }

Uptime Contention::earliest(Priority priority) const {
  return std::max({listens_until_, quiet_until_, is_low(priority) ? low_rests_until_ : quiet_until_,
                   priority >= gives_way_to_ ? gives_way_until_ : quiet_until_});
}

// With no cells to pace them, many devices' shares could add up to more than the channel.
void Contention::rest_after(Uptime at, Nanos length, bool among_sleepers) {
  if (!among_sleepers) length += length * std::max(crowding_permille_ - kCalmPermille / 4, 0) / 100;
  const Nanos rest = length * (context_.hopping.shared() ? kLowRestOnOneChannel : 0);
  low_rests_until_ = std::max(low_rests_until_, at) + length + rest;
}

// Those that wait for the same exchange must not all start as it ends.
void Contention::keep_quiet(Uptime until) {
  if (until > quiet_until_) quiet_until_ = until + random_.below(1 + context_.pace.answer_time * 4);
}

void Contention::give_way(Uptime until, Priority priority) {
  gives_way_until_ = until;
  gives_way_to_ = priority;
}

// It tries again at once on calm air. Failures in a row, a crowd and a low class each make it leave out
// cells.
void Contention::back_off(const Station& station, Nanos gap, Outbox& outbox, Uptime now) {
  const int crowd = std::max(crowding_permille_ - kCalmPermille, 0) / 125;
  const int cells = gap < context_.pace.cell_gap ? std::min(2 + station.failures + crowd, 8)
                                                 : std::min(1 + station.failures / 3 + crowd / 2, 3);
  const Nanos skipped = random_.below(cells) * gap;
  // It cannot be reached while it sends, so in a crowd it spends longer listening.
  listens_until_ = now + random_.below(2 * crowd + 1) * context_.hopping.cell_gap(true);
  if (context_.hopping.shared()) make_way(station, context_.longest_exchange(), now);
  for (Outbound& each : outbox.all()) {
    const std::int64_t more =
        is_low(each.priority) ? random_.below(std::min(1 << std::min(station.failures, 4), 16) + crowd) : 0;
    if (each.to == station.device)
      each.ready = std::max(each.ready, now + skipped + more * context_.pace.cell_gap);
  }
}

void Contention::make_way(const Station& station, Nanos exchange, Uptime now) {
  const std::int64_t crowd = std::max(
      crowding_permille_ - (context_.needs_cell(station) ? kCalmPermille - 150 : kCalmPermille / 2), 0);
  listens_until_ = now + random_.below(1 + exchange * crowd * 40 / 1000);
}

}  // namespace meshtime
