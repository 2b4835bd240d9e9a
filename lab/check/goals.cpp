#include "lab/check/goals.h"

#include <algorithm>
#include <cmath>

#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

/// A stamp asked this long before its device, or the run, stopped may have been caught by the stop.
constexpr Nanos kInFlight = 2 * kSecond;

/// Stamps of sound devices that were not issued, though nothing stopped the device or its disk.
double unexcused_refusals(const Index& index) {
  std::multimap<Device, const Event*> stops;
  for (const Event& event : index.outcome().events) {
    if (event.action != "kill" && event.action != "pause" && event.action != "disk_full") continue;
    for (const Device device : event.devices) stops.emplace(device, &event);
  }
  double count = 0;
  for (const StampRow& stamp : index.outcome().stamps) {
    const Nanos asked = stamp.seen.true_ns;
    if (stamp.issued_ns || stamp.seen.faulty || asked < index.settled_ns()) continue;
    if (asked >= index.end_ns() - kInFlight) continue;
    const auto [first, last] = stops.equal_range(stamp.seen.device);
    count += std::none_of(first, last, [&](const auto& stop) {
      return stop.second->from_ns - kInFlight <= asked && asked <= stop.second->to_ns.value_or(asked);
    });
  }
  return count;
}

void add_run_goals(const Index& index, const Figures& figures, Goals& goals) {
  const auto add = [&](const char* figure, const char* unit, double value, double most,
                       double least = -kInfinity) {
    goals.push_back({"whole run", figure, unit, value, most, least});
  };
  const Setup& setup = index.setup();
  const std::vector<Event>& events = index.outcome().events;
  const bool undisturbed = std::none_of(events.begin(), events.end(), disturbs);
  // Tightness is owed only where the radio allows it.
  const bool reachable = !(figures.at("limit_p99_us") > kTightUs);
  const bool everyday = undisturbed && index.outcome().faults.empty();
  const bool trusting = setup.tolerated_faults == 0;

  add("time frames of a device", "/s", figures.at("time_frames_per_s"), 2);
  add("time bytes of a device", "/s", figures.at("time_bytes_per_s"), 600);
  add("private memory of a process", "MB", figures.at("private_memory_max_mb"), 8);
  add("CPU of the median process", "%", figures.at("cpu_p50_percent"), 0.15);
  if (figures.at("stamps_asked") > 0)
    add("stamps not issued by a working device", "", unexcused_refusals(index), 0);
  if (everyday) {
    add("stamps issued with 3 copies", "%", 100 * figures.at("three_copies_share"), kInfinity, 99);
    add("stamp wait, p99", "ms", figures.at("stamp_wait_p99_ms"), 50);
  }
  add("stamp wait in bursts, p99", "ms", figures.at("burst_wait_p99_ms"), everyday ? 1'000 : kInfinity);
  const bool fed =
      std::any_of(setup.sites.begin(), setup.sites.end(), [](const Site& site) { return site.anchor; }) &&
      std::none_of(events.begin(), events.end(), [](const Event& e) { return e.action == "anchor_down"; });
  if (everyday && fed)
    add("answers that are anchored", "%", 100 * figures.at("anchored_share"), kInfinity, 100);
  if (!reachable) return;
  add("cold start: 99% tight after", "s", figures.at("most_tight_s"), 180);
  add("cold start: all tight after", "s", figures.at("all_tight_s"), 300);
  if (everyday) {
    add("half-width, p99", "us", figures.at("half_width_p99_us"), trusting ? 75 : 150);
    add("worst device", "us", figures.at("worst_device_us"), kTightUs);
    add("spread of all clocks, p99", "us", figures.at("spread_p99_us"), 20);
    add("error against true time when anchored, p99", "us", figures.at("anchored_error_p99_us"),
        trusting ? 7 : kInfinity);
  } else if (undisturbed) {
    // An anchor that returns is slewed to, and meanwhile only the group interval is owed.
    const bool slews = std::any_of(events.begin(), events.end(),
                                   [](const Event& e) { return e.action == "anchor_down" && e.to_ns; });
    add("half-width, p99", "us", figures.at("half_width_p99_us"), slews ? kInfinity : kTightUs);
    add("group half-width, p99", "us", figures.at("group_half_width_p99_us"), kTightUs);
  }
}

}  // namespace

Goals goals_of(const Index& index, const std::vector<Moment>& timeline, const Figures& figures) {
  Goals goals;
  add_run_goals(index, figures, goals);
  const std::vector<FaultResponse> responses = responses_to_faults(index);
  for (const Event& event : index.outcome().events) {
    EventGoals of_event(index, timeline, event, goals);
    if (event.action == "cut") {
      add_cut_goals(of_event);
    } else if (event.action == "lie" || event.action == "clock_fault" || event.action == "anchor_lie") {
      add_fault_goals(of_event, responses);
    } else {
      add_event_goals(of_event);
    }
  }
  std::erase_if(goals, [](const Goal& goal) { return std::isnan(goal.value); });
  return goals;
}

}  // namespace meshtime::check
