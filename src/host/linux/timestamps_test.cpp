#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "common/base/random.h"
#include "host/linux/stamped_socket.h"

namespace meshtime {
namespace {

ClockPair pair_at(Nanos raw, Nanos foreign) { return {{{raw - 20}, {raw + 20}}, foreign}; }

TEST(ClockHistory, BoundsHoldHoweverTheClockIsSlewedWithinItsLimit) {
  Random random(1);
  for (const std::int64_t limit : {500 * kPpm, kKernelSlewPpb}) {
    Nanos raw = 1'000;
    Nanos foreign = 1'800'000'000 * kSecond;
    const auto advance = [&] {
      const Nanos span = 100 + random.below(Nanos{1} << random.below(30));
      raw += span;
      foreign += span + (random.below(3) - 1) * (span * limit / kSecond);
    };
    ClockHistory history(pair_at(raw, foreign), limit);
    for (int i = 0; i < 20'000; ++i) {
      const ClockPair before = history.last();
      advance();
      const auto [true_raw, stamp] = std::pair(RawTime{raw}, foreign);
      advance();
      ASSERT_TRUE(history.add(pair_at(raw, foreign), false));
      ASSERT_TRUE(history.locate(stamp, before).contains(true_raw));
      ASSERT_TRUE(history.locate(stamp, history.last()).contains(true_raw));
    }
    EXPECT_TRUE(history.steady_since({0}));
  }
}

TEST(ClockHistory, DistrustsTimestampsAroundAStepOrABrokenLimit) {
  ClockHistory history(pair_at(0, 0), 500 * kPpm);
  // A step too small to break the limit, which only the kernel's word gives away.
  EXPECT_TRUE(history.add(pair_at(kSecond, kSecond - 100), true));
  EXPECT_FALSE(history.steady_since({2 * kSecond}));
  EXPECT_TRUE(history.steady_since({5 * kSecond}));
  EXPECT_FALSE(history.add(pair_at(10 * kSecond, 10 * kSecond + 5 * kMillisecond), false));
  EXPECT_FALSE(history.steady_since({69 * kSecond}));
}

TEST(StampedSocket, KernelTimestampsBracketTheFlightEvenWhenReadLate) {
  ForeignClock wall(kKernelSlewPpb);
  StampedSocket receiver(udp_listener(Address::parse("127.0.0.1", 0)), wall);
  const Address address = Address::bound_to(receiver.fd());
  StampedSocket sender(udp_socket(address), wall);

  int from_the_kernel = 0;
  for (std::uint8_t i = 0; i < 20; ++i) {
    const RawTime before = raw_now();
    ASSERT_TRUE(sender.send_stamped(Bytes(100, i), address));
    EXPECT_FALSE(sender.awaiting_stamp());
    pollfd ready{.fd = receiver.fd(), .events = POLLIN};
    ASSERT_EQ(poll(&ready, 1, 10'000), 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    const RawTime reading = raw_now();
    receiver.receive([&](const Datagram& datagram) {
      EXPECT_EQ(datagram.bytes[99], i);
      EXPECT_GE(sender.departure(), before);
      EXPECT_GT(datagram.arrived, sender.departure());
      from_the_kernel += datagram.arrived < reading ? 1 : 0;
    });
  }
  EXPECT_GT(from_the_kernel, 0);
}

}  // namespace
}  // namespace meshtime
