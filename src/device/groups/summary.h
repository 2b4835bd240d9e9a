// What a datum's members say of their group, taken so that one liar among them decides nothing.
#pragma once

#include <tuple>

#include "device/wire/datum.h"

namespace meshtime {

struct Summary {
  std::size_t lines = 0;
  MeshTime knee;   ///< Of the lines that more than a liar have reached.
  MeshTime until;  ///< Where enough of the lines end.
  std::optional<MeshTime> exact_until;
  std::optional<MeshTime> leased_until;  ///< With a margin or without.
  Pedigree pedigree = Pedigree::roster_date;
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
  /// Groups that meet follow the higher: one with a quorum, else the better founded, else the larger.
  std::uint8_t rank = 0;
};

Summary summarize(const Datum& datum, const Roster& roster);

/// The whole order of groups, of which `Summary::rank` is the first part. A few orphans inherit the quorum of
/// a group that is alive after all, so only its lease keeps them from taking over the mine.
inline auto full_rank(const Datum& datum, const Summary& summary) {
  return std::tuple(summary.rank, datum.charter.generation, summary.leased_until.has_value(),
                    -datum.charter.reach, datum.group);
}

/// When every device changes from a live parent to its heir: as the parent's lease ends, and not before the
/// heir has had time to spread. Absent if `heir` is no heir of it, or the parent's time is only a first
/// guess.
std::optional<MeshTime> change_over(const Charter& heir, GroupId parent, const Summary& of_parent,
                                    const MineRules& rules);

/// One bit for each seat of a seating.
std::uint32_t all_seats(const Seats& seats);

}  // namespace meshtime
