#include "host/monitor/silence.h"

#include <algorithm>
#include <map>
#include <unordered_map>

namespace meshtime::monitor {
namespace {

using Cause = Silence::Cause;

/// By then a gateway that has started has had one round of reports.
constexpr Nanos kFirstRound = 30 * kSecond;

/// Whether a list of lost neighbours would have room for this one. Vehicles give way to fixed devices.
bool has_room(const std::vector<DeviceId>& lost, DeviceId device, const Roster& roster) {
  const auto is_vehicle = [&](DeviceId one) { return roster.entry(one).value_or(RosterEntry{}).vehicle; };
  return lost.size() < kMaxLostInHealth || (!is_vehicle(device) && std::ranges::any_of(lost, is_vehicle));
}

bool hears(const HeardDevice& heard, DeviceId device) {
  return heard.age <= kSilentAfter && heard.device != device &&
         std::ranges::count(heard.neighbours, device) > 0 &&
         std::ranges::count(heard.health.lost, device) == 0;
}

struct Overdue {
  std::optional<Nanos> age;      ///< Absent if it was never heard.
  std::vector<DeviceId> beside;  ///< Neighbours that are overdue too.
  std::vector<DeviceId> lost_by;
  std::size_t kept_by = 0;  ///< Devices that report, have named it, and have not lost it.
  // Its neighbours that have reported in a later round than it did:
  std::set<DeviceId> mindful;    ///< Those that would say if they had lost it,
  std::set<DeviceId> forgetful;  ///< and those that have restarted since, or have lost too many to name.
  bool is_afar = false;          ///< It is, or last reported to, a gateway that is out of touch.
  bool is_vehicle = false;
  bool placed = false;

  void note(DeviceId device, const HeardDevice& neighbour, bool could_name_it, Nanos listening_for) {
    if (age.value_or(listening_for) <= neighbour.age + kHealthPeriod) return;
    const bool would_say = age && neighbour.running_for >= *age && could_name_it;
    if (!would_say) forgetful.insert(neighbour.device);
    // In a crowd, each watches only some of those that it hears, and names only those.
    const bool watches_others =
        !neighbour.neighbours.empty() && std::ranges::count(neighbour.neighbours, device) == 0;
    if (would_say && !watches_others) mindful.insert(neighbour.device);
  }
};

std::map<DeviceId, Overdue> list_overdue(const MineReport& report, const std::set<DeviceId>& expected,
                                         const std::set<DeviceId>& out_of_touch) {
  std::map<DeviceId, Overdue> overdue;
  for (const DeviceId device : expected) overdue[device].is_afar = out_of_touch.contains(device);
  for (const HeardDevice& heard : report.devices) {
    if (heard.age <= kSilentAfter) overdue.erase(heard.device);
    if (!overdue.contains(heard.device)) continue;
    overdue[heard.device].age = heard.age;
    overdue[heard.device].is_afar |= out_of_touch.contains(heard.gateway);
  }
  return overdue;
}

void hear_neighbours(std::map<DeviceId, Overdue>& overdue, const MineReport& report, const Roster& roster,
                     const std::set<DeviceId>& expected) {
  for (auto& [device, each] : overdue) each.is_vehicle = roster.entry(device).value_or(RosterEntry{}).vehicle;
  std::map<DeviceId, const HeardDevice*> fresh;
  for (const HeardDevice& heard : report.devices) {
    if (expected.contains(heard.device) && heard.age <= kSilentAfter) fresh[heard.device] = &heard;
  }
  const auto link = [&](DeviceId device, DeviceId neighbour) {
    const auto found = overdue.find(device);
    if (found == overdue.end()) return;
    Overdue& each = found->second;
    if (overdue.contains(neighbour)) each.beside.push_back(neighbour);
    if (fresh.contains(neighbour))
      each.note(device, *fresh[neighbour], has_room(fresh[neighbour]->health.lost, device, roster),
                report.listening_for);
  };
  // Only the survey places one that this gateway has never heard.
  for (const auto& [device, each] : overdue) {
    if (each.age) continue;
    for (const DeviceId neighbour : roster.links(device)) {
      link(device, neighbour);
      link(neighbour, device);
    }
  }
  for (const HeardDevice& heard : report.devices) {
    for (const DeviceId neighbour : heard.neighbours) {
      link(heard.device, neighbour);
      link(neighbour, heard.device);
      const std::vector<DeviceId>& lost = heard.health.lost;
      if (fresh.contains(heard.device) && overdue.contains(neighbour) && has_room(lost, neighbour, roster) &&
          std::ranges::count(lost, neighbour) == 0)
        ++overdue[neighbour].kept_by;
    }
    for (const DeviceId lost : heard.health.lost) {
      if (fresh.contains(heard.device) && overdue.contains(lost) && report.listening_for > kFirstRound)
        overdue[lost].lost_by.push_back(heard.device);
    }
  }
}

/// Takes out those that are still heard, and those that could report through them. One dead device among them
/// cuts nobody off.
std::vector<DeviceId> take_those_in_touch(std::map<DeviceId, Overdue>& overdue, Nanos listening_for) {
  std::vector<DeviceId> devices;
  const auto take = [&](DeviceId device) {
    Overdue& each = overdue[device];
    if (each.age.value_or(listening_for) < kLongestLate && !std::exchange(each.placed, true))
      devices.push_back(device);
  };
  for (const auto& [device, each] : overdue) {
    // A vehicle is lost by all that it has passed.
    if (each.kept_by > (each.is_vehicle ? 0 : each.lost_by.size())) take(device);
  }
  for (std::size_t i = 0; i < devices.size(); ++i) {  // NOLINT(modernize-loop-convert): it grows.
    for (const DeviceId next : overdue[devices[i]].beside) {
      if (overdue[next].lost_by.empty()) take(next);
    }
  }
  return devices;
}

Cause cause_of(bool starting, bool blind, bool late) {
  return starting ? Cause::starting : blind ? Cause::unseen : late ? Cause::late : Cause::gone;
}

/// What speaks for and against a stretch of overdue devices that no neighbour says it has lost.
struct Plea {
  std::size_t mindful = 0;
  std::size_t forgetful = 0;
  bool is_kept = false;
  bool is_afar = false;
  bool is_late = false;
  bool ever_heard = false;

  void add(const Overdue& each, Nanos listening_for, bool others_are_late) {
    mindful += each.mindful.size();
    forgetful += each.forgetful.size();
    is_kept = is_kept || each.kept_by > 0;
    is_afar = is_afar || (each.is_afar && each.forgetful.empty());
    // While some reports are known to be lost on their way, silence alone shows nothing.
    is_late = is_late ||
              ((!each.mindful.empty() || others_are_late) && each.age.value_or(listening_for) < kLongestLate);
    ever_heard = ever_heard || each.age;
  }

  /// Those around it report, hear none of it, and mostly could not say that they had lost it. Trouble
  /// elsewhere in the mine is then no excuse.
  [[nodiscard]] bool is_forgotten() const { return forgetful > mindful && !is_kept && !is_afar; }
};

/// For each device, the gateways that were told of it, once for each neighbour.
struct Hearsay {
  using Told = std::unordered_map<DeviceId, std::vector<DeviceId>>;

  Told lost;
  Told heard;

  explicit Hearsay(const MineReport& report) {
    for (const HeardDevice& one : report.devices) {
      if (one.age > kSilentAfter) continue;
      for (const DeviceId device : std::set(one.health.lost.begin(), one.health.lost.end()))
        lost[device].push_back(one.gateway);
      for (const DeviceId device : one.neighbours) {
        if (hears(one, device)) heard[device].push_back(one.gateway);
      }
    }
  }

  /// One that has been moved is soon named by its new neighbours.
  [[nodiscard]] bool is_unheard(const HeardDevice& one) const {
    return one.running_for >= kNeighboursNamed && !heard.contains(one.device);
  }
};

/// How often gateways other than its own were.
std::ptrdiff_t told_others(const Hearsay::Told& told, const HeardDevice& of) {
  const auto found = told.find(of.device);
  return found == told.end() ? 0 : std::ssize(found->second) - std::ranges::count(found->second, of.gateway);
}

/// The unplaced are those that nobody hears or has lost. They may lie anywhere.
std::vector<const HeardDevice*> contest(const MineReport& report, const Roster& roster, DeviceId gateway,
                                        const Hearsay& said, bool with_the_unplaced) {
  // Each rests on one other gateway's word alone.
  std::vector<const HeardDevice*> contested;
  std::vector<const HeardDevice*> unconfirmed;
  for (const HeardDevice& heard : report.devices) {
    if (heard.age > kSilentAfter || heard.gateway == gateway || heard.gateway == heard.device ||
        roster.entry(heard.device).value_or(RosterEntry{}).vehicle || told_others(said.heard, heard) > 0)
      continue;
    const bool is_denied = told_others(said.lost, heard) > std::max<int>(roster.rules().tolerated_faults, 1);
    (is_denied ? contested : unconfirmed).push_back(&heard);
  }
  // A gateway that speaks for one dead device may speak for those behind it, whom no living one could miss.
  for (std::size_t i = 0; i < contested.size(); ++i) {  // NOLINT(modernize-loop-convert): it grows.
    const HeardDevice& dead = *contested[i];
    if (said.heard.contains(dead.device)) continue;
    const std::vector<DeviceId> links = roster.links(dead.device);
    const auto is_apart = [&](const HeardDevice* other) {
      const bool is_beside = std::ranges::count(links, other->device) > 0 ||
                             std::ranges::count(dead.neighbours, other->device) > 0;
      return other->gateway != dead.gateway ||
             !(is_beside ||
               (with_the_unplaced && said.is_unheard(dead) && !said.heard.contains(other->device)) ||
               told_others(said.lost, *other) > 0);
    };
    const auto behind = std::ranges::stable_partition(unconfirmed, is_apart);
    contested.insert(contested.end(), behind.begin(), behind.end());
    unconfirmed.erase(behind.begin(), behind.end());
  }
  return contested;
}

}  // namespace

std::vector<Silence> explain_silence(const MineReport& report, const Roster& roster,
                                     const std::set<DeviceId>& expected,
                                     const std::set<DeviceId>& out_of_touch) {
  std::map<DeviceId, Overdue> overdue = list_overdue(report, expected, out_of_touch);
  hear_neighbours(overdue, report, roster, expected);
  std::vector<Silence> silences;
  std::map<Cause, std::vector<DeviceId>> unexplained;
  const bool starting = report.listening_for <= kSilentAfter;
  const bool blind = !out_of_touch.empty();
  const std::vector<DeviceId> in_touch = take_those_in_touch(overdue, report.listening_for);
  if (!in_touch.empty()) unexplained[cause_of(starting, blind, true)] = in_touch;
  for (auto& [device, each] : overdue) {
    // Every vehicle is lost by those that it has passed, so that cannot outweigh trouble with the reports.
    if ((!blind && in_touch.empty()) || !each.is_vehicle) continue;
    each.lost_by.clear();
    each.forgetful.clear();
  }
  for (auto& [first, start] : overdue) {
    if (std::exchange(start.placed, true)) continue;
    Silence stretch{.devices = {first}};
    Plea plea;
    for (std::size_t i = 0; i < stretch.devices.size(); ++i) {
      const Overdue& each = overdue[stretch.devices[i]];
      stretch.witnesses.insert(each.lost_by.begin(), each.lost_by.end());
      plea.add(each, report.listening_for, !in_touch.empty());
      for (const DeviceId next : each.beside) {
        if (!std::exchange(overdue[next].placed, true)) stretch.devices.push_back(next);
      }
    }
    const bool excused = !plea.is_forgotten();
    const Cause cause = cause_of(starting && !plea.ever_heard, blind && excused, plea.is_late && excused);
    if (!stretch.witnesses.empty() || (cause == Cause::gone && plea.ever_heard)) {
      silences.push_back(std::move(stretch));
    } else {
      unexplained[cause].insert(unexplained[cause].end(), stretch.devices.begin(), stretch.devices.end());
    }
  }
  std::ranges::stable_sort(silences, std::greater(), [](const Silence& each) { return each.devices.size(); });
  for (auto& [cause, devices] : unexplained) silences.push_back({cause, std::move(devices)});
  return silences;
}

std::vector<const HeardDevice*> contested_reports(const MineReport& report, const Roster& roster,
                                                  DeviceId gateway) {
  return contest(report, roster, gateway, Hearsay(report), true);
}

std::set<DeviceId> disputed_reports(const MineReport& report, const Roster& roster, DeviceId gateway) {
  const Hearsay said(report);
  std::set<DeviceId> disputed;
  for (const HeardDevice* heard : contest(report, roster, gateway, said, false)) {
    if (said.is_unheard(*heard)) disputed.insert(heard->device);
  }
  return disputed;
}

}  // namespace meshtime::monitor
