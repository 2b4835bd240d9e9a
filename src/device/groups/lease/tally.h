// A member's count of the votes for its group.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "device/groups/lease/margin.h"
#include "device/wire/votes.h"

namespace meshtime {

/// What a quorum has granted.
struct Count {
  std::uint32_t seating = 0;
  std::optional<MeshTime> exact_until;
  std::optional<Grant> grant;
};

class Tally {
 public:
  /// Takes a vote whose signature has been checked.
  void add(const Vote& vote, Counter now);

  /// The least end of a pledge to the parent that a quorum could do with.
  [[nodiscard]] std::optional<MeshTime> parent_until(const Roster& roster) const;
  /// `heir` gives this member's own terms for pledges to the parent that end by its `until`.
  [[nodiscard]] Count count(const Roster& roster, MeshTime time, const std::optional<Grant>& heir) const;
  /// The seats of one seating that have voted or answered a poll since then, and do not rule its time out.
  [[nodiscard]] std::uint32_t heard(std::uint32_t seating, Counter since) const;
  /// Those that have refused since then, for that reason.
  [[nodiscard]] std::uint32_t refusing(Obstacle reason, std::uint32_t seating, Counter since) const;
  /// The commonest reason for refusing a grant since then.
  [[nodiscard]] Obstacle refusal(Counter since) const;
  /// The regional means heard since then: those of plain rates, or those of inputs.
  [[nodiscard]] std::vector<double> regions(bool plain, Counter since) const;

 private:
  struct Seat {
    Vote latest;
    Counter heard;
    std::optional<Vote> granting;
  };

  /// By the word of more voters than can be faulty.
  [[nodiscard]] std::optional<MeshTime> joined_until(std::uint32_t seating, std::size_t faulty) const;
  template <class Test>
  [[nodiscard]] std::uint32_t seats(std::uint32_t seating, Counter since, Test test) const;

  std::vector<Seat> seats_;  ///< Of at most two seatings.
};

/// Only the quorums of consecutive seatings of one era are sure to share a sound voter.
const Seats* countable_seats(const Roster& roster, std::uint32_t seating);

}  // namespace meshtime
