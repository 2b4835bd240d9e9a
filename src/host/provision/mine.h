// The folder of a mine's authority: its private key and the one true roster. Errors are BadInput.
#pragma once

#include <filesystem>

#include "device/roster/builder.h"

namespace meshtime {

inline constexpr const char* kAuthorityKeyFile = "authority.key";

/// Holds the folder's lock while it lives, so that two commands cannot sign different updates as one version.
class Mine {
 public:
  /// Makes a new authority, with an empty draft roster.
  static Mine create(const std::filesystem::path& folder, const MineRules& rules, TrueTime now);
  explicit Mine(std::filesystem::path folder);

  [[nodiscard]] const Roster& roster() const { return *roster_; }
  [[nodiscard]] std::filesystem::path roster_file() const;
  [[nodiscard]] bool is_draft() const { return roster_->version() == roster_format::kDraftVersion; }

  /// Adds to the draft, or signs updates to a sealed roster.
  void enrol(std::span<const RosterEntry> entries, TrueTime now);
  /// Turns the draft into version 1, whose voters are drawn from every fixed device so far.
  void seal(TrueTime now);

  /// For changes to a sealed roster, whose result goes to `commit`.
  [[nodiscard]] RosterAuthority authority(TrueTime effective) const;
  void commit(RosterPtr roster);

 private:
  void rebuild(std::span<const RosterEntry> more, TrueTime now, std::uint32_t version);

  std::filesystem::path folder_;
  KeyPair key_;
  std::shared_ptr<const void> lock_;
  RosterPtr roster_;
};

}  // namespace meshtime
