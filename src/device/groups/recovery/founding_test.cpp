#include "device/groups/recovery/founding.h"

#include <gtest/gtest.h>

#include "device/groups/lease/margin.h"
#include "device/groups/recovery/datum_choice.h"
#include "device/groups/recovery/datum_duty.h"
#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

/// Device 5 hears 4, 6 and 7, and all are orphans until it is told otherwise.
class Founding : public testing::Test, protected TestScene {
 protected:
  Founding() {
    for (const DeviceId device : {4U, 6U, 7U}) speakers[device] = {};
    // This ends just over half of the way from one round of votes to the next.
    run(31 * kSecond);
    situation = {.roster = &roster(),
                 .neighbourhood = &neighbourhood,
                 .peers = &peers,
                 .self = kSelf,
                 .now = now,
                 .uptime = now.ns,
                 .orphan_for = kSecond,
                 .origin = Origin{{now.ns, time().ns}, Pedigree::calendar, 10 * kMillisecond},
                 .last_reach = 20};
    offer = {.members = group(4).charter.members, .born = {time().ns / kSecond * kSecond}, .map = 1};
  }

  /// It follows a healthy group elsewhere, and `offer` is that group's heir.
  void join_parent() {
    situation.followed = {.footing = {std::make_shared<const Datum>(parent)},
                          .summary = summarize(parent, roster()),
                          .course = situation.origin->course,
                          .live = true};
    situation.followed_for = 100 * kSecond;
    situation.distance = kDistancePerHop;
    situation.orphan_for.reset();
    situation.origin->surveyed = situation.origin->inherited = true;
    offer.parent = parent.group;
    offer.generation = 1;
  }

  /// What it founds, once it has had cause for this long.
  std::optional<Charter> drafted(Nanos waited = 0) {
    const Charter wanted{choose_datum(situation, false, random)};
    const Cause cause = cause_for(wanted, situation, Party::founder);
    if (cause == Cause::none || !is_its_turn(cause, waited, situation)) return std::nullopt;
    return draft_charter(wanted.members, cause, 1, situation).value().first;
  }
  /// Its neighbours follow `parent` too, this many hops further from its datum.
  void place(std::int64_t hops, std::int64_t further) {
    situation.distance = hops * kDistancePerHop;
    follow({4, 6, 7}, parent);
    for (auto& [device, speaker] : speakers) {
      speaker.position.distance = (hops + further) * kDistancePerHop;
      speaker.position.orphan = situation.orphan_for.has_value();
    }
    round();
  }
  Origin start_in(const Charter& charter, const Line& terms = {}) {
    return std::get<Origin>(accept_invitation(group(charter, terms), situation));
  }
  std::optional<Declined> declined(const Charter& charter) {
    const auto reply = accept_invitation(group(charter), situation);
    return std::holds_alternative<Declined>(reply) ? std::optional(std::get<Declined>(reply)) : std::nullopt;
  }

  Random random{1};
  Situation situation;
  Datum parent = group(20, leased());
  Charter offer;
};

TEST_F(Founding, AnOrphanChartersAFullDatumOnItsOwnTime) {
  const Charter charter = drafted().value();
  EXPECT_EQ(charter.members, offer.members);
  EXPECT_TRUE(charter.born < time() && charter.born > time() - 3 * kSecond);
  EXPECT_EQ(charter.parent, 0U);
  EXPECT_EQ(charter.generation, 0);
  EXPECT_EQ(declined(charter), std::nullopt);
}

TEST_F(Founding, AMemberOfAGroupIsNotInvitedToItAgain) {
  join_parent();
  situation.orphan_for = kSecond;
  place(1, 1);
  DatumDuty duty(roster().rules(), 1);
  Allegiance allegiance(kSelf, roster().rules(), now);
  duty.review(situation, allegiance);
  Charter twin = allegiance.invitation()->charter;
  const auto invites = [&](const Charter& charter) {
    return duty.is_invited_by({.member = {4, 1}, .told = {{{group_of(charter, roster()), charter}}}}, kSelf);
  };
  EXPECT_FALSE(invites(twin));
  ++twin.parent.low;
  EXPECT_TRUE(invites(twin));
}

TEST_F(Founding, ItLeavesFoundingToABetterPlacedOrphanButNotForLong) {
  speakers[6].position.reach = 10;
  round();
  EXPECT_FALSE(drafted());
  EXPECT_TRUE(drafted(3 * kSecond));
}

TEST_F(Founding, ALostDatumIsSucceededAtOnceFromBesideItWhileThoseFurtherOffWait) {
  join_parent();
  situation.orphan_for = kSecond;
  place(1, 1);
  const Charter successor = drafted().value();
  EXPECT_EQ(std::tuple(successor.parent, successor.generation), std::tuple(parent.group, 1));
  EXPECT_EQ(declined(successor), std::nullopt);
  place(30, -1);
  EXPECT_EQ(declined(successor), Declined::wrong_parent) << "far off, it cannot tell the loss from a cut";
  EXPECT_FALSE(drafted(30 * pace.period)) << "a successor needs up to a round for each hop";
  EXPECT_EQ(drafted(60 * pace.period).value().generation, 0);
  place(30, 1);
  EXPECT_TRUE(drafted()) << "nobody nearer is left, so it is beside a cut";
}

TEST_F(Founding, APairIsALastResortAndGivesWayToAnyThree) {
  const Charter pair{.members = {{4, 1}, kSelf}, .born = offer.born, .map = 1};
  situation.orphan_for = 15 * kSecond;
  EXPECT_EQ(declined(pair), Declined::no_cause);
  situation.orphan_for = 25 * kSecond;
  EXPECT_EQ(declined(pair), std::nullopt);
  parent = group(pair, leased());
  join_parent();
  EXPECT_TRUE(situation.adrift());
  EXPECT_TRUE(drafted());
}

TEST_F(Founding, AThinDatumIsFilledWhateverItsMembersSay) {
  const Charter three{.members = {{20, 1}, {21, 1}, {22, 1}}, .born = {kAhead}, .map = 1};
  for (const Line& terms :
       {Line{}, Line{.quorate = true, .asks = true, .obstacle = Obstacle::none}, leased()}) {
    parent = group(three, terms);
    join_parent();
    EXPECT_TRUE(drafted());
    EXPECT_EQ(declined(offer), std::nullopt);
  }
}

TEST_F(Founding, AThinFirstDatumIsNotFilledWhileItMayYetBeMoved) {
  parent = group({.members = {{20, 1}, {21, 1}, {22, 1}}, .born = {kAhead}, .map = 1});
  join_parent();
  situation.followed_for = 20 * kSecond;
  EXPECT_FALSE(drafted());
  situation.followed->summary.asks = true;
  EXPECT_TRUE(drafted());
}

TEST_F(Founding, AFlaggedNeighbourIsLeftOutAndAThinDatumIsALastResort) {
  neighbourhood.find(7)->flag = Verdict::bad_clock;
  EXPECT_FALSE(drafted());
  situation.orphan_for = 30 * kSecond;
  EXPECT_EQ(drafted().value().members, (std::vector<Member>{{4, 1}, kSelf, {6, 1}}));
  neighbourhood.find(4)->flag = neighbourhood.find(6)->flag = Verdict::bad_clock;
  EXPECT_FALSE(drafted()) << "nobody could expose a lone member";
}

// Otherwise one liar could found group after group, and keep the mine from ever holding a lease.
TEST_F(Founding, NobodyFoundsOrJoinsARivalToAHealthyGroup) {
  join_parent();
  EXPECT_FALSE(drafted());
  EXPECT_EQ(declined(offer), Declined::no_cause);
  offer.generation = 0;
  EXPECT_EQ(declined(offer), Declined::no_cause);
}

TEST_F(Founding, AMemberReplacesAnAilingOneWithAnHeirThatLeavesItOut) {
  parent = group({.members = {{3, 1}, {4, 1}, kSelf, {6, 1}}, .born = {kAhead}, .map = 77, .generation = 2},
                 leased());
  join_parent();
  situation.shunned = {3};
  situation.ailing_for = 6 * kSecond;
  EXPECT_FALSE(drafted());
  situation.ailing_for = 13 * kSecond;
  const Charter heir = drafted().value();
  EXPECT_EQ(heir.members, offer.members);
  EXPECT_EQ(std::tuple(heir.parent, heir.map, heir.generation), std::tuple(parent.group, 77U, 3));
  situation.ailing_for = 6 * kSecond;
  EXPECT_EQ(declined(heir), std::nullopt) << "those invited need less cause than the founder";
  situation.shunned = {7};
  EXPECT_EQ(declined(heir), Declined::no_cause);
}

TEST_F(Founding, ThoseBesideTheDatumHaveTheFirstChanceToReplaceAMember) {
  join_parent();
  situation.ailing_for = 20 * kSecond;
  place(30, 1);
  EXPECT_FALSE(drafted(3'600 * kSecond));
  EXPECT_EQ(declined(offer), Declined::no_cause);
  situation.ailing_for = 30 * kSecond;
  EXPECT_EQ(declined(offer), std::nullopt);
  EXPECT_FALSE(drafted(30 * kSecond)) << "even if it seems nearer than all its neighbours";
  EXPECT_TRUE(drafted(60 * kSecond));
}

TEST_F(Founding, AnHeirCannotChooseItsParentRankOrMap) {
  join_parent();
  situation.ailing_for = 20 * kSecond;
  ASSERT_EQ(declined(offer), std::nullopt);
  std::array<Charter, 4> forged{offer, offer, offer, offer};
  ++forged[0].parent.low;
  ++forged[1].generation;
  ++forged[2].map;
  forged[3].generation = 0;
  for (const Charter& charter : forged) EXPECT_EQ(declined(charter), Declined::wrong_parent);
}

TEST_F(Founding, NoHandOverBeginsWhileAnotherRunsOrVotesAreOnTheirWay) {
  join_parent();
  situation.ailing_for = 20 * kSecond;
  situation.former = situation.followed;
  EXPECT_EQ(declined(offer), Declined::no_cause);
  situation.former.reset();
  situation.followed->course.y = kAhead + 6 * vote_gap({}) + kSecond;
  EXPECT_EQ(declined(offer), Declined::no_cause);
}

TEST_F(Founding, NobodyStartsAnHeirOnARateThatItHasNotYetMeasured) {
  join_parent();
  situation.ailing_for = 20 * kSecond;
  situation.followed_for = 2 * pace.period;
  EXPECT_EQ(declined(offer), Declined::no_cause);
  situation.followed_for = 8 * pace.period;
  EXPECT_EQ(declined(offer), std::nullopt);
  situation.followed->half_width = 15 * kMillisecond;
  EXPECT_EQ(declined(offer), Declined::no_cause) << "wide bounds take longer to show a rate";
}

TEST_F(Founding, TheDatumMovesToTheMiddleOnlyForACountThatIsBetterAndCredible) {
  Line terms = leased();
  terms.reach = 57;
  parent = group(20, terms);
  join_parent();
  situation.truth_silence = 3'600 * kSecond;
  for (const int reach : {14, 53, 56}) {
    situation.reach = static_cast<std::uint8_t>(reach);
    EXPECT_EQ(cause_for(offer, situation, Party::founder), reach == 53 ? Cause::better_place : Cause::none)
        << reach;
  }
  situation.reach = 53;
  situation.followed_for = 10 * kSecond;
  EXPECT_EQ(cause_for(offer, situation, Party::founder), Cause::none) << "pledges to young lines are wide";
}

TEST_F(Founding, AnHeirTakesOverAsTheLeaseEndsOrElseOnceItHasSpread) {
  join_parent();
  const auto after = [&](const Line& terms) {
    const auto time = change_over(offer, parent.group, summarize(group(20, terms), roster()), {});
    return time ? (*time - offer.born) / kSecond : -1;
  };
  EXPECT_EQ(after(leased(50 * kSecond)), 49);
  EXPECT_EQ(after({.pedigree = Pedigree::kept}), 22);
  EXPECT_EQ(after({.obstacle = Obstacle::placing_datum}), -1) << "a first guess is left at once";
  offer.generation = 0;
  EXPECT_EQ(after(leased()), -1);
}

TEST_F(Founding, ACharterThatFlattersItsPlaceIsDeclined) {
  situation.reach = 20;
  for (const int reach : {0, 10, 19}) {
    offer.reach = static_cast<std::uint8_t>(reach);
    EXPECT_EQ(declined(offer), reach < 19 ? std::optional(Declined::false_reach) : std::nullopt) << reach;
  }
}

TEST_F(Founding, TheMembersMustBeFourAndAllItsNeighbours) {
  offer.members.back().boot = 2;
  EXPECT_EQ(declined(offer), Declined::stranger);
  offer.members.back() = {8, 1};
  EXPECT_EQ(declined(offer), Declined::stranger);
  offer.members.pop_back();
  EXPECT_EQ(declined(offer), Declined::no_cause);
}

TEST_F(Founding, AnOldInvitationIsDeclined) {
  offer.born = offer.born - 10 * kSecond;
  EXPECT_EQ(declined(offer), Declined::stale);
}

TEST_F(Founding, AFounderChoosesNeitherTheTimeNorTheRateNorThePedigree) {
  const Origin start = start_in(offer, {.slope_ppb = 30, .pedigree = Pedigree::kept});
  EXPECT_LT(std::abs(start.course.at(now.ns) - time().ns), 100 * kMicrosecond);
  EXPECT_NEAR(start.course.ppb, 0, 10);
  EXPECT_EQ(start.pedigree, Pedigree::calendar);
  situation.origin->course.y += 20 * kMillisecond;
  situation.orphan_for = 3'600 * kSecond;
  EXPECT_EQ(declined(offer), Declined::other_time) << "however long it has waited";
}

TEST_F(Founding, AMemberOfAnHeirStartsFromItsOwnMeasureOfTheParentAndNotTheFounders) {
  join_parent();
  situation.ailing_for = 20 * kSecond;
  situation.origin->course.y += kMillisecond;
  EXPECT_EQ(start_in(offer).course.at(now.ns), time().ns + kMillisecond);
}

}  // namespace
}  // namespace meshtime
