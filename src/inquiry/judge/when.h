// An instant or a span on each timescale that it is known on. Two are compared only on a scale that they
// share.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/base/answer.h"

namespace meshtime::inquiry {

struct Timescale {
  /// In the order in which they are preferred.
  enum Kind : std::uint8_t { mine, true_time, group };

  Kind kind = mine;
  std::uint32_t era = 0;  ///< The number of mesh time's.
  Name name;              ///< That era's, or the group's.

  friend auto operator<=>(const Timescale&, const Timescale&) = default;
};

using When = std::map<Timescale, Interval<Nanos>>;

When when_of(const Answer& answer);
/// Widens each scale of `when` to hold `more` too, and adds those that it lacks.
void take_in(When& when, const When& more);
/// Whether it is known in mesh time or in true time. A group's time may be any distance from both.
bool is_dated(const When& when);
/// Whether they come within `margin` of each other. Absent if they share no scale.
std::optional<bool> meet(const When& first, const When& second, Nanos margin);

/// What one start of one device said of the time, by which its other readings are dated roughly.
class Course {
 public:
  /// Keeps about one answer a minute of each scale, unless it is `exact`.
  void add(Counter reading, const When& when, bool exact = false);
  /// On each scale that it ever had, but for groups that it was not in at about that time.
  [[nodiscard]] When over(Interval<Counter> span) const;
  /// From its first answer to its last. Absent if it has none.
  [[nodiscard]] const std::optional<Interval<Counter>>& extent() const { return extent_; }
  /// Forgets what `over` does not need for readings in these spans.
  void thin_outside(const std::vector<Interval<Counter>>& spans);
  auto kept() { return std::tie(extent_, points_); }

 private:
  std::optional<Interval<Counter>> extent_;
  std::map<Timescale, std::map<Counter, Interval<Nanos>>> points_;
};

/// Those of a log's answers that date all the rest to a few seconds: one an hour, and those on either side of
/// a jump or a change of scales.
class Milestones {
 public:
  void take(Counter reading, When when);
  void add_to(Course& course) const;
  auto kept() { return std::tie(answers_, is_last_needed_); }

 private:
  std::vector<std::pair<Counter, When>> answers_;
  bool is_last_needed_ = true;
};

}  // namespace meshtime::inquiry
