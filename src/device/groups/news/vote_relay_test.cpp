#include "device/groups/news/vote_relay.h"

#include <gmock/gmock.h>

#include "device/groups/lease/tally.h"
#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Devices 1, 2 and 3 are nearer the datum than this one, and 8 and 9 are further.
class Relaying : public testing::Test, protected TestScene {
 protected:
  static constexpr std::int64_t kRound = 11;
  static constexpr std::int64_t kFurther = 20 * kDistancePerHop;

  Relaying() {
    follow({1, 2, 3, 8, 9}, datum);
    for (auto& [device, speaker] : speakers)
      speaker.position.distance = device < kSelf.device ? (device + 4) * kDistancePerHop : kFurther;
    sent_in(kSecond);
  }

  [[nodiscard]] Vote vote(std::size_t seat, std::int64_t in_round = kRound) const {
    Vote made{.seat = seat, .round = in_round};
    made.signature = ed25519().sign(test_key(roster().voters()[seat]), signed_bytes(made, datum));
    return made;
  }
  /// Returns how many votes were new.
  std::size_t hear(const Vote& heard) {
    Writer body;
    write(body, {short_name(datum.group), kFurther, {heard}}, datum.charter.born, 1'000);
    return relay.receive(body.view(), datum, roster(), now).size();
  }
  void let_lease_run_low(Nanos delay = 0, Nanos age_of_lines = 0) {
    const Nanos gap = vote_gap({});
    const MeshTime later{time().ns / gap * gap + 23 * gap / 4};
    for (std::int64_t earlier = kRound - 8; earlier <= kRound; earlier += 2)
      relay.review(&datum, earlier, false, peers, now);
    relay.note_lease({.knee = later - age_of_lines, .leased_until = later + kSecond}, later,
                     datum.charter.born, delay, now);
  }
  int rounds_of_trouble() {
    int rounds = 0;
    while (relay.in_trouble()) relay.review(&datum, kRound + ++rounds, false, peers, now);
    return rounds;
  }
  /// Those to whom it sends votes.
  std::vector<DeviceId> sent_in(Nanos span) {
    std::vector<Message> out;
    relay.poll(datum, peers, out, now);
    for (const Counter end = now + span; now < end;) {
      round();
      relay.review(&datum, kRound, false, peers, now);
      relay.poll(datum, peers, out, now);
    }
    std::vector<DeviceId> carriers;
    for (const Message& message : out) {
      EXPECT_EQ(decode_votes(message.body, datum).value_or(VoteBatch{}).votes.at(0).signature,
                vote(3).signature);
      carriers.push_back(message.to.value_or(0));
    }
    return carriers;
  }

  Datum datum = group(20);
  VoteRelay relay{{}, 1};
};

TEST_F(Relaying, AVoteGoesOnAtOnceToTheNearest) {
  ASSERT_EQ(hear(vote(3)), 1U);
  EXPECT_THAT(sent_in(0), ElementsAre(1U));
  EXPECT_EQ(hear(vote(3)), 0U);
  EXPECT_THAT(sent_in(10 * kSecond), IsEmpty()) << "a replay costs no air";
}

TEST_F(Relaying, OnceALeaseHasNotBeenRenewedItGoesToBothSoThatNeitherCanSwallowIt) {
  let_lease_run_low();
  hear(vote(3));
  EXPECT_THAT(sent_in(0), testing::UnorderedElementsAre(1U, 2U));
}

TEST_F(Relaying, OneFailedRoundCostsFewDearOnesAndALiarThatStaysCostsFewLeases) {
  let_lease_run_low();
  EXPECT_EQ(rounds_of_trouble(), 2);
  let_lease_run_low();
  EXPECT_GE(rounds_of_trouble(), 30);
}

TEST_F(Relaying, ARenewalThatMayStillBeOnItsWayIsNotMissed) {
  for (const Nanos delay : {Nanos{0}, 8 * kSecond}) let_lease_run_low(delay, 26 * kSecond);
  hear(vote(3));
  EXPECT_THAT(sent_in(0), ElementsAre(1U));
}

TEST_F(Relaying, InAPackedRoomTheTwoTakeARoundEachInstead) {
  relay.set_packed(true);
  let_lease_run_low();
  std::vector<DeviceId> carriers;
  for (const std::int64_t each : {kRound, kRound + 2}) {
    relay.review(&datum, each, false, peers, now);
    hear(vote(3, each));
    std::vector<Message> out;
    relay.poll(datum, peers, out, now);
    ASSERT_EQ(out.size(), 1U);
    carriers.push_back(out[0].to.value_or(0));
  }
  EXPECT_THAT(carriers, testing::UnorderedElementsAre(1U, 2U));
}

TEST_F(Relaying, ACarrierThatFallsSilentIsReplaced) {
  hear(vote(3));
  const DeviceId first = sent_in(0).at(0);
  speakers.erase(first);
  EXPECT_THAT(sent_in(10 * kSecond), ElementsAre(testing::Ne(first)));
}

TEST_F(Relaying, ThoseThatAreFurtherOrFlaggedCarryNothing) {
  neighbourhood.find(1)->flag = Verdict::bad_claim;
  sent_in(pace.period);
  let_lease_run_low();
  hear(vote(3));
  EXPECT_THAT(sent_in(3 * kSecond), testing::UnorderedElementsAre(2U, 3U));
}

TEST_F(Relaying, ForgedUntimelyAndOvertakenVotesAreNotKept) {
  Vote forged = vote(3);
  forged.seat = 4;
  for (const Vote& bad : {forged, vote(3, kRound - 4), vote(3, kRound + 4)}) EXPECT_EQ(hear(bad), 0U);
  EXPECT_THAT(sent_in(0), IsEmpty());
  EXPECT_EQ(hear(vote(3)), 1U);
  EXPECT_EQ(hear(vote(3, kRound - 2)), 0U);
}

TEST_F(Relaying, VotesGoWithTheirGroup) {
  hear(vote(3));
  datum = group(30);
  relay.review(&datum, kRound, false, peers, now);
  EXPECT_THAT(sent_in(5 * kSecond), IsEmpty());
}

TEST_F(Relaying, OneNeighbourCannotMakeItSeemNearerTheDatum) {
  const std::int64_t honest = relay.distance();
  EXPECT_GT(honest, speakers[2].position.distance);
  EXPECT_LT(honest, kFurther);
  speakers[1].position.distance = 0;
  sent_in(kSecond);
  EXPECT_EQ(relay.distance(), honest);
}

}  // namespace
}  // namespace meshtime
