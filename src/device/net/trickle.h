// When to tell the neighbours some news: soon, and then ever more rarely. After RFC 6206.
#pragma once

#include "common/base/deadline.h"
#include "common/base/random.h"

namespace meshtime::net {

/// It tells once in the second half of each interval, and each interval is twice as long as the last. It
/// falls silent after the last one.
class Trickle {
 public:
  /// There is news, or a neighbour lacks it. Starts again, unless the first telling is still to come.
  void reset(Nanos shortest, int intervals, Uptime now, Random& random) {
    if (due_.is_set() && told_ == 0) return;
    interval_ = shortest;
    intervals_ = intervals;
    told_ = 0;
    begin(now, random);
  }

  /// The neighbours seem to know. It still tells once.
  void satisfy() {
    intervals_ = 1;
    if (told_ > 0) due_.clear();
  }

  /// True if the news should go out now.
  bool take(Uptime now, Random& random) {
    if (!due_.due(now)) return false;
    due_.clear();
    interval_ *= 2;
    if (++told_ < intervals_) begin(std::max(now, ends_), random);
    return true;
  }

  [[nodiscard]] Deadline next_timer() const { return due_; }

 private:
  void begin(Uptime start, Random& random) {
    ends_ = start + interval_;
    due_ = ends_ - random.below(interval_ / 2 + 1);
  }

  Nanos interval_ = 0;
  int intervals_ = 0;
  int told_ = 0;
  Uptime ends_;
  Deadline due_;
};

}  // namespace meshtime::net
