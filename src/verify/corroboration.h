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

/// One witness may be the liar, so a verdict takes a *pair*: two that share a surveyed neighbourhood. Where a
/// pair vouches, each figure is the best that both of some pair signed for, so it holds whoever lied.
/// Otherwise it is the second best of all, or the only holder's, and is their word.
struct Corroboration {
  std::set<DeviceId> holders;        ///< Signed a receipt for this entry.
  std::set<DeviceId> vouching;       ///< Those of them that bear out every bound that the stamp states.
  std::set<DeviceId> contradicting;  ///< Signed something that cannot be true if the stamp is.
  bool vouched = false;              ///< A pair vouches for it.
  /// Those whose keys had ended before the stamp's date, if that alone is why no pair vouches.
  std::set<DeviceId> ended;
  bool refuted = false;                              ///< A pair contradicts it.
  std::pair<DeviceId, std::string> first_objection;  ///< What one of those signed, for people.
  bool postdated = false;                            ///< One of them held the entry before its stated time.
  /// From the stamp's counter reading until they had its record. They see only what the issuer says that it
  /// read, and a counter that has just stepped back gives an early reading. Without `age`.
  ReadingBounds bounds;
  std::optional<MeshTime> existed_by;
  /// The record existed at most this long after the end of each stated interval that the holders speak of.
  std::optional<Nanos> most_backdated;

  /// Empty if nobody contradicts the stamp.
  [[nodiscard]] std::string dispute(const Roster& roster) const;
  /// Empty unless the stamp was first seen unusually late.
  [[nodiscard]] std::string lateness() const;
};

/// The receipts are soundly signed, and for the entry's place in its log. `hash` is the entry's.
/// Only bundles of 0.5 let `ended_keys_vouch`.
Corroboration corroborate(const Entry& entry, std::size_t index, const Digest& hash,
                          std::span<const Receipt> receipts, const Roster& newest,
                          std::span<const v1::WitnessClaim> claims = {}, bool ended_keys_vouch = false);

}  // namespace meshtime
