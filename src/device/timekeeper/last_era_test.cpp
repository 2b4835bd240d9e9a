#include "device/timekeeper/last_era.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

class NewEra : public testing::Test, protected TestScene {
 protected:
  NewEra() {
    mine.roster =
        RosterAuthority(mine.authority, TrueTime{kAhead}).new_era(roster(), std::array{0U, 1U, 2U, 3U});
  }

  Situation situation() {
    round();
    return {.roster = &roster(), .neighbourhood = &neighbourhood, .peers = &peers, .now = now};
  }
  void says_it_carries_on(DeviceId device, std::uint32_t era = 1) {
    speakers[device].position.carries_on = true;
    speakers[device].position.era = tag_of({era, roster().era().name});
  }

  LastEra last;
  const MeshTime on_disk = time() + 600 * kSecond;
  Saved saved{.era = {1}, .ceiling = on_disk};
};

TEST_F(NewEra, ADeviceThatWasOffKeepsToItsDiskUnlessTwoNeighboursOfThisEraKnowBetter) {
  says_it_carries_on(1);
  says_it_carries_on(2, 0);
  EXPECT_EQ(last.reached(situation(), saved), on_disk);
  EXPECT_EQ(last.ceiling(situation(), saved, time()), on_disk + 20 * kSecond);
  says_it_carries_on(2);
  EXPECT_FALSE(last.reached(situation(), saved));
  EXPECT_EQ(last.ceiling(situation(), saved, time()), on_disk + 20 * kSecond)
      << "they have not seen the new time yet";
  const Datum datum = group(1, leased());
  for (const DeviceId device : {1U, 2U}) speakers[device].datum = datum;
  Situation known = situation();
  known.followed = {.footing = {std::make_shared<const Datum>(datum)},
                    .summary = summarize(datum, roster()),
                    .course = {now.ns, time().ns}};
  EXPECT_TRUE(last.carries_on(known)) << "it passes their word on";
  Situation unleased = known;
  unleased.followed->summary.leased_until.reset();
  EXPECT_FALSE(last.carries_on(unleased));
  const MeshTime ceiling = last.ceiling(known, saved, time()).value();
  EXPECT_GT(ceiling, time() + kWorthWaiting + kUsualLeadSeconds * kSecond);
  EXPECT_LT(ceiling, time() + 2 * kWorthWaiting);
}

TEST_F(NewEra, AnEmptyDiskWaitsAsLongAsTheNewTimeCanBeBehind) {
  saved.ceiling.reset();
  EXPECT_GT(last.ceiling(situation(), saved, time()), time() + kWorthWaiting);
  saved.recall.emplace();
  EXPECT_FALSE(last.ceiling(situation(), saved, time())) << "it has already given this era's time";
}

TEST_F(NewEra, ADiskThatMayBeOldWaitsForOneNeighboursWordOfAnEarlierEra) {
  const MeshTime far = time() + 86'400 * kSecond;
  speakers[1].position = {.era = tag_of(roster().era().id()), .earlier_era = EarlierEra{far.ns / kSecond}};
  EXPECT_GT(last.ceiling(situation(), {.era = {1}, .ceiling_is_older = true}, time()), far);
  EXPECT_GT(last.ceiling(situation(), saved, time()), far);
  EXPECT_FALSE(last.ceiling(situation(), {.era = {1}, .recall = Recall{}}, time()))
      << "it has passed them all";
}

TEST_F(NewEra, ADeviceWarnsOfTheLastErasTimeForAsLongAsThisOneIsFarBehind) {
  last.carry_on(time(), now);
  run(1000 * kSecond);
  Situation known = situation();
  EXPECT_TRUE(last.warning(known, {.era = {1}})) << "it has not seen this era's time";
  known.followed = {.course = {now.ns, time().ns - kWorthWaiting}};
  EXPECT_TRUE(last.warning(known, {.era = {1}})) << "a group with no lease may yet give way to another";
  known.followed->summary.leased_until = MeshTime::never();
  EXPECT_FALSE(last.warning(known, {.era = {1}}));
  EXPECT_TRUE(LastEra().parting_warning(time(), {}, now)) << "its neighbours may be in the next era already";
  known.followed->course.y -= kWorthWaiting;
  const EarlierEra told = last.warning(known, {.era = {1}}).value_or(EarlierEra{});
  EXPECT_EQ(told.reached_s, divide_up(time().ns, kSecond));
  EXPECT_TRUE(told.runs_on);
}

TEST_F(NewEra, AWarningThatIsPassedOnHoldsForADeviceThatStartedLongAfterTheRelay) {
  const MeshTime far = time() + 86'400 * kSecond;
  const Saved empty{.era = {1}};
  speakers[1].position = {.era = tag_of(roster().era().id()),
                          .earlier_era = EarlierEra{far.ns / kSecond, true}};
  for (int hops = 2; hops <= 4; ++hops) {
    Situation relay = situation();
    relay.uptime = 600 * kSecond;
    speakers[1].extras = {last.passed_warning(relay, empty).value()};
    speakers[1].position.earlier_era.reset();
    Situation told = situation();
    EXPECT_GE(last.ceiling(told, empty, time()), far) << hops;
    told.uptime = 600 * kSecond;
    EXPECT_LT(last.ceiling(told, empty, time()), far - 500 * kSecond) << "it does not run away";
  }
  EXPECT_FALSE(last.passed_warning(situation(), empty));
}

TEST_F(NewEra, AWarningThatComesBackDoesNotShortenItsOwnReach) {
  const Saved empty{.era = {1}};
  speakers[1].position = {.era = tag_of(roster().era().id()),
                          .earlier_era = EarlierEra{time().ns / kSecond + 86'400, true}};
  for (int turn = 0; turn < 10; ++turn) {
    speakers[2].extras = {last.passed_warning(situation(), empty).value()};
    EXPECT_EQ(speakers[2].extras[0].body.at(0), 2);
  }
}

TEST_F(NewEra, ADeviceThatRanThroughVouchesOnlyForATimeThatIsNotFarBehindItsLast) {
  EXPECT_FALSE(last.carries_on(situation()));
  last.carry_on(time(), now);
  Situation known = situation();
  EXPECT_EQ(last.reached(known, saved), time());
  for (const Nanos behind : {kWorthWaiting, kWorthWaiting + 2 * kSecond}) {
    known.followed = {.course = {now.ns, time().ns - behind}};
    EXPECT_EQ(last.carries_on(known), behind == kWorthWaiting);
  }
  ASSERT_TRUE(last.carries_on(situation()));
  last.on_clock_fault();
  EXPECT_FALSE(last.carries_on(situation()));
  EXPECT_FALSE(last.calendar_zero());
}

}  // namespace
}  // namespace meshtime
