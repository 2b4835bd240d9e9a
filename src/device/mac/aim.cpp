#include "device/mac/aim.h"

#include "common/base/random.h"

namespace meshtime {

// Senders that aim at one cell cannot sense each other, so each draws one cell from every run of so many. A
// wait would not do: all that end during the beacons would meet in the next free cell.
Uptime Aim::next_drawn(Uptime from, Nanos step, double one_in) const {
  constexpr std::int64_t kParts = 16;  // Of a step.
  const auto length = static_cast<std::int64_t>(std::max(one_in, 1.0) * kParts);
  const std::int64_t first = from.ns / step;
  for (std::int64_t run = first * kParts / length;; ++run) {
    const std::uint64_t lot = mix(static_cast<std::uint64_t>(run) << 20U ^ context_.device);
    const auto drawn =
        (run * length + static_cast<std::int64_t>(lot % static_cast<std::uint64_t>(length))) / kParts;
    if (drawn >= first) return std::max(from, Uptime{drawn * step});
  }
}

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

// A first call, and one in every few, is at the start: the gateway's own roster may not yet say that it is
// one.
Nanos Aim::place_in_cell(const Station& station) const {
  const int tries = station.failures + station.drops;
  if (!station.gateway || station.sleeps || tries % kFailuresToDoubt == 0) return 0;
  const auto lot = mix(static_cast<std::uint64_t>(station.failing_since.ns + tries) << 20U ^ context_.device);
  return static_cast<Nanos>(lot % static_cast<std::uint64_t>(context_.width_of_gateways_cell() + 1));
}

Chance Aim::next_cell(const Station& station, Uptime from, Nanos length, double window) const {
  Trend clock = station.rhythm.uptime();
  clock.x += place_in_cell(station) - guess_delay(station);
  const Nanos gap = cell_gap(station, from);
  const Nanos phase = context_.hopping.cell_phase(station.device);
  const Uptime first{next_phase(clock, phase, gap, from.ns)};
  Uptime cell = first;
  const auto channel = [&] { return context_.hopping.cell_channel(station.device, clock.at(cell.ns)); };
  const auto is_free = [&] {
    return schedule_.is_free(cell, length, channel()) && schedule_.is_free_at(station, cell, length);
  };
  for (;; cell = cell + gap / 2) {
    cell = {next_phase(clock, phase, gap, cell.ns - gap / 4)};
    const Uptime drawn = next_drawn(cell, gap, window);
    if (drawn != cell) cell = {next_phase(clock, phase, gap, drawn.ns)};
    if (cell >= first + context_.pace.period) break;
    if (is_free())
      return {std::max(cell, first), channel(), cell <= first ? Waiting::cell : Waiting::beacons};
  }
  return {.waits_for = Waiting::beacons};
}

Chance Aim::next_moment(Uptime from, Nanos length, double window, bool minds_beacons) const {
  const Nanos step = std::max(length, kMillisecond);
  for (Uptime at = from; at < from + 2 * context_.pace.period; at = at + step - remainder_of(at.ns, step)) {
    if (minds_beacons) at = schedule_.next_free(at, length, true);
    if (at == Uptime::never()) break;
    if (next_drawn(at, step, window) == at) return {at, 0, Waiting::beacons};
  }
  return {.waits_for = Waiting::beacons};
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
