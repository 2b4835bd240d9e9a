// Bursts, the signal of congestion, and transfers under faults that are drawn at random.
#include <gmock/gmock.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

/// Its bytes follow from its token.
Parcel parcel_for(DeviceId to, std::size_t size, Priority priority, std::uint64_t token = 1) {
  Random random(token);
  Bytes body(size);
  for (std::uint8_t& byte : body) byte = static_cast<std::uint8_t>(random.next());
  return {.priority = priority, .to = to, .body = std::move(body), .token = token};
}

MineRules on_channels(std::int64_t channels) {
  MineRules rules = TestAir::kChannels;
  rules.ratings.channels = channels;
  return rules;
}

TEST(Transfer, RecordsThatHaveFoundTheirReceiverFinishBeforeAStampButNotBeforeAnAlarm) {
  for (const Priority priority : {Priority::stamps, Priority::alarms}) {
    TestAir air(3);
    air.run(air.pace.period / 4);
    air.send(0, parcel_for(1, 1500, Priority::exposed));
    while (air.sent.size() < 3) air.run(kMillisecond);
    air.send(0, parcel_for(2, 50, priority));
    while (air.nodes[2].received.empty()) air.run(kMillisecond);
    EXPECT_EQ(air.nodes[1].received.size(), priority == Priority::stamps ? 1U : 0U);
  }
}

TEST(Transfer, RecordsGoBackOnAStampsBurstThoughTheirSenderAwaitsAReceipt) {
  TestAir air(3);
  air.run(air.pace.period / 4);
  Parcel entry = parcel_for(2, 50, Priority::stamps);
  entry.expects_reply = true;
  air.send(1, entry);
  while (air.nodes[2].received.empty()) air.run(kMillisecond);
  // No call of its own would get through.
  air.is_dropped = [&](DeviceId from, const OutgoingFrame& /*frame*/) {
    return from == 1 && air.nodes[1].received.empty();
  };
  air.send(1, parcel_for(0, 300, Priority::exposed));
  air.sent.clear();
  air.send(0, parcel_for(1, 50, Priority::stamps));
  air.run(air.pace.period / 2);
  ASSERT_EQ(air.nodes[0].received.size(), 1U);
  EXPECT_THAT(air.sent, testing::Each(testing::Field(&OutgoingFrame::channel, air.sent[0].channel)));
}

TEST(Transfer, ChannelsThatHaveFadedOnALinkAreSeldomTriedUntilTheyComeBack) {
  TestAir air(2, on_channels(4));
  const auto is_faded = [](const OutgoingFrame& frame) {
    return frame.kind == MessageKind::record && frame.channel < 2;
  };
  const auto percent_there = [&] {
    air.sent.clear();
    for (int n = 0; n < 200; ++n, air.run(air.pace.period * 2 / 3))
      air.send(0, parcel_for(1, 50, Priority::stamps));
    return 100 * std::ranges::count_if(air.sent, is_faded) / std::ssize(air.sent);
  };
  air.is_lost = [&](DeviceId /*from*/, const OutgoingFrame& frame) { return is_faded(frame); };
  EXPECT_LT(percent_there(), 15);
  air.is_lost = {};
  EXPECT_GT(percent_there(), 30);
}

TEST(Transfer, AReceiverOnMainsTakesTrainsOnOneChannelToo) {
  TestAir air(2, on_channels(1), false);
  air.run(air.pace.period / 4);
  air.send(0, parcel_for(1, 1200, Priority::exposed));
  air.run(air.pace.period);
  ASSERT_EQ(air.nodes[1].received.size(), 1U);
  EXPECT_LE(air.sent.size(), 12U + 4U);
}

TEST(Congestion, ShowsInTheClassThatWaitsAndFadesAfterwards) {
  TestAir air(2);
  const Mac& mac = air.nodes[0].mac;
  air.is_dropped = [](DeviceId /*from*/, const OutgoingFrame& frame) {
    return frame.kind == MessageKind::record;
  };
  air.send(0, parcel_for(1, 50, Priority::stamps));
  air.run(2 * kSecond);
  EXPECT_TRUE(mac.is_congested(Priority::stamps));
  EXPECT_FALSE(mac.is_congested(Priority::exposed));
  air.is_dropped = {};
  air.run(kSecond);
  ASSERT_EQ(air.nodes[1].received.size(), 1U);
  EXPECT_GT(mac.delay(Priority::stamps), kSecond / 4);
  air.run(30 * kSecond);
  EXPECT_LT(mac.delay(Priority::stamps), kSecond / 10);
}

TEST(Congestion, ANeighbourBehindAFallIsNone) {
  TestAir air(2);
  air.is_cut = [](DeviceId /*from*/, DeviceId /*to*/) { return true; };
  air.send(0, parcel_for(1, 50, Priority::stamps));
  for (int n = 0; n < 10; ++n, air.run(kSecond / 2))
    EXPECT_FALSE(air.nodes[0].mac.is_congested(Priority::stamps));
}

MineRules draw_radio(Random& random) {
  if (random.below(8) == 0) return {.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}};
  MineRules rules = on_channels(std::array{1, 1, 2, 4, 7, 16}.at(random.next() % 6));
  rules.ratings.timed_frames = random.below(3) != 0;
  rules.ratings.bit_rate = std::array{50'000, 250'000, 1'000'000}.at(random.next() % 3);
  rules.ratings.max_frame_bytes = std::array{80, 116, 250}.at(random.next() % 3);
  return rules;
}

void draw_faults(TestAir& air, Random& random) {
  const double loss = random.unit() * 0.4;
  const std::int64_t jammed = random.below(20);
  const std::int64_t cut_off = random.below(12);
  air.is_lost = [&random, loss](DeviceId /*from*/, const OutgoingFrame& /*frame*/) {
    return random.unit() < loss;
  };
  air.is_dropped = [&random, jammed](DeviceId /*from*/, const OutgoingFrame& frame) {
    return frame.channel == jammed || random.below(10) == 0;
  };
  air.is_cut = [cut_off](DeviceId from, DeviceId to) { return from == cut_off || to == cut_off; };
}

TEST(Transfer, UnderDrawnFaultsEachMessageIsReportedOnceAndTrulyAndTheQueuesDrain) {
  constexpr DeviceId kDevices = 4;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const MineRules rules = draw_radio(random);
    TestAir air(kDevices, rules, rules.ratings.bit_rate != 0 && random.below(3) != 0);
    std::map<std::uint64_t, Parcel> sent;
    for (std::uint64_t token = 1; token <= 150; ++token, air.run(random.below(air.pace.period / 2))) {
      if (token % 30 == 1) draw_faults(air, random);
      const auto from = static_cast<DeviceId>(random.below(kDevices));
      const auto to = static_cast<DeviceId>((from + 1 + random.below(kDevices - 1)) % kDevices);
      const Parcel parcel = parcel_for(to, 8 + random.next() % (token % 5 == 0 ? 3000 : 200),
                                       static_cast<Priority>(random.next() % kPriorities), token);
      if (air.send(from, parcel)) sent[token] = parcel;
    }
    air.is_lost = air.is_dropped = {};
    air.is_cut = {};
    air.run(120 * air.pace.period);

    for (const TestAir::Node& node : air.nodes) {
      for (const TestAir::Received& each : node.received) {
        EXPECT_TRUE(std::ranges::any_of(sent, [&](const auto& one) { return one.second.body == each.body; }));
      }
    }
    std::size_t delivered = 0;
    const std::size_t all = sent.size();
    for (const TestAir::Node& node : air.nodes) {
      for (const Delivery& delivery : node.deliveries) {
        const auto parcel = sent.extract(delivery.token);
        ASSERT_FALSE(parcel.empty()) << "it is reported twice";
        if (!delivery.delivered) continue;
        ++delivered;
        EXPECT_THAT(air.nodes[parcel.mapped().to.value()].received,
                    testing::Contains(testing::Field(&TestAir::Received::body, parcel.mapped().body)));
      }
      EXPECT_FALSE(node.mac.is_congested(Priority::stamps));
    }
    EXPECT_THAT(sent, testing::IsEmpty());
    EXPECT_GT(delivered, all / 3);
  }
}

}  // namespace
}  // namespace meshtime
