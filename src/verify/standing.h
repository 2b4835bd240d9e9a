// What a signature is worth, given everything that the authority has said since it was made. No clock decides
// that: a date can only add a caution, or keep a receipt from vouching.
#pragma once

#include <string>

#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// The roster that an entry says it was signed under. Null if `newest` does not hold that version.
RosterPtr named_roster(const Entry& entry, const Roster& newest);

/// Whether a thief may hold the keys of the device that had this number `then`. Its entries stand only under
/// a cover: see verify/cover.h. False for a device that was retired.
bool is_revoked(const Roster& newest, const Roster& then, DeviceId device);
/// The same for an entry's issuer.
bool is_revoked(const Roster& newest, const Entry& entry);
/// Why an entry of such a device is in doubt, in words.
std::string describe_disowned(DeviceId device);

/// Throws NotProven unless a key that was live in the roster that the entry `named` signed `payload`. Returns
/// a caution if the entry's own bounds on true time lie outside that key's term, and otherwise nothing.
std::string judge_signature(const Entry& entry, ByteView payload, const Roster& named, const Roster& newest);

/// Whether a soundly signed receipt is by a key that was live in the roster that its entry `named`. The
/// authority could have made any later key for the purpose, so that one can only cast doubt.
bool is_by_known_key(const Receipt& receipt, const Roster& named, const Roster& newest);

/// Whether its key had ended well before the stamp's date. Mesh time stands in for true time, which a forger
/// could leave out.
bool is_by_ended_key(const Receipt& receipt, const Answer& stated, const Roster& newest);

}  // namespace meshtime
