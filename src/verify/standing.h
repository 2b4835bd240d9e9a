// What a signature is worth, given everything that the authority has said since it was made.
#pragma once

#include "common/base/answer.h"
#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// The earliest that an answer can have been given. The authority's dates are in true time, and mesh time may
/// be any distance from that, so it is absent for an answer with no bounds on true time.
std::optional<TrueTime> earliest_instant(const Answer& answer);

/// The latest, on the same scale.
std::optional<TrueTime> latest_instant(const Answer& answer);

/// How far the authority's clock may be ahead of the mine's when it dates a new key.
inline constexpr Nanos kKeyDateSlack = 600 * kSecond;

/// Checks a statement that names roster `version` and dates itself no earlier than `made`. A thief can name
/// any old version, so the key is also held against `newest`.
///
/// Throws NotProven if `newest` lacks `version`, or if no key that was live in it made the signature.
/// Otherwise returns a caution to show, which is empty for a key in good standing, and for one that was
/// retired after `made`. It also cautions if the key came in after `made_by`. The caller must see to
/// `revoked_by`.
std::string judge_signature(const Roster& newest, std::uint32_t version, DeviceId device, ByteView message,
                            const Signature& signature, std::optional<TrueTime> made,
                            std::optional<TrueTime> made_by = std::nullopt);

/// The device's last key, if its revocation reaches back to `made`. What it signed then counts only if
/// something else shows that it existed before the revocation did.
std::optional<KeyTerm> revoked_by(const Roster& newest, DeviceId device, std::optional<TrueTime> made);
/// Whether the entry's mesh time is after that at which its issuer's revocation was signed.
bool mesh_time_follows_signing(const Entry& entry, const KeyTerm& last);
/// As in `device 3's key was revoked from T, by an update signed at S`.
std::string describe_revocation(const KeyTerm& last, DeviceId device);

/// Absent unless `verify_receipt` holds. Otherwise why its key cannot have signed at that date, or empty.
/// `anchored`: its entry `is_anchored`, so that its mesh time dates it too.
std::optional<std::string> judge_receipt(const Receipt& receipt, const Roster& newest, bool anchored);
/// Whether the mine's clock was true time when the entry was made.
bool is_anchored(const Entry& entry);

/// For a device whose statements are evidence for an answer: a caution if it had been revoked by `made`,
/// which a sound issuer may not yet have heard. Otherwise empty.
std::string judge_witness(const Roster& newest, DeviceId device, std::optional<TrueTime> made);

}  // namespace meshtime
