#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "common/base/random.h"
#include "common/base/wide.h"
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
      ASSERT_TRUE(history.locate(stamp).contains(true_raw));
    }
    EXPECT_TRUE(history.steady_since({0}));
  }
}

/// A wall clock whose rate is set as `adjtimex` sets it.
struct SteeredClock {
  Nanos raw = 1'000;
  Wide scaled = Wide{1'800'000'000 * kSecond} * kSecond;
  std::int64_t rate_ppb = 0;

  void run(Nanos span) {
    raw += span;
    scaled += Wide{span} * (kSecond + rate_ppb);
  }
  [[nodiscard]] Nanos read() const { return static_cast<Nanos>(scaled / kSecond); }
  [[nodiscard]] ClockPair pair() const { return {{{raw - 20}, {raw + 20}}, read(), rate_ppb}; }
};

TEST(ClockHistory, BoundsHoldThroughAnyTwoChangesOfRateBetweenReadings) {
  Random random(1);
  SteeredClock clock;
  ClockHistory history(clock.pair(), kKernelSlewPpb);
  for (int i = 0; i < 200'000; ++i) {
    const std::int64_t first_rate = clock.rate_ppb;
    const std::int64_t stamp_step = random.below(4);
    std::pair<RawTime, Nanos> stamp;
    for (int step = 0, changes = 0; step < 4; ++step) {
      clock.run(100 + random.below(Nanos{1} << random.below(29)));
      if (step == stamp_step) stamp = {RawTime{clock.raw}, clock.read()};
      if (random.below(2) == 0 || ++changes > 2) continue;
      const std::int64_t wild = (2 * random.below(2) - 1) * (100'000 * kPpm >> random.below(20));
      clock.rate_ppb = random.below(2) == 0 ? first_rate : wild;
    }
    clock.run(100 + random.below(200'000));
    ASSERT_TRUE(history.add(clock.pair(), false));
    ASSERT_TRUE(history.locate(stamp.second).contains(stamp.first)) << i;
  }
}

// Only the tick and the phase-locked loop can bend it further.
TEST(ClockHistory, BoundsHoldHoweverOftenTheFrequencyIsSetBesideASlew) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    const std::int64_t side = 2 * random.below(2) - 1;
    SteeredClock clock{.rate_ppb = -side * 500 * kPpm};
    const std::int64_t declared = clock.rate_ppb;
    ClockHistory history(clock.pair(), kKernelSlewPpb);
    const Nanos age = 100 + random.below(Nanos{1} << random.below(28));
    const std::int64_t bend = side * (random.below(2) == 0 ? 1'500 * kPpm : random.below(1'500 * kPpm));
    // What it gains after the stamp, it has lost before by `adjtime`.
    clock.rate_ppb = declared - bend / 3;
    clock.run(3 * age);
    const auto [truth, stamp] = std::pair(RawTime{clock.raw}, clock.read());
    clock.rate_ppb = declared + bend;
    clock.run(age);
    clock.rate_ppb = declared;
    history.add(clock.pair(), false);
    ASSERT_TRUE(history.locate(stamp).contains(truth)) << i;
  }
}

// By its tick, it gains 2 ms in the first half of a second, and loses them in the other. A clock that nobody
// steers gives the same two pairs, and the same stamp 2 ms later.
TEST(ClockHistory, DISABLED_BoundsHoldThroughThreeChangesOfRateThatCancel) {
  ClockHistory history({{}, 0, 0}, kKernelSlewPpb);
  ASSERT_TRUE(history.add({{{kSecond}, {kSecond}}, kSecond, 0}, false));
  EXPECT_TRUE(history.locate(kSecond / 2 + 2 * kMillisecond).contains({kSecond / 2})) << "the bound misses";
}

TEST(ClockHistory, BoundsHoldThroughAnyChangesOfRateBetweenReadingsThatAreFarApart) {
  ClockHistory history({{}, 0, 0}, kKernelSlewPpb);
  history.add({{{60 * kSecond}, {60 * kSecond}}, 60 * kSecond, 0}, false);
  // It ran 5% slow for the last second, having gained as much before.
  EXPECT_TRUE(history.locate(59'050 * kMillisecond).contains({59 * kSecond}));
}

TEST(ClockHistory, ABurstOfReadingsLeavesThoseAroundOlderTimestamps) {
  ClockHistory history({{}, 0, 0}, kKernelSlewPpb);
  const auto read_at = [&](Nanos at) { history.add({{{at}, {at}}, at, 0}, false); };
  for (Nanos at = kSecond; at < 400 * kSecond; at += kSecond / 10) read_at(at);
  for (Nanos at = 0; at < 10'000; ++at) read_at(400 * kSecond + at * kMicrosecond);
  for (Nanos age = kMillisecond; age < 100 * kSecond; age *= 2)
    EXPECT_LT(history.locate(400 * kSecond - age).half_width(), (age + 10 * kMillisecond) / 500) << age;
}

TEST(ClockHistory, BoundsHoldWhenAnUndeclaredSlewIsReversed) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    SteeredClock clock;
    ClockHistory history(clock.pair(), kKernelSlewPpb);
    const Nanos half = 100 + random.below(Nanos{1} << random.below(29));
    const Nanos late = random.below(2 * half);
    const std::int64_t slew = (2 * random.below(2) - 1) * (random.below(4) == 0 ? 450 : 500 * kPpm);
    const auto run = [&](Nanos span) {
      const Nanos first = std::clamp<Nanos>(1'000 + half - clock.raw, 0, span);
      clock.rate_ppb = slew;
      clock.run(first);
      clock.rate_ppb = -slew;
      clock.run(span - first);
      clock.rate_ppb = 0;
    };
    run(2 * half - late);
    const auto [truth, stamp] = std::pair(RawTime{clock.raw}, clock.read());
    run(late);
    history.add(clock.pair(), false);
    ASSERT_TRUE(history.locate(stamp).contains(truth)) << i;
  }
}

TEST(ClockHistory, IsTightOnlyWhileTheClockDoesAsTheKernelDeclares) {
  const auto width = [](std::int64_t declared_ppb, std::int64_t undeclared_ppb) {
    SteeredClock clock{.rate_ppb = declared_ppb};
    ClockHistory history(clock.pair(), kKernelSlewPpb);
    clock.rate_ppb += undeclared_ppb;
    clock.run(500 * kMillisecond);
    const Nanos stamp = clock.read();
    clock.run(100 * kMicrosecond);
    clock.rate_ppb = declared_ppb;
    history.add(clock.pair(), false);
    return history.locate(stamp).width();
  };
  EXPECT_LT(width(0, 0), 600);
  EXPECT_LT(width(83'333 * kPpm, 0), 600);
  EXPECT_GT(width(0, 500 * kPpm), 40 * kMicrosecond);
}

TEST(ClockHistory, AllowsForThePpsDisciplineUnasked) {
  ClockHistory history(pair_at(0, 0), kKernelSlewPpb);
  // It runs at the raw clock's rate for 0.9 s, and then half as fast again.
  history.add({{{kSecond - 20}, {kSecond + 20}}, 1'050 * kMillisecond, std::nullopt, true}, false);
  EXPECT_TRUE(history.locate(900 * kMillisecond).contains({900 * kMillisecond}));
}

TEST(ClockHistory, ReadsTheRateFromTheTickTheFrequencyAndThePhaseLockedLoop) {
  EXPECT_EQ(declared_rate_ppb({.tick = 10'000}), 0);
  EXPECT_EQ(declared_rate_ppb({.freq = -3 * 65'536L, .tick = 10'833}), 83'297 * kPpm);
  EXPECT_EQ(declared_rate_ppb({.offset = 15'000, .status = STA_NANO, .constant = 2, .tick = 10'000}), 1'000);
  EXPECT_EQ(declared_rate_ppb({.offset = -630, .constant = 4, .tick = 10'000}), -10'000);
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
  Descriptor out = udp_socket(address);
  set_option(out, SOL_SOCKET, SO_BINDTOIFINDEX, 1);  // The loopback.
  StampedSocket sender(std::move(out), wall);

  int from_the_kernel = 0;
  for (std::uint8_t i = 0; i < 20; ++i) {
    const RawTime before = raw_now();
    ASSERT_TRUE(sender.send_stamped(Bytes(100, i), address, true));
    EXPECT_FALSE(sender.awaiting_driver());
    EXPECT_GE(sender.departure().any_copy, before);
    pollfd ready{.fd = receiver.fd(), .events = POLLIN};
    ASSERT_EQ(poll(&ready, 1, 10'000), 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    const RawTime reading = raw_now();
    receiver.receive([&](const Datagram& datagram) {
      EXPECT_EQ(datagram.bytes[99], i);
      EXPECT_GE(sender.departure().one_driver, sender.departure().any_copy);
      EXPECT_GT(datagram.arrived, sender.departure().one_driver);
      from_the_kernel += datagram.arrived < reading ? 1 : 0;
    });
  }
  EXPECT_GT(from_the_kernel, 0);
}

}  // namespace
}  // namespace meshtime
