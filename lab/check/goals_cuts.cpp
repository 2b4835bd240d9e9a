#include <algorithm>
#include <cmath>
#include <set>

#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

/// A part has this long to become tight. A shorter cut is a flap.
constexpr Nanos kSettling = 120 * kSecond;
/// A slew is looked for over this long after a heal, against the course over as long before.
constexpr Nanos kCourse = 300 * kSecond;
/// Fewer devices than this cannot outvote a liar, so they owe no group.
constexpr std::size_t kSmallestPart = 4;

using Sides = std::vector<Observations>;

/// For each part that a heal made, the parts that it joined, as last seen before it; the largest first.
std::vector<Sides> joined_at(const Index& index, Nanos heal) {
  const auto before = index.rounds(index.setup().start_ns, heal);
  const auto after = index.rounds(heal, index.end_ns());
  if (before.empty() || after.empty()) return {};
  std::map<Device, std::uint32_t> part_after;
  for (const Observation* seen : after.front().sound) part_after[seen->device] = seen->component;
  std::map<std::uint32_t, std::map<std::uint32_t, Observations>> parts;
  for (const Observation* seen : before.back().sound) {
    if (part_after.contains(seen->device)) parts[part_after[seen->device]][seen->component].push_back(seen);
  }
  std::vector<Sides> joins;
  for (auto& [component, pieces] : parts) {
    Sides sides;
    for (auto& [piece, members] : pieces) sides.push_back(std::move(members));
    std::stable_sort(sides.begin(), sides.end(),
                     [](const auto& a, const auto& b) { return a.size() > b.size(); });
    if (sides.size() > 1) joins.push_back(std::move(sides));
  }
  return joins;
}

bool flaps(const Event& event) {
  return event.action == "cut" && event.to_ns && *event.to_ns - event.from_ns <= kSettling;
}

std::set<Device> flapping_devices(const Index& index) {
  std::set<Device> devices;
  for (const Event& event : index.outcome().events) {
    if (!flaps(event)) continue;
    for (const Sides& sides : joined_at(index, event.to_ns.value_or(0))) {
      for (const Observations& side : std::span(sides).subspan(1)) {
        for (const Observation* seen : side) devices.insert(seen->device);
      }
    }
  }
  return devices;
}

/// Every device has a group, and the devices of each part have the same one.
// Such a device has no group at first, and has a goal of its own.
bool is_restarting(const Index& index, Device device, const Round& round, Nanos killed_after) {
  const Nanos now = round.sound.empty() ? 0 : round.sound.front()->true_ns;
  return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
    return event.action == "kill" && event.to_ns && event.from_ns > killed_after && now >= event.from_ns &&
           now <= *event.to_ns + 60 * kSecond && std::ranges::count(event.devices, device) > 0;
  });
}

bool one_group_each(const Round& round, const DeviceFilter& counted) {
  std::map<std::uint32_t, Observations> parts;
  for (const Observation* seen : round.sound) {
    if (counted(seen->device)) parts[seen->component].push_back(seen);
  }
  for (const auto& [component, members] : parts) {
    if (members.size() < kSmallestPart) continue;
    for (const Observation* seen : members) {
      if (!seen->answer.group_interval || seen->answer.group != members.front()->answer.group) return false;
    }
  }
  return true;
}

/// No group reaches into two parts, as the one from before a cut does until the far side leaves it.
bool groups_apart(const Round& round, const DeviceFilter& counted) {
  std::map<GroupId, std::uint32_t> part_of;
  return std::all_of(round.sound.begin(), round.sound.end(), [&](const Observation* seen) {
    return !counted(seen->device) || !seen->answer.group_interval ||
           part_of.try_emplace(seen->answer.group, seen->component).first->second == seen->component;
  });
}

/// How far the device's clock left the straight line that it kept before the heal.
double departure_us(const Index& index, Device device, Nanos heal) {
  Observations before;
  for (const Observation* seen : index.track(device, heal - kCourse, heal)) {
    if (seen->answer.time) before.push_back(seen);
  }
  if (before.empty() || before.back()->true_ns - before.front()->true_ns < kCourse / 10) return kNotKnown;
  const Observation& last = *before.back();
  const double rate =
      (offset_us(last) - offset_us(*before.front())) / in_seconds(last.true_ns - before.front()->true_ns);
  double furthest = kNotKnown;
  for (const Observation* seen : index.track(device, heal, heal + kCourse)) {
    const double course = offset_us(last) + rate * in_seconds(seen->true_ns - last.true_ns);
    furthest = std::fmax(furthest, std::abs(offset_us(*seen) - course));
  }
  return furthest;
}

void add_heal_goals(EventGoals& goals) {
  double apart_us = kNotKnown;
  double steadiest_us = kNotKnown;
  for (const Sides& sides : joined_at(goals.index, goals.end)) {
    std::vector<double> offsets;
    double steadiest = kNotKnown;
    for (const Observations& side : sides) {
      std::vector<double> own;
      double departure = kNotKnown;
      for (const Observation* seen : side) {
        if (seen->answer.time) own.push_back(offset_us(*seen));
        departure = std::fmax(departure, departure_us(goals.index, seen->device, goals.end));
      }
      if (!own.empty()) offsets.push_back(percentile(own, 0.5));
      steadiest = std::fmin(steadiest, departure);
    }
    apart_us = std::fmax(apart_us, percentile(offsets, 1) - percentile(offsets, 0));
    steadiest_us = std::fmax(steadiest_us, steadiest);
  }
  const bool warmed = goals.overlapped_by("heat", goals.event.from_ns, goals.end);
  goals.add("the sides end apart by", "ms", apart_us / 1e3, {warmed ? kInfinity : 4});
  // A mine that finds its anchor again slews to that, every side of it.
  const bool to_anchor =
      goals.anchored(goals.end, goals.end + kCourse) && !goals.anchored(goals.end - kSettling, goals.end);
  goals.add("the side that does not slew leaves its course by", "us", steadiest_us,
            {to_anchor ? kInfinity : 100});
}

}  // namespace

void add_cut_goals(EventGoals& goals) {
  const Nanos start = goals.event.from_ns;
  if (!flaps(goals.event)) {
    const std::set<Device> flapping = flapping_devices(goals.index);
    const DeviceFilter steady = [&](Device device) { return !flapping.contains(device); };
    goals.add_recovery(
        "each side has its own group after", start, goals.end, {30, 15}, [&](const Round& round) {
          const DeviceFilter counted = [&](Device device) {
            return steady(device) && !is_restarting(goals.index, device, round, start + kSettling);
          };
          return one_group_each(round, counted) && groups_apart(round, counted);
        });
    goals.add_half_width("group half-width from 120 s on, p99", start + kSettling, goals.end,
                         &Answer::group_interval, steady);
    if (const auto later = goals.index.rounds(start + 60 * kSecond, goals.end); !later.empty()) {
      goals.add("mine-wide half-width 60 s into it, p99", "ms",
                goals.moment(later.front()).half_width_p99_us / 1e3, {.aim = 5});
    }
    if (!goals.ends) return;
    goals.add_recovery("healed parts are one group after", goals.end, goals.index.end_ns(), {30, 10},
                       [&](const Round& round) { return one_group_each(round, steady); });
    add_heal_goals(goals);
  }
  if (!goals.ends || goals.overlapped_by("cut", goals.end, goals.end + kCourse)) return;
  if (flaps(goals.event)) {
    const double usual = usual_us(goals.index, start);
    goals.add_share_again(
        "99% within 1.5 times the usual width after the heal", goals.end, {120, 30},
        [&](const Answer& answer) { return half_width_us(answer.interval) <= 1.5 * usual; });
    if (goals.standard.working)
      goals.add_share_again("99% tight after the heal", goals.end, {60, 30}, is_tight);
  }
  goals.add_recovery("all synchronized, and 99% tight, after the heal", goals.end,
                     goals.next_disturbance(goals.end), {300}, [&](const Round& round) {
                       const Moment& moment = goals.moment(round);
                       return moment.synchronized == 1 && (moment.tight >= 0.99 || !goals.standard.reachable);
                     });
}

}  // namespace meshtime::check
