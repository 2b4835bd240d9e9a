// Recomputes a stamp's bounds from the mine's link samples, believing no device's claim.
#pragma once

#include <list>

#include "device/evidence/grounds.h"
#include "inquiry/round.h"

namespace meshtime::inquiry {

enum class Traced : std::uint8_t { mine, group, true_time };

/// The way from one source to the stamp.
struct Strand {
  Traced scale = Traced::mine;
  /// If not, the stamp had only an ageing memory of this source, which may be out of reach.
  bool required = true;
  Interval<Nanos> stated;                 ///< What the record's own evidence gives.
  std::optional<Interval<Nanos>> traced;  ///< Absent if the archive lacks the trails for it.
  std::vector<Hop> hops;                  ///< For one ruler in one round, from the source on.
  bool by_witnesses = false;  ///< The issuer's own trails are gone, so the last hop is the one in its record.
  std::size_t trails = 0;     ///< How many signed trails that round had.

  [[nodiscard]] bool agrees() const { return traced && traced->overlaps(stated); }
};

/// At least one strand agrees, every required one does, and none disagrees.
bool traced_in_full(const std::vector<Strand>& strands);

/// Keeps its last few rounds, so records are best traced in order of time. Not thread-safe.
class Tracer {
 public:
  /// The archive must outlive it.
  explicit Tracer(const Archive& archive) : archive_(archive), verifier_(archive.roster()) {}

  /// One strand for each scale that the stamp bounds. The record must have been verified.
  std::vector<Strand> trace(const Record& record);

 private:
  /// Bounds on the rulers from `first` to `last` of a device's counter, and the path of one of them.
  struct Reach {
    RulerBounds rulers;
    std::vector<Hop> hops;
    std::size_t trails = 0;
  };

  Strand follow(Traced scale, const Footing& footing, Counter reading);
  Reach reach(const Member& member, const Viewpoint& view, Interval<Nanos> counters, Nanos hint);
  Reach reach_by_witnesses(Fix fix, Counter reading);
  Round& round_of(const Member& member, Seq seq);

  const Archive& archive_;
  Verifier verifier_;
  std::list<Round> rounds_;  ///< The last used first.
};

}  // namespace meshtime::inquiry
