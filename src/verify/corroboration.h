// Holds a stamp against what its issuer's neighbours signed. See docs/evidence.md.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "device/evidence/v1/witness_claims.h"
#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// A stamp that neighbours first saw longer than this after its stated time gets a caution.
inline constexpr Nanos kUsualAge = 5 * kSecond;

/// Each bound is the second best that the holders signed, so it holds even if the issuer and one of them
/// lied. Where only one signed, it is that one's.
struct Corroboration {
  std::set<DeviceId> holders;        ///< Signed a receipt for this entry.
  std::set<DeviceId> vouching;       ///< Those of them that bear out every bound that the stamp states.
  std::set<DeviceId> contradicting;  ///< Signed something that cannot be true if the stamp is.
  std::set<DeviceId> revoked;        ///< Those of them whose keys a thief may have used. The caller says.
  std::pair<DeviceId, std::string> first_objection;  ///< What one of those signed, for people.
  bool postdated = false;                            ///< One of them held the entry before its stated time.
  ReadingBounds bounds;                              ///< Without `age`.
  std::optional<MeshTime> existed_by;
  /// The record existed at most this long after the end of each stated interval that the holders speak of.
  std::optional<Nanos> most_backdated;
  std::size_t dating = 0;  ///< How many holders that figure is drawn from.

  /// One witness may be the liar, so it takes two. A revoked one can only put the stamp in doubt.
  [[nodiscard]] bool refutes() const { return contradicting.size() > revoked.size() + 1; }
  /// Empty if nobody contradicts the stamp.
  [[nodiscard]] std::string dispute(const Roster& roster) const;
  /// Empty unless the stamp was first seen unusually late.
  [[nodiscard]] std::string lateness() const;
};

/// Checks no signature. `hash` is the entry's, and the receipts are for its place in its log.
Corroboration corroborate(const Entry& entry, std::size_t index, const Digest& hash,
                          std::span<const Receipt> receipts, std::span<const v1::WitnessClaim> claims = {});

}  // namespace meshtime
