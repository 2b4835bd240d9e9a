// The names of devices, starts, groups and eras.
#pragma once

#include <compare>
#include <cstdint>

namespace meshtime {

/// A device's place in the roster. It says nothing of its place in the mine.
using DeviceId = std::uint32_t;
/// A random nonce for one start of one device.
using BootId = std::uint64_t;

/// Names a timescale: the start of a digest, long enough that nobody can find two alike. 0 is none.
struct Name {
  constexpr Name() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): 0 is none, and groups of 0.4 and earlier have only `high`.
  constexpr Name(std::uint64_t first, std::uint64_t second = 0) : high(first), low(second) {}
  friend constexpr auto operator<=>(const Name&, const Name&) = default;

  std::uint64_t high = 0;
  std::uint64_t low = 0;
};

/// Of a group's charter, and of its era's name.
using GroupId = Name;

/// Two copies of an authority can each begin an era of one number, so times compare only if names agree too.
struct EraId {
  std::uint32_t number = 0;
  Name name;  ///< Of the version of the roster that began it.
  friend constexpr auto operator<=>(const EraId&, const EraId&) = default;
};

struct Member {
  DeviceId device = 0;
  BootId boot = 0;
  friend bool operator==(const Member&, const Member&) = default;
};

}  // namespace meshtime
