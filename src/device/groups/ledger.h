// The endorsed certificates that a device holds, with their votes.
#pragma once

#include <compare>
#include <memory>
#include <tuple>
#include <vector>

#include "device/evidence/part.h"
#include "device/wire/gossip.h"

namespace meshtime {

/// A broadcast that is called off if enough neighbours make it first, and repeated if none makes it at all.
struct Relay {
  Counter due = Counter::never();
  int spare_copies = 0;  ///< How many more to overhear before it is called off.
  int repeats = 0;
};

struct Filing {
  Certificate certificate;
  Digest digest{};
  GroupId group = 0;
  bool quorate = false;  ///< Its group lately won a quorum of votes.
  std::vector<Endorsement> endorsements;
  std::vector<Vote> votes;   ///< In order of seat.
  std::uint32_t seats = 0;   ///< One bit for each of those.
  std::uint32_t bundle = 0;  ///< The quorum that makes it mine-wide; 0 until then.
  Counter arrived;
  Counter last_vote;
  std::optional<std::int64_t> regional_ppb;  ///< This device's, when it arrived.

  Relay announce;
  Relay spread_bundle;
  Counter bundle_due = Counter::never();  ///< When to name a quorum, if nobody else has.
  std::uint32_t owed = 0;                 ///< Votes to pass towards the datum.
  Counter owed_due = Counter::never();
  int owed_repeats = 0;
  int reminders = 0;
  std::optional<Nanos> quorum_after;  ///< How long a quorum of votes took to come here.

  [[nodiscard]] bool mine_wide() const { return bundle != 0; }
  [[nodiscard]] std::vector<Vote> votes_of(std::uint32_t wanted) const;
  /// As evidence, for the mine or for its group.
  [[nodiscard]] SharedBytes part(bool for_mine) const;

 private:
  mutable std::array<SharedBytes, 2> parts_;
};

/// Groups that meet follow the higher: the one that has kept mesh time, else one on true time, else the
/// larger.
inline auto rank(const Filing& entry) {
  const Certificate& certificate = entry.certificate;
  return std::tuple(entry.quorate, certificate.tracking, certificate.support, certificate.charter.generation,
                    -certificate.charter.reach, entry.group);
}

/// Drops the endorsements that do not verify. False if the certificate itself is not fit to be endorsed.
bool vet(Announcement& announcement, const Digest& digest, const Roster& roster);

class Ledger {
 public:
  using List = std::vector<std::unique_ptr<Filing>>;

  /// Takes a certificate that `vet` has left with enough endorsements. May drop older entries.
  Filing& admit(Announcement announcement, const Digest& digest, const Roster& roster, Counter now);
  /// Adds the votes that are new and verify, and returns their seats.
  static std::uint32_t add_votes(Filing& entry, std::span<const Vote> votes, const Roster& roster,
                                 Counter now);
  /// Makes an entry mine-wide, if it holds these votes and they are a quorum.
  static bool close(Filing& entry, std::uint32_t bundle, const Roster& roster);
  /// Names the group whose certificates are kept longest.
  void follow(GroupId group) { followed_ = group; }

  [[nodiscard]] const List& all() const { return entries_; }
  [[nodiscard]] Filing* find(std::uint64_t name) const;
  [[nodiscard]] Filing* find(GroupId group, std::int64_t number) const;
  [[nodiscard]] Filing* newest(GroupId group) const;
  /// The mine-wide certificate that ends last, of those that end before `before`.
  [[nodiscard]] Filing* newest_mine_wide(MeshTime before = MeshTime::never()) const;

 private:
  void prune();

  List entries_;  ///< In order of arrival.
  GroupId followed_ = 0;
};

}  // namespace meshtime
