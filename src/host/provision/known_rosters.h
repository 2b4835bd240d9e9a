// All the rosters that a gateway has heard of. Whatever lets a key in asks here, as the device's own may lack
// an update that came by cable, and the folder's one that could not be saved.
#pragma once

#include <vector>

#include "device/roster/roster.h"

namespace meshtime {

/// Whether another branch is signed by the same key, or by one that the spare has since named in its place.
/// Any other signer was replaced, and may have been stolen.
bool is_to_be_heeded(const Roster& other, const Roster& own);

/// Cheap to copy.
class KnownRosters {
 public:
  explicit KnownRosters(RosterPtr held) : held_(held), ends_{std::move(held)} {}

  /// The device now goes by this one.
  void hold(const RosterPtr& roster);
  /// It passes over another mine's.
  void learn(const RosterPtr& roster);
  /// Grows with each change.
  [[nodiscard]] std::uint64_t edition() const { return edition_; }
  [[nodiscard]] bool is_only_held() const { return ends_.size() == 1 && ends_[0]->head() == held_->head(); }

  [[nodiscard]] const std::vector<RosterPtr>& all() const { return ends_; }
  /// The newest that follows from the device's.
  [[nodiscard]] const RosterPtr& newest() const;
  /// The key's number in that, if it has the role there, and no branch that is heeded has ended it.
  [[nodiscard]] std::optional<DeviceId> admit(const PublicKey& key, bool RosterEntry::*role) const;
  /// The keys with which the device's own roster lets that number act in the role, and `admit` does not.
  [[nodiscard]] std::vector<PublicKey> barred(DeviceId device, bool RosterEntry::*role) const;
  /// The same for all gateways, and for those that only another roster has had.
  [[nodiscard]] std::vector<PublicKey> barred_gateways() const;

  /// `newest` comes first.
  [[nodiscard]] Bytes encode() const;
  /// Checks each signature, and throws BadInput. The first is held.
  static KnownRosters decode(ByteView bytes, const Scheme& scheme = ed25519());

 private:
  RosterPtr held_;
  std::vector<RosterPtr> ends_;  ///< None includes another, and one includes `held_`.
  std::uint64_t edition_ = 1;
};

}  // namespace meshtime
