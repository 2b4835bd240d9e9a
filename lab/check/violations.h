// The ways in which a promise can be broken, and a tally of them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "lab/check/rows.h"

namespace meshtime::check {

struct Breach {
  int promise = 0;
  std::string_view name;
  std::string_view meaning;

  friend bool operator<(const Breach& a, const Breach& b) {
    return a.promise != b.promise ? a.promise < b.promise : a.name < b.name;
  }
};

inline constexpr Breach kOverlap{1, "overlap", "two intervals of one instant do not overlap"};
inline constexpr Breach kTimeLine{1, "time_line", "no time line at 1 +- 500 ppm fits the intervals"};
inline constexpr Breach kGroupOverlap{1, "group_overlap", "two intervals of one group do not overlap"};
inline constexpr Breach kGroupTimeLine{1, "group_time_line", "no time line fits one group's intervals"};
inline constexpr Breach kAnchored{2, "anchored", "an interval misses true time while an anchor is admitted"};
inline constexpr Breach kTrueBounds{2, "true_bounds", "the bounds on true time miss it"};
inline constexpr Breach kBackward{3, "backward", "a device's time ran backward"};
inline constexpr Breach kRateTrue{3, "rate_true", "a clock stepped, or left 500 ppm of true time"};
inline constexpr Breach kRateCounter{3, "rate_counter", "a clock stepped, or left 500 ppm of its counter"};
inline constexpr Breach kTimeOutside{3, "time_outside", "a time lies outside its own interval"};
inline constexpr Breach kLostRecord{4, "lost_record", "an issued stamp could not be recovered"};
inline constexpr Breach kNotClear{4, "not_clear", "a stamp with a way out was not beyond a fall in 60 s"};
inline constexpr Breach kStuck{4, "stuck",
                               "such a stamp was still not beyond it after two calm minutes more"};
inline constexpr Breach kExposureUnsaid{4, "exposure_unsaid",
                                        "a device did not say that a stamp was exposed"};
inline constexpr Breach kFalseCount{4, "false_count", "a stamp was given more copies than there were"};
inline constexpr Breach kFalseClear{4, "false_clear", "a stamp was called clear that one fall could take"};
inline constexpr Breach kNeedlessExposure{4, "needless_exposure",
                                          "a calm mine reported exposure, though every stamp was safe"};
inline constexpr Breach kIdTwice{4, "id_twice", "two stamps have one id"};
inline constexpr Breach kMalformed{5, "malformed", "an answer's or stamp's fields contradict each other"};
inline constexpr Breach kOutlook{5, "outlook", "an answer from an old shared page was wrong"};
inline constexpr Breach kForecast{5, "forecast", "a device stated a wider interval than it had forecast"};
inline constexpr Breach kFalseFlag{6, "false_flag", "a sound device accused a sound one"};
inline constexpr Breach kUnflagged{6, "unflagged", "a provable fault was not flagged within 60 s"};
inline constexpr Breach kNoService{6, "no_service", "a tolerated fault stopped a sound device's service"};
inline constexpr Breach kSlowHandOver{7, "slow_hand_over", "a loss left others wide for over 120 s"};
inline constexpr Breach kNoTime{7, "no_time", "a calm mine with a quorum gave a sound device no time"};
inline constexpr Breach kChosenStart{7, "chosen_start",
                                     "a tolerated fault chose the time at which an era began"};
inline constexpr Breach kDragged{7, "dragged", "tolerated faults moved the mine's rate by over 1 ppm"};

struct Violation {
  Nanos true_ns = 0;
  Device device = 0;
  std::string detail;
  Nanos by_ns = 0;  ///< For an interval that misses.
};

class Violations {
 public:
  static constexpr std::size_t kExamples = 20;

  struct Tally {
    std::uint64_t count = 0;
    Nanos last_ns = 0;
    Nanos worst_ns = 0;
    std::set<Device> devices;
    std::vector<Violation> first;  ///< The earliest few, in order.
  };

  void add(const Breach& breach, Violation violation);
  [[nodiscard]] std::uint64_t total() const;
  [[nodiscard]] const std::map<Breach, Tally>& by_kind() const { return tallies_; }

 private:
  std::map<Breach, Tally> tallies_;
};

}  // namespace meshtime::check
