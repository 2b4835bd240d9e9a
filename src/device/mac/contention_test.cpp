#include "device/mac/contention.h"

#include <gtest/gtest.h>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr Nanos kExchange = 5 * kMillisecond;
constexpr Uptime kStart{1'000 * kSecond};

/// A sleeper among fifty.
struct PackedRoom {
  static MineRules rules_for(std::int64_t channels) {
    MineRules rules = TestAir::kChannels;
    rules.ratings.channels = channels;
    return rules;
  }
  PackedRoom(std::int64_t channels, bool settled) : context(0, 0, rules_for(channels)) {
    context.packed = 56;
    context.settled = settled;
  }

  /// How many frames it may send in 100 s, if it always has one.
  int frames(const Outbound& message) {
    int count = 0;
    for (Uptime at = std::max(kStart, contention.earliest(message)); at < kStart + 100 * kSecond;
         at = contention.earliest(message), ++count)
      contention.rest_after(message, at, kExchange, true);
    return count;
  }

  MacContext context;
  Random random{1};
  Contention contention{context, random};
};

Outbound map() { return {.kind = MessageKind::map, .priority = Priority::health}; }
Outbound owed(Priority priority) { return {.priority = priority, .to = 1, .is_owed = true}; }

TEST(Contention, InAPackedRoomMapsRestForEverybodyButOnlyOnOneChannel) {
  EXPECT_LT(PackedRoom(1, true).frames(map()), 25);
  EXPECT_GT(PackedRoom(2, true).frames(map()), 2'000);
}

TEST(Contention, WhatIsOwedGetsMoreOfAPackedRoomOnlyWhileItsTimeIsSettled) {
  for (const Priority priority : {Priority::health, Priority::bulk}) {
    EXPECT_GT(PackedRoom(1, true).frames(owed(priority)), 150);
    EXPECT_LT(PackedRoom(1, true).frames(owed(priority)), 250);
    EXPECT_LT(PackedRoom(1, false).frames(owed(priority)), 25);
  }
}

TEST(Contention, InAPackedRoomUploadsYieldForAMinuteToAStampThatIsSlow) {
  PackedRoom prompt(1, true);
  PackedRoom slow(1, true);
  prompt.contention.note_stamp(kSecond, kStart);
  slow.contention.note_stamp(2 * kSecond, kStart);
  for (PackedRoom* room : {&prompt, &slow})
    room->contention.rest_after(owed(Priority::bulk), kStart, kExchange, true);
  EXPECT_LT(prompt.contention.earliest(owed(Priority::bulk)), kStart + kSecond);
  EXPECT_GT(slow.contention.earliest(owed(Priority::bulk)), kStart + 4 * kSecond);
  EXPECT_LT(slow.contention.earliest(owed(Priority::health)), kStart + kSecond);
  EXPECT_GT(slow.frames(owed(Priority::bulk)), 100);
}

TEST(Contention, InAPackedRoomAReportWaitsNeitherForMapsNorForUploads) {
  PackedRoom room(1, false);
  room.contention.rest_after(map(), kStart, kExchange, true);
  room.contention.rest_after(owed(Priority::bulk), kStart, kExchange, true);
  EXPECT_LT(room.contention.earliest(owed(Priority::health)), kStart + room.context.pace.period);
}

TEST(Contention, WhatAPackedRoomsBeaconsHeldUpStartsThroughoutTheRestOfTheRound) {
  PackedRoom room(1, true);
  const Pace& pace = room.context.pace;
  const Nanos rest = pace.period - room.context.packed * pace.slot;
  Nanos latest = 0;
  for (int n = 0; n < 100; ++n) latest = std::max(latest, room.contention.spread(kStart, true));
  EXPECT_GT(latest, rest / 2);
  EXPECT_LT(latest, rest);
  EXPECT_EQ(room.contention.spread(kStart, false), 0);
}

}  // namespace
}  // namespace meshtime
