#include "lab/device/surroundings.h"

#include <algorithm>

namespace meshtime::lab::processes {
namespace {

constexpr Nanos kLookPeriod = 4 * kSecond;
constexpr double kRoundingMetres = 1;

}  // namespace

std::vector<Link> Surroundings::signals(Nanos at) {
  mine_->plan_for(device_, at);
  if (at < from_ || at > until_) look_around(at);
  for (const DeviceNumber vehicle : vehicles_) mine_->plan_for(vehicle, at);
  return mine_->signals_from(device_, at, vehicles_);
}

void Surroundings::look_around(Nanos at) {
  const Scenario& scenario = mine_->scenario();
  const Sightings& sightings = board_->sightings();
  from_ = at;
  until_ = at + kLookPeriod;
  for (bool sound = false; !sound;) {
    const Nanos oldest = sightings.oldest;
    const Nanos newest = sightings.newest;
    const Nanos driven =
        std::max(until_ - oldest, newest - from_) + (scenario.is_vehicle(device_) ? kLookPeriod : 0);
    const double radius_m = scenario.radio.interference_m + kRoundingMetres +
                            scenario.mine.vehicle_speed_m_s * static_cast<double>(driven) / kSecond;
    const Reach reach = scenario.layout.reach(mine_->place_of(device_, at), radius_m);
    vehicles_.clear();
    for (DeviceNumber vehicle = scenario.layout.fixed_devices(); vehicle < scenario.devices(); ++vehicle) {
      const RoughPlace place = board_->place(vehicle);
      if (oldest < 0 || distance_to(reach, {place.tunnel, place.metres})) vehicles_.push_back(vehicle);
    }
    sound = sightings.newest == newest;
  }
}

void publish_vehicles(const Board& board, Mine& mine, Nanos at) {
  const Scenario& scenario = mine.scenario();
  mine.plan(at);
  board.sightings().newest = at;
  for (DeviceNumber vehicle = scenario.layout.fixed_devices(); vehicle < scenario.devices(); ++vehicle) {
    const Place place = mine.place_of(vehicle, at);
    board.place(vehicle) = {place.tunnel, static_cast<float>(place.metres)};
  }
  board.sightings().oldest = at;
}

}  // namespace meshtime::lab::processes
