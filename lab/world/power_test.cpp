#include "lab/world/power.h"

#include <gtest/gtest.h>

#include "common/crypto/remembering.h"
#include "lab/world/cast.h"
#include "lab/world/radio.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kWake = 150 * kMicrosecond;
constexpr Nanos kMs = kMillisecond;

/// Device 1's radio, under a perfect crystal, told at 0 s to sleep.
class Battery : public testing::Test {
 protected:
  Battery() {
    radio.power_on(0);
    radio.listen({}, 0);
  }

  void listen(Nanos from, Nanos to, Nanos now) { radio.listen({{{Counter{from}, Counter{to}}}}, now); }
  bool hears(Nanos from, Nanos to, DeviceNumber sender = 0) {
    const Transmission frame{.sender = sender, .start = from - 1, .end = to - 1};
    radio.hear(frame, {.to = 1, .flight = 1});
    return radio.awake_for(frame);
  }
  Nanos time_on() { return static_cast<Nanos>(radio.take_work(10 * kSecond).radio_on_ns); }

  Scenario scenario = parse_scenario(
      "settle_s = 0\n[oscillator]\noffset_ppm = 0\ntick_ns = 1\n[power]\n"
      "[radio]\nbit_rate = 250_000\noverhead_bytes = 17\nbackground_load = 0\nloss = 0",
      kStraight);
  Oscillator oscillator{scenario, 1};
  Radio radio{scenario, 1, oscillator};
};

TEST_F(Battery, HearsOnlyWhatBeginsInAWindowAndStaysOnToItsEnd) {
  radio.listen({{{Counter{10 * kMs}, Counter{11 * kMs}}}, {{Counter{20 * kMs}, Counter{21 * kMs}}}}, kMs);
  EXPECT_FALSE(hears(10 * kMs - 1, 10 * kMs + 500));
  EXPECT_TRUE(hears(11 * kMs, 14 * kMs));
  EXPECT_TRUE(hears(13 * kMs, 15 * kMs, 2));
  EXPECT_FALSE(hears(15 * kMs + 1, 19 * kMs));
  EXPECT_EQ(time_on(), 5 * kMs + kMs + 2 * kWake);
}

TEST_F(Battery, NeedsTimeToWakeUnlessItIsOnAlready) {
  listen(10 * kMs, 12 * kMs, 10 * kMs);
  EXPECT_FALSE(hears(10 * kMs + kWake - 1, 10 * kMs + kWake));
  listen(11 * kMs, 13 * kMs, 11 * kMs);
  EXPECT_TRUE(hears(11 * kMs + 1, 11 * kMs + 2));
  radio.listen({}, 12 * kMs);
  EXPECT_FALSE(hears(12 * kMs + 1, 13 * kMs));
  EXPECT_EQ(time_on(), 2 * kMs);
}

TEST_F(Battery, JudgesAFrameThatItLearnsOfLate) {
  listen(10 * kMs, 11 * kMs, kMs);
  listen(30 * kMs, 31 * kMs, 30 * kMs);
  listen(40 * kMs, 40 * kMs, 35 * kMs);
  EXPECT_FALSE(hears(9 * kMs, 10 * kMs));
  EXPECT_TRUE(hears(11 * kMs, 13 * kMs));
  EXPECT_EQ(time_on(), (3 * kMs + kWake) + kMs + kWake);
}

TEST_F(Battery, WakesToSendAndListensWhileTheFrameWaits) {
  EXPECT_FALSE(hears(9 * kMs, 12 * kMs));
  radio.enqueue({{Bytes(108)}}, 10 * kMs);
  EXPECT_EQ(radio.next_attempt(), 10 * kMs + kWake);
  EXPECT_FALSE(radio.attempt());
  EXPECT_TRUE(hears(11 * kMs, 11 * kMs + 1, 2));
  const Transmission sent = radio.attempt().value_or(Sending{}).transmission;
  EXPECT_EQ(sent.end - sent.start, 4 * kMs);
  EXPECT_EQ(ratings_of(scenario).floor(108), 4 * kMs + 200 * kMicrosecond);
  const Work work = radio.take_work(kSecond);
  EXPECT_EQ(work.sending_ns, 4 * kMs);
  EXPECT_EQ(work.radio_on_ns, sent.end - 10 * kMs);
}

TEST_F(Battery, DrawsNothingWhileOffAndListensAfterAStart) {
  listen(10 * kMs, 5 * kSecond, kMs);
  radio.power_off(kSecond);
  EXPECT_FALSE(hears(2 * kSecond, 2 * kSecond + kMs));
  radio.power_on(9 * kSecond);
  EXPECT_TRUE(hears(9 * kSecond + kWake, 9 * kSecond + kMs));
  EXPECT_EQ(time_on(), 2 * kSecond - 10 * kMs + kWake);
}

TEST(Power, AnchorsAndGatewaysAreOnMains) {
  const Scenario scenario = parse_scenario("[power]\n[anchor]\n[gateways]\nwhere = ['main@310']", kStraight);
  for (DeviceNumber device = 0; device < scenario.devices(); ++device)
    EXPECT_EQ(on_battery(scenario, device), device > 2 && device != 10) << device;
  EXPECT_FALSE(on_battery(parse_scenario("", kStraight), 5));
}

TEST(Power, ChargesForEveryCheckEvenIfTheLabRemembersIt) {
  const MeteredScheme scheme(remembering_ed25519());
  const KeyPair key = ed25519().key_from_seed({1});
  const Bytes message(100);
  Work work = writing_of({.erases = {Bytes(10)}, .puts = {{Bytes(10), Bytes(980)}}});
  {
    const MeteredCall call(work);
    const Signature signature = scheme.sign(key, message);
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(scheme.verify(key.public_key, message, signature));
    (void)scheme.mac(scheme.agree(key, key.public_key).value_or(SharedKey{}), Bytes(3));
    EXPECT_EQ(scheme.digest(message), sha256(message));
  }
  const Currents drawn = currents_of(work, kSecond, {});
  EXPECT_DOUBLE_EQ(drawn.cryptography, 3.2 * (0.008 + 3 * 0.020 + 264e-6));
  EXPECT_DOUBLE_EQ(drawn.calls, 3.2 * 200e-6);
  EXPECT_DOUBLE_EQ(drawn.flash, 0.05);
}

TEST(Calendar, RunsOnStandsStillOrForgets) {
  const auto reading = [](const std::string& kind) {
    const Scenario scenario = parse_scenario(
        "[oscillator]\noffset_ppm = 0\nrtc_error_ms = 0\ncalendar_tick_ms = 1000\ncalendar = '" + kind + "'",
        kStraight);
    EXPECT_EQ(Cast(scenario).roster(ed25519())->rules().calendar, scenario.oscillator.calendar);
    Oscillator oscillator(scenario, 0);
    oscillator.apply({.action = Action::kill, .from = 10 * kSecond, .to = 50 * kSecond});
    oscillator.apply({.action = Action::kill, .from = 40 * kSecond, .to = 70 * kSecond});
    return oscillator.calendar(70'900 * kMs).ns;
  };
  EXPECT_EQ(reading("battery"), kStart.ns + 70 * kSecond);
  EXPECT_EQ(reading("saved"), kStart.ns + 10 * kSecond);
  EXPECT_EQ(reading("none"), 0);
}

}  // namespace
}  // namespace meshtime::lab
