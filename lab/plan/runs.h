// The pieces of tunnel between junctions, and their tidying, which accounts for every metre.
#pragma once

#include <set>

#include "lab/plan/drawing.h"
#include "lab/plan/omissions.h"

namespace meshtime::planning {

/// A shorter dead end is a bay, which the devices of its tunnel serve.
inline constexpr double kShortestHeadingM = 15;
/// Junctions that are no further apart share a device.
inline constexpr double kSameJunctionM = 1;

/// A piece of tunnel from one junction or dead end to the next.
struct Run {
  std::size_t from = 0;  ///< Junctions are numbered.
  std::size_t to = 0;
  Path path;
};

class Runs {
 public:
  Runs(const Drawing& drawing, double join_m);

  std::size_t add_junction();
  /// Leaves out exact copies, and small loops.
  void add_drawn(Run run);
  /// Takes a run out, facing away from the junction.
  Run take(std::size_t number, std::size_t from);

  /// Leaves out all that is drawn twice. The earlier line stays.
  void drop_twins();
  /// Makes one run of each two that only go on from each other.
  void pass_through_all();
  /// The shortest go first, so that the longest prong of a fork stays.
  void drop_bays();
  /// Leaves out a lone run that is too short to be more than a mark on the drawing, if that is what ends
  /// here.
  bool drop_speck(std::size_t end);
  /// Brings the ends at each junction to one point.
  void close_gaps();
  /// Gives each ring a second junction, and makes one junction of those that are very close. Their runs grow
  /// to reach it, so that no way gets shorter.
  void settle_junctions();

  [[nodiscard]] const Run& operator[](std::size_t number) const { return runs_[number]; }
  [[nodiscard]] const std::set<std::size_t>& at(std::size_t junction) const { return at_[junction]; }
  [[nodiscard]] std::size_t junctions() const { return at_.size(); }
  [[nodiscard]] std::size_t far_end(std::size_t run, std::size_t junction) const;
  [[nodiscard]] Point end_of(std::size_t run, std::size_t junction) const;
  /// The drawn line by which a run leaves the junction.
  [[nodiscard]] std::size_t line_at(std::size_t run, std::size_t junction) const;
  /// How many ways leave it. A ring is two.
  [[nodiscard]] std::size_t ways_at(std::size_t junction) const;
  [[nodiscard]] double length_m() const;

  std::optional<std::size_t> portal;  ///< It stays a junction, and where it is.
  Omissions left_out{" m"};
  double gaps_m = 0;  ///< What joining has added.

 private:
  void add(Run run);
  void add_unless_spare(Run run, double within_m);
  void leave_out(const Run& run, const std::string& reason);
  /// Whether other runs lead from one of its ends to the other, and keep beside it all the way.
  [[nodiscard]] bool is_twin(const Run& run, double within_m) const;
  void pass_through(std::size_t first);
  /// Each run at `junction` is led on along the path, to `to`. Returns the metres added.
  double lead_on(std::size_t junction, const Path& path, std::size_t to);

  const Drawing& drawing_;
  double twin_m_;  ///< Ways that keep this near each other are one tunnel.
  std::vector<Run> runs_;
  std::vector<std::set<std::size_t>> at_;  ///< By junction, those that are not taken.
};

}  // namespace meshtime::planning
