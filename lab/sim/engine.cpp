#include "lab/sim/engine.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace meshtime::lab {
namespace {

/// Shifts last microseconds, less than going to sleep takes. So a thread spins, then lets others have its
/// core.
template <class Ready>
void spin_until(Ready ready) {
  constexpr int kSpinsBeforeYielding = 2000;
  for (int spins = 0; !ready(); ++spins) {
    if (spins > kSpinsBeforeYielding) std::this_thread::yield();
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
    : least_hop_(world.least_hop),
      fixed_regions_(divide(world.scenario, region_size)),
      airwaves_(world.mine) {
  desks_.resize(*std::max_element(fixed_regions_.begin(), fixed_regions_.end()) + 1);
  for (std::uint32_t region = 0; region < desks_.size(); ++region)
    regions_.emplace_back(region, atlas_, airwaves_, stations);
}

std::uint64_t Engine::run(Nanos from, Nanos until, Crew& crew, std::size_t hands) {
  if (airwaves_.prepare(from, until)) atlas_ = draw_atlas(fixed_regions_, airwaves_.contacts(), least_hop_);
  last_instant_ = until - 1;
  earliest_frames_.resize(atlas_.borders.size());
  for (std::uint32_t region = 0; region < regions_.size(); ++region) {
    regions_[region].reseat();
    desks_[region].next = regions_[region].next();
  }
  for (std::size_t number = 0; number < atlas_.borders.size(); ++number) {
    const Border& border = atlas_.borders[number];
    earliest_frames_[number] = regions_[border.from].earliest_frame(border);
  }
  steps_ = 0;
  over_ = false;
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
  std::optional<Shift> shift;
  std::vector<Nanos> earliest_frames;
  std::vector<Crossing> letters;
  std::size_t steps = 0;
  while (!over_) {
    std::uint64_t seen = 0;
    {
      const Turnstile turnstile(locked_);
      if (shift) release(shift->region, earliest_frames);
      steps_ += std::exchange(steps, 0);
      shift = claim(hand, hands);
      if (shift) letters.swap(desks_[shift->region].letters);
      if (!shift && running_ == 0) over_ = true;
      seen = releases_;
    }
    if (!shift) {
      spin_until([&] { return releases_ != seen || over_; });
      continue;
    }
    Region& region = regions_[shift->region];
    region.admit(letters);
    steps = region.run(shift->safe);
    earliest_frames.clear();
    for (const std::uint32_t border : atlas_.regions[shift->region].borders) {
      earliest_frames.push_back(region.earliest_frame(atlas_.borders[border]));
    }
  }
}

Nanos Engine::safe_until(std::uint32_t region, Nanos soonest) const {
  Nanos safe = last_instant_;
  for (const Threat& threat : atlas_.regions[region].threats) {
    if (soonest + threat.lag >= safe || safe < desks_[region].next) break;
    safe = std::min(safe, earliest_frames_[threat.border] + threat.lag);
  }
  return safe;
}

std::optional<Engine::Shift> Engine::claim(std::size_t hand, std::size_t hands) {
  Nanos soonest = kForever;
  for (const Nanos earliest : earliest_frames_) soonest = std::min(soonest, earliest);
  // A thread looks first at its own share of the regions, whose stations are in its cache.
  const std::size_t count = desks_.size();
  std::size_t region = hand * count / hands;
  for (std::size_t tried = 0; tried < count; ++tried, region = region + 1 == count ? 0 : region + 1) {
    Desk& desk = desks_[region];
    if (desk.running || desk.next > last_instant_) continue;
    const Shift shift{static_cast<std::uint32_t>(region),
                      safe_until(static_cast<std::uint32_t>(region), soonest)};
    if (shift.safe < desk.next) continue;
    desk.running = true;
    ++running_;
    return shift;
  }
  return std::nullopt;
}

void Engine::post(const Crossing& letter) {
  const Address address = atlas_.addresses[letter.link.to];
  desks_[address.region].next = std::min(desks_[address.region].next, letter.start);
  for (const std::uint32_t border : atlas_.regions[address.region].borders) {
    Nanos& earliest = earliest_frames_[border];
    earliest = std::min(earliest, letter.broadcast->first_effect + atlas_.borders[border].lead[address.seat]);
  }
}

void Engine::release(std::uint32_t region, std::span<const Nanos> earliest_frames) {
  Desk& desk = desks_[region];
  desk.running = false;
  desk.next = regions_[region].next();
  const std::vector<std::uint32_t>& borders = atlas_.regions[region].borders;
  for (std::size_t i = 0; i < borders.size(); ++i) earliest_frames_[borders[i]] = earliest_frames[i];
  for (const Crossing& letter : desk.letters) post(letter);
  for (Crossing& letter : regions_[region].outbox()) {
    post(letter);
    desks_[atlas_.addresses[letter.link.to].region].letters.push_back(std::move(letter));
  }
  regions_[region].outbox().clear();
  --running_;
  releases_.store(releases_ + 1, std::memory_order_release);
}

}  // namespace meshtime::lab
