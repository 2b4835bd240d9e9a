#include "device/timekeeper/pause_watch.h"

namespace meshtime {
namespace {

// Feeds can both be a second out at a leap, and time that has gone ahead cannot come back.
constexpr Nanos kShortestPause = 1'500 * kMillisecond;
constexpr Nanos kSpreadsWithin = 300 * kSecond;
// An anchor tells its neighbours first, as they need its word too.
constexpr std::int64_t kRoundsToTell = 3;

}  // namespace

// Anchors are flagged for just such a leap, so flagged neighbours count all the same.
std::optional<MeshTime> PauseWatch::review(const Evidence& evidence) {
  MeshTime least = MeshTime::never();
  const auto shows_it = [&](Nanos word) {
    if (!evidence.tie || !evidence.latest) return false;
    const TrueTime truth{std::clamp<Nanos>(word, 0, kMaxTime / 2)};
    const MeshTime time = evidence.tie->time_line({truth, truth}).earliest;
    if (time <= *evidence.latest + kShortestPause) return false;
    least = std::min(least, time);
    return true;
  };
  std::size_t words = evidence.pulse && shows_it(evidence.pulse->time.earliest) ? 1 : 0;
  for (const Source& source : evidence.sources)
    words += source.claim->truth && shows_it(source.claim->truth->bounds.earliest) ? 1U : 0U;
  rounds_shown_ = words > evidence.doubted ? rounds_shown_ + 1 : 0;
  return rounds_shown_ > (evidence.pulse ? kRoundsToTell : 0) ? std::optional(least) : std::nullopt;
}

std::optional<MeshTime> PauseWatch::least(Counter now, const Ratings& ratings) const {
  if (!least_ || now - least_->at > kSpreadsWithin) return std::nullopt;
  return least_->cone(now, ratings).earliest - kShortestPause / 3;
}

}  // namespace meshtime
