// Finds how many threads are worth using. Regions wait on each other, so on a busy machine more can be
// slower.
#pragma once

#include <cstddef>
#include <cstdint>

namespace meshtime::lab {

/// Climbs towards the best measured speed, and keeps trying a few more or fewer. It affects no result.
class Pacer {
 public:
  explicit Pacer(std::size_t most);

  [[nodiscard]] std::size_t hands() const { return hands_; }
  /// An epoch on `hands()` threads did this many steps in this much wall time.
  void note(std::uint64_t steps, double seconds);

 private:
  std::size_t most_;
  std::size_t settled_;
  std::size_t hands_;
  bool upward_ = true;
  // NOLINTNEXTLINE(modernize-use-default-member-init): its first value is private to the source file.
  double stint_s_;
  double settled_rate_ = 0;
  double steps_ = 0;
  double seconds_ = 0;
};

}  // namespace meshtime::lab
