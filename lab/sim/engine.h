// Runs every station through an epoch, on many threads, with the result that one thread would give.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "lab/sim/crew.h"
#include "lab/sim/dispatcher.h"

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
  void forget_cuts() { airwaves_.forget_cuts(); }

 private:
  void work(std::size_t hand, std::size_t hands);
  void take_standing(std::uint32_t region, Standing& standing) const;

  Nanos least_hop_;
  std::vector<std::uint32_t> fixed_regions_;
  Airwaves airwaves_;
  Atlas atlas_;
  std::vector<Region> regions_;
  std::vector<Standing> standings_;
  std::atomic<std::uint64_t> steps_ = 0;

  // Idle threads watch these two, and so leave the lock alone.
  alignas(64) std::atomic<bool> has_work_ = false;
  std::atomic<bool> over_ = false;
  alignas(64) std::atomic<bool> locked_ = false;
  alignas(64) Dispatcher dispatcher_{atlas_};  ///< Guarded by `locked_`.
};

}  // namespace meshtime::lab
