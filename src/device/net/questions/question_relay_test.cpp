#include "device/net/questions/question_relay.h"

#include <gmock/gmock.h>

#include "device/net/packet.h"
#include "device/net/test_whole_air.h"
#include "device/roster/test_mine.h"

namespace meshtime::net {
namespace {

/// Device 2, which hears 1, 3 and 5, with gateway 0 behind 1.
class QuestionRelayTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRound = 1000;
  static constexpr std::uint64_t kFirst = kRound * kQuestionsInARoundUnit;

  QuestionRelayTest() {
    air.heard = {{1}, {3}, {5}};
    routes.originate({.round = kRound});
  }

  static RosterPtr roster() {
    std::vector<RosterEntry> entries;
    entries.reserve(6);
    for (DeviceId device = 0; device < 6; ++device)
      entries.push_back({.key = test_key(device).public_key, .gateway = device == 0});
    return open_roster(build_roster(test_key(~0U), {}, entries));
  }

  /// Who is sent something.
  std::vector<DeviceId> sent() {
    relay.run();
    std::vector<DeviceId> receivers;
    for (const auto& [parcel, since] : std::exchange(air.waiting, {})) {
      receivers.push_back(parcel.to.value_or(kMaxDevices));
      relay.on_delivery({parcel.token, true});
    }
    return receivers;
  }

  std::vector<DeviceId> ask(std::uint64_t number, const std::vector<Stop>& tree = {{2, true}},
                            DeviceId signer = 0) {
    Question question{
        .number = number, .nonce = number, .stops = 4, .asked = 2, .asker = test_key(9).public_key};
    question.signature = ed25519().sign(test_key(signer), signed_bytes(question));
    Writer out;
    write_question(out, question);
    write_tree(out, tree);
    relay.on_question(1, out.view().subspan(1));
    return sent();
  }

  WholeAir air;
  Context context{{2, 1, test_key(2), roster()}, air, {}};
  Routes routes{context};
  QuestionRelay relay{context, routes, [](bool /*in_detail*/) { return Checkup{2}; }};
};

TEST_F(QuestionRelayTest, OnlyANewQuestionOfTheGatewaysIsAnswered) {
  EXPECT_THAT(ask(kFirst + 5, {{2, true}}, 1), testing::IsEmpty()) << "forged";
  EXPECT_THAT(ask(kFirst - 1), testing::IsEmpty()) << "of an earlier round";
  EXPECT_THAT(ask(kFirst + 5), testing::ElementsAre(1));
  EXPECT_THAT(ask(kFirst + 4), testing::ElementsAre(1)) << "overtaken";
  for (const Nanos later : {Nanos{0}, 2 * QuestionRelay::kOpenFor}) {
    context.enter(context.now + later);
    sent();
    EXPECT_THAT(ask(kFirst + 5), testing::IsEmpty()) << "repeated";
  }
}

TEST_F(QuestionRelayTest, AGatewayThatAsksWithoutEndGetsItsRation) {
  std::size_t answers = 0;
  for (std::uint64_t asked = 0; asked < 1000; ++asked) {
    context.enter(context.now + 10 * kMillisecond);
    answers += ask(kFirst + asked).size();
  }
  const Nanos cost = Question{.stops = 4, .asked = 2}.cost(context.roster().rules().ratings);
  EXPECT_EQ(answers, 1 + (90 + 10) * kSecond / cost);
}

TEST_F(QuestionRelayTest, ABranchGoesPastADeviceThatIsOutOfReachButCannotGrow) {
  EXPECT_THAT(ask(kFirst, {{2, false, 3}, {3, true}, {4, false, 1}, {5, true}}), testing::ElementsAre(3, 5));
  EXPECT_THAT(ask(kFirst + 1, {{2, true, 4}, {3}, {4}, {5}, {1}}), testing::IsEmpty());
}

TEST_F(QuestionRelayTest, ABranchBringsBackOnlyWhatItsDevicesCouldHaveSaid) {
  ask(kFirst, {{2, false, 2}, {3, true}, {5, true}});
  Writer out;
  out.sized(Bytes(50));
  const Bytes message = encode_answers({.number = kFirst}, out.view());
  const auto carried = [&](DeviceId from) {
    std::size_t messages = 0;
    for (int time = 0; time < 50; ++time) {
      relay.on_answers(from, ByteView(message).subspan(1));
      messages += sent().size();
    }
    return messages;
  };
  EXPECT_EQ(carried(1), 0);
  EXPECT_EQ(carried(3), 2);
  EXPECT_EQ(carried(5), 2);
}

TEST(Question, AnswersComeBackWholeFromTheirShortForm) {
  Random random(1);
  for (int run = 0; run < 200; ++run) {
    Writer all;
    for (int count = 0; count < 30; ++count) {
      Bytes answer(static_cast<std::size_t>(40 + random.below(run % 2 == 0 ? 1 : 30)));
      for (std::uint8_t& byte : std::span(answer).last(12)) byte = static_cast<std::uint8_t>(random.next());
      all.sized(answer);
    }
    const Bytes message = encode_answers({}, all.view());
    Reader in(ByteView(message).subspan(encode_answers({}, {}).size()));
    EXPECT_THAT(read_answers(in), testing::ElementsAreArray(all.view().data(), all.view().size()));
    EXPECT_TRUE(run % 2 != 0 || 2 * message.size() < all.view().size());
  }
}

TEST(Question, NoPacketBeginsLikeOneOrItsAnswers) {
  for (const std::uint8_t mark : {kQuestionMark, kAnswersMark}) {
    const std::array<std::uint8_t, 20> message{mark};
    Reader in(message);
    read_packet(in);
    EXPECT_FALSE(in.ok());
  }
}

TEST_F(QuestionRelayTest, AnAnswerOpensOnlyWholeAndForItsOwnAskerAndNonce) {
  const NeighbourReport neighbour{3, 0, Verdict::agrees, kSecond, 0.5, 1, 2300, -700, -1.25};
  const Checkup checkup({2,
                         {.via = 1, .battery = {Battery::Supply::low, 7, 960}},
                         Checkup::Details{9 * kSecond, BoundTerms{.cover = 400}, {neighbour, {}}}});
  const KeyPair asker = test_key(9);
  const auto sealed_by = [&](DeviceId device) {
    return seal_checkup(checkup, 77,
                        ed25519().agree(test_key(device), asker.public_key).value_or(SharedKey{}), ed25519());
  };
  Bytes answer = sealed_by(2);
  const Checkup opened = open_checkup(answer, 77, asker, context.roster()).value_or(Checkup{});
  EXPECT_EQ(encode_checkup(opened), encode_checkup(checkup));
  EXPECT_FALSE(open_checkup(sealed_by(0), 77, asker, context.roster())) << "the gateway's forgery";
  EXPECT_FALSE(open_checkup(answer, 77, test_key(8), context.roster()));
  const RosterPtr without =
      RosterAuthority(test_key(~0U), {}).revoke(context.roster(), std::vector<DeviceId>{2});
  EXPECT_FALSE(open_checkup(answer, 77, asker, *without));
  EXPECT_EQ(opened.health.battery, (Battery{Battery::Supply::low, 7, 960}));
  EXPECT_EQ(opened.details.value_or(Checkup::Details{}).neighbours.at(0).drift_ppm, -1.25);
  EXPECT_FALSE(open_checkup(answer, 78, asker, context.roster()));
  for (std::uint8_t& byte : answer) {
    byte ^= 1U;
    EXPECT_FALSE(open_checkup(answer, 77, asker, context.roster()));
    byte ^= 1U;
  }
}

}  // namespace
}  // namespace meshtime::net
