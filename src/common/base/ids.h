// The names of devices, starts and groups.
#pragma once

#include <cstdint>

namespace meshtime {

/// A device's place in the roster. It says nothing of its place in the mine.
using DeviceId = std::uint32_t;
/// A random nonce for one start of one device.
using BootId = std::uint64_t;
/// A digest of a group's charter.
using GroupId = std::uint64_t;

struct Member {
  DeviceId device = 0;
  BootId boot = 0;
  friend bool operator==(const Member&, const Member&) = default;
};

}  // namespace meshtime
