// Whether damage to an archive may hide an accusation that would put a stamp in doubt.
#pragma once

#include "inquiry/judge/judge.h"

namespace meshtime::inquiry {

inline constexpr const char* kFlagMayBeLost =
    "the archive is damaged, so a flag on its issuer may be missing: see `meshtime audit`";

/// Safe from any thread. It reads nothing of an archive that was never damaged.
class LostFlags {
 public:
  /// It will be asked only of stamps in the span, if there is one.
  explicit LostFlags(const Judge& judge, std::optional<Interval<MeshTime>> during = std::nullopt);

  /// Were the issuer faulty, all its neighbours would be sound, so one whose journal is whole for that time
  /// rules it out.
  [[nodiscard]] bool may_bear_on(const Entry& entry) const;

 private:
  struct Journals {
    std::once_flag judged;
    bool have_a_loss = false;
    std::once_flag read;
    std::multimap<DeviceId, Vigil> vigils;  ///< By the device that was watched.
  };

  [[nodiscard]] bool has_a_loss(DeviceId device) const;
  [[nodiscard]] bool has_watched(DeviceId watcher, const LogId& log, const When& when) const;

  const Judge& judge_;
  bool has_lost_files_ = false;
  std::optional<archive::Places> places_;
  std::set<DeviceId> devices_;
  mutable std::map<DeviceId, Journals> journals_;  ///< Empty if nothing was damaged.
};

}  // namespace meshtime::inquiry
