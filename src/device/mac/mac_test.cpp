#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

Bytes numbered(std::size_t size, std::uint64_t seed = 1) {
  Random random(seed);
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

Parcel parcel_for(DeviceId to, std::size_t size, Priority priority = Priority::stamps,
                  std::uint64_t token = 1) {
  return {.priority = priority, .to = to, .body = numbered(size, token), .token = token};
}

bool is_answer(const OutgoingFrame& frame) { return frame.departure == Departure::answer; }

TEST(Mac, SleepersFindEachOtherAndThenHearEveryBeaconWithTheReceiverMostlyOff) {
  TestAir air(3);
  air.nodes[0].beacons.clear();
  air.nodes[0].listened = 0;
  air.run(20 * air.pace.period);
  EXPECT_THAT(air.nodes[0].beacons, testing::ElementsAre(std::pair(1, 20), std::pair(2, 20)));
  EXPECT_LT(air.nodes[0].listened, 20 * air.pace.period / 12);
  EXPECT_TRUE(air.sent.empty());
}

TEST(Mac, OnAnyNumberOfChannelsAFloodCostsNoBeacon) {
  for (std::int64_t channels = 1; channels <= 16; ++channels) {
    MineRules rules = TestAir::kChannels;
    rules.ratings.channels = channels;
    TestAir air(2, rules);
    air.nodes[1].beacons.clear();
    for (const Counter end = air.now + 13 * air.pace.period; air.now < end; air.run(air.pace.cell_gap))
      air.send(0, parcel_for(1, 1000, Priority::exposed));
    EXPECT_EQ(air.nodes[1].beacons[0], 13) << channels;
    EXPECT_GT(air.nodes[1].received.size(), 50U) << channels;
  }
}

/// The seconds until the two have both heard each other's beacons twice, or `most`.
int seconds_to_meet(TestAir& air, DeviceId one, DeviceId other, int most) {
  int& heard = air.nodes[one].beacons[other] = 0;
  int& answered = air.nodes[other].beacons[one] = 0;
  int seconds = 0;
  for (; seconds < most && std::min(heard, answered) < 2; ++seconds) air.run(kSecond);
  return seconds;
}

constexpr MineRules kOneChannel{.ratings = {.bit_rate = 250'000, .max_frame_bytes = 116}};

TEST(Mac, ANewcomerAmongSleepersIsKnownInSeconds) {
  for (const auto& [rules, most] : {std::pair(kOneChannel, 6), {TestAir::kChannels, 6}}) {
    TestAir air(4, rules);
    air.nodes.emplace_back(4, rules, true).placed = false;
    EXPECT_LT(seconds_to_meet(air, 3, 4, 60), most);
  }
}

TEST(Mac, SleepersThatKeepDifferentTimesFindEachOtherAfterAHeal) {
  for (const auto& [rules, most] : {std::pair(kOneChannel, 25), {TestAir::kChannels, 25}}) {
    TestAir air(8, rules);
    air.is_cut = [](DeviceId from, DeviceId to) { return (from < 4) != (to < 4); };
    air.run(20 * kSecond);
    for (DeviceId device = 4; device < 8; ++device) air.nodes[device].slot += air.pace.slots / 3;
    air.run(100 * kSecond);
    air.is_cut = {};
    EXPECT_LT(seconds_to_meet(air, 3, 4, 200), most);
  }
}

TEST(Mac, ADeviceThatIsAloneForGoodStopsSearchingAllTheTime) {
  TestAir air(1);
  air.nodes[0].placed = false;
  const auto percent_awake = [&] {
    air.nodes[0].listened = 0;
    air.run(100 * kSecond);
    return air.nodes[0].listened / kSecond;
  };
  EXPECT_GT(percent_awake(), 60);
  EXPECT_LT(percent_awake(), 12);
}

TEST(Mac, AMessageWaitsForOneCellAndGoesInOneBurst) {
  TestAir air(2);
  air.run(air.pace.period / 3);
  ASSERT_TRUE(air.send(0, parcel_for(1, 300)));
  air.run(air.nodes[0].mac.hop_time(300));
  ASSERT_EQ(air.nodes[1].received.size(), 1U);
  EXPECT_EQ(air.nodes[1].received[0].body, numbered(300));
  ASSERT_EQ(air.sent.size(), 5U) << "a call and a train of two, each with its answer";
  for (const OutgoingFrame& frame : air.sent) EXPECT_EQ(frame.channel, air.sent[0].channel);
  EXPECT_TRUE(air.nodes[0].deliveries.at(0).delivered);
}

TEST(Mac, ATrainHasOneAnswerAndOnlyItsLostPiecesGoAgain) {
  TestAir air(2);
  air.run(air.pace.period / 4);
  std::map<std::size_t, int> tries;
  air.is_lost = [&](DeviceId /*from*/, const OutgoingFrame& frame) {
    const Frame decoded = decode_frame(frame.bytes);
    const auto* piece = std::get_if<PieceFrame>(&decoded);
    return piece != nullptr && ++tries[piece->index] == 1 && piece->index % 5 == 3;
  };
  air.send(0, parcel_for(1, 2200, Priority::bulk));
  air.run(air.pace.period / 3);
  EXPECT_EQ(air.nodes[1].received.at(0).body, numbered(2200));
  for (const auto& [index, count] : tries) EXPECT_EQ(count, index % 5 == 3 ? 2 : 1) << index;
  EXPECT_LE(std::ranges::count_if(air.sent, is_answer), 5);
}

TEST(Mac, ALostAnswerCostsRecordsOnlyAShortQuestionAndAStampOneRepeat) {
  for (const Priority priority : {Priority::bulk, Priority::stamps}) {
    TestAir air(2);
    air.run(air.pace.period / 3);
    int answers = 0;
    air.is_lost = [&](DeviceId /*from*/, const OutgoingFrame& frame) {
      return is_answer(frame) && answers++ == 0;
    };
    air.send(0, parcel_for(1, 100, priority));
    air.run(air.pace.period);
    EXPECT_EQ(air.nodes[1].received.size(), 1U);
    ASSERT_EQ(air.sent.size(), 4U);
    EXPECT_EQ(air.sent[2].bytes.size() < 8U + sizeof(MineTag), priority == Priority::bulk);
    EXPECT_TRUE(air.nodes[0].deliveries.at(0).delivered);
  }
}

TEST(Mac, ABeaconInPiecesArrivesWithItsLastAndClaimsNoTimeOnTheAir) {
  TestAir air(2);
  air.inject(1, encode(PieceFrame{.from = 0, .kind = MessageKind::beacon, .bytes = numbered(90)}));
  air.run(50 * kMillisecond);
  air.inject(1, encode(PieceFrame{
                    .from = 0, .kind = MessageKind::beacon, .index = 1, .last = true, .bytes = numbered(9)}));
  ASSERT_EQ(air.nodes[1].received.size(), 1U);
  EXPECT_EQ(air.nodes[1].received[0].arrival.counter, air.now);
  EXPECT_EQ(air.nodes[1].received[0].arrival.frame_bytes, 0U);
}

TEST(Mac, EveryMessageComesOnceAndInOrderThroughLossesOnEveryKindOfRadio) {
  const MineRules one_channel{.ratings = {.bit_rate = 250'000, .max_frame_bytes = 80, .timed_frames = true}};
  const MineRules network{.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}};
  for (const auto& [rules, on_battery] : {std::pair(TestAir::kChannels, true),
                                          {one_channel, true},
                                          {MineRules{}, true},
                                          {MineRules{}, false},
                                          {network, false}}) {
    TestAir air(2, rules, on_battery);
    Random random(7);
    air.is_lost = air.is_dropped = [&](DeviceId /*from*/, const OutgoingFrame& /*frame*/) {
      return random.below(6) == 0;
    };
    std::vector<Bytes> bodies;
    for (std::uint64_t token = 1; token <= 40; ++token) {
      const auto size = token == 20 ? kMaxMessageBytes : static_cast<std::size_t>(random.below(700));
      while (!air.send(0, parcel_for(1, size, Priority::stamps, token))) air.run(air.pace.cell_gap);
      bodies.push_back(numbered(size, token));
    }
    air.run(20 * kSecond);
    ASSERT_EQ(air.nodes[1].received.size(), bodies.size()) << rules.ratings.max_frame_bytes << on_battery;
    for (std::size_t n = 0; n < bodies.size(); ++n) EXPECT_EQ(air.nodes[1].received[n].body, bodies[n]);
  }
}

TEST(Mac, AStampOvertakesBulkWhichStillGetsItsFloor) {
  TestAir air(3);
  air.send(0, parcel_for(1, 3000, Priority::bulk));
  air.send(0, parcel_for(2, 100));
  for (const Counter end = air.now + air.pace.period / 3; air.now < end && air.nodes[2].received.empty();)
    air.run(kMillisecond);
  EXPECT_EQ(air.nodes[2].received.size(), 1U);
  EXPECT_TRUE(air.nodes[1].received.empty());
  for (const Counter end = air.now + 10 * air.pace.period; air.now < end; air.run(air.pace.cell_gap))
    air.send(0, parcel_for(2, 1000));
  EXPECT_EQ(air.nodes[1].received.size(), 1U);
}

TEST(Mac, AnAlarmOvertakesAllButTheTime) {
  for (int delay_ms = 0; delay_ms < 60; delay_ms += 7) {
    TestAir air(2);
    air.send(0, parcel_for(1, 3000, Priority::exposed));
    air.send(0, parcel_for(1, 3001, Priority::stamps));
    air.run(delay_ms * kMillisecond);
    air.send(0, parcel_for(1, 300, Priority::alarms));
    air.send(0, parcel_for(1, 200, Priority::groups));
    air.run(3 * air.pace.period);
    ASSERT_EQ(air.nodes[1].received.size(), 4U);
    EXPECT_EQ(air.nodes[1].received[0].body.size(), 200U) << delay_ms;
    EXPECT_EQ(air.nodes[1].received[1].body.size(), 300U) << delay_ms;
  }
}

TEST(Mac, ARefusedClassWaitsAtItsSenderAndFillsItsQueue) {
  TestAir air(2);
  // The receiver can keep none of the pieces, and its answers say that it has no room.
  air.edit = [](DeviceId /*from*/, OutgoingFrame& sent) {
    Frame frame = decode_frame(sent.bytes);
    if (auto* piece = std::get_if<PieceFrame>(&frame)) {
      piece->index += kPiecesAhead + 1;
      sent.bytes = encode(*piece);
    } else if (auto* answer = std::get_if<AnswerFrame>(&frame)) {
      answer->refused = true;
      sent.bytes = encode(*answer);
    }
  };
  int taken = 0;
  while (air.send(0, parcel_for(1, 1000, Priority::bulk))) ++taken;
  air.run(5 * kSecond);
  EXPECT_TRUE(air.nodes[1].received.empty());
  EXPECT_LT(air.sent.size(), 30U);
  EXPECT_LT(air.nodes[0].mac.room(Priority::bulk), 1000U);
  EXPECT_EQ(air.nodes[0].mac.report().next_frame, Waiting::work_or_back_off);
  air.edit = nullptr;
  air.run(5 * kSecond);
  EXPECT_EQ(std::ssize(air.nodes[1].received), taken);
}

TEST(Mac, ANeighbourThatStopsAnsweringIsGivenUpInSeconds) {
  TestAir air(2);
  air.is_lost = [](DeviceId from, const OutgoingFrame& /*frame*/) { return from == 1; };
  air.send(0, parcel_for(1, 100));
  air.run(5 * kSecond);
  ASSERT_EQ(air.nodes[0].deliveries.size(), 1U);
  EXPECT_FALSE(air.nodes[0].deliveries[0].delivered);
}

TEST(Mac, AMessageForAllIsAnnouncedAndSentOnce) {
  TestAir air(3);
  air.send(0, {.kind = MessageKind::roster, .priority = Priority::groups, .body = numbered(200)});
  air.run(4 * air.pace.period);
  EXPECT_EQ(air.sent.size(), 2U);
  for (const DeviceId device : {1U, 2U}) EXPECT_EQ(air.nodes[device].received.at(0).body, numbered(200));
}

TEST(Mac, BeaconsAndMessagesGetPastFourJammedChannels) {
  TestAir air(2);
  air.is_dropped = [](DeviceId /*from*/, const OutgoingFrame& frame) { return frame.channel < 4; };
  air.nodes[1].beacons.clear();
  for (std::uint64_t token = 1; token <= 12; ++token) {
    air.send(0, parcel_for(1, 200, Priority::stamps, token));
    air.run(air.pace.period);
  }
  EXPECT_EQ(air.nodes[1].beacons[0], 12);
  EXPECT_EQ(air.nodes[1].received.size(), 12U);
}

TEST(Mac, OneThatMissesTheNewsOfAMoveSoonFindsItsNeighbourAgain) {
  TestAir air(2);
  air.nodes[0].slot = 40;
  air.is_lost = [](DeviceId from, const OutgoingFrame& /*frame*/) { return from == 0; };
  air.run(air.pace.period);
  air.is_lost = nullptr;
  air.nodes[1].beacons.clear();
  air.run(6 * air.pace.period);
  EXPECT_GE(air.nodes[1].beacons[0], 2);
}

TEST(Mac, AFloodIsRefusedAndThenIgnored) {
  TestAir air(2);
  for (std::size_t n = 0; n < 6000; ++n) {
    const auto serial = static_cast<std::uint8_t>(n % kSerials);
    air.inject(
        1, encode(PieceFrame{.from = 0, .to = 1, .serial = serial, .last = true, .bytes = numbered(100)}));
    air.run(5 * kMillisecond);
    if (n == 4000) air.sent.clear();
  }
  EXPECT_LT(air.nodes[1].received.size(), 3600U);
  EXPECT_TRUE(air.sent.empty());
}

/// The share of the time for which a sleeper listens, once a neighbour that floods it has spent its credit.
double listening_under_a_flood(std::optional<MessageKind> kind) {
  TestAir air(2);
  constexpr Nanos kSpan = 100 * kSecond;
  for (const Counter end = air.now + 4 * kSpan; air.now < end; air.run(air.pace.period / 4)) {
    if (air.now < end - kSpan) air.nodes[1].listened = 0;
    if (kind) air.send(0, {.kind = *kind, .to = 1, .body = numbered(1000)});
  }
  return static_cast<double>(air.nodes[1].listened) / kSpan;
}

TEST(Mac, AFloodOfNewsCostsASleeperLittle) {
  EXPECT_LT(listening_under_a_flood(MessageKind::map) - listening_under_a_flood({}), 0.08);
}

TEST(Mac, DISABLED_AFloodOfRecordsCostsASleeperLittle) {
  EXPECT_LT(listening_under_a_flood(MessageKind::record) - listening_under_a_flood({}), 0.08)
      << "it is drained";
}

TEST(Frames, OtherVersionsAndRandomBytesAreHarmless) {
  for (const std::uint8_t head : Bytes{0x20, 0x80, 0xA8, 0xC0})
    EXPECT_TRUE(is_other_version(Bytes{head, 1, 2}));
  TestAir air(2);
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    Bytes frame = numbered(1 + seed % 20, seed);
    frame[0] = static_cast<std::uint8_t>(frame[0] % 0x80);
    air.inject(1, frame);
    frame.insert(frame.begin() + 1, sizeof(MineTag), 0);
    air.inject(1, frame);
  }
  air.run(60 * kSecond);
  air.nodes[1].received.clear();
  air.send(0, parcel_for(1, 100));
  air.run(air.pace.period);
  EXPECT_EQ(air.nodes[1].received.size(), 1U);
}

}  // namespace
}  // namespace meshtime
