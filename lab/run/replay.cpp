#include "lab/run/replay.h"

#include <set>

#include "lab/world/cast.h"

namespace meshtime::lab::processes {
namespace {

/// How often the components are found again while vehicles move.
constexpr Nanos kVehicleStep = kSecond;

}  // namespace

Replay::Replay(Mine& mine, std::span<const History> hosts, Nanos end)
    : mine_(&mine),
      director_(mine),
      partitions_(find_partitions(hosts, end)),
      homes_(mine.scenario().devices()) {
  add_cues(hosts, end);
  add_outages(hosts, end);
  std::stable_sort(events_.begin(), events_.end(),
                   [](const Event& a, const Event& b) { return a.from < b.from; });
  mine.plan(end);
  for (const Event& event : events_) director_.choose(event);
  find_eras(end);
}

void Replay::add_cues(std::span<const History> hosts, Nanos end) {
  std::map<std::uint32_t, Cue> cues;
  for (const History& host : hosts) {
    for (const Cue& cue : host.decided) {
      Cue& merged = cues.try_emplace(cue.number, cue).first->second;
      // Hosts differ only where one missed a cue, or had to start it late.
      if (merged.chosen.bits.empty()) merged.chosen = cue.chosen;
      merged.from = std::min(merged.from, cue.from);
      merged.to = cue.injected() ? std::min(merged.to, cue.to) : std::max(merged.to, cue.to);
    }
  }
  EventMap events;
  for (const auto& [number, cue] : cues) {
    events[number] = cue.resolved(mine_->scenario());
    if (cue.from < end) events_.push_back(events[number]);
  }
  mine_->set_cuts(with_injected(mine_->scenario(), events));
}

void Replay::add_outages(std::span<const History> hosts, Nanos end) {
  std::set<DeviceNumber> homeless;
  for (DeviceNumber device = 0; device < mine_->scenario().devices(); ++device) homeless.insert(device);
  for (const History& host : hosts) {
    const entry::Opened opened = host.opened.value_or(entry::Opened{});
    const std::vector<DeviceNumber> devices = opened.devices.list();
    for (const DeviceNumber device : devices) {
      homeless.erase(device);
      homes_.at(device) = opened.host;
    }
    for (const Gap pause : host.pauses) {
      if (pause.from < end)
        events_.push_back(
            {{.action = Action::pause, .from = pause.from, .to = pause.to}, {.devices = devices}});
    }
    Nanos down = 0;
    for (const Shift& shift : host.shifts) {
      add_outage(down, std::min(shift.from, end), devices);
      down = shift.to;
    }
    add_outage(down, end, devices);
    for (const Outage& outage : host.outages) {
      // A device that crashed is still owed answers.
      if (!outage.lost.crashed) add_outage(outage.lost.at, std::min(outage.to, end), {outage.lost.device});
    }
  }
  add_outage(0, kForever, {homeless.begin(), homeless.end()});
}

void Replay::add_outage(Nanos from, Nanos to, std::vector<DeviceNumber> devices) {
  if (from >= to || devices.empty()) return;
  events_.push_back({{.action = Action::kill, .from = from, .to = to}, {.devices = std::move(devices)}});
}

void Replay::find_eras(Nanos end) {
  const Scenario& scenario = mine_->scenario();
  std::set<Nanos> changes = {0};
  for (const Event& event : events_) changes.insert({event.from, event.to});
  for (const Partition& each : partitions_) changes.insert({each.from, each.to});
  for (DeviceNumber device = 0; device < scenario.devices(); ++device)
    changes.insert(switch_on_time(scenario, device));
  for (Nanos at = 0; scenario.mine.vehicles > 0 && at < end; at += kVehicleStep) changes.insert(at);
  for (const Nanos at : changes) {
    if (at > end) break;
    Era era{director_.components(at, [&](DeviceNumber a, DeviceNumber b) {
      return homes_[a] != homes_[b] && std::ranges::any_of(partitions_, [&](const Partition& each) {
               return each.from <= at && at < each.to && each.parts(homes_[a], homes_[b]);
             });
    })};
    for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
      if (director_.running(device, at)) ++era.running;
    }
    const Era* last = eras_.empty() ? nullptr : &eras_.rbegin()->second;
    if (last == nullptr || last->components != era.components || last->running != era.running) {
      eras_[at] = std::move(era);
    }
  }
}

check::Event Replay::describe(const Partition& partition) const {
  check::Event cut{
      .action = "cut", .from_ns = (kStart + partition.from).ns, .to_ns = (kStart + partition.to).ns};
  for (DeviceNumber device = 0; device < homes_.size(); ++device) {
    const auto is_parted = [&](const Nearby& near) {
      return partition.parts(homes_[device], homes_[near.device]);
    };
    if (mine_->scenario().is_vehicle(device) || std::ranges::any_of(mine_->neighbourhood(device), is_parted))
      cut.devices.push_back(device);
  }
  return cut;
}

check::Observation Replay::observe(const entry::Seen& seen) const {
  const Era& era = std::prev(eras_.upper_bound(std::max<Nanos>(seen.at, 0)))->second;
  return {(kStart + seen.at).ns, seen.device, era.components.at(seen.device),
          director_.faulty(seen.device, seen.at), seen.answer()};
}

double Replay::device_seconds(Nanos from, Nanos to) const {
  double sum = 0;
  for (auto era = eras_.begin(); era != eras_.end(); ++era) {
    const Nanos era_end = std::next(era) == eras_.end() ? kForever : std::next(era)->first;
    const Nanos span = std::max<Nanos>(std::min(to, era_end) - std::max(from, era->first), 0);
    sum += static_cast<double>(era->second.running) * static_cast<double>(span) / kSecond;
  }
  return sum;
}

}  // namespace meshtime::lab::processes
