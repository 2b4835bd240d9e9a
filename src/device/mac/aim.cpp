#include "device/mac/aim.h"

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr int kMostSpread = 3;  // Cells.
constexpr int kMostSpreadOnOneChannel = 8;
constexpr int kMostAlertSpread = 4;

// Senders that aim at one cell cannot sense each other. So after failures each uses only one cell in so
// many, drawn by lot. A wait would not do: all that end during the beacons would meet in the next free cell.
std::int64_t spread(const Station& station, bool alert, bool crowded, bool meek) {
  const int failures = station.failures + station.drops / 2;
  return alert ? std::min(1 + failures + (crowded ? 1 : 0), kMostAlertSpread)
               : std::min(1 + failures / 2, meek ? kMostSpreadOnOneChannel : kMostSpread);
}

}  // namespace

Nanos Aim::cell_gap(const Station& station, Uptime at) const {
  // One that is neither heard nor answers may have gone back to sleep.
  const bool is_known = station.failures < kFailuresToDoubt ||
                        at - std::max(station.heard, station.answered) < 2 * context_.pace.period;
  return context_.hopping.cell_gap(at < station.alert_until || (!station.sleeps && is_known));
}

// What worked last time; else what its beacons suggest; else each likely value in turn.
Nanos Aim::guess_delay(const Station& station) const {
  // A slow link's delay is mostly all one way, or else alike both ways.
  constexpr std::array<Nanos, 5> kHalves{0, 2, 0, 2, 1};
  if (station.most_delay > kUsualDelay && (!station.delay || station.failures >= 2 * kFailuresToDoubt))
    return station.most_delay * kHalves.at(static_cast<std::size_t>(station.failures) % kHalves.size()) / 2;
  if (station.failures < (station.delay ? 2 * kFailuresToDoubt : kFailuresToDoubt / 2))
    return station.delay.value_or(0);
  const Nanos lag = station.rhythm.lag(context_.rounds, context_.pace);
  const bool lags = table_.in_step(station) && lag > kUsualDelay / 4;
  switch (station.failures % 4) {
    case 1:
      return lags ? lag : 0;
    case 3:
      return (station.failures / 4 % 3 + 1) * kUsualDelay / 3;
    default:
      return station.delay.value_or(0);
  }
}

Chance Aim::next_cell(const Station& station, Uptime from, Nanos length, bool crowded) const {
  Trend clock = station.rhythm.uptime();
  clock.x -= guess_delay(station);
  const Nanos gap = cell_gap(station, from);
  const Nanos phase = context_.hopping.cell_phase(station.device);
  const Uptime first{next_phase(clock, phase, gap, from.ns)};
  Uptime cell = first;
  const auto channel = [&] { return context_.hopping.cell_channel(station.device, clock.at(cell.ns)); };
  const std::int64_t one_in =
      spread(station, gap < context_.pace.cell_gap, crowded, context_.must_not_insist());
  const auto is_drawn = [&] {
    const auto number = static_cast<std::uint64_t>(divide_down(clock.at(cell.ns) - phase + gap / 2, gap));
    return mix(number << 20U ^ context_.device) % static_cast<std::uint64_t>(one_in) == 0;
  };
  while (cell < first + context_.pace.period && (!is_drawn() || !schedule_.is_free(cell, length, channel()) ||
                                                 !schedule_.is_free_at(station, cell, length)))
    cell = {next_phase(clock, phase, gap, cell.ns + gap / 2)};
  if (cell >= first + context_.pace.period) cell = first;
  return {cell, channel(), cell == first ? Waiting::cell : Waiting::beacons};
}

Chance Aim::next_cell_for_all(Uptime from, Nanos length, bool has_body) const {
  const Hopping& hopping = context_.hopping;
  Uptime at{hopping.next_cell_for_all(context_.device, from.ns)};
  for (int skipped = 0; skipped < (context_.packed > 0 ? 2 * Hopping::kRoundsInCycle : 3) &&
                        schedule_.next_free(at, length, has_body && hopping.shared()) != at;
       ++skipped)
    at = {hopping.next_cell_for_all(context_.device, at.ns + 1)};
  return {at, hopping.cell_channel(context_.device, at.ns), Waiting::announcement};
}

}  // namespace meshtime
