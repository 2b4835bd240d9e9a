// How far a device's counter can have stepped without anybody noticing, by the links in its trails, or where
// those are lost, in its neighbours'.
#pragma once

#include "common/base/wide.h"
#include "inquiry/judge/judge.h"
#include "inquiry/notes/note.h"

namespace meshtime::inquiry {

/// Nothing in the trails has been verified.
class UnseenSteps {
 public:
  /// The judge must outlive it.
  UnseenSteps(const Judge& judge, const Member& start) : judge_(judge), start_(start) {}

  /// What a note must allow for within the span, if either this counter or all its neighbours' were sound.
  [[nodiscard]] Watch within(Interval<Counter> span);

 private:
  /// When a neighbour's counter was `theirs`, this one was ahead of it by so much.
  struct Link {
    Wide theirs = 0;
    Wide least_lead = 0;
    Wide most_lead = 0;
  };
  using Start = std::pair<DeviceId, BootId>;
  using Links = std::map<Start, Link>;
  using Trails = std::map<Counter, Links>;

  /// With no catalogue, it reads the whole journal.
  void read(Interval<Counter> window);
  /// Those that are near the span, and at least one before if there are none.
  const Trails& trails_for(Interval<Counter> span);
  [[nodiscard]] bool lacks_trails(Interval<Counter> span) const;
  const Trails& with_neighbours();
  static Wide width_of(const Links& links);
  /// How far the counter is from a steady rate against one neighbour, in the trails from `first` to `last`.
  static Wide bend(const Start& neighbour, Trails::const_iterator first, Trails::const_iterator last);
  /// How far it ran ahead of every neighbour's, or with a `sign` of -1 behind: steadily, and beside that.
  static Watch outrun(int sign, Trails::const_iterator first, Trails::const_iterator last);

  const Judge& judge_;
  Member start_;
  std::optional<Interval<Counter>> window_;  ///< That has been read.
  Trails own_;                               ///< Those that have links.
  std::optional<Trails> with_neighbours_;
};

}  // namespace meshtime::inquiry
