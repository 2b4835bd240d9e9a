// An excerpt that holds one try of an event must hold them all. verifier/parted_tries.py must find the same.
#pragma once

#include "inquiry/archive.h"
#include "inquiry/custody/manifest.h"

namespace meshtime::inquiry {

/// The device's stamps in an excerpt of which the root shows another try that is not there. `ends` are those
/// of the device's proof.
std::set<StampId> parted_tries(const Archive& excerpt, DeviceId device, const Manifest::Share& share,
                               const std::vector<Summary>& ends);

}  // namespace meshtime::inquiry
