// What the mine's authority signs: the founding roster, and each update.
#pragma once

#include <map>
#include <set>
#include <span>

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {

using Sites = std::map<DeviceId, Site>;

/// The file of a new roster, for `open_roster`. A device's number is its index in `entries`, and the voters
/// are drawn from the devices that will be switched on `first`, or from all. Like everything here, it throws
/// BadInput.
Bytes build_roster(const KeyPair& authority, const MineRules& rules, std::span<const RosterEntry> entries,
                   const Scheme& scheme = ed25519(), TrueTime effective = {},
                   std::uint32_t version = roster_format::kFirstVersion, std::span<const DeviceId> first = {},
                   const std::optional<PublicKey>& spare = {}, const Sites& sites = {},
                   bool guard_spare = true);

/// The voters of the next seating, one safe step nearer to those that a fresh draw among the devices `alive`
/// would give. Absent when they are those already. If a quorum is alive, one is after the step.
std::optional<std::vector<DeviceId>> next_voters(const Roster& roster, std::span<const DeviceId> alive);

/// Up to `kMaxVoters` of the candidates, by a draw that no device can influence: the roster's nominees, and
/// in place of those that are missing, the lowest tickets. Those that cannot vote are passed over.
std::vector<DeviceId> draw_voters(const Roster& roster, std::span<const DeviceId> candidates);

/// The numbers of all the roster's devices.
std::vector<DeviceId> all_devices(const Roster& roster);
/// How many of the present voters are among `alive`, and not revoked.
std::size_t live_voters(const Roster& roster, std::span<const DeviceId> alive);

struct NewPlace {
  DeviceId device = 0;
  std::string place;
};

struct NewKey {
  DeviceId device = 0;
  PublicKey key{};
};

/// Each call gives the roster after a change, made in as many updates as it needs.
class RosterAuthority {
 public:
  /// The updates are dated `now`. They take effect then, or at an earlier time that is given.
  RosterAuthority(const KeyPair& key, TrueTime now, std::optional<TrueTime> effective = {})
      : key_(key), now_(now), effective_(effective.value_or(now)) {}

  /// `even_if_held` is for a merge, which must then end the key under its other number.
  [[nodiscard]] RosterPtr enrol(const Roster& roster, std::span<const RosterEntry> entries,
                                bool even_if_held = false) const;
  /// Gives devices a second live key.
  [[nodiscard]] RosterPtr rotate(const Roster& roster, std::span<const NewKey> keys) const;
  /// Ends a rotation: the older key no longer counts.
  [[nodiscard]] RosterPtr retire(const Roster& roster, std::span<const DeviceId> devices) const;
  [[nodiscard]] RosterPtr revoke(const Roster& roster, std::span<const DeviceId> devices) const;
  /// Adds to what is trusted of devices' logs, revoked or not.
  [[nodiscard]] RosterPtr cover(const Roster& roster, std::span<const LogCover> covers) const;
  /// The planned end of devices. Their keys end, and are not revoked.
  [[nodiscard]] RosterPtr withdraw(const Roster& roster, std::span<const DeviceId> devices) const;
  /// Replaces the lists of the devices that are named.
  [[nodiscard]] RosterPtr survey(const Roster& roster,
                                 const std::map<DeviceId, std::set<DeviceId>>& links) const;
  [[nodiscard]] RosterPtr set_sites(const Roster& roster, const Sites& sites) const;
  [[nodiscard]] RosterPtr rename(const Roster& roster, const std::map<DeviceId, std::string>& names) const;
  /// Takes each entry's role, and whether it is parked.
  [[nodiscard]] RosterPtr set_roles(const Roster& roster, const std::map<DeviceId, RosterEntry>& roles) const;
  /// Keeps the branch `other` whole, and begins an era. `roster` must have its devices and revocations
  /// already: see host/provision/unite.h.
  [[nodiscard]] RosterPtr merge(const Roster& roster, const Roster& other,
                                std::span<const DeviceId> voters) const;
  /// The caller must first have seen that a quorum has voted in the roster's present seating.
  [[nodiscard]] RosterPtr reseat(const Roster& roster, std::span<const DeviceId> voters) const;
  /// Starts mine-wide time afresh from `effective`, with voters that need not overlap the last.
  [[nodiscard]] RosterPtr new_era(const Roster& roster, std::span<const DeviceId> voters) const;
  /// See device/roster/census.h.
  [[nodiscard]] Bytes call_census(const Roster& roster, std::uint64_t number) const;
  [[nodiscard]] RosterPtr rate_calendar(const Roster& roster, CalendarKind kind, Nanos tick) const;
  [[nodiscard]] RosterPtr place(const Roster& roster, std::span<const NewPlace> places) const;
  [[nodiscard]] RosterPtr set_gateways(const Roster& roster, std::span<const DeviceId> devices,
                                       bool gateway) const;
  /// Replaces any spare key that there was. If that one signs, the new one is guarded.
  [[nodiscard]] RosterPtr name_spare(const Roster& roster, const PublicKey& spare) const;
  /// The spare signs this. From then on, only the successor signs.
  [[nodiscard]] RosterPtr name_successor(const Roster& roster, const PublicKey& successor) const;

 private:
  [[nodiscard]] RosterPtr sign(const Roster& roster, roster_format::Change change, ByteView items) const;
  /// One update for each block of items.
  [[nodiscard]] RosterPtr sign_each(const Roster& roster, roster_format::Change change,
                                    const std::vector<Bytes>& blocks) const;

  KeyPair key_;
  TrueTime now_;
  TrueTime effective_;
};

}  // namespace meshtime
