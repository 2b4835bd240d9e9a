#include "lab/world/radio.h"

#include <gtest/gtest.h>

namespace meshtime::lab {
namespace {

constexpr Link kLink{.to = 1, .flight = 100, .bias = 1500};
constexpr int kFrames = 100'000;

Sending depart(Radio& radio) {
  for (;;) {
    if (std::optional<Sending> departure = radio.attempt()) return std::move(*departure);
  }
}

Transmission send(Radio& radio, Nanos now, std::size_t bytes = 125) {
  EXPECT_TRUE(radio.enqueue({{Bytes(bytes)}}, now));
  return depart(radio).transmission;
}

TEST(Radio, DelayAndLossFollowTheModel) {
  Radio sender({}, 1, 0);
  Radio receiver({}, 1, 1);
  double waited = 0;
  double waits = 0;
  double lost = 0;
  double bursts = 0;
  double jitter = 0;
  bool losing = false;
  for (Nanos now = 0; now < kFrames * kSecond; now += kSecond) {
    sender.forget_before(now);
    receiver.forget_before(now);
    const Transmission sent = send(sender, now);
    waited += static_cast<double>(sent.start - now);
    waits += sent.start > now ? 1 : 0;
    const Arrivals arrivals = receiver.hear(sent, kLink);
    bursts += arrivals.count == 0 && !losing ? 1 : 0;
    losing = arrivals.count == 0;
    lost += losing ? 1 : 0;
    if (losing) continue;
    const Nanos beyond = arrivals.at[0] - sent.start - Ratings{}.floor(125) - kLink.flight - kLink.bias;
    ASSERT_TRUE(beyond >= 0 && beyond <= 1000) << beyond;
    jitter += static_cast<double>(beyond);
  }
  EXPECT_NEAR(waits / kFrames, 0.1, 0.004);
  EXPECT_NEAR(waited / waits, 2e6 / 0.9, 7e4);
  EXPECT_NEAR(lost / kFrames, 0.05, 0.004);
  EXPECT_NEAR(lost / bursts, 2, 0.1);
  EXPECT_NEAR(jitter / (kFrames - lost), 500, 5);
}

TEST(Radio, WaitsForTheAirAndItsOwnFramesThenBacksOff) {
  double backed_off = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Radio radio({.background_load = 0}, seed, 1);
    (void)radio.hear({.sender = 0, .start = 0, .end = 5 * kMillisecond, .loss = 1}, kLink);
    const Transmission first = send(radio, kMillisecond);
    const Transmission second = send(radio, first.start);
    for (const Nanos gap : {first.start - 5 * kMillisecond - kLink.flight, second.start - first.end}) {
      ASSERT_TRUE(gap >= 0 && gap <= kMillisecond) << gap;
      backed_off += static_cast<double>(gap);
    }
  }
  EXPECT_NEAR(backed_off / 2000, 5e5, 2e4);
}

TEST(Radio, LosesFramesThatOverlapAnotherOrItsOwn) {
  Radio radio({.background_load = 0}, 1, 1);
  const Transmission left{.sender = 0, .start = 0, .end = 1000};
  const Transmission right{.sender = 2, .start = 999, .end = 2000};
  const Transmission alone{.sender = 0, .start = 2000, .end = 3000};
  const Transmission deafened{.sender = 2, .start = 4990, .end = 9000};
  for (const Transmission& frame : {left, right, alone, deafened}) (void)radio.hear(frame, kLink);
  EXPECT_EQ(send(radio, 5000).start, 5000) << "the other frame is still in flight, so it cannot be sensed";
  EXPECT_FALSE(radio.clear(left));
  EXPECT_FALSE(radio.clear(right));
  EXPECT_TRUE(radio.clear(alone));
  EXPECT_FALSE(radio.clear(deafened));
}

TEST(Radio, DropsWhatDoesNotFitAndStampsAsConfigured) {
  for (const bool mac : {false, true}) {
    Radio radio({.mac_timestamps = mac}, 1, 0);
    EXPECT_FALSE(radio.enqueue({{Bytes(1025)}}, 7));
    for (int i = 0; i < 40; ++i) EXPECT_EQ(radio.enqueue({{Bytes(1024), MessageKind::beacon, 1}}, 7), i < 32);
    (void)depart(radio);
    const Sending second = depart(radio);
    EXPECT_GT(second.transmission.start, 8 * kMillisecond);
    EXPECT_EQ(radio.reports().at(1).stamped, mac ? second.transmission.start : 7);
  }
}

TEST(Radio, LinkEventsActOnWhatIsSent) {
  Radio sender({}, 1, 0);
  Radio receiver({}, 1, 1);
  sender.apply(
      {.action = Action::link, .loss = 0.8, .extra_delay_us = 700, .duplicate = 0.25, .reorder = 0.5});
  std::array<double, 3> by_count{};
  double late = 0;
  for (Nanos now = 0; now < kFrames * kSecond; now += kSecond) {
    sender.forget_before(now);
    receiver.forget_before(now);
    const Transmission sent = send(sender, now);
    const Arrivals arrivals = receiver.hear(sent, kLink);
    by_count.at(arrivals.count) += 1;
    if (arrivals.count == 0) continue;
    const Nanos beyond = arrivals.at[0] - sent.end - 901'600;
    ASSERT_TRUE(beyond >= 0 && beyond <= 2 * kSecond + 1000);
    late += beyond > 1000 ? 1 : 0;
  }
  EXPECT_NEAR(by_count[0] / kFrames, 0.8, 0.01);
  EXPECT_NEAR(by_count[2] / (kFrames - by_count[0]), 0.25, 0.01);
  EXPECT_NEAR(late / (kFrames - by_count[0]), 0.5, 0.015);
}

}  // namespace
}  // namespace meshtime::lab
