// The folder of a mine's authority: its private key and the one true roster. Errors are BadInput.
#pragma once

#include <filesystem>
#include <map>

#include "device/roster/builder.h"
#include "host/provision/details.h"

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
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path roster_file() const;
  [[nodiscard]] bool is_draft() const { return roster_->version() == roster_format::kDraftVersion; }

  /// Amends devices and enrols fresh ones, all or none: in the draft, or by updates. The places of the former
  /// may hold `since` an earlier time.
  void change(const std::map<DeviceId, Details>& amended, std::span<const Details> fresh, TrueTime now,
              std::optional<TrueTime> since = {});
  /// Turns the draft into version 1, whose voters are drawn from `first`, or from every fixed device.
  void seal(TrueTime now, std::span<const DeviceId> first = {});
  /// Writes a new spare key, which replaces any other. `present` is the file of that one, which must sign
  /// if it is guarded. It is then sought in the folder by default.
  void make_spare(const std::filesystem::path& file, TrueTime now, std::filesystem::path present = {});
  void rate_calendar(CalendarKind kind, Nanos tick, TrueTime now);

  /// False if the voters are a fair draw among all devices, or were found to be one among the living.
  [[nodiscard]] bool reseat_due() const { return meshtime::reseat_due(*roster_, folder_); }
  /// Notes the latter, until a device is enrolled or revoked.
  void note_seats_fair() const;

  /// For changes to a sealed roster, whose result goes to `commit`.
  [[nodiscard]] RosterAuthority authority(TrueTime now, std::optional<TrueTime> effective = {}) const;
  void commit(RosterPtr roster);
  /// The same, but it is saved only with the next change.
  void stage(RosterPtr roster) { roster_ = std::move(roster); }

 private:
  struct Draft {
    MineRules rules;
    std::optional<PublicKey> spare;
    std::vector<Details> devices;
  };

  [[nodiscard]] Draft draft() const;
  void found(const Draft& draft, TrueTime now, std::uint32_t version = roster_format::kDraftVersion,
             std::span<const DeviceId> first = {});

  std::filesystem::path folder_;
  KeyPair key_;
  std::shared_ptr<const void> lock_;
  RosterPtr roster_;
};

}  // namespace meshtime
