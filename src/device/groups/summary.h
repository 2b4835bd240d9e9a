// What a datum's members say of their group, taken so that one liar among them decides nothing.
#pragma once

#include <tuple>

#include "device/wire/datum.h"

namespace meshtime {

struct Summary {
  std::size_t lines = 0;
  MeshTime knee;  ///< Of the lines that more than a liar have reached.
  std::optional<MeshTime> exact_until;
  std::optional<MeshTime> leased_until;  ///< With a margin or without.
  Pedigree pedigree = Pedigree::roster_date;
  Seam seam{};
  bool on_truth = false;
  bool quorate = false;
  bool asks = false;
  Obstacle obstacle = Obstacle::too_few_voters;
  std::uint32_t seating = 0;
  std::uint32_t seats_heard = 0;
  std::int64_t turn_ppb = 0;
  std::optional<std::int64_t> first_turn_ppb;
  std::int64_t correction_ppb = 0;
  std::int64_t leeway_ppb = 0;
  std::uint8_t reach = kUnknownReach;
  /// Groups that meet follow the higher: one with a quorum, else the better pedigree, else the later
  /// generation.
  std::uint8_t rank = 0;

  /// Its time will only be slewed from now on, or is only a guess from calendars.
  [[nodiscard]] bool settled() const { return pedigree == Pedigree::kept || on_truth; }
  /// Voters rule its time out, and without them it has no quorum.
  [[nodiscard]] bool refused() const { return obstacle == Obstacle::other_time && !quorate && !leased_until; }
  [[nodiscard]] bool guessed() const { return pedigree <= Pedigree::calendar; }
};

Summary summarize(const Datum& datum, const Roster& roster);

/// The order of rivals, which never changes.
inline auto merit(const Datum& datum) {
  return std::tuple(datum.charter.generation, datum.size(), -datum.charter.reach, datum.group);
}
/// The whole order of groups. A lease keeps a few orphans from taking over from a group that is alive after
/// all.
inline auto full_rank(const Datum& datum, const Summary& summary) {
  return std::tuple(summary.rank, datum.charter.generation, summary.leased_until.has_value(), merit(datum));
}

/// When every device changes from a live parent to its heir: as the parent's lease ends, and not before the
/// heir has had time to spread. Absent if `heir` is no heir of it, or the parent is only waiting for one.
std::optional<MeshTime> change_over(const Charter& heir, GroupId parent, const Summary& of_parent,
                                    const MineRules& rules);

/// One bit for each seat of a seating.
std::uint32_t all_seats(const Seats& seats);

}  // namespace meshtime
