#include "inquiry/notes/split_spans.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/evidence/trail.h"
#include "inquiry/notes/hindsight.h"

namespace meshtime::inquiry {
namespace {

TEST(SplitSpans, EveryInstantOfEachSplitsFirstMinutesIsServedByOneClock) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    Random random(seed);
    std::vector<Interval<MeshTime>> splits;
    std::vector<Interval<MeshTime>> outages;
    MeshTime began{1'800'000'000 * kSecond};
    for (int each = 0; each < 3; ++each) {
      began = began + 61 * kSecond + random.below(700 * kSecond);
      splits.push_back({began, began + random.below(700 * kSecond)});
      outages.insert(outages.end(), static_cast<std::size_t>(1 + random.below(9)), splits.back());
    }
    const std::vector<SplitSpan> spans = spans_around(outages);
    for (const SplitSpan& span : spans) {
      ASSERT_TRUE(span.knots.holds(span.served)) << seed;
      ASSERT_LE(span.knots.width(), Nanos{kMaxKnots - 1} * kTrailGap) << seed;
    }
    for (const Interval<MeshTime>& split : splits) {
      for (MeshTime at = split.earliest - 60 * kSecond;
           at < std::min(split.latest, split.earliest + 420 * kSecond); at = at + 7 * kSecond) {
        ASSERT_EQ(
            std::ranges::count_if(spans, [&](const SplitSpan& each) { return each.served.contains(at); }), 1)
            << seed;
      }
    }
  }
}

}  // namespace
}  // namespace meshtime::inquiry
