// When each device stood accused, according to the journals in an archive.
#pragma once

#include <set>

#include "common/base/verdict.h"
#include "inquiry/custody.h"
#include "inquiry/nearness.h"
#include "inquiry/when.h"

namespace meshtime::inquiry {

/// A fault may have begun this long before its flag, and a device counts as faulty this long after one.
inline constexpr Nanos kFlagDelay = 60 * kSecond;

/// When a device did something.
struct Occasion {
  When stated;
  /// By its counter from its other answers, which counts only where `stated` shares no scale with a spell.
  When carried;
  std::optional<BootId> boot;
  /// Whether it may be in the first minute of that start, and in the last.
  bool opens = true;
  bool closes = true;
};

/// On every scale that its stamps state.
Occasion occasion_of(const Entry& entry);

/// What a start said at some readings, with what the rest of its `course` tells of them.
Occasion occasion_in(const Course& course, BootId boot, Interval<Counter> readings, When stated);

/// For each start, by the id of its log of stamps: its readings at which others had links to it.
using HeardReadings = std::map<LogId, Interval<Counter>>;
void take_in(HeardReadings& heard, const LogId& start, Interval<Counter> readings);

struct FlagSpell {
  DeviceId accuser = 0;
  Verdict verdict = Verdict::bad_clock;
  When began;
  When during;             ///< Until it was cleared, or the accuser's journal ends.
  std::set<BootId> heard;  ///< The starts of the accused to which its accuser had links at about that time.
  bool at_end = false;     ///< It lasts into the last minute of its accuser's journal.
};

class FlagBook {
 public:
  /// Reads every journal. Only soundly signed accusations count, and only those of a neighbour in good
  /// standing. An excerpt has too few trails to date a spell, so it keeps only the part that the spell's own
  /// entries date; its manifest has the whole archive's findings.
  FlagBook(const Archive& archive, const Custody& custody, std::size_t threads);

  [[nodiscard]] bool ever_accused(DeviceId device) const { return spells_.contains(device); }
  /// Whether a receipt speaks for or against the time of an entry, or names another, though its holder was
  /// nowhere near. One from far away may still date it.
  [[nodiscard]] bool oversteps(const Receipt& receipt, const Entry& entry) const;
  /// Those whose accusations of the device, or whose receipts in its volume, were set aside.
  [[nodiscard]] std::set<DeviceId> unheeded(DeviceId device, Rows& volume) const;
  /// Why the device may have been faulty within a minute of the occasion, in words. Empty if nobody says so
  /// but a lone accuser that was itself shown to be faulty.
  [[nodiscard]] std::string case_against(DeviceId accused, const Occasion& occasion) const;
  /// Whether anybody accused it of more than a faulty feed, within a minute of the occasion.
  [[nodiscard]] bool doubts_counter(DeviceId device, const Occasion& occasion) const;
  /// More devices accused it than can have been lying, within a minute of the occasion. Two neighbours are
  /// never faulty at once, so its word against another then counts for nothing.
  [[nodiscard]] bool convicted(DeviceId device, const Occasion& occasion) const;
  /// Whether the only witness against a stamp of the entry was convicted.
  [[nodiscard]] bool dismisses(const Corroboration& heard, const Entry& entry) const;
  /// An excerpt's journals are too short to show whether a lone witness was itself at fault.
  [[nodiscard]] bool leaves_lone_witnesses_to_manifest() const { return excerpted_; }
  /// More devices' journals go on to this mesh time than can have been lying.
  [[nodiscard]] MeshTime horizon() const { return horizon_; }
  [[nodiscard]] const Nearness& nearness() const { return nearness_; }
  [[nodiscard]] const HeardReadings& readings() const { return readings_; }
  /// Whether mesh time is known to have been over a second from true time. It then places nothing in a span.
  [[nodiscard]] bool is_astray() const { return astray_; }
  [[nodiscard]] std::size_t journals() const { return journals_; }

 private:
  /// The spells that may lie within a minute of the occasion, in order of accuser.
  [[nodiscard]] std::vector<const FlagSpell*> against(DeviceId accused, const Occasion& occasion) const;
  [[nodiscard]] bool may_meet(const FlagSpell& spell, const Occasion& occasion) const;
  [[nodiscard]] bool convicting(const std::vector<const FlagSpell*>& spells) const;

  [[nodiscard]] bool is_stranger(DeviceId witness, DeviceId about) const;
  [[nodiscard]] bool is_unheeded(DeviceId witness, DeviceId about) const;

  RosterPtr roster_;
  bool excerpted_;
  std::map<DeviceId, std::vector<FlagSpell>> spells_;
  std::map<DeviceId, std::set<DeviceId>> unheeded_;
  Nearness nearness_;
  HeardReadings readings_;
  std::set<LogId> linked_;  ///< The logs of stamps whose starts have trails with links.
  std::size_t journals_ = 0;
  MeshTime horizon_;
  bool astray_ = false;
};

}  // namespace meshtime::inquiry
