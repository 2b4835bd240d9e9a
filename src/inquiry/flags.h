// When each device stood accused, according to the journals in an archive.
#pragma once

#include "common/base/verdict.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {

struct FlagSpell {
  DeviceId accuser = 0;
  Verdict verdict = Verdict::bad_clock;
  Interval<MeshTime> during;  ///< Until it was cleared, or the accuser's journal ends.
};

class FlagBook {
 public:
  /// Reads every journal. Only soundly signed accusations count.
  FlagBook(const Archive& archive, std::size_t threads);

  /// The spells against a device that overlap `when`, in order of accuser.
  [[nodiscard]] std::vector<FlagSpell> against(DeviceId accused, Interval<MeshTime> when) const;

 private:
  std::map<DeviceId, std::vector<FlagSpell>> spells_;
};

}  // namespace meshtime::inquiry
