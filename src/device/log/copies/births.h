// When the entries of a log were written.
#pragma once

#include <vector>

#include "common/base/deadline.h"
#include "device/record/ids.h"

namespace meshtime {

/// In bounded space: the older an entry, the more coarsely it is dated.
class Births {
 public:
  static constexpr std::size_t kMaxMarks = 96;

  /// The log has grown to `end`.
  void note(Seq end, Uptime now);
  /// Never later than the truth. One that has not been noted is taken to be from `now`.
  [[nodiscard]] Uptime of(Seq seq, Uptime now) const;
  /// The first place that is known to be no older, or else the end.
  [[nodiscard]] Seq first_since(Uptime then) const;

 private:
  struct Mark {
    Seq first = 0;
    Uptime at;
  };

  std::vector<Mark> marks_;
  Seq end_ = 0;
};

}  // namespace meshtime
