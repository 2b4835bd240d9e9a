// A pause that a device's neighbours shared shows on no link. Feeds show it, as true time ran on.
#pragma once

#include <optional>

#include "device/groups/lease/tie.h"
#include "device/links/neighbourhood.h"
#include "device/timekeeper/feed_families.h"
#include "device/wire/news.h"

namespace meshtime {

class PauseWatch {
 public:
  /// What a device knew of mesh time before this round.
  struct Held {
    std::optional<Tie> tie;
    std::optional<Mark> mark;
  };

  PauseWatch(const MineRules& rules, bool vehicle, EraId era)
      : ratings_(rules.ratings),
        liars_(std::max<std::size_t>(liars_in_reach(rules, vehicle), 1)),
        era_(tag_of(era)) {}

  /// If that true time puts mesh time well past the mark, the least that it was at that reading.
  [[nodiscard]] std::optional<MeshTime> shown_by(TrueTime passed, Counter at, const Held& held) const;
  /// The same for now, if more than the liars show it, among its own feed and its neighbours.
  [[nodiscard]] std::optional<MeshTime> review(const std::optional<Pulse>& pulse,
                                               const Neighbourhood& neighbourhood,
                                               const FeedFamilies& families, const Held& held,
                                               Counter now) const;
  /// Until the news has spread, other devices go on with the time that stood still.
  void note(MeshTime least, Counter now) { least_ = {now, {least, least}}; }
  void on_clock_fault() { least_.reset(); }
  /// Any earlier time is that one.
  [[nodiscard]] std::optional<MeshTime> least(Counter now) const;
  /// What to tell neighbours, which may hear no feed.
  [[nodiscard]] std::optional<BeaconExtra> extra(Counter now) const;

 private:
  [[nodiscard]] std::optional<MeshTime> told_by(const Neighbour& neighbour) const;

  Ratings ratings_;
  std::size_t liars_;
  EraTag era_;
  std::optional<Mark> least_;
};

}  // namespace meshtime
