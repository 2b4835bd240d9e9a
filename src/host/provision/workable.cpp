#include "host/provision/workable.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"
#include "device/mac/pace.h"
#include "device/roster/rules.h"

namespace meshtime {
namespace {

constexpr std::int64_t kUsualBeaconBytes = 116;
constexpr Nanos kSlowestBeacon = 35 * kMillisecond;
/// About what a beacon needs for itself. The rest carries echoes, and the datum's lines before they expire.
constexpr std::int64_t kBareBeaconBytes = 60;
constexpr std::int64_t kLeastSpareBytesPerSecond = 22;

}  // namespace

void require_workable(const MineRules& rules) {
  check_rules(rules).raise<BadInput>();
  const Ratings& rated = rules.ratings;
  const std::int64_t bytes = std::min(kUsualBeaconBytes, rated.max_frame_bytes);
  if (const Nanos takes = rated.floor(static_cast<std::size_t>(bytes)); takes > kSlowestBeacon) {
    throw BadInput(
        fmt::format("this radio is too slow to keep a mine synchronized: a frame of {} bytes takes {} ms, "
                    "and the limit is {}. Check --bit-rate and --fixed-delay-us",
                    bytes, divide_up(takes, kMillisecond), kSlowestBeacon / kMillisecond));
  }
  const Nanos period = Pace(rules).period;
  const std::int64_t needed = kBareBeaconBytes + divide_up(kLeastSpareBytesPerSecond * period, kSecond);
  if (rated.max_frame_bytes >= needed) return;
  throw BadInput(
      fmt::format("a mine cannot stay synchronized on one beacon of {} bytes every {:.1f} s. Raise "
                  "--frames-per-s, if the radio is fast enough, or --max-frame-bytes to {}",
                  rated.max_frame_bytes, static_cast<double>(period) / kSecond, needed));
}

}  // namespace meshtime
