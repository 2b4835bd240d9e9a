// Runs every station through an epoch, on many threads, with the result that one thread would give.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "lab/sim/crew.h"
#include "lab/sim/region.h"

namespace meshtime::lab {

/// Conservative simulation: each region keeps its own time, and goes only as far as no other region can still
/// send it a frame. There is no rollback, and no barrier inside an epoch.
class Engine {
 public:
  /// Regions have about `region_size` devices. Everything that it is given must outlive it.
  Engine(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
         std::size_t region_size);

  /// Does every step before `until`, on up to `hands` threads. No cut may start or end in between. Returns
  /// the number of steps.
  std::uint64_t run(Nanos from, Nanos until, Crew& crew, std::size_t hands);

 private:
  struct Desk {
    Nanos next = kForever;  ///< The region's next step, or its first letter.
    bool running = false;
    std::vector<Crossing> letters;
  };
  struct Shift {
    std::uint32_t region = 0;
    Nanos safe = 0;
  };

  void work(std::size_t hand, std::size_t hands);
  std::optional<Shift> claim(std::size_t hand, std::size_t hands);
  [[nodiscard]] Nanos safe_until(std::uint32_t region, Nanos soonest) const;
  void release(std::uint32_t region, std::span<const Nanos> earliest_frames);
  void post(const Crossing& letter);

  Nanos least_hop_;
  std::vector<std::uint32_t> fixed_regions_;
  Airwaves airwaves_;
  Atlas atlas_;
  std::vector<Region> regions_;
  Nanos last_instant_ = 0;

  // All below is guarded by `locked_`.
  alignas(64) std::atomic<bool> locked_ = false;
  alignas(64) std::atomic<std::uint64_t> releases_ = 0;
  std::atomic<bool> over_ = false;
  alignas(64) std::size_t running_ = 0;
  std::uint64_t steps_ = 0;
  std::vector<Desk> desks_;
  std::vector<Nanos> earliest_frames_;  ///< By border.
};

}  // namespace meshtime::lab
