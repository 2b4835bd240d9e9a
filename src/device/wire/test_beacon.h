// A beacon with something in every part, for tests.
#pragma once

#include "device/wire/beacon.h"

namespace meshtime {

/// It has long echoes for devices 0, 8 and 9, whose keys start with their numbers, and leaves nothing out.
inline Beacon test_beacon(DeviceId device, std::uint64_t sequence, Nanos at) {
  const auto ruler = [](Nanos middle) {
    return RulerClaim{{middle - 512, middle + 512}, middle >> kOriginShift};
  };
  Beacon beacon;
  beacon.claim = {.device = device,
                  .boot = 100 + device,
                  .at = at,
                  .followed = DatumClaim{7, {ruler(at + 40 * kSecond), {}, ruler(at - 50 * kSecond)}},
                  .former = DatumClaim{9, {ruler(at + kSecond)}},
                  .truth = ruler(1'800'000'000 * kSecond + at)};
  beacon.sequence = sequence;
  beacon.sent = {at, at - kSecond};
  for (const DeviceId to : {0U, 8U, 9U}) {
    beacon.echoes.push_back({.device = to,
                             .sequence = sequence,
                             .name = 0xABCDEF012345,
                             .received = at + kSecond / 2,
                             .key = {static_cast<std::uint8_t>(to)}});
  }
  beacon.timing.slot = 3;
  beacon.payload = {7, 7};
  return beacon;
}

}  // namespace meshtime
