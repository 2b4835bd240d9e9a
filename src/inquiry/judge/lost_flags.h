// Whether damage to an archive may hide an accusation that would put a stamp in doubt.
#pragma once

#include "inquiry/intake/arrears.h"
#include "inquiry/judge/judge.h"

namespace meshtime::inquiry {

inline constexpr const char* kFlagMayBeLost =
    "the archive is damaged, so a flag on its issuer may be missing: see `meshtime audit`";

/// Whether it is one that `LostFlags::for_excerpts` gives. Its `first` is then the device.
bool is_of_a_lost_journal(const Finding& finding);
/// Whether a finding on one device says that something of its journals is lost.
bool shows_a_lost_journal(const Finding& finding);

/// Safe from any thread. It reads nothing of an archive that was never damaged. An excerpt goes by what
/// its root says of the archive, and verifier/lost_flags.py must find the same.
class LostFlags {
 public:
  /// It will be asked only of stamps in the span, if there is one.
  explicit LostFlags(const Judge& judge, std::optional<Interval<MeshTime>> during = std::nullopt);

  /// Were the issuer faulty, all its neighbours would be sound, so one whose journal is whole for that time
  /// rules it out.
  [[nodiscard]] bool may_bear_on(const Entry& entry) const;
  /// Outside which it bears on none of the device's dated stamps. Absent if it bears on no stamp of it at
  /// all.
  [[nodiscard]] std::optional<Interval<MeshTime>> reach(DeviceId issuer) const;
  /// What a manifest must add to the findings on the archive's files, for an excerpt to answer alike.
  [[nodiscard]] std::vector<Finding> for_excerpts() const;

 private:
  struct Journals {
    std::once_flag judged;
    std::vector<Finding> losses;
    std::once_flag read;
    std::multimap<DeviceId, Vigil> vigils;  ///< By the device that was watched.
  };

  [[nodiscard]] std::vector<Interval<MeshTime>> losses_around(DeviceId issuer) const;
  [[nodiscard]] const std::vector<Finding>& losses_of(DeviceId device) const;
  [[nodiscard]] bool has_watched(DeviceId watcher, const LogId& log, const When& when) const;

  const Judge& judge_;
  bool has_lost_files_ = false;
  std::map<DeviceId, std::vector<Finding>> stated_losses_;  ///< By an excerpt.
  std::optional<Arrears> arrears_;
  std::optional<archive::Places> places_;
  std::set<DeviceId> devices_;
  mutable std::map<DeviceId, Journals> journals_;  ///< Empty if nothing was damaged.
};

}  // namespace meshtime::inquiry
