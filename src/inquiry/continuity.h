// Checks that one device's logs are whole and were never rewritten.
#pragma once

#include "inquiry/counters.h"
#include "inquiry/custody.h"
#include "inquiry/findings.h"

namespace meshtime::inquiry {

/// Follows the hash links, and holds them against receipts, checkpoints, flags and the heads that later logs
/// name. It checks an entry's signature only before it accuses the issuer, and reports no bad signature of an
/// entry. Returns where the device's counter was unbroken.
CounterBook check_continuity(const Archive& archive, const FlagBook& flags, const Custody& custody,
                             DeviceId device, Nanos allowed_delay, const Report& report);

}  // namespace meshtime::inquiry
