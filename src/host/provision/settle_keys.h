// A merge matches devices by their first keys. But what a branch has said of a key holds whoever has that
// key.
#pragma once

#include "host/provision/unite.h"

namespace meshtime {

/// Oldest first, less those that only a merged branch had under that number.
std::vector<KeyTerm> own_keys(const Roster& roster, DeviceId device);
std::vector<PublicKey> live_keys(const Roster& roster, DeviceId device);

/// Leaves no key live that either branch has ended, or under two numbers. Names each that neither had ended,
/// and that is live no more.
void settle_keys(United& united, const RosterAuthority& signer, const Roster& ours, const Roster& theirs);

}  // namespace meshtime
