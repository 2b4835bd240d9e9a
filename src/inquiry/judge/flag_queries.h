// Lets a pass that depends on flags be resumed. It notes what it asked and was told, and its bookmark holds
// for as long as the flags still answer so.
#pragma once

#include "inquiry/judge/flags.h"

namespace meshtime::inquiry {

struct FlagQuery {
  DeviceId about = 0;
  When stated;
  std::optional<BootId> boot;  ///< Absent if it is about a witness, and not the pass's own device.
  Interval<Counter> readings;
  std::uint32_t roster_version = 0;  ///< Of the entry that it is for. Zero for a mere reading.
  When held;                         ///< By that entry's first receipt.

  auto kept() { return std::tie(about, stated, boot, readings, roster_version, held); }
  /// With no roster.
  [[nodiscard]] Occasion occasion(const Course& course) const;
};

/// The flags and the course must outlive it.
class FlagQueries {
 public:
  FlagQueries(const FlagBook& flags, const Course& course) : flags_(&flags), course_(&course) {}

  void note(const FlagQuery& query);
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  /// False too if there were too many to keep.
  [[nodiscard]] bool still_hold() const;
  auto kept() { return std::tie(runs_); }

 private:
  /// Queries with one answer, and no other spell between them.
  struct Run {
    FlagQuery first;
    FlagQuery last;
    FlagQuery hull;
    std::string spells;
    std::string answer;

    auto kept() { return std::tie(first, last, hull, spells, answer); }
  };

  [[nodiscard]] std::string spells_of(const FlagQuery& query) const;
  [[nodiscard]] std::string answer_to(const FlagQuery& query) const;

  const FlagBook* flags_;
  const Course* course_;
  std::vector<Run> runs_;
};

}  // namespace meshtime::inquiry
