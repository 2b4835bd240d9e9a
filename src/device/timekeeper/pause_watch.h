// A pause that a device's neighbours shared shows on no link. Feeds show it, as true time ran on.
#pragma once

#include <optional>
#include <span>

#include "device/bounds/survey.h"
#include "device/groups/lease/tie.h"

namespace meshtime {

class PauseWatch {
 public:
  /// What a device knows in one round.
  struct Evidence {
    std::optional<Tie> tie;
    std::optional<MeshTime> latest;  ///< Mesh time, by its counter.
    std::optional<Pulse> pulse;
    std::span<const Source> sources;
    std::size_t doubted = 0;  ///< How many of those words may be false.
  };

  /// Call each round. If true time is further ahead than the tie allows, the least that mesh time must be.
  std::optional<MeshTime> review(const Evidence& evidence);
  /// It is about to say so, and nothing that it saves meanwhile would hold.
  [[nodiscard]] bool is_shown() const { return rounds_shown_ > 0; }
  /// Until the news has spread, other devices go on with the time that stood still.
  void note(MeshTime least, Counter now) { least_ = {now, {least, least}}; }
  void on_clock_fault() { *this = {}; }
  /// Any earlier time is that one.
  [[nodiscard]] std::optional<MeshTime> least(Counter now, const Ratings& ratings) const;

 private:
  std::int64_t rounds_shown_ = 0;
  std::optional<Mark> least_;
};

}  // namespace meshtime
