// A roster with known keys, for tests.
#pragma once

#include "device/roster/builder.h"

namespace meshtime {

/// A key that anybody can work out from its number.
inline KeyPair test_key(std::uint32_t number) {
  Writer out;
  out.word(number);
  return ed25519().key_from_seed(sha256(out.view()));
}

/// Device N is fixed, and holds `test_key(N)`.
struct TestMine {
  explicit TestMine(DeviceId devices, const MineRules& rules = {}) {
    std::vector<RosterEntry> entries;
    entries.reserve(devices);
    for (DeviceId device = 0; device < devices; ++device) entries.push_back({test_key(device).public_key});
    roster = open_roster(build_roster(authority, rules, entries));
  }

  KeyPair authority = test_key(~0U);
  RosterPtr roster;
};

}  // namespace meshtime
