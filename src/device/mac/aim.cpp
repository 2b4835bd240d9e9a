#include "device/mac/aim.h"

namespace meshtime {

Nanos Aim::cell_gap(const Station& station, Uptime at) const {
  // One that has stopped answering may have gone back to sleep.
  return context_.hopping.cell_gap(at < station.alert_until ||
                                   (!station.sleeps && station.failures < kFailuresToDoubt));
}

// What worked last time; else what its beacons suggest; else each likely value in turn.
Nanos Aim::guess_delay(const Station& station) const {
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

Chance Aim::next_cell(const Station& station, Uptime from, Nanos length) const {
  Trend clock = station.rhythm.uptime();
  clock.x -= guess_delay(station);
  const Nanos gap = cell_gap(station, from);
  const Nanos phase = context_.hopping.cell_phase(station.device);
  const Uptime first{next_phase(clock, phase, gap, from.ns)};
  Uptime cell = first;
  while (cell < first + context_.pace.period &&
         (schedule_.next_free(cell, length, true) != cell || !schedule_.is_free_at(station, cell, length)))
    cell = {next_phase(clock, phase, gap, cell.ns + gap / 2)};
  if (cell >= first + context_.pace.period) cell = first;
  return {cell, context_.hopping.cell_channel(station.device, clock.at(cell.ns)),
          cell == first ? Waiting::cell : Waiting::beacons};
}

Chance Aim::next_cell_for_all(Uptime from, Nanos length, bool has_body) const {
  const Hopping& hopping = context_.hopping;
  Uptime at{hopping.next_cell_for_all(context_.device, from.ns)};
  for (int skipped = 0; skipped < 3 && schedule_.next_free(at, length, has_body) != at; ++skipped)
    at = {hopping.next_cell_for_all(context_.device, at.ns + 1)};
  return {at, hopping.cell_channel(context_.device, at.ns), Waiting::announcement};
}

}  // namespace meshtime
