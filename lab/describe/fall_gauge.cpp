#include "lab/describe/fall_gauge.h"

#include <algorithm>

#include "lab/check/rows.h"

namespace meshtime::lab {
namespace {

constexpr double kJustShort = 1e-3;

}  // namespace

FallGauge::FallGauge(const Mine& mine)
    : mine_(&mine),
      fall_m_((check::kFallDevices - kJustShort) * mine.scenario().layout.spacing_m()),
      reaches_(mine.scenario().devices()) {}

std::optional<double> FallGauge::shortfall_m(std::span<const DeviceNumber> devices, Nanos at) {
  const Scenario& scenario = mine_->scenario();
  double furthest = 0;
  for (std::size_t i = 0; i + 1 < devices.size(); ++i) {
    Reach& reach = reaches_[devices[i]];
    if (reach.empty() || scenario.is_vehicle(devices[i]))
      reach = scenario.layout.reach(mine_->place_of(devices[i], at), fall_m_);
    for (const DeviceNumber other : devices.subspan(i + 1)) {
      const std::optional<double> apart = distance_to(reach, mine_->place_of(other, at));
      if (!apart) return std::nullopt;
      furthest = std::max(furthest, *apart);
    }
  }
  return fall_m_ - furthest;
}

std::optional<Nanos> FallGauge::first_beyond(std::span<const DeviceNumber> devices, Nanos from, Nanos to) {
  const Scenario& scenario = mine_->scenario();
  const auto vehicles =
      std::ranges::count_if(devices, [&](DeviceNumber device) { return scenario.is_vehicle(device); });
  const double parting_m_s =
      (vehicles > 1 ? 2 : static_cast<double>(vehicles)) * scenario.mine.vehicle_speed_m_s;
  for (Nanos at = from; at < to;) {
    const std::optional<double> shortfall = shortfall_m(devices, at);
    if (!shortfall) return at;
    if (*shortfall >= parting_m_s * static_cast<double>(to - at) / 1e9 || parting_m_s == 0) break;
    at += std::max(kSecond, static_cast<Nanos>(*shortfall / parting_m_s * 1e9));
  }
  return std::nullopt;
}

}  // namespace meshtime::lab
