#include "device/groups/lease/surveyor.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

class Surveying : public testing::Test, protected TestScene {
 protected:
  Surveying() {
    follow({1, 2}, datum);
    run(2 * kSecond);
  }

  /// One round, in which its own feed and those of the neighbours from 1 on are so far from true time.
  void feeds(std::optional<Nanos> own, const std::vector<Nanos>& theirs, bool anchors = true) {
    Sightings sightings = round();
    const auto about = [](Nanos at) {
      return Interval<Nanos>{kAhead + at, kAhead + at}.widened(kMicrosecond);
    };
    if (own) surveyor.on_pulse({now.ns, about(now.ns + *own)});
    for (DeviceId device = 1; device <= theirs.size(); ++device) {
      Claim& claim = neighbourhood.find(device)->beacon.claim;
      claim.truth = {about(claim.at + theirs[device - 1]), time().ns >> kOriginShift};
    }
    surveyor.update(sightings, anchors, now);
  }
  const Watch* try_out(const Datum& tried) {
    Sightings sightings = round();
    surveyor.try_out(tried, sightings, now);
    return surveyor.find(tried.group);
  }

  Datum datum = group(20);
  Surveyor surveyor{kSelf, false, {}};
};

TEST_F(Surveying, ItHasABearingOnlyOnAGroupThatNeighboursClaimAndThatItKeeps) {
  EXPECT_EQ(try_out(group(30)), nullptr);
  const Watch* watch = try_out(datum);
  ASSERT_NE(watch, nullptr);
  for (const auto& ruler : watch->bearing->at_reading(now)) EXPECT_TRUE(ruler.value().contains(now.ns));
  surveyor.keep_only(std::array{datum.group});
  EXPECT_EQ(surveyor.find(datum.group), watch);
  surveyor.keep_only(std::array{group(30).group});
  EXPECT_EQ(surveyor.find(datum.group), nullptr);
}

TEST_F(Surveying, AnHeirsSurveyKnowsRatesAtOnceFromItsParents) {
  try_out(datum);
  for (int second = 0; second < 40; ++second) feeds({}, {});
  const Datum heir = group(22);
  follow({1, 2}, heir);
  const Watch* watch = try_out(heir);
  ASSERT_NE(watch, nullptr);
  for (std::size_t ruler = 0; ruler < kMaxMembers; ++ruler)
    EXPECT_EQ(watch->bearing->baselines[ruler].has_value(), ruler < 2) << ruler;
}

TEST_F(Surveying, ClaimsOnAnHeirKeepTheRulersThatItSharesWithItsParentFresh) {
  try_out(datum);
  Charter charter = group(21).charter;
  charter.parent = datum.group;
  const Datum heir = group(charter);
  follow({1, 2}, heir);
  try_out(heir);
  for (int second = 0; second < 40; ++second) feeds({}, {});
  const Watch& parent = *surveyor.find(datum.group);
  EXPECT_LT(parent.survey.silence(now), kSecond);
  EXPECT_GT(parent.survey.silence(0, now), 10 * kSecond) << "the member that was left out";
}

TEST_F(Surveying, TrueTimeTakesTwoFeedsInAMineWithAnchorsAndLapsesWithThem) {
  feeds(0, {});
  EXPECT_FALSE(surveyor.live_truth(now));
  feeds(0, {0}, false);
  EXPECT_FALSE(surveyor.live_truth(now));
  feeds(0, {0});
  const LiveTruth truth = surveyor.live_truth(now).value();
  EXPECT_LE(std::abs(truth.course.at(now.ns) - time().ns), truth.half_width);
  EXPECT_FALSE(surveyor.live_truth(now + 10 * kSecond));
  EXPECT_FALSE(surveyor.pulse(now + 10 * kSecond));
}

TEST_F(Surveying, ItsOwnWrongFeedIsOutvotedButStillReportedSoThatItCanBeFlagged) {
  for (int pulse = 0; pulse < 10; ++pulse) feeds(0, {0, 0});
  feeds(kSecond, {0, 0});
  EXPECT_LT(std::abs(surveyor.live_truth(now).value().course.at(now.ns) - time().ns), 100 * kMicrosecond);
  EXPECT_TRUE(surveyor.truth_claim(now.ns, now).value().bounds.contains(time().ns + kSecond));
}

TEST_F(Surveying, BoundsOnTrueTimeThatFreshOnesContradictAreDropped) {
  feeds({}, {0, 0});
  ASSERT_TRUE(surveyor.truth().bearing);
  feeds({}, {kSecond, kSecond});
  EXPECT_FALSE(surveyor.truth().bearing);
}

TEST_F(Surveying, AFaultInItsClockLeavesNoMeasurement) {
  try_out(datum);
  feeds(0, {0, 0});
  surveyor.clear();
  EXPECT_EQ(surveyor.find(datum.group), nullptr);
  EXPECT_FALSE(surveyor.truth().bearing);
  EXPECT_FALSE(surveyor.truth_claim(now.ns, now));
}

TEST_F(Surveying, AnImpossibleClaimOnAParentIsFoundDuringAHandOver) {
  follow({3}, datum);
  Charter charter = group(21).charter;
  charter.parent = datum.group;
  follow({4, 6}, group(charter));
  run(2 * kSecond);
  try_out(datum);
  try_out(group(charter));
  Sightings sightings = round();
  for (auto& ruler : neighbourhood.find(3)->beacon.claim.followed.value().rulers)
    ruler.value().bounds = {now.ns + kSecond, now.ns + kSecond};
  surveyor.update(sightings, false, now);
  for (const Source& source : sightings.sources)
    EXPECT_EQ(source.impossible_by > 0, source.claim->device == 3);
}

}  // namespace
}  // namespace meshtime
