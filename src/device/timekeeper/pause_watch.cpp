#include "device/timekeeper/pause_watch.h"

namespace meshtime {
namespace {

// Voters cannot tell a group that is any less behind from one on another device's memory of the time.
constexpr Nanos kShortestPause = 80 * kMillisecond;
constexpr Nanos kSpreadsWithin = 300 * kSecond;
// Its word may come of its own fault, so it is unheard by the time that it counts as sound.
constexpr Nanos kTellsFor = kOneFaultWindow - kSourceWindow;

// Feeds can all be a second out after the last day of June or December, and a time cannot come back.
bool may_be_a_leap_second(TrueTime at, Nanos ahead) {
  constexpr Nanos kDay = 86'400 * kSecond;
  constexpr Nanos kHalfYear = 15'778'476 * kSecond;
  return (at.ns + 3 * kDay) % kHalfYear < 6 * kDay && std::abs(ahead - kSecond) < kShortestPause;
}

}  // namespace

std::optional<MeshTime> PauseWatch::told_by(const Neighbour& neighbour) const {
  Reader in(neighbour.beacon.extra(BeaconExtra::paused));
  const bool same_era = in.word<std::uint32_t>() == era_.check;
  const MeshTime least{in.natural(kMaxTime / 2)};
  return in.ok() && same_era ? std::optional(least) : std::nullopt;
}

std::optional<MeshTime> PauseWatch::shown_by(TrueTime passed, Counter at, const Held& held) const {
  if (!held.tie || !held.mark) return std::nullopt;
  passed.ns = std::clamp<Nanos>(passed.ns, 0, kMaxTime / 2);
  const MeshTime time = held.tie->time_line({passed, passed}).earliest;
  const Nanos ahead = time - held.mark->cone(at, ratings_).latest;
  return ahead > kShortestPause && !may_be_a_leap_second(passed, ahead) ? std::optional(time) : std::nullopt;
}

// Each word is a time that had passed when it came, so it rests on no link. Anchors are flagged for just such
// a leap, so flagged neighbours count all the same.
std::optional<MeshTime> PauseWatch::review(const std::optional<Pulse>& pulse,
                                           const Neighbourhood& neighbourhood, const FeedFamilies& families,
                                           const Held& held, Counter now) const {
  if (!held.mark) return std::nullopt;
  const Mark mark = *held.mark;
  MeshTime least = MeshTime::never();
  std::size_t words = 0;
  std::uint32_t counted = 0;
  const auto add = [&](std::optional<MeshTime> time, Counter at, std::uint32_t family) {
    if (!time) return;
    words += (family & counted) == 0 ? 1 : 0;
    counted |= family;
    least = std::min(least, Mark{at, {*time, *time}}.cone(now, ratings_).earliest);
  };
  if (pulse) add(shown_by({pulse->time.earliest}, {pulse->reading}, held), {pulse->reading}, pulse->family);
  for (const auto& neighbour : neighbourhood.all()) {
    const Counter came = neighbour->renewed;
    if (neighbour->vehicle || !neighbour->confirmed || now - came > kSourceWindow) continue;
    const Claim& claim = neighbour->claim();
    if (const auto told = told_by(*neighbour); told && *told > mark.cone(came, ratings_).latest) {
      add(told, came, 0);
    } else if (const auto& truth = claim.truth) {
      const TrueTime as_it_left{truth->bounds.earliest + claim.ahead - drift(claim.ahead, kTimelinePpb)};
      add(shown_by(as_it_left, came, held), came, families.family(*neighbour));
    }
  }
  return words > liars_ ? std::optional(least) : std::nullopt;
}

std::optional<MeshTime> PauseWatch::least(Counter now) const {
  if (!least_ || now - least_->at > kSpreadsWithin) return std::nullopt;
  return least_->cone(now, ratings_).earliest;
}

std::optional<BeaconExtra> PauseWatch::extra(Counter now) const {
  if (!least_ || now - least_->at > kTellsFor) return std::nullopt;
  Writer out;
  out.word(era_.check);
  out.natural(std::max<Nanos>(least_->cone(now, ratings_).earliest.ns, 0));
  return BeaconExtra{BeaconExtra::paused, out.take()};
}

}  // namespace meshtime
