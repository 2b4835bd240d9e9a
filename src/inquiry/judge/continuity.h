// Checks that one device's logs are whole and were never rewritten.
#pragma once

#include "inquiry/custody/custody.h"
#include "inquiry/findings.h"
#include "inquiry/judge/counters.h"
#include "inquiry/judge/last_stamps.h"

namespace meshtime::inquiry {

/// What one device's logs come to, but for what depends on how far the rest of the mine has got.
struct Continuity {
  std::vector<Finding> findings;
  CounterBook counters;
  std::map<DeviceId, Bytes> tails;  ///< A kept `Tails` for each that has had the number.
  std::map<LogId, LastStamps> last_stamps;
  bool heeds_flags = false;  ///< News from any other device may change it.

  /// Its counters are kept apart.
  auto kept() { return std::tie(findings, tails, last_stamps, heeds_flags); }
};

/// Follows the hash links, and holds them against receipts, checkpoints, flags and the heads that later logs
/// name. It checks an entry's signature only before it accuses the issuer, and reports no bad signature of an
/// entry.
Continuity check_continuity(const Archive& archive, const FlagBook& flags, const Custody& custody,
                            DeviceId device, Nanos allowed_delay, const Catalogue* catalogue);
/// Reports each time in which the device may have made stamps that nothing attests, and its last stamps that
/// nothing has checked.
void report_tails(const Archive& archive, const FlagBook& flags, DeviceId device, const Continuity& logs,
                  const Report& report);

}  // namespace meshtime::inquiry
