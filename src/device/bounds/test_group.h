// A datum whose members' true clocks and lines are known, so that a test can work out the real group time.
#pragma once

#include <vector>

#include "device/bounds/footing.h"
#include "device/bounds/test_clock.h"

namespace meshtime {

/// Tests of groups run between these true times, within reach of a clock's pivot.
inline constexpr Nanos kTestStart = 100 * kSecond;
inline constexpr Nanos kTestEnd = 560 * kSecond;

inline TestClock some_clock(const Ratings& ratings, Random& random) {
  return TestClock::extreme(ratings, 290e9L + random.below(20 * kSecond), random);
}

inline Nanos either_way(Nanos most, Random& random) { return random.below(2 * most + 1) - most; }

inline Exact room(Interval<MeshTime> bounds, Exact value) {
  return room(Interval<Nanos>{bounds.earliest.ns, bounds.latest.ns}, value);
}

/// The time that a group's members steer to.
struct TestCourse {
  Nanos ahead = 1'000 * kSecond;  ///< Of true time, at `kTestStart`.
  std::int64_t ppb = 0;
  std::int64_t notice_ppb = 20 * kPpm;
  bool wild = false;  ///< They do not steer, but turn as far as their notices allow.

  [[nodiscard]] Exact at(Exact time) const { return time + ahead + (time - kTestStart) * ppb * 1e-9L; }
};

class TestGroup {
 public:
  TestGroup(GroupId group, const MineRules& mine, const TestCourse& course, Random& random) : rules(mine) {
    blank.group = group;
    blank.charter.born = {std::llround(course.at(kTestStart)) / kSegment * kSegment - kSegment};
    for (DeviceId m = 0; m < kMaxMembers; ++m) {
      blank.charter.members.push_back({m, 1});
      clocks[m] = some_clock(rules.ratings, random);
      draw(m, course, random);
    }
  }

  [[nodiscard]] Exact member_time(std::size_t m, Exact time) const {
    const Exact counter = clocks[m].at(time);
    const Line* line = lines[m].data();
    while (line != &lines[m].back() && line[1].counter <= counter) ++line;
    return line->knee.ns + (counter - line->counter) * (1 + line->slope_ppb * 1e-9L);
  }

  /// The median of the members other than `liar`.
  [[nodiscard]] Exact time(Exact when, std::size_t liar = 0) const {
    std::array<Exact, kMaxMembers - 1> times{};
    for (std::size_t m = 1; m < kMaxMembers; ++m) times[m - 1] = member_time((liar + m) % kMaxMembers, when);
    return std::max(std::min(times[0], times[1]), std::min(std::max(times[0], times[1]), times[2]));
  }

  /// The newest lines that had been stated by then.
  [[nodiscard]] Datum datum(Exact when) const {
    Datum datum = blank;
    for (std::size_t m = 0; m < kMaxMembers; ++m) {
      for (const Line& line : lines[m]) {
        if (line.knee.ns <= member_time(m, when) + kLongestLead) datum.lines[m] = line;
      }
    }
    return datum;
  }

  /// A survey made then from `own`, and another `baseline` earlier. Each edge is `slack` out.
  [[nodiscard]] Bearing bearing(const TestClock& own, Exact when, Nanos slack = 0,
                                Nanos baseline = 8 * kSecond) const {
    Bearing bearing{
        .rules = rules, .freedom = between_devices(rules.ratings, false, false), .at = own.reading(when)};
    for (std::size_t m = 0; m < kMaxMembers; ++m) {
      const auto ruler = [&](Nanos at) { return around(clocks[m].at(own.when(at)), slack, slack); };
      bearing.bounds[m] = ruler(bearing.at);
      bearing.baselines[m] = {bearing.at - baseline, ruler(bearing.at - baseline)};
    }
    return bearing;
  }

  [[nodiscard]] Footing footing(const TestClock& own, Exact when, Nanos slack = 0) const {
    return footing_on(datum(when), bearing(own, when, slack));
  }

  static Footing footing_on(const Datum& datum, const Bearing& bearing) {
    return {std::make_shared<const Datum>(datum), std::make_shared<const Bearing>(bearing)};
  }

  MineRules rules;
  Datum blank;
  std::array<TestClock, kMaxMembers> clocks;
  std::array<std::vector<Line>, kMaxMembers> lines;

 private:
  void draw(std::size_t m, const TestCourse& course, Random& random) {
    const auto counter_at = [&](MeshTime time) {
      return clocks[m].at(kTestStart + (time.ns - course.at(kTestStart)) / (1 + course.ppb * 1e-9L));
    };
    // Its clock is near one end of its rating, so it has headroom towards the other.
    const std::int64_t usual = steering_limit(rules.ratings);
    const std::int64_t steepest = steepest_line(rules.ratings);
    const Interval<std::int64_t> limits{clocks[m].ppb > 0 ? -steepest : -usual,
                                        clocks[m].ppb > 0 ? usual : steepest};
    Line line{.knee = blank.charter.born, .after = kSegment, .notice_ppb = course.notice_ppb};
    line.counter = std::llround(counter_at(line.knee));
    for (; line.knee.ns < course.at(kTestEnd); line.knee = line.until()) {
      Interval<std::int64_t> allowed = limits;
      for (const Line& earlier : lines[m]) {
        if (line.knee >= earlier.knee + notice_span(rules)) continue;
        allowed = {std::max(allowed.earliest, earlier.slope_ppb - earlier.notice_ppb),
                   std::min(allowed.latest, earlier.slope_ppb + earlier.notice_ppb)};
      }
      std::int64_t wanted = std::llround((kSegment / (counter_at(line.until()) - line.counter) - 1) * 1e9L);
      if (course.wild && !lines[m].empty()) wanted = random.below(2) == 0 ? limits.earliest : limits.latest;
      line.slope_ppb = std::clamp(wanted, allowed.earliest, allowed.latest);
      line.slope_before_ppb = lines[m].empty() ? line.slope_ppb : lines[m].back().slope_ppb;
      line.unanchored_until = line.knee + notice_span(rules);
      lines[m].push_back(line);
      line.counter += std::llround(kSegment / (1 + line.slope_ppb * 1e-9L));
      line.before = kSegment;
    }
  }
};

/// A survey of true time, which is `epoch` ahead of the test's.
inline Bearing bearing_on_truth(const MineRules& rules, const TestClock& own, Exact when, Nanos epoch,
                                Nanos slack) {
  Bearing bearing{
      .rules = rules, .freedom = against_true_time(rules.ratings, false), .at = own.reading(when)};
  const Nanos earlier = bearing.at - 8 * kSecond;
  bearing.bounds[0] = around(epoch + own.when(bearing.at), slack, slack);
  bearing.baselines[0] = {earlier, around(epoch + own.when(earlier), slack, slack)};
  return bearing;
}

}  // namespace meshtime
