#include <fmt/format.h>

#include <cmath>
#include <cstdlib>

#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

constexpr double kMostPpb = 500'000;
/// Two times are each rounded to a whole nanosecond.
constexpr Nanos kRounding = 2;

void check_rate(const Breach& breach, const Observation& seen, Nanos advance, Nanos span, Nanos slack,
                Violations& found) {
  if (std::abs(advance - span) <= std::abs(span) / 2'000 + slack) return;
  found.add(breach,
            {seen.true_ns, seen.device,
             fmt::format("gained {:.3f} us in {:.6f} s", in_micros(advance - span), in_seconds(span))});
}

void check_track(const Index& index, Device device, Violations& found) {
  const Observation* last = nullptr;
  Nanos last_time = 0;
  for (const Observation* seen : index.track(device)) {
    const Answer& answer = seen->answer;
    if (seen->faulty || !answer.time) continue;
    const Nanos time = answer.time->ns;
    if (answer.interval && (time < answer.interval->earliest.ns || time > answer.interval->latest.ns)) {
      found.add(kTimeOutside, {seen->true_ns, device,
                               fmt::format("{:.3f} us after the earliest, in an interval {:.3f} us wide",
                                           in_micros(time - answer.interval->earliest.ns),
                                           in_micros(answer.interval->width()))});
    }
    if (last != nullptr) {
      const bool same_boot = last->answer.boot == answer.boot;
      if (time < last_time) {
        found.add(kBackward,
                  {seen->true_ns, device,
                   fmt::format("by {:.3f} us since {:.6f} s{}", in_micros(last_time - time),
                               index.seconds(last->true_ns), same_boot ? "" : ", across a restart")});
      } else if (same_boot && !index.exempt(device, last->true_ns, seen->true_ns)) {
        check_rate(kRateTrue, *seen, time - last_time, seen->true_ns - last->true_ns,
                   index.setup().tick_ns + index.setup().tick_ns / 1'000 + kRounding, found);
        check_rate(kRateCounter, *seen, time - last_time, answer.counter.ns - last->answer.counter.ns,
                   kRounding, found);
      }
    }
    last = seen;
    last_time = time;
  }
}

}  // namespace

void check_clocks(const Index& index, Violations& found) {
  for (Device device = 0; device < index.setup().sites.size(); ++device) check_track(index, device, found);
  for (const auto& [device, change] : index.outcome().rates.furthest) {
    for (const auto& [breach, ppb] :
         {std::pair{kRateTrue, change.against_true_ppb}, {kRateCounter, change.against_counter_ppb}}) {
      if (std::abs(ppb) > kMostPpb) {
        found.add(breach, {change.true_ns, device, fmt::format("took a rate of {:+.3f} ppm", ppb / 1e3)});
      }
    }
  }
}

}  // namespace meshtime::check
