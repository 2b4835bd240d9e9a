#include "host/monitor/silence.h"

#include <algorithm>
#include <map>

namespace meshtime::monitor {
namespace {

using Cause = Silence::Cause;

/// By then a gateway that has started has had one round of reports.
constexpr Nanos kFirstRound = 30 * kSecond;

struct Overdue {
  std::optional<Nanos> age;      ///< Absent if it was never heard.
  std::vector<DeviceId> beside;  ///< Neighbours that are overdue too.
  std::vector<DeviceId> lost_by;
  std::size_t kept_by = 0;         ///< Devices that report, have named it, and have not lost it.
  bool neighbour_reports = false;  ///< And has done so in a later round than it did.
  bool placed = false;
};

std::map<DeviceId, Overdue> list_overdue(const MineReport& report, const std::set<DeviceId>& expected) {
  std::map<DeviceId, Overdue> overdue;
  std::map<DeviceId, Nanos> fresh;
  for (const HeardDevice& heard : report.devices) {
    if (!expected.contains(heard.device)) continue;
    if (heard.age <= kSilentAfter) fresh[heard.device] = heard.age;
    if (heard.age > kSilentAfter) overdue[heard.device].age = heard.age;
  }
  for (const DeviceId device : expected) {
    if (!fresh.contains(device)) overdue.try_emplace(device);
  }
  const auto link = [&](DeviceId device, DeviceId neighbour) {
    const auto found = overdue.find(device);
    if (found == overdue.end()) return;
    Overdue& each = found->second;
    if (overdue.contains(neighbour)) each.beside.push_back(neighbour);
    if (fresh.contains(neighbour) && each.age > fresh[neighbour] + kHealthPeriod)
      each.neighbour_reports = true;
  };
  for (const HeardDevice& heard : report.devices) {
    for (const DeviceId neighbour : heard.neighbours) {
      link(heard.device, neighbour);
      link(neighbour, heard.device);
      const std::vector<DeviceId>& lost = heard.health.lost;
      if (fresh.contains(heard.device) && overdue.contains(neighbour) && lost.size() < kMaxLostInHealth &&
          std::ranges::count(lost, neighbour) == 0)
        ++overdue[neighbour].kept_by;
    }
    for (const DeviceId lost : heard.health.lost) {
      if (fresh.contains(heard.device) && overdue.contains(lost) && report.listening_for > kFirstRound)
        overdue[lost].lost_by.push_back(heard.device);
    }
  }
  return overdue;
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
    if (each.kept_by > each.lost_by.size()) take(device);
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

}  // namespace

std::vector<Silence> explain_silence(const MineReport& report, const std::set<DeviceId>& expected,
                                     bool blind) {
  std::map<DeviceId, Overdue> overdue = list_overdue(report, expected);
  std::vector<Silence> silences;
  std::map<Cause, std::vector<DeviceId>> unexplained;
  const bool starting = report.listening_for <= kSilentAfter;
  const std::vector<DeviceId> in_touch = take_those_in_touch(overdue, report.listening_for);
  if (!in_touch.empty()) unexplained[cause_of(starting, blind, true)] = in_touch;
  for (auto& [first, start] : overdue) {
    if (std::exchange(start.placed, true)) continue;
    Silence stretch{.devices = {first}};
    bool late = false;
    bool ever_heard = false;
    for (std::size_t i = 0; i < stretch.devices.size(); ++i) {
      const Overdue& each = overdue[stretch.devices[i]];
      stretch.witnesses.insert(each.lost_by.begin(), each.lost_by.end());
      // While some reports are known to be lost on their way, silence alone shows nothing.
      late = late || ((each.neighbour_reports || !in_touch.empty()) &&
                      each.age.value_or(report.listening_for) < kLongestLate);
      ever_heard = ever_heard || each.age;
      for (const DeviceId next : each.beside) {
        if (!std::exchange(overdue[next].placed, true)) stretch.devices.push_back(next);
      }
    }
    const Cause cause = cause_of(starting && !ever_heard, blind, late);
    if (!stretch.witnesses.empty() || (cause == Cause::gone && ever_heard)) {
      silences.push_back(std::move(stretch));
    } else {
      unexplained[cause].insert(unexplained[cause].end(), stretch.devices.begin(), stretch.devices.end());
    }
  }
  std::ranges::stable_sort(silences, std::greater(), [](const Silence& each) { return each.devices.size(); });
  for (auto& [cause, devices] : unexplained) silences.push_back({cause, std::move(devices)});
  return silences;
}

}  // namespace meshtime::monitor
