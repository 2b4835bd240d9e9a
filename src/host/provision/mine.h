// The folder of a mine's authority: its private key and the one true roster. Errors are BadInput.
#pragma once

#include <filesystem>
#include <map>

#include "device/roster/builder.h"

namespace meshtime {

inline constexpr const char* kAuthorityKeyFile = "authority.key";
inline constexpr const char* kSpareKeyFile = "spare.key";

/// As `Mine::reseat_due`, for the roster in an authority's folder or anywhere else.
bool reseat_due(const Roster& roster, const std::filesystem::path& folder);

/// Holds the folder's lock while it lives, so that two commands cannot sign different updates as one version.
class Mine {
 public:
  /// Makes a new authority, with an empty draft roster, and a spare key in `spare` or else in the folder.
  static Mine create(const std::filesystem::path& folder, const MineRules& rules, TrueTime now,
                     const std::filesystem::path& spare = {});
  /// Has the spare key name a new key, in a folder that holds the newest roster, as the authority's
  /// successor.
  static Mine recover(const std::filesystem::path& folder, const std::filesystem::path& spare, TrueTime now);
  explicit Mine(std::filesystem::path folder);

  [[nodiscard]] const Roster& roster() const { return *roster_; }
  [[nodiscard]] std::filesystem::path roster_file() const;
  [[nodiscard]] bool is_draft() const { return roster_->version() == roster_format::kDraftVersion; }

  /// Adds to the draft, or signs updates to a sealed roster.
  void enrol(std::span<const RosterEntry> more, TrueTime now);
  /// Turns the draft into version 1, whose voters are drawn from `first`, or from every fixed device.
  void seal(TrueTime now, std::span<const DeviceId> first = {});
  /// Gives devices the places and gateway flags of their entries here, in the draft or by updates.
  void amend(const std::map<DeviceId, RosterEntry>& wanted, TrueTime now, std::optional<TrueTime> since = {});
  /// The keys, places and gateway flags of entries before the draft was amended, which the roster does not
  /// keep.
  [[nodiscard]] std::vector<RosterEntry> drafted() const;
  /// Writes a new spare key, which replaces any other.
  void make_spare(const std::filesystem::path& file, TrueTime now);
  void rate_calendar(CalendarKind kind, Nanos tick, TrueTime now);

  /// False if the voters are a fair draw among all devices, or were found to be one among the living.
  [[nodiscard]] bool reseat_due() const { return meshtime::reseat_due(*roster_, folder_); }
  /// Notes the latter, until a device is enrolled or revoked.
  void note_seats_fair() const;

  /// For changes to a sealed roster, whose result goes to `commit`.
  [[nodiscard]] RosterAuthority authority(TrueTime now, std::optional<TrueTime> effective = {}) const;
  void commit(RosterPtr roster);

 private:
  [[nodiscard]] std::vector<RosterEntry> entries() const;
  void note_drafted(const std::map<DeviceId, RosterEntry>& amended) const;
  void redraft(const MineRules& rules, std::span<const RosterEntry> entries, TrueTime now,
               std::optional<PublicKey> spare = {});

  std::filesystem::path folder_;
  KeyPair key_;
  std::shared_ptr<const void> lock_;
  RosterPtr roster_;
};

}  // namespace meshtime
