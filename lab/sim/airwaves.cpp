#include "lab/sim/airwaves.h"

#include <algorithm>

namespace meshtime::lab {

Airwaves::Airwaves(const Mine& mine)
    : mine_(mine), fixed_links_(mine.scenario().devices()), contacts_(mine.scenario().devices()) {}

bool Airwaves::prepare(Nanos from, Nanos until) {
  const Scenario& scenario = mine_.scenario();
  const bool recut = from >= fixed_until_;
  if (recut) {
    fixed_until_ = mine_.next_cut_change(from);
    for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device) {
      fixed_links_[device] = mine_.signals_from(device, from, {});
      contacts_[device].clear();
      for (const Link& link : fixed_links_[device]) contacts_[device].push_back(link.to);
    }
  }
  if (scenario.mine.vehicles > 0) meet_vehicles(from, until);
  return recut || scenario.mine.vehicles > 0;
}

void Airwaves::meet_vehicles(Nanos from, Nanos until) {
  const Scenario& scenario = mine_.scenario();
  for (DeviceNumber device = 0; device < contacts_.size(); ++device)
    contacts_[device].resize(fixed_links_[device].size());
  const double closing_m = 1 + 2 * scenario.mine.vehicle_speed_m_s * static_cast<double>(until - from) / 1e9;
  std::vector<Place> places;
  const DeviceNumber first = scenario.layout.fixed_devices();
  for (DeviceNumber vehicle = first; vehicle < scenario.devices(); ++vehicle) {
    const Reach reach = scenario.layout.reach(places.emplace_back(mine_.place_of(vehicle, from)),
                                              scenario.radio.interference_m + closing_m);
    const auto meet = [&](DeviceNumber other) {
      contacts_[vehicle].push_back(other);
      contacts_[other].push_back(vehicle);
    };
    for (const Nearby& near : scenario.layout.devices_in(reach)) meet(near.device);
    for (DeviceNumber other = first; other < vehicle; ++other) {
      if (distance_to(reach, places[other - first])) meet(other);
    }
  }
}

std::span<const Link> Airwaves::links_from(DeviceNumber device, Nanos at, std::vector<Link>& scratch) const {
  const std::vector<DeviceNumber>& contacts = contacts_[device];
  if (contacts.size() == fixed_links_[device].size()) return fixed_links_[device];
  const auto vehicles = std::partition_point(contacts.begin(), contacts.end(), [&](DeviceNumber other) {
    return !mine_.scenario().is_vehicle(other);
  });
  scratch = mine_.signals_from(device, at, {vehicles, contacts.end()});
  return scratch;
}

}  // namespace meshtime::lab
