// Decides which region may run, and how far.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/sim/region.h"

namespace meshtime::lab {

struct Shift {
  std::uint32_t region = 0;
  Nanos safe = 0;  ///< No other region can start a frame to it before this.
};

/// What a region says of itself when it stops.
struct Standing {
  Nanos next = kForever;
  std::vector<Nanos> earliest_frames;  ///< For each of its borders.
};

/// Not thread-safe, and built to be quick under a lock: a region that must wait is looked at again only when
/// the border that held it up moves. The atlas must outlive it.
class Dispatcher {
 public:
  explicit Dispatcher(const Atlas& atlas) : atlas_(atlas) {}

  /// Starts an epoch, given each region's standing.
  void open(Nanos last_instant, std::span<const Standing> standings);
  /// Prefers the regions from `first` up to `end`. Swaps the region's letters into the empty `letters`.
  std::optional<Shift> claim(std::uint32_t first, std::uint32_t end, std::vector<Crossing>& letters);
  /// Ends a shift, and empties `outbox`.
  void release(std::uint32_t region, const Standing& standing, std::vector<Crossing>& outbox);

  [[nodiscard]] bool has_work() const { return !ready_.empty(); }
  [[nodiscard]] bool finished() const { return ready_.empty() && running_ == 0; }

 private:
  enum class State : std::uint8_t { waiting, ready, running };
  struct alignas(64) Desk {
    Nanos next = kForever;  ///< The region's next step, or its first letter.
    State state = State::waiting;
    std::vector<std::uint32_t> waiters;  ///< Regions that one of its borders held up.
    std::vector<Crossing> letters;
  };

  void adopt(std::uint32_t region, const Standing& standing);
  void post(const Crossing& letter);
  void consider(std::uint32_t region);
  [[nodiscard]] Nanos safe_until(std::uint32_t region) const;

  const Atlas& atlas_;
  Nanos last_instant_ = 0;
  Nanos soonest_ = 0;  ///< No later than any of `earliest_frames_`, whose least never falls.
  std::size_t running_ = 0;
  std::size_t releases_ = 0;
  std::vector<std::uint32_t> ready_;
  std::vector<std::uint32_t> recheck_;
  std::vector<Desk> desks_;
  std::vector<Nanos> earliest_frames_;  ///< By border.
};

}  // namespace meshtime::lab
