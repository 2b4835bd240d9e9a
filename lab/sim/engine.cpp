#include "lab/sim/engine.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace meshtime::lab {
namespace {

/// Shifts last microseconds, less than going to sleep takes. So a thread spins, and then naps. Yielding would
/// only spin in the kernel.
template <class Ready>
void spin_until(Ready ready) {
  constexpr int kSpinsBeforeNaps = 1000;
  for (int spins = 0; !ready(); ++spins) {
    if (spins > kSpinsBeforeNaps) std::this_thread::sleep_for(std::chrono::microseconds(100));
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
}

class Turnstile {
 public:
  explicit Turnstile(std::atomic<bool>& locked) : locked_(locked) {
    spin_until([&] {
      return !locked.load(std::memory_order_relaxed) && !locked.exchange(true, std::memory_order_acquire);
    });
  }
  ~Turnstile() { locked_.store(false, std::memory_order_release); }
  Turnstile(const Turnstile&) = delete;
  Turnstile& operator=(const Turnstile&) = delete;

 private:
  std::atomic<bool>& locked_;
};

}  // namespace

Engine::Engine(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
               std::size_t region_size)
    : least_hop_(
          std::max(world.least_hop, world.roster->rules().ratings.fixed_delay_ns + world.least_reaction)),
      fixed_regions_(divide(world.scenario, region_size)),
      airwaves_(world.mine) {
  standings_.resize(*std::max_element(fixed_regions_.begin(), fixed_regions_.end()) + 1);
  for (std::uint32_t region = 0; region < standings_.size(); ++region)
    regions_.emplace_back(region, atlas_, airwaves_, stations);
}

void Engine::take_standing(std::uint32_t region, Standing& standing) const {
  standing.next = regions_[region].next();
  standing.earliest_frames.clear();
  for (const std::uint32_t border : atlas_.regions[region].borders) {
    standing.earliest_frames.push_back(regions_[region].earliest_frame(atlas_.borders[border]));
  }
}

std::uint64_t Engine::run(Nanos from, Nanos until, Crew& crew, std::size_t hands) {
  if (airwaves_.prepare(from, until)) atlas_ = draw_atlas(fixed_regions_, airwaves_.contacts(), least_hop_);
  for (std::uint32_t region = 0; region < regions_.size(); ++region) {
    regions_[region].reseat();
    take_standing(region, standings_[region]);
  }
  dispatcher_.open(until - 1, standings_);
  steps_ = 0;
  has_work_ = dispatcher_.has_work();
  over_ = dispatcher_.finished();
  crew.share(hands, [&](std::size_t hand) {
    try {
      work(hand, hands);
    } catch (...) {
      over_ = true;
      throw;
    }
  });
  return steps_;
}

void Engine::work(std::size_t hand, std::size_t hands) {
  // A thread prefers its own share of the regions, whose stations are in its cache.
  const auto first = static_cast<std::uint32_t>(hand * regions_.size() / hands);
  const auto end = static_cast<std::uint32_t>((hand + 1) * regions_.size() / hands);
  std::optional<Shift> shift;
  Standing standing;
  std::vector<Crossing> letters;
  std::uint64_t steps = 0;
  for (;;) {
    if (!shift) spin_until([&] { return over_ || (has_work_ && !locked_); });
    if (over_) break;
    {
      const Turnstile turnstile(locked_);
      if (shift) dispatcher_.release(shift->region, standing, regions_[shift->region].outbox());
      shift = dispatcher_.claim(first, end, letters);
      if (has_work_ != dispatcher_.has_work())
        has_work_.store(dispatcher_.has_work(), std::memory_order_release);
      if (dispatcher_.finished()) over_ = true;
    }
    if (!shift) continue;
    regions_[shift->region].admit(letters);
    steps += regions_[shift->region].run(shift->safe);
    take_standing(shift->region, standing);
  }
  steps_ += steps;
}

}  // namespace meshtime::lab
