#include "device/links/pace.h"

#include "device/wire/beacon.h"

namespace meshtime {
namespace {

constexpr std::int64_t kUsualBeaconBytes = 270;
constexpr std::int64_t kFragmentOverhead = 8;
constexpr std::int64_t kBeaconPercent = 88;  // Of the budget. Certificates and votes have the rest.
constexpr std::int64_t kFewestSlots = 64;    // Enough for every device within two hops, at a junction.
constexpr std::int64_t kRoundsInSpan = 20;
constexpr Nanos kBackOff = kMillisecond;

}  // namespace

Pace::Pace(const MineRules& rules) {
  const Ratings& ratings = rules.ratings;
  const std::int64_t frames = divide_up(kUsualBeaconBytes, ratings.max_frame_bytes - kFragmentOverhead);
  const Nanos air =
      ratings.air_time(static_cast<std::size_t>(kUsualBeaconBytes + frames * kFragmentOverhead));
  const Nanos room = air + air / 3 + frames * kBackOff;
  const Nanos budgeted = frames * 1000 * kSecond * 100 / (kBeaconPercent * rules.frames_per_ks);
  slots = std::clamp(budgeted / room, kFewestSlots, kMaxSlots - 1);
  slot = std::max(room, divide_up(budgeted, slots));
  period = slot * slots;
  slow = period > kSecond;
  silence = std::max(5'500 * kMillisecond, 4 * period);
  span = std::clamp(kRoundsInSpan * period, 30 * kSecond, 180 * kSecond);
  lead = span * 2 / 5;
  longest_lead = 2 * lead;
}

}  // namespace meshtime
