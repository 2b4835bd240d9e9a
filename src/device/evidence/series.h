// The coding of numbers that change little from one trail to the next.
#pragma once

#include <cstdlib>

#include "common/base/codec.h"

namespace meshtime {

/// A number that is written as its distance from a guess: its last value, plus its last step if it is
/// `steady`.
class TrailSeries {
 public:
  explicit TrailSeries(bool steady = false) : steady_(steady) {}

  void write(Writer& out, std::int64_t value) {
    out.zigzag(value - guess());
    take(value);
  }

  /// `most` must be under 2^60.
  std::int64_t read(Reader& in, std::int64_t most) {
    const std::int64_t value = guess() + in.zigzag(4 * most);
    if (std::abs(value) > most) in.fail();
    take(in.ok() ? value : 0);
    return last_;
  }

 private:
  [[nodiscard]] std::int64_t guess() const { return last_ + step_; }
  void take(std::int64_t value) {
    if (std::exchange(begun_, true) && steady_) step_ = value - last_;
    last_ = value;
  }

  bool steady_;
  bool begun_ = false;
  std::int64_t last_ = 0;
  std::int64_t step_ = 0;
};

}  // namespace meshtime
