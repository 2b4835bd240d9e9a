#include "device/groups/lease/lease_of_three.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/bounds/footing.h"

namespace meshtime {
namespace {

constexpr MeshTime at(Nanos seconds) { return {seconds * kSecond}; }

Footing footing_of(const std::array<std::optional<Line>, kMaxMembers>& lines) {
  const auto datum = std::make_shared<Datum>();
  datum->charter.members.resize(kMaxMembers);
  datum->lines = lines;
  return {datum, std::make_shared<const Bearing>()};
}

LeaseState believed(const Footing& footing, MeshTime time) {
  return Footing{with_lease_of_three(footing.datum, {}), footing.bearing}.lease({time, time});
}

TEST(LeaseOfThree, TwoLiarsCannotProlongALease) {
  const Line sound{.knee = at(1'000), .after = kSegment, .exact_until = at(1'002)};
  const Line forged{.knee = at(1'000), .after = kSegment, .exact_until = at(1'060), .quorate = true};
  for (const auto& fourth : {std::optional(sound), std::optional<Line>()}) {
    const Footing footing = footing_of({forged, sound, forged, fourth});
    EXPECT_TRUE(believed(footing, at(1'001)).exact);
    EXPECT_FALSE(believed(footing, at(1'003)).margin);
  }
}

TEST(LeaseOfThree, TwoAreBelievedWhileTheOthersHearAQuorumAndHaveYetToSpeak) {
  const Line waiting{.knee = at(1'000), .after = kSegment, .quorate = true};
  const Line first{.knee = at(1'000), .after = kSegment, .exact_until = at(1'062), .quorate = true};
  EXPECT_TRUE(believed(footing_of({first, first, waiting, waiting}), at(1'019)).exact);
}

TEST(LeaseOfThree, OneLiarNeitherEndsALeaseNorBettersItsTerms) {
  Random random(1);
  for (int trial = 0; trial < 2'000; ++trial) {
    const auto granted = [&] {
      return Line{.knee = at(1'000),
                  .after = kSegment,
                  .grant = Grant{at(1'002 + 20 * random.below(3)), kMillisecond},
                  .quorate = random.below(2) == 0};
    };
    const Line liar{.knee = at(1'000), .after = kSegment, .exact_until = at(960 + random.below(100))};
    const Footing footing = footing_of({granted(), liar, granted(), granted()});
    EXPECT_EQ(believed(footing, at(1'001)).margin, kMillisecond);
    for (Nanos second = 1'001; second < 1'060; second += 5) EXPECT_FALSE(believed(footing, at(second)).exact);
  }
}

}  // namespace
}  // namespace meshtime
