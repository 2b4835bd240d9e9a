#include "inquiry/nearness.h"

#include <algorithm>

namespace meshtime::inquiry {

const Nearness::Heard& Nearness::heard_by(DeviceId device) const {
  static const Heard nobody;
  return heard_.contains(device) ? heard_.at(device) : nobody;
}

std::vector<DeviceId> Nearness::hearers(DeviceId device, BootId boot) const {
  std::vector<DeviceId> others;
  for (const auto& [other, heard] : heard_) {
    if (other != device && heard.contains(device) && heard.at(device).contains(boot)) others.push_back(other);
  }
  return others;
}

bool Nearness::is_stranger(DeviceId witness, DeviceId about) const {
  const Heard& own = heard_by(about);
  if (own.empty() || own.contains(witness)) return false;
  const auto between = [&](const auto& third) {
    const Heard& its = heard_by(third.first);
    return its.contains(witness) && (own.contains(third.first) || its.contains(about));
  };
  return std::ranges::none_of(own, between) && std::ranges::none_of(heard_by(witness), between);
}

bool Nearness::is_placed(DeviceId device) const {
  return std::ranges::any_of(heard_by(device), [&](const auto& other) {
    return other.first != device && heard_by(other.first).contains(device);
  });
}

}  // namespace meshtime::inquiry
