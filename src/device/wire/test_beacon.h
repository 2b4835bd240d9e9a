// A beacon with something in every part, for tests.
#pragma once

#include "device/wire/beacon.h"

namespace meshtime {

inline Beacon test_beacon(DeviceId device, std::uint64_t sequence, Nanos at) {
  const auto ruler = [](Nanos middle) {
    return RulerClaim{{middle - 500, middle + 500}, middle >> kOriginShift};
  };
  Beacon beacon;
  beacon.statement.claim = {.device = device,
                            .boot = 100 + device,
                            .at = at,
                            .followed = DatumClaim{7, {ruler(at + 40 * kSecond), {}, ruler(-kSecond)}},
                            .former = DatumClaim{9, {ruler(kSecond)}},
                            .truth = ruler(1'800'000'000 * kSecond + at)};
  beacon.sequence = sequence;
  beacon.sent = {at, at - kSecond};
  beacon.composed = at + kSecond;
  beacon.echoes.push_back({0xABCDEF012345, at + kSecond / 2, 3});
  beacon.payload = {7, 7};
  return beacon;
}

}  // namespace meshtime
