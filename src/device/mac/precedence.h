// Who keeps a place in a full table of neighbours.
#pragma once

#include <cstdint>

namespace meshtime {

/// The first to give way come first. A `partner` is worth listening for, and `proven` once its beacons open.
enum class Precedence : std::uint8_t {
  stranger,
  vehicle_partner,
  fixed_partner,
  proven_vehicle,
  proven_fixed
};

constexpr Precedence precedence_of(bool partner, bool proven, bool vehicle) {
  if (proven) return vehicle ? Precedence::proven_vehicle : Precedence::proven_fixed;
  return !partner ? Precedence::stranger : vehicle ? Precedence::vehicle_partner : Precedence::fixed_partner;
}

/// Whether the table's least entry makes room. Anybody can make up one that is not proven, so that keeps out
/// only its like, and only while it is heard. Vehicles leave one place in which a fixed device can be proven.
constexpr bool gives_way(Precedence least, bool is_silent, Precedence newcomer) {
  return least < newcomer || (least < Precedence::proven_vehicle && is_silent) ||
         (least == Precedence::proven_vehicle && newcomer == Precedence::fixed_partner);
}

}  // namespace meshtime
