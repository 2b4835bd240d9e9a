// The names of devices, starts and groups.
#pragma once

#include <cstdint>

namespace meshtime {

using DeviceId =
    std::uint32_t;              ///< A device's place in the roster. It says nothing of its place in the mine.
using BootId = std::uint64_t;   ///< A random nonce for one start of one device.
using GroupId = std::uint64_t;  ///< A digest of a group's charter.

}  // namespace meshtime
