// Promise 4: a stamp gets beyond a fall in time, and its device says so while it has not.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/check/capacity.h"
#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// What a device's crystal and its rounding may take from an age.
constexpr Nanos kAgeTolerance = kSecond;

/// No queue explains a wait as long as this, if nothing happens meanwhile.
constexpr Nanos kStuckAfter = 3 * kClearAfter;

bool changes_in(const Index& index, Nanos from, Nanos to) {
  const auto has_an_edge = [&](const auto& spell) {
    return (spell.from_ns > from && spell.from_ns <= to) || (spell.to_ns > from && spell.to_ns <= to);
  };
  return to > index.end_ns() || std::ranges::any_of(index.outcome().events, has_an_edge) ||
         std::ranges::any_of(index.outcome().faults, has_an_edge);
}

/// More devices than one fall takes all hear just the same others, so no link shows which lie far apart.
std::set<Device> in_rooms(const Setup& setup) {
  std::set<Device> found;
  std::map<std::set<Device>, int> alike;
  for (Device device = 0; device < setup.sites.size(); ++device) {
    const std::vector<Device>& heard = setup.sites[device].neighbours;
    if (std::ssize(heard) < kFallDevices) continue;
    std::set circle(heard.begin(), heard.end());
    circle.insert(device);
    if (++alike[circle] > kFallDevices) found.merge(circle);
  }
  return found;
}

}  // namespace

std::uint64_t check_deadlines(const Index& index, Violations& found) {
  std::uint64_t excused = 0;
  std::optional<Load> load;
  const std::set<Device> rooms = in_rooms(index.setup());
  for (const StampRow& stamp : index.outcome().stamps) {
    if (stamp.seen.faulty || !stamp.way_out_ns) continue;
    const Device device = stamp.seen.device;
    const Nanos from = *stamp.way_out_ns;
    const auto takes_over = [&](Nanos allowed) {
      return !stamp.clear_ns || *stamp.clear_ns > from + allowed;
    };
    if (!takes_over(kClearAfter)) continue;
    if (!load) load.emplace(index);
    if (!load->within_capacity(device, from, from + kClearAfter)) {
      ++excused;
      continue;
    }
    const std::string when =
        stamp.clear_ns ? fmt::format("only at {:.1f} s", index.seconds(*stamp.clear_ns)) : "never";
    const std::string detail =
        fmt::format("{} of {:.1f} s had a way out from {:.1f} s, and got clear {}", stamp.id,
                    index.seconds(stamp.seen.true_ns), index.seconds(from), when);
    found.add(kNotClear, {from + kClearAfter, device, detail});
    // The way is known to have lasted only for the first minute.
    if (takes_over(kStuckAfter) && !rooms.contains(device) &&
        !changes_in(index, from + kClearAfter - 1, from + kStuckAfter) &&
        load->within_capacity(device, from, from + kStuckAfter))
      found.add(kStuck, {from + kStuckAfter, device, detail});
  }
  return excused;
}

void check_exposure_is_said(const Index& index, Violations& found) {
  for (const auto& [true_ns, device, oldest_ns, said_ns] : index.outcome().exposures) {
    if (said_ns + kAgeTolerance >= std::min(oldest_ns, kClearAfter) ||
        index.exempt(device, true_ns - oldest_ns, true_ns))
      continue;
    found.add(kExposureUnsaid, {true_ns, device,
                                fmt::format("a stamp had been exposed for {:.1f} s, and it said {:.1f} s",
                                            in_seconds(oldest_ns), in_seconds(said_ns))});
  }
}

}  // namespace meshtime::check
