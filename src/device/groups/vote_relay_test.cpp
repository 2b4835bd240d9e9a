#include "device/groups/vote_relay.h"

#include <gmock/gmock.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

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
  std::size_t hear(const Vote& heard, DeviceId carrier, std::int64_t distance = kFurther) {
    Writer body;
    write(body, {short_name(datum.group), distance, carrier, {heard}}, datum.charter.born, 1'000);
    return relay.receive(body.view(), datum, roster(), now).size();
  }
  void says_it_keeps(DeviceId device, std::size_t seat) {
    speakers[device].position.vote_round = kRound;
    speakers[device].position.votes |= 1U << seat;
  }
  std::vector<VoteBatch> sent_in(Nanos span) {
    std::vector<Message> out;
    relay.poll(datum, peers, out, now);
    for (const Counter end = now + span; now < end;) {
      round();
      relay.review(&datum, kRound, false, peers, now);
      relay.poll(datum, peers, out, now);
    }
    std::vector<VoteBatch> batches(out.size());
    std::ranges::transform(out, batches.begin(),
                           [&](const Message& message) { return decode_votes(message.body, datum).value(); });
    return batches;
  }
  [[nodiscard]] std::uint32_t kept() const {
    Position position;
    relay.describe(position);
    return position.votes;
  }

  Datum datum = group(20);
  VoteRelay relay{kSelf.device, {}, 1};
};

TEST_F(Relaying, TheCarrierPassesAVoteOnAtOnceToTheNearest) {
  ASSERT_EQ(hear(vote(3), kSelf.device), 1U);
  const auto sent = sent_in(0);
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].carrier, 1U);
  EXPECT_EQ(sent[0].votes.at(0).signature, vote(3).signature);
  EXPECT_EQ(hear(vote(3), kSelf.device), 0U);
  EXPECT_THAT(sent_in(0), IsEmpty()) << "a replay costs no air";
}

TEST_F(Relaying, ACarrierThatSwallowsAVoteAndSaysItKeepsItDoesNotStopIt) {
  ASSERT_EQ(hear(vote(3), 1), 1U);
  EXPECT_EQ(kept(), 1U << 3U);
  EXPECT_THAT(sent_in(0), IsEmpty());
  says_it_keeps(1, 3);
  const auto sent = sent_in(2 * kSecond);
  ASSERT_THAT(sent, testing::Not(IsEmpty()));
  for (const VoteBatch& batch : sent) EXPECT_NE(batch.carrier, 1U);
  says_it_keeps(2, 3);
  sent_in(pace.period);
  EXPECT_THAT(sent_in(10 * kSecond), IsEmpty());
}

TEST_F(Relaying, ThoseThatAreFurtherOrFlaggedDoNotMakeAVoteSafe) {
  neighbourhood.find(2)->flag = Verdict::bad_claim;
  for (const DeviceId device : {1U, 2U, 8U, 9U}) says_it_keeps(device, 3);
  hear(vote(3), 1);
  EXPECT_THAT(sent_in(3 * kSecond), testing::Not(IsEmpty()));
}

TEST_F(Relaying, AVoteThatNobodyTakesIsGivenUp) {
  relay.add_own(vote(3), now);
  EXPECT_THAT(sent_in(60 * kSecond), SizeIs(testing::Gt(3)));
  EXPECT_THAT(sent_in(60 * kSecond), IsEmpty());
}

TEST_F(Relaying, ForgedUntimelyAndOvertakenVotesAreNotKept) {
  Vote forged = vote(3);
  forged.seat = 4;
  for (const Vote& bad : {forged, vote(3, kRound - 4), vote(3, kRound + 4)})
    EXPECT_EQ(hear(bad, kSelf.device), 0U);
  EXPECT_EQ(hear(vote(3), 1, kDistancePerHop), 0U) << "it is already nearer the datum";
  EXPECT_EQ(kept(), 0U);
  EXPECT_EQ(hear(vote(3), 1), 1U);
  EXPECT_EQ(hear(vote(3, kRound - 2), 1), 0U);
}

TEST_F(Relaying, VotesGoWithTheirGroup) {
  hear(vote(3), kSelf.device);
  datum = group(30);
  relay.review(&datum, kRound, false, peers, now);
  EXPECT_EQ(kept(), 0U);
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
