// When each device stood accused, according to the journals in an archive.
#pragma once

#include "common/base/verdict.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// A fault may have begun this long before its flag, and a device counts as faulty this long after one.
inline constexpr Nanos kFlagDelay = 60 * kSecond;
/// Where an accuser or a stamp that has never had a time is placed.
inline constexpr Interval<MeshTime> kTimeless{};

struct FlagSpell {
  DeviceId accuser = 0;
  Verdict verdict = Verdict::bad_clock;
  Interval<MeshTime> during;                 ///< Until it was cleared, or the accuser's journal ends.
  std::optional<Interval<MeshTime>> logged;  ///< The part of that which its own two entries date.
};

class FlagBook {
 public:
  /// Reads every journal. Only soundly signed accusations count.
  FlagBook(const Archive& archive, std::size_t threads);

  /// The spells against a device that overlap `when`, in order of accuser.
  [[nodiscard]] std::vector<FlagSpell> against(DeviceId accused, Interval<MeshTime> when) const;
  /// Why the device may have been faulty at some instant of `when`, in words. Empty if nobody says so but a
  /// lone accuser that was itself shown to be faulty.
  [[nodiscard]] std::string case_against(DeviceId accused, Interval<MeshTime> when) const;
  /// Whether anybody accused it of more than a faulty feed during `when`.
  [[nodiscard]] bool doubts_counter(DeviceId device, Interval<MeshTime> when) const;
  /// More devices accused it than can have been lying, within a minute of `when`. Two neighbours are never
  /// faulty at once, so its word against another then counts for nothing.
  [[nodiscard]] bool convicted(DeviceId device, Interval<MeshTime> when) const;
  /// Whether the only witness against a stamp of the entry was convicted.
  [[nodiscard]] bool dismisses(const Corroboration& heard, const Entry& entry) const;
  /// An excerpt's journals are too short to show whether a lone witness was itself at fault. Its manifest has
  /// the whole archive's finding on that.
  [[nodiscard]] bool leaves_lone_witnesses_to_manifest() const { return excerpted_; }
  /// Half of the devices' journals go on to this time.
  [[nodiscard]] MeshTime horizon() const { return horizon_; }
  [[nodiscard]] std::size_t journals() const { return journals_; }

 private:
  [[nodiscard]] bool convicting(const std::vector<FlagSpell>& spells) const;

  RosterPtr roster_;
  bool excerpted_;
  std::map<DeviceId, std::vector<FlagSpell>> spells_;
  std::size_t journals_ = 0;
  MeshTime horizon_;
};

}  // namespace meshtime::inquiry
