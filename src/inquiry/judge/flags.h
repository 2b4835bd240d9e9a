// When each device stood accused, according to the journals in an archive.
#pragma once

#include <set>

#include "common/base/verdict.h"
#include "inquiry/judge/covers.h"
#include "inquiry/judge/vigils.h"
#include "verify/neighbourhoods.h"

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
  RosterPtr roster;  ///< The one whose survey says who was near. If null, the newest.
};

/// On every scale that its stamps state.
Occasion occasion_of(const Entry& entry);

/// What a start said at some readings, with what the rest of its `course` tells of them.
Occasion occasion_in(const Course& course, BootId boot, Interval<Counter> readings, When stated);

/// For each start, by the id of its log of stamps: its readings at which others had links to it.
using HeardReadings = std::map<LogId, Interval<Counter>>;
void take_in(HeardReadings& heard, const LogId& start, Interval<Counter> readings);

/// For each start likewise: how far the counter of one that heard it was ahead of its own.
using Leads = std::map<LogId, Interval<Nanos>>;
/// By each start of the hearer.
std::map<BootId, Leads> leads_of(DeviceId hearer, const Catalogue& catalogue);

struct FlagSpell {
  DeviceId accuser = 0;
  Verdict verdict = Verdict::bad_clock;
  When began;
  When during;             ///< Until it was cleared, or the accuser's journal ends.
  std::set<BootId> heard;  ///< The starts of the accused to which its accuser had links at about that time.
  bool at_end = false;     ///< It lasts into the last minute of its accuser's journal.
  /// Its accuser flagged so many within a minute that it must be the faulty one.
  bool is_one_of_many = false;

  auto kept() { return std::tie(accuser, verdict, began, during, heard, at_end, is_one_of_many); }
};

struct Charge {
  FindingKind kind = FindingKind::flagged;  ///< Or `accused`.
  std::string detail;
};

class FlagBook {
 public:
  explicit FlagBook(const Archive& archive)
      : roster_(archive.roster()), excerpted_(archive.cut() != nullptr) {}
  /// Reads every journal, or with a catalogue what is new in them. Only soundly signed accusations count. An
  /// excerpt has too few trails to date a spell, so it keeps only the part that the spell's own entries date;
  /// its manifest has the whole archive's findings.
  void read(const Archive& archive, const CoverBook& covers, std::size_t threads,
            const Catalogue* catalogue = nullptr);
  auto kept() {
    return std::tie(spells_, vigils_, hearers_, readings_, journals_, astray_, stamping_, reached_);
  }

  [[nodiscard]] bool ever_accused(DeviceId device) const { return spells_.contains(device); }
  /// Why the device may have been faulty within a minute of the occasion. Absent if nobody says so but
  /// accusers that were themselves convicted.
  [[nodiscard]] std::optional<Charge> case_against(DeviceId accused, const Occasion& occasion) const;
  /// Differs between two occasions unless the same spells may lie within a minute of both.
  [[nodiscard]] std::string name_spells(DeviceId accused, const Occasion& occasion) const;
  /// Whether anybody accused it of more than a faulty feed, within a minute of the occasion.
  [[nodiscard]] bool doubts_counter(DeviceId device, const Occasion& occasion) const;
  /// More devices accused it than can have been lying, within a minute of the occasion.
  [[nodiscard]] bool convicted(DeviceId device, const Occasion& occasion) const;
  /// Whether the only witness against a stamp of the entry was convicted.
  [[nodiscard]] bool dismisses(const Corroboration& heard, const Entry& entry) const;
  /// An excerpt's journals are too short to show whether a lone witness was itself at fault.
  [[nodiscard]] bool leaves_lone_witnesses_to_manifest() const { return excerpted_; }
  /// The other devices that had a link to that start.
  [[nodiscard]] std::set<DeviceId> hearers(const Member& start) const;
  [[nodiscard]] const Roster& roster() const { return *roster_; }
  [[nodiscard]] const HeardReadings& readings() const { return readings_; }
  /// Whether mesh time is known to have been over a second from true time. It then places nothing in a span.
  [[nodiscard]] bool is_astray() const { return astray_; }
  [[nodiscard]] std::size_t journals() const { return journals_; }
  /// For these two, see `Activity`. An excerpt has none.
  [[nodiscard]] const std::optional<Interval<MeshTime>>& stamping() const { return stamping_; }
  [[nodiscard]] MeshTime reached() const { return reached_; }

 private:
  /// The spells that may lie within a minute of the occasion, in order of accuser.
  [[nodiscard]] std::vector<const FlagSpell*> against(DeviceId accused, const Occasion& occasion) const;
  /// Two neighbours are never faulty at once, so a convicted device's word against another counts for
  /// nothing. An accusation names only a number, so that does not hold where two devices had it.
  [[nodiscard]] bool is_discredited(DeviceId device, const Occasion& occasion) const;
  [[nodiscard]] bool may_meet(const FlagSpell& spell, const Occasion& occasion) const;
  [[nodiscard]] Neighbourhoods survey_at(const Occasion& occasion) const;
  [[nodiscard]] bool is_outweighed(const FlagSpell& spell, DeviceId accused, const Occasion& occasion) const;

  RosterPtr roster_;
  bool excerpted_;
  std::map<DeviceId, std::vector<FlagSpell>> spells_;  ///< By the accused.
  std::map<DeviceId, std::vector<Vigil>> vigils_;      ///< Likewise.
  std::map<LogId, std::set<DeviceId>> hearers_;
  HeardReadings readings_;
  std::size_t journals_ = 0;
  bool astray_ = false;
  std::optional<Interval<MeshTime>> stamping_;
  MeshTime reached_;
};

}  // namespace meshtime::inquiry
