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
  return Footing{with_lease_of_three(footing, {}, {}), footing.bearing}.lease({time, time});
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

Line parted(Line line) {
  line.say_that_it_misses_a_member(true);
  return line;
}

TEST(LeaseOfThree, TwoLiarsInAPartedDatumCannotBetterItsTerms) {
  Random random(2);
  const auto any_line = [&] {
    Line line{.knee = at(1'000), .after = kSegment, .quorate = random.below(2) == 0};
    if (random.below(2) == 0) line.exact_until = at(990 + random.below(60));
    if (random.below(4) > 0) {
      line.grant = {at(1'000 + random.below(60)), random.below(20) * kMillisecond,
                    random.below(2) == 0 ? MeshTime::never() : at(1'000 + random.below(60))};
    }
    return line;
  };
  int leased = 0;
  for (int trial = 0; trial < 3'000; ++trial) {
    const Line first = parted(any_line());
    const auto second = trial % 3 == 0 ? std::nullopt : std::optional(parted(any_line()));
    std::array<std::optional<Line>, kMaxMembers> lines{first, second, any_line(), any_line()};
    std::ranges::rotate(lines, lines.begin() + trial % 4);
    for (Nanos time = 1'001; time < 1'045; time += 4) {
      const auto by = [&](const Line& sound) {
        return footing_of({sound, sound, sound, sound}).lease({at(time), at(time)}).margin.value_or(kMaxTime);
      };
      const auto margin = believed(footing_of(lines), at(time)).margin;
      leased += margin ? 1 : 0;
      ASSERT_GE(margin.value_or(kMaxTime), std::min(by(first), by(second.value_or(first)))) << trial;
    }
  }
  EXPECT_GT(leased, 3'000);
}

TEST(LeaseOfThree, OneLiarThatSaysThatItIsPartedChangesNothing) {
  const Line sound{.knee = at(1'000), .after = kSegment, .exact_until = at(1'062), .quorate = true};
  const Footing footing = footing_of({sound, parted({.knee = at(1'000), .after = kSegment}), sound, sound});
  EXPECT_EQ(with_lease_of_three(footing, {}, {}), footing.datum);
}

TEST(LeaseOfThree, ThoseWhomTwoLiarsTellDifferentLinesStillOverlap) {
  const auto time_seen = [](Nanos lie) {
    const auto line = [](Nanos ahead) {
      return Line{.knee = at(1'000), .counter = -ahead, .before = kSegment, .after = kSegment};
    };
    Footing footing =
        footing_of({parted(line(-20 * kMicrosecond)), line(lie), line(lie), parted(line(20 * kMicrosecond))});
    Bearing bearing;
    bearing.bounds.fill(Interval<Nanos>{});
    footing.bearing = std::make_shared<const Bearing>(bearing);
    return Footing{with_lease_of_three(footing, {}, {}), footing.bearing}.time({}).value();
  };
  EXPECT_TRUE(time_seen(kMillisecond).overlaps(time_seen(-kMillisecond)));
}

}  // namespace
}  // namespace meshtime
