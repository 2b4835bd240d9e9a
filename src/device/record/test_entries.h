// Entries for tests.
#pragma once

#include "device/record/record.h"
#include "device/roster/test_mine.h"

namespace meshtime {

/// Two events that device 1 recorded with no time, which need no evidence.
inline Entry untimed_entry(const Roster& roster) {
  return {.log = {1, 7}, .terms = terms_of(roster), .stamps = {{{1}, {.boot = 7}}, {{2}, {.boot = 7}}}};
}

inline Bytes signed_record(Entry entry, const KeyPair& key) {
  entry.signature = ed25519().sign(key, signed_bytes(entry.log.device, encode_payload(entry)));
  return encode_record(entry, entry.stamps.size() - 1);
}

}  // namespace meshtime
