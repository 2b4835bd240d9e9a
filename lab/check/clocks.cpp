#include <fmt/format.h>

#include <algorithm>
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

/// Whether, between the two instants, the device lost all that its disk knew of an era that it joined then.
bool forgot(const Index& index, Device device, Nanos joined, Nanos from, Nanos to) {
  return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
    const Nanos age = std::llround(value_of(event, "disk_age_s") * 1e9);
    return loses_disks(event) && chose(event, device) && from <= event.from_ns && event.from_ns <= to &&
           (event.detail != "old" || event.from_ns - age < joined);
  });
}

/// Whether the device had given a time in that era, and by `at` had not lost the disk that says so.
bool remembers(const Index& index, Device device, EraId era, Nanos at) {
  const Observation* first = nullptr;
  const Observation* last = nullptr;
  for (const Observation* seen : index.track(device, index.setup().start_ns, at)) {
    if (seen->answer.era != era || !seen->answer.time) continue;
    if (first == nullptr) first = seen;
    last = seen;
  }
  return last != nullptr && !forgot(index, device, first->true_ns, last->true_ns, at);
}

/// Promise 3's one exception: the disk and every neighbour that knew the device's last era were lost
/// together. A neighbour that was off, cut off or faulty all through the device's new start cannot be told
/// from a lost one.
bool nothing_knew(const Index& index, const Observation& last, const Observation& seen) {
  const EraId era = last.answer.era;
  if (seen.answer.era == era || remembers(index, seen.device, era, seen.true_ns)) return false;
  const Site& site = index.setup().sites[seen.device];
  for (const Round& round : index.rounds(last.true_ns, seen.true_ns + 1)) {
    const auto own = std::ranges::find(round.sound, seen.device, &Observation::device);
    if (own == round.sound.end() || (*own)->answer.boot == last.answer.boot) continue;
    for (const Observation* other : round.sound) {
      const bool near = site.vehicle || std::ranges::count(site.neighbours, other->device) > 0;
      if (near && other != *own && other->component == (*own)->component &&
          remembers(index, other->device, era, round.true_ns))
        return false;
    }
  }
  return true;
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
      if (time < last_time && !nothing_knew(index, *last, *seen)) {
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
