#include "lab/world/propagation.h"

#include <algorithm>
#include <cmath>

#include "lab/world/chance.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kLongestStraggle = 2 * kSecond;

std::uint64_t pair_of(DeviceNumber first, DeviceNumber second) {
  return std::uint64_t{first} << 32U | second;
}

}  // namespace

Propagation::Propagation(const RadioSettings& settings, std::uint64_t seed, DeviceNumber receiver)
    : reception_seed_(chance(seed, Purpose::reception, receiver).next()),
      recovery_(1 / settings.loss_burst),
      settings_(settings),
      seed_(seed),
      receiver_(receiver) {}

Random Propagation::draws_for(const Transmission& transmission) const {
  return Random(mix(reception_seed_ + transmission.sender) + static_cast<std::uint64_t>(transmission.start));
}

// Gilbert's model: every frame is lost in the bad state, whose mean length is `loss_burst` frames.
bool Propagation::lose(const Transmission& transmission, Random& random, std::size_t& place) {
  const double loss = transmission.loss;
  const double draw = random.unit();
  const auto known = std::ranges::find(bursts_, transmission.sender, &Burst::sender);
  place = static_cast<std::size_t>(known - bursts_.begin());
  if (known == bursts_.end()) return bursts_.emplace_back(Burst{transmission.sender, draw < loss}).lost;
  if (loss <= 0 || loss >= 1) return known->lost = loss >= 1;
  // Above a loss of burst / (burst + 1), bursts must be longer to make up the share.
  const double recover = std::min(recovery_, (1 - loss) / loss);
  return known->lost = known->lost ? draw >= recover : draw * (1 - loss) < recover * loss;
}

bool Propagation::faded(const Transmission& transmission, std::size_t place) {
  const auto scripted = [&](DeviceNumber device) {
    return std::ranges::count(settings_.faded_between, device) > 0;
  };
  if (scripted(receiver_) && scripted(transmission.sender)) return true;
  const double share = settings_.faded_share;
  if (share <= 0 || share >= 1) return share >= 1;
  const std::size_t pairs = (settings_.channels + 1) / 2;
  fades_.resize(bursts_.size() * pairs);
  const std::size_t pair = transmission.channel / 2U;
  Fade& fade = fades_[place * pairs + pair];
  while (fade.until <= transmission.start) {
    if (fade.until < 0) {
      const auto [low, high] = std::minmax(transmission.sender, receiver_);
      fade = {chance(seed_, Purpose::fade, pair_of(low, high), pair), 0};
      fade.faded = fade.random.unit() < share;
    } else {
      fade.faded = !fade.faded;
    }
    constexpr double kLongestMean = 5e16;  // So that no draw overflows.
    const double mean = static_cast<double>(settings_.fade) * (fade.faded ? 1 : (1 - share) / share);
    fade.until += 1 + exponential(fade.random, std::min(mean, kLongestMean));
  }
  return fade.faded;
}

void Propagation::pass_by(const Transmission& transmission) {
  Random random = draws_for(transmission);
  std::size_t place = 0;
  lose(transmission, random, place);
}

Passage Propagation::pass(const Transmission& transmission, const Link& link, double jammed) {
  Random random = draws_for(transmission);
  std::size_t place = 0;
  if (lose(transmission, random, place)) return {Fate::loss};
  if (faded(transmission, place) && random.unit() < settings_.faded_loss) return {Fate::fade};
  if (jammed > 0 && random.unit() < jammed) return {Fate::jam};
  if (transmission.drowned) return {Fate::other_traffic};

  Nanos on_time = transmission.end + settings_.fixed_delay() + link.flight + link.bias +
                  transmission.extra_delay + static_cast<Nanos>(random.unit() * settings_.jitter_us * 1e3);
  if (settings_.channel_bias_us > 0) {
    Random bias =
        chance(seed_, Purpose::channel_bias, pair_of(transmission.sender, receiver_), transmission.channel);
    on_time += static_cast<Nanos>(bias.unit() * settings_.channel_bias_us * 1e3);
  }
  Arrivals arrivals{{on_time}, 1};
  if (transmission.reorder > 0 && random.unit() < transmission.reorder)
    arrivals.at[0] += random.below(kLongestStraggle);
  if (transmission.duplicate > 0 && random.unit() < transmission.duplicate) {
    arrivals.at[arrivals.count++] = on_time + 1 + random.below(kLongestStraggle);
  }
  return {Fate::heard, arrivals};
}

}  // namespace meshtime::lab
