// The names of devices, starts and groups.
#pragma once

#include <compare>
#include <cstdint>

namespace meshtime {

/// A device's place in the roster. It says nothing of its place in the mine.
using DeviceId = std::uint32_t;
/// A random nonce for one start of one device.
using BootId = std::uint64_t;
/// What answers and records call a group: the start of its `GroupId`. 0 is none.
using GroupName = std::uint64_t;

/// A digest of a group's charter, long enough that nobody can find two charters with the same. 0 is none.
struct GroupId {
  constexpr GroupId() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): 0 is none, and records and old disks hold only a name.
  constexpr GroupId(GroupName first, std::uint64_t second = 0) : name(first), rest(second) {}
  friend constexpr auto operator<=>(const GroupId&, const GroupId&) = default;

  GroupName name = 0;
  std::uint64_t rest = 0;
};

struct Member {
  DeviceId device = 0;
  BootId boot = 0;
  friend bool operator==(const Member&, const Member&) = default;
};

}  // namespace meshtime
