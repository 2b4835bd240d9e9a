#include "device/groups/recovery/allegiance.h"

#include <gmock/gmock.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

class Following : public testing::Test, protected TestScene {
 protected:
  /// Returns the group that it then follows, or 0 if it is an orphan.
  GroupId after(Nanos span) {
    for (const Counter end = now + span; now < end;) {
      Sightings sightings = round();
      surveyor.update(sightings, false, now);
      allegiance.take_lines(peers, surveyor, now);
      allegiance.review(roster(), neighbourhood, surveyor, now);
      allegiance.join_better(
          peers, roster(), surveyor, [&] { return sightings; }, now);
    }
    return allegiance.orphan() ? 0 : allegiance.followed()->group;
  }
  void stall(std::initializer_list<DeviceId> devices) {
    for (const DeviceId device : devices) speakers[device].cut_off = now;
  }
  Situation described() {
    Situation situation{.roster = &roster(), .now = now};
    allegiance.describe(situation, surveyor);
    return situation;
  }

  Surveyor surveyor{kSelf, false, {}};
  Allegiance allegiance{kSelf, {}, now};
  const Datum weak = group(20);
  const Datum strong = group(30, leased());
};

TEST_F(Following, ItJoinsOnlyAGroupThatTwoNeighboursStillFollow) {
  follow({1}, weak);
  EXPECT_EQ(after(5 * kSecond), 0U);
  follow({2}, weak);
  speakers[2].position.orphan = true;
  EXPECT_EQ(after(5 * kSecond), 0U);
  speakers[2].position.orphan = false;
  EXPECT_EQ(after(kSecond), weak.group);
}

class Orphaned : public Following {
 protected:
  Orphaned() {
    follow({1, 2, 3, 4}, strong);
    after(10 * kSecond);
    stall({1, 2, 3, 4});
    EXPECT_EQ(after(8 * kSecond), 0U);
  }
  Standing once_they_follow(std::initializer_list<DeviceId> devices, DeviceId first_member,
                            std::int64_t hops = 30) {
    Charter charter = group(first_member).charter;
    charter.parent = strong.group;
    charter.generation = 1;
    follow(devices, group(charter));
    for (const DeviceId device : devices) speakers[device].position.distance = hops * kDistancePerHop;
    after(kSecond);
    return described().standing();
  }
};

TEST_F(Orphaned, ItIsBetweenRivalsForAWhileOnceTwoNeighboursHaveGoneToAnotherSuccessor) {
  EXPECT_GT(once_they_follow({1, 2}, 10), Standing::between_rivals);
  EXPECT_GT(once_they_follow({3}, 15), Standing::between_rivals);
  EXPECT_EQ(once_they_follow({4}, 15), Standing::between_rivals);
  after(10 * kSecond);
  EXPECT_FALSE(described().adrift());
}

TEST_F(Orphaned, NotWhereOneSuccessorOvertakesAnother) {
  once_they_follow({1, 2}, 10);
  EXPECT_GT(once_they_follow({1, 2}, 15), Standing::between_rivals);
}

TEST_F(Orphaned, NorNearTheDatumThatWasLost) {
  once_they_follow({1, 2}, 10, 5);
  EXPECT_GT(once_they_follow({3, 4}, 15, 5), Standing::between_rivals);
}

TEST_F(Following, ItMovesUpInRankAndNeverDown) {
  follow({1, 2}, weak);
  ASSERT_EQ(after(5 * kSecond), weak.group);
  follow({3, 4}, strong);
  EXPECT_EQ(after(3 * kSecond), strong.group);
  const Counter joined = allegiance.joined();
  EXPECT_EQ(after(30 * kSecond), strong.group);
  EXPECT_EQ(allegiance.joined(), joined);
  EXPECT_EQ(allegiance.former(), nullptr) << "a group with no lease is of no further use";
  EXPECT_EQ(surveyor.find(weak.group), nullptr);
}

TEST_F(Following, ItGoesOnSurveyingALeasedParentUntilNoVoteForThatCanRun) {
  const Datum parent = group(20, leased(30 * kSecond));
  Charter charter = strong.charter;
  charter.generation = 1;
  const Datum heir = group(charter, leased());
  follow({1, 2}, parent);
  ASSERT_EQ(after(5 * kSecond), parent.group);
  follow({3, 4}, heir);
  // Voters may have granted one round more than the lines say.
  ASSERT_EQ(after(40 * kSecond), heir.group);
  ASSERT_NE(allegiance.former(), nullptr);
  EXPECT_EQ(allegiance.former()->group, parent.group);
  EXPECT_NE(surveyor.find(parent.group), nullptr);
  after(10 * kSecond);
  EXPECT_EQ(allegiance.former(), nullptr);
}

TEST_F(Following, WhenNewsStopsItGivesUpAndTakesEvenALowerGroup) {
  follow({1, 2}, strong);
  ASSERT_EQ(after(5 * kSecond), strong.group);
  stall({1, 2});
  EXPECT_EQ(after(3 * kSecond), strong.group);
  EXPECT_EQ(after(7 * kSecond), 0U);
  follow({3, 4}, weak);
  EXPECT_EQ(after(3 * kSecond), weak.group);
}

TEST_F(Following, OneNeighbourCannotKeepASilentGroupAlive) {
  follow({1, 2, 3}, strong);
  ASSERT_EQ(after(5 * kSecond), strong.group);
  stall({1, 2});
  EXPECT_EQ(after(10 * kSecond), 0U);
}

TEST_F(Following, ItReturnsToAGroupThatItLeftOnlyOnFreshNews) {
  // With no lease, nothing of it is kept but how old its news was.
  const Datum left = group(30, {.pedigree = Pedigree::disk});
  follow({1, 2}, left);
  ASSERT_EQ(after(5 * kSecond), left.group);
  stall({1, 2});
  follow({3, 4}, weak);
  ASSERT_EQ(after(10 * kSecond), weak.group);
  const Counter joined = allegiance.joined();
  EXPECT_EQ(after(10 * kSecond), weak.group);
  EXPECT_EQ(allegiance.joined(), joined);
  follow({1, 2}, left);
  EXPECT_EQ(after(2 * kSecond), left.group);
}

TEST_F(Following, AMemberThatStatesNothingIsShunnedWhileTheGroupCarriesOn) {
  Datum lame = strong;
  lame.lines[2].reset();
  follow({1, 2}, lame);
  ASSERT_EQ(after(3 * kSecond), lame.group);
  EXPECT_THAT(described().shunned, testing::IsEmpty());
  ASSERT_EQ(after(10 * kSecond), lame.group);
  EXPECT_THAT(described().shunned, testing::ElementsAre(32));
  EXPECT_GT(described().ailing_for, 9 * kSecond);
  follow({1, 2}, strong);
  after(2 * kSecond);
  EXPECT_EQ(described().ailing_for, 0);
}

TEST_F(Following, AMemberThatIsLeavingIsReplacedAtOnceAndNotHeldAgainstIt) {
  Datum parting = strong;
  parting.lines[1]->leaving = true;
  follow({1, 2}, parting);
  ASSERT_EQ(after(3 * kSecond), parting.group);
  EXPECT_THAT(described().shunned, testing::ElementsAre(31));
  EXPECT_GT(described().ailing_for, 2 * kShunAfter);
  after(20 * kSecond);
  follow({1, 2}, strong);
  after(25 * kSecond);
  EXPECT_THAT(described().shunned, testing::IsEmpty());
}

TEST_F(Following, AfterAFaultInItsClockItKeepsNoGroup) {
  follow({1, 2}, strong);
  ASSERT_EQ(after(5 * kSecond), strong.group);
  allegiance.leave(now);
  EXPECT_TRUE(allegiance.orphan());
  EXPECT_FALSE(described().followed);
}

}  // namespace
}  // namespace meshtime
