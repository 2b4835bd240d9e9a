// A roster with a history, for tests.
#pragma once

#include "device/roster/test_mine.h"

namespace meshtime {

inline constexpr TrueTime kNoon{1'800'000'000 * kSecond};

inline ByteView statement() { return bytes_of("a statement"); }
inline Signature signed_with(std::uint32_t key) { return ed25519().sign(test_key(key), statement()); }

/// Version 2 enrols device 6, 3 rotates device 1 to key 101, 4 retires its old key, and 5 revokes device 2.
inline RosterPtr eventful(const TestMine& mine) {
  const RosterAuthority authority(mine.authority, kNoon);
  RosterPtr roster =
      authority.enrol(*mine.roster, {{{.key = test_key(6).public_key, .anchor = true, .name = "six"}}});
  roster = authority.rotate(*roster, {{{1, test_key(101).public_key}}});
  roster = authority.retire(*roster, {{1}});
  return authority.revoke(*roster, {{2}});
}

}  // namespace meshtime
