// Devices of this version work beside those of a later one, which has more fields and more kinds.
#include <gmock/gmock.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

TEST(LaterVersion, AFieldIsAddedToEveryFrameOfOneDevice) {
  TestAir air(2);
  air.edit = [](DeviceId from, OutgoingFrame& frame) {
    if (from != 0) return;
    if (frame.departure == Departure::answer) frame.bytes.insert(frame.bytes.end(), {0, 0, 9});
    frame.bytes = with_preface(Bytes{1, 42}, frame.bytes);
  };
  air.nodes[1].beacons.clear();
  for (const DeviceId from : {0U, 1U}) air.send(from, {.to = 1 - from, .body = Bytes(900, 7), .token = 1});
  air.run(40 * air.pace.period);
  EXPECT_EQ(air.nodes[1].beacons[0], 40);
  for (const TestAir::Node& node : air.nodes) {
    EXPECT_THAT(node.received, testing::ElementsAre(testing::Field(&TestAir::Received::body, Bytes(900, 7))));
    EXPECT_TRUE(node.deliveries.at(0).delivered);
  }
}

// A bound takes the frame's length off its arrival, so a longer one would make it wrong.
TEST(LaterVersion, APrefaceAddsNothingToABeaconsTimeOnTheAir) {
  TestAir air(1);
  const Bytes turn = encode(TurnFrame{.beacon = Bytes(40, 1)});
  const Bytes longer = with_preface(Bytes(60), turn);
  EXPECT_EQ(air.nodes[0].mac.on_frame(longer, air.now, 0).value_or(Incoming{}).arrival.frame_bytes,
            turn.size());
}

TEST(LaterVersion, AMessageOfANewKindIsAnsweredForAndDropped) {
  TestAir air(2);
  air.send(0, {.kind = kLaterMessage, .to = 1, .body = Bytes(300, 8), .token = 1});
  air.send(0, {.to = 1, .body = Bytes(9), .token = 2});
  air.run(air.pace.period);
  EXPECT_THAT(air.nodes[1].received,
              testing::ElementsAre(testing::Field(&TestAir::Received::body, Bytes(9))));
  EXPECT_TRUE(air.nodes[0].deliveries.at(0).delivered);
}

TEST(LaterVersion, KnocksNewKindsAndNewClassesAreIgnoredWithNoComplaint) {
  for (unsigned head = 0; head < 0x20; ++head) {
    Bytes frame(20);
    frame[0] = static_cast<std::uint8_t>(head);
    EXPECT_FALSE(is_other_version(frame));
    const bool is_later = head == 0x03 || head >= 0x0E;
    EXPECT_TRUE(!is_later || std::holds_alternative<std::monostate>(decode_frame(frame))) << head;
  }
}

}  // namespace
}  // namespace meshtime
