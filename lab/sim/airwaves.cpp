#include "lab/sim/airwaves.h"

#include <algorithm>

#include "lab/world/traffic.h"

namespace meshtime::lab {
namespace {

/// New contacts need a new atlas, which one thread draws while the rest wait.
constexpr Nanos kMeetingPeriod = 2 * kSecond;

}  // namespace

Airwaves::Airwaves(const Mine& mine)
    : mine_(mine),
      reaches_(mine.scenario().layout.fixed_devices()),
      fixed_links_(mine.scenario().devices()),
      contacts_(mine.scenario().devices()) {}

bool Airwaves::prepare(Nanos from, Nanos until) {
  const Scenario& scenario = mine_.scenario();
  const bool recut = from >= fixed_until_;
  if (recut) {
    fixed_until_ = mine_.next_cut_change(from);
    for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device) {
      fixed_links_[device] = mine_.signals_from(device, from, {});
      reaches_[device] = scenario.layout.reach(scenario.layout.place_of(device),
                                               scenario.radio.interference_m, mine_.blockages(from));
      contacts_[device].clear();
      for (const Link& link : fixed_links_[device]) contacts_[device].push_back(link.to);
    }
  }
  if (scenario.mine.vehicles == 0 || (!recut && until <= met_until_)) return recut;
  met_until_ = std::max(until, from + kMeetingPeriod);
  meet_vehicles(from, met_until_);
  return true;
}

void Airwaves::meet_vehicles(Nanos from, Nanos until) {
  const Scenario& scenario = mine_.scenario();
  for (DeviceNumber device = 0; device < contacts_.size(); ++device)
    contacts_[device].resize(fixed_links_[device].size());
  const double closing_m = 1 + 2 * scenario.mine.vehicle_speed_m_s * static_cast<double>(until - from) / 1e9;
  const Traffic traffic(mine_, from);
  const DeviceNumber first = scenario.layout.fixed_devices();
  for (DeviceNumber vehicle = first; vehicle < scenario.devices(); ++vehicle) {
    const Reach reach =
        scenario.layout.reach(traffic.place_of(vehicle), scenario.radio.interference_m + closing_m);
    const auto meet = [&](DeviceNumber other) {
      contacts_[vehicle].push_back(other);
      contacts_[other].push_back(vehicle);
    };
    std::vector<Nearby> fixed = scenario.layout.devices_in(reach);
    std::ranges::sort(fixed, {}, &Nearby::distance_m);
    for (const Nearby& near : fixed) meet(near.device);
    for (const DeviceNumber other : traffic.vehicles_in(reach)) {
      if (other < vehicle) meet(other);
    }
  }
}

std::span<const Link> Airwaves::links_from(DeviceNumber device, Nanos at, std::vector<Link>& scratch) const {
  const std::vector<DeviceNumber>& contacts = contacts_[device];
  if (contacts.size() == fixed_links_[device].size()) return fixed_links_[device];
  const auto vehicles = std::partition_point(contacts.begin(), contacts.end(), [&](DeviceNumber other) {
    return !mine_.scenario().is_vehicle(other);
  });
  if (device >= reaches_.size()) return scratch = mine_.signals_from(device, at, {vehicles, contacts.end()});
  scratch = fixed_links_[device];
  mine_.add_signals(device, reaches_[device], at, {vehicles, contacts.end()}, scratch);
  return scratch;
}

}  // namespace meshtime::lab
