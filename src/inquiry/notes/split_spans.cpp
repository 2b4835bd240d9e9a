#include "inquiry/notes/split_spans.h"

#include <algorithm>

#include "device/evidence/trail.h"
#include "inquiry/notes/hindsight.h"

namespace meshtime::inquiry {
namespace {

/// A lease outlasts the fall by a minute, and three ties before that give two counters' rates.
constexpr Nanos kLease = 3 * kTrailGap;
constexpr Nanos kBefore = kLease + 4 * kTrailGap;
constexpr Nanos kAfter = 4 * kTrailGap;
constexpr Nanos kLongest = (kMaxKnots - 1) * kTrailGap;
/// The devices on one side of a split date its start this differently.
constexpr Nanos kSameStart = 60 * kSecond;
constexpr std::size_t kMostSpans = 16;

/// Those that parted most devices come first.
std::vector<Interval<MeshTime>> splits_of(std::vector<Interval<MeshTime>> outages) {
  std::erase_if(outages,
                [](const auto& each) { return each.earliest.ns < kBefore || each.earliest.ns > kMaxTime; });
  std::ranges::sort(outages, {}, &Interval<MeshTime>::earliest);
  std::vector<std::pair<Interval<MeshTime>, std::size_t>> counted;
  for (const Interval<MeshTime>& outage : outages) {
    if (counted.empty() || outage.earliest - counted.back().first.earliest > kSameStart)
      counted.emplace_back(outage, 0);
    counted.back() = {counted.back().first.hull(outage), counted.back().second + 1};
  }
  std::ranges::stable_sort(counted, std::greater(), [](const auto& each) { return each.second; });
  std::vector<Interval<MeshTime>> splits;
  splits.reserve(counted.size());
  for (const auto& [split, devices] : counted) splits.push_back(split);
  return splits;
}

/// Cuts `served` to the first piece that is left of it from `from` on. It is reversed if there is none.
void leave_to(const SplitSpan& other, MeshTime from, Interval<MeshTime>& served) {
  if (!other.served.overlaps(served)) return;
  if (other.served.earliest > std::max(from, served.earliest)) {
    served.latest = other.served.earliest - 1;
  } else {
    served.earliest = other.served.latest + 1;
  }
}

}  // namespace

std::vector<SplitSpan> spans_around(std::vector<Interval<MeshTime>> outages) {
  std::vector<SplitSpan> spans;
  for (const Interval<MeshTime>& split : splits_of(std::move(outages))) {
    const MeshTime first = split.earliest - kBefore;
    const Interval<MeshTime> knots{first, std::min(split.latest, first + kLongest - kAfter) + kAfter};
    const auto host = std::ranges::find_if(spans, [&](const SplitSpan& each) {
      return each.knots.overlaps(knots) && each.knots.hull(knots).width() <= kLongest;
    });
    SplitSpan span{knots, knots, split.earliest - kLease};
    if (host != spans.end()) {
      span = {knots.hull(host->knots), knots.hull(host->served),
              std::min(span.whole_until, host->whole_until)};
    }
    const MeshTime from = host != spans.end() ? host->served.earliest : span.whole_until;
    for (const SplitSpan& other : spans) {
      if (host == spans.end() || &other != &*host) leave_to(other, from, span.served);
    }
    if (host != spans.end()) {
      *host = span;
    } else if (spans.size() < kMostSpans && span.served.width() > 0) {
      spans.push_back(span);
    }
  }
  return spans;
}

}  // namespace meshtime::inquiry
