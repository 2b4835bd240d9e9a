// Scripts of a few frames, on a radio with channels, switching times, timed frames and answers.
#include <gtest/gtest.h>

#include "common/base/error.h"
#include "lab/world/radio.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kUs = kMicrosecond;
constexpr Nanos kMs = kMillisecond;
constexpr Nanos kSwitch = 192 * kUs;
constexpr Nanos kDetect = 160 * kUs;
constexpr Nanos kAir = 4 * kMs;

/// Device 1's radio, on a battery and under a perfect crystal, told at 0 s to sleep.
class Channels : public testing::Test {
 protected:
  Channels() { build(); }

  void build(const std::vector<std::string>& overrides = {}) {
    scenario = parse_scenario(R"(settle_s = 0
        oscillator = {offset_ppm = 0, tick_ns = 1}
        [power]
        [radio]
        bit_rate = 250_000
        overhead_bytes = 17
        timestamps = "mac"
        background_load = 0
        loss = 0
        jitter_us = 0
        channels = 16
        switch_us = 192
        detect_us = 160
        interference_m = 190
        leak_ratio = 2)",
                              kStraight, overrides);
    oscillator = std::make_unique<Oscillator>(scenario, 1);
    radio = std::make_unique<Radio>(scenario, 1, *oscillator);
    radio->power_on(0);
    radio->listen({}, 0);
    sent.clear();
  }

  static Listening span(Nanos from, Nanos to, std::uint8_t channel) { return {{{from}, {to}}, channel}; }
  static AirFrame frame(Departure departure, std::uint8_t channel, Nanos at = 0, Nanos not_before = 0) {
    return {{Bytes(108), MessageKind::record, 7, channel, departure, {at}, {not_before}}};
  }

  void run_until(Nanos end) {
    while (radio->next_attempt() <= end) {
      if (const auto left = radio->attempt()) sent.push_back(left->transmission);
    }
  }
  /// A frame of a new sender reaches it.
  Transmission air(Nanos from, std::uint8_t channel, double distance_m = 60, Nanos length = kAir) {
    run_until(from - 1);
    const Transmission other{.sender = ++senders, .channel = channel, .start = from, .end = from + length};
    arrivals = radio->hear(other, {.to = 1, .distance_m = distance_m, .far = distance_m > 125});
    return other;
  }
  bool hears(const Transmission& other) {
    run_until(other.end);
    return radio->awake_for(other) && radio->clear(other);
  }
  std::uint64_t count(auto what) {
    radio->forget_before(9 * kSecond);
    return radio->counts()[what];
  }
  Nanos time_on() { return static_cast<Nanos>(radio->take_work(10 * kSecond).radio_on_ns); }

  Scenario scenario;
  std::unique_ptr<Oscillator> oscillator;
  std::unique_ptr<Radio> radio;
  std::vector<Transmission> sent;
  Arrivals arrivals;
  DeviceNumber senders = 1;
};

TEST_F(Channels, ASpanHearsItsOwnChannelAndPaysToSwitchAndDetect) {
  radio->listen({span(10 * kMs, 11 * kMs, 3), span(20 * kMs, 20 * kMs, 3), span(30 * kMs, 30 * kMs, 9)}, kMs);
  EXPECT_FALSE(hears(air(10 * kMs - 1, 3, 60, 200 * kUs)));
  EXPECT_FALSE(hears(air(10 * kMs + 500 * kUs, 7, 60, 200 * kUs)));
  EXPECT_TRUE(hears(air(11 * kMs, 3)));
  EXPECT_FALSE(hears(air(20 * kMs + 1, 3)));
  EXPECT_EQ(time_on(), (kSwitch + kMs + kAir) + (150 * kUs + kDetect) + (kSwitch + kDetect));
  for (const Fate fate : {Fate::deaf, Fate::other_channel, Fate::heard, Fate::asleep})
    EXPECT_EQ(count(fate), 1U);
}

TEST_F(Channels, ACaughtFrameKeepsTheRadioFromTheNextSpan) {
  radio->listen({span(10 * kMs, 10 * kMs, 3), span(12 * kMs, 12 * kMs, 5), span(13 * kMs, 30 * kMs, 9)}, kMs);
  const Transmission caught = air(10 * kMs, 3);
  const Transmission passed_over = air(12 * kMs, 5);
  EXPECT_TRUE(hears(caught));
  EXPECT_FALSE(hears(air(caught.end + kSwitch - 1, 9, 60, 1)));
  EXPECT_TRUE(hears(air(caught.end + kSwitch, 9)));
  EXPECT_FALSE(hears(passed_over));
}

TEST_F(Channels, ANewPlanLosesAFrameThatWasNotYetDetected) {
  for (const Nanos replaced : {kDetect - 1, kDetect}) {
    build();
    radio->listen({span(10 * kMs, 11 * kMs, 3)}, kMs);
    const Transmission other = air(10 * kMs, 3);
    radio->listen({}, 10 * kMs + replaced);
    EXPECT_EQ(hears(other), replaced == kDetect);
  }
}

TEST_F(Channels, MainsFollowsItsPlanForNothing) {
  build({"anchor.devices=3"});
  radio->listen({span(10 * kMs, 11 * kMs, 3)}, kMs);
  EXPECT_FALSE(hears(air(2 * kMs, 0)));
  EXPECT_TRUE(hears(air(10 * kMs, 3)));
  EXPECT_EQ(time_on(), 0);
}

TEST_F(Channels, FramesSpoilOthersFromBeyondRangeAndFromTheNextChannelIfMuchNearer) {
  radio->listen({span(kMs, 9 * kSecond, 3)}, 0);
  Nanos at = 0;
  const auto survives = [&](std::uint8_t channel, double distance_m) {
    const Transmission wanted = air(at += 20 * kMs, 3, 120);
    air(at + kMs, channel, distance_m);
    return hears(wanted);
  };
  EXPECT_FALSE(survives(3, 180));
  EXPECT_EQ(arrivals.count, 0U);
  EXPECT_FALSE(survives(4, 60));
  EXPECT_FALSE(survives(2, 30));
  EXPECT_TRUE(survives(4, 90));
  EXPECT_TRUE(survives(5, 30));
  EXPECT_EQ(count(Fate::collision), 3U);

  const std::vector<Link> links = Mine(scenario).signals_from(10, 0);
  EXPECT_EQ(links.size(), 12U);
  EXPECT_EQ(std::ranges::count(links, true, &Link::far), 4);
}

TEST_F(Channels, ATimedFrameLeavesAtItsReadingOrIsDropped) {
  constexpr Nanos kNotice = 300 * kUs + kDetect + kSwitch;
  EXPECT_FALSE(radio->enqueue(frame(Departure::timed, 3, kMs + kNotice - 1), kMs));
  EXPECT_FALSE(radio->enqueue(frame(Departure::timed, 3, 9 * kMs, 9 * kMs + 1), kMs));
  EXPECT_FALSE(radio->enqueue(frame(Departure::timed, 16, 9 * kMs), kMs));
  EXPECT_TRUE(radio->enqueue(frame(Departure::timed, 3, kMs + kNotice), kMs));
  EXPECT_TRUE(radio->enqueue(frame(Departure::timed, 5, kMs + kNotice + kAir + kSwitch), kMs));
  run_until(kSecond);
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].start, kMs + kNotice);
  EXPECT_EQ(sent[0].channel, 3);
  std::vector<Nanos> told;
  for (const FrameReport& report : radio->reports()) told.push_back(report.stamped.value_or(0));
  EXPECT_EQ(told, (std::vector<Nanos>{0, 0, 0, kMs + kNotice, 0}));
  for (const Drop why : {Drop::too_soon, Drop::work_not_done, Drop::impossible, Drop::radio_busy})
    EXPECT_EQ(count(why), 1U);
  EXPECT_EQ(radio->counts().sent(MessageKind::record, Departure::timed), 1U);
  EXPECT_EQ(time_on(), kSwitch + kDetect + kSwitch + kAir);

  build({"radio.timestamps=queued"});
  EXPECT_FALSE(radio->enqueue(frame(Departure::timed, 3, kSecond), kMs));
}

TEST_F(Channels, ATimedFrameFollowsACounterThatJumps) {
  radio->enqueue(frame(Departure::timed, 3, 50 * kMs), 0);
  const Happening jump{.action = Action::clock_fault, .from = 10 * kMs, .step_us = 7000};
  oscillator->apply(jump);
  radio->apply(jump);
  run_until(kSecond);
  EXPECT_EQ(sent.at(0).start, 43 * kMs);
}

TEST_F(Channels, SensingFindsOnlyWhatIsInRangeOnItsChannelAndBeforeTheTurnaround) {
  constexpr Nanos kSensed = 50 * kMs - kSwitch;
  const auto leaves = [&](Nanos from, std::uint8_t channel, double distance_m) {
    build();
    radio->enqueue(frame(Departure::timed, 3, 50 * kMs), 0);
    air(from, channel, distance_m);
    run_until(kSecond);
    return sent.size() == 1;
  };
  EXPECT_FALSE(leaves(kSensed, 3, 60));
  EXPECT_TRUE(leaves(kSensed + 1, 3, 60));
  EXPECT_FALSE(leaves(kSensed - kDetect - kAir + 1, 3, 60));
  EXPECT_TRUE(leaves(kSensed - kDetect - kAir, 3, 60));
  EXPECT_TRUE(leaves(kSensed - kMs, 4, 30));
  EXPECT_TRUE(leaves(kSensed - kMs, 3, 150));
}

TEST_F(Channels, SendingTakesTheRadioFromItsSpanAndLeavesItDeafForAWhile) {
  radio->listen({span(kMs, kSecond, 5)}, 0);
  radio->enqueue(frame(Departure::timed, 3, 50 * kMs), 0);
  radio->enqueue(frame(Departure::timed, 5, 100 * kMs), 0);
  EXPECT_FALSE(hears(air(50 * kMs - kAir - 300 * kUs, 5)));
  EXPECT_TRUE(hears(air(50 * kMs + kAir + kSwitch, 5)));
  EXPECT_FALSE(hears(air(100 * kMs + kAir + kSwitch - 1, 5)));
  EXPECT_EQ(sent.size(), 2U);
}

TEST_F(Channels, AQueuedFrameWaitsForItsWorkAndGivesWayToATimedOne) {
  radio->enqueue(frame(Departure::queued, 3, 0, 20 * kMs), kMs);
  radio->enqueue(frame(Departure::queued, 4), kMs);
  run_until(40 * kMs);
  radio->enqueue(frame(Departure::timed, 5, 43 * kMs), 40 * kMs);
  radio->enqueue(frame(Departure::queued, 6), 40 * kMs);
  run_until(kSecond);
  ASSERT_EQ(sent.size(), 4U);
  EXPECT_EQ(sent[0].start, kMs + kSwitch + kDetect + kSwitch);
  EXPECT_EQ(sent[1].start, 20 * kMs + kSwitch + kDetect + kSwitch);
  EXPECT_EQ(sent[1].channel, 3);
  EXPECT_EQ(sent[2].start, 43 * kMs);
  EXPECT_GE(sent[3].start, sent[2].end + kSwitch + kDetect + kSwitch);
}

TEST_F(Channels, AnAnswerLeavesInItsSlotWhateverIsOnTheAirAndCannotBeAnswered) {
  radio->listen({span(10 * kMs, 10 * kMs, 3)}, 0);
  const Transmission asked = air(10 * kMs, 3);
  Question question{asked, arrivals.at[0], arrivals.at[0]};
  const Nanos slot = question.arrived + kSwitch + 200 * kUs;
  air(asked.end + kUs, 3);
  EXPECT_FALSE(radio->enqueue(frame(Departure::answer, 0), question.arrived));
  EXPECT_FALSE(radio->enqueue(frame(Departure::answer, 0, 0, slot + 1), question.arrived, &question));
  EXPECT_TRUE(radio->enqueue(frame(Departure::answer, 0, 0, slot), question.arrived, &question));
  EXPECT_FALSE(radio->enqueue(frame(Departure::answer, 0), question.arrived, &question));
  run_until(kSecond);
  ASSERT_EQ(sent.size(), 1U);
  EXPECT_EQ(sent[0].start, slot);
  EXPECT_EQ(sent[0].channel, 3);
  question = {sent[0], kSecond, kSecond};
  EXPECT_FALSE(radio->enqueue(frame(Departure::answer, 0), kSecond, &question));
}

TEST_F(Channels, OtherTrafficDropsTimedFramesAndDrownsAnswers) {
  build({"radio.background_load=0.2", "duration_s=9000"});
  for (Nanos now = 0; now < 2000 * kSecond; now += kSecond) {
    radio->forget_before(now);
    const Question question{{}, now, now};
    radio->enqueue(frame(Departure::answer, 0), now, &question);
    radio->enqueue(frame(Departure::timed, 3, now + 50 * kMs), now);
    run_until(now + 100 * kMs);
  }
  const auto drowned = std::ranges::find(sent, true, &Transmission::drowned);
  EXPECT_EQ(Radio(scenario.radio, 1, 2).hear(*drowned, {}).count, 0U);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(sent, true, &Transmission::drowned)), 400, 60);
  EXPECT_NEAR(static_cast<double>(radio->counts()[Drop::other_traffic]), 400, 60);
}

TEST_F(Channels, AJamLosesFramesAndHoldsTheAirOnItsChannelsAlone) {
  radio->apply(parse_event("at_s = 0\nfor_s = 1\ndo = 'jam'\nchannels = [3, 4]", scenario));
  air(kMs, 3);
  EXPECT_EQ(arrivals.count, 0U);
  air(kMs, 5);
  EXPECT_EQ(arrivals.count, 1U);
  radio->enqueue(frame(Departure::timed, 4, 20 * kMs), kMs);
  radio->enqueue(frame(Departure::timed, 5, 40 * kMs), kMs);
  radio->enqueue(frame(Departure::queued, 3), kMs);
  run_until(2 * kSecond);
  ASSERT_EQ(sent.size(), 2U);
  EXPECT_EQ(sent[0].channel, 5);
  EXPECT_GT(sent[1].start, kSecond);
  EXPECT_THROW(parse_event("at_s = 0\ndo = 'jam'\nchannels = [16]", scenario), BadInput);
  EXPECT_THROW(parse_event("at_s = 0\ndo = 'jam'", scenario), BadInput);
  EXPECT_THROW(build({"mine.range_m=191"}), BadInput);
}

TEST_F(Channels, RulingAFrameOutAtItsStartLosesNoneThatWouldBeHeard) {
  build({"radio.loss=0.2", "radio.faded_share=0.2", "radio.fade_s=0.1"});
  Radio prompt(scenario, 1, *oscillator);
  prompt.power_on(0);
  prompt.listen({}, 0);
  Random random(1);
  const auto channel = [&] { return static_cast<std::uint8_t>(random.below(2)); };
  int heard = 0;
  int ruled_out = 0;
  for (Nanos at = kMs; at < 5 * kSecond; at += kMs) {
    const Transmission other{
        .sender = 2, .channel = channel(), .start = at, .end = at + 300 * kUs, .loss = 0.2};
    const Link link{.to = 1, .flight = 400};
    const Arrivals plain = radio->hear(other, link);
    const Arrivals early = prompt.hear_promptly(other, link);
    const Nanos from = at + random.below(kMs);
    const std::vector plan{span(from, from + random.below(2 * kMs), channel())};
    const Nanos told = at + random.below(400 * kUs) * random.below(2);
    for (Radio* each : {radio.get(), &prompt}) each->listen(plan, told);
    const bool caught = plain.count > 0 && radio->awake_for(other);
    ASSERT_EQ(early.count > 0 && prompt.awake_for(other), caught) << at;
    ASSERT_TRUE(!caught || early.at == plain.at);
    heard += caught ? 1 : 0;
    ruled_out += plain.count > early.count ? 1 : 0;
    for (Radio* each : {radio.get(), &prompt}) each->forget_before(at + 400 * kUs);
  }
  EXPECT_GT(heard, 200);
  EXPECT_GT(ruled_out, 200);
}

TEST(Fades, TakeChannelsInTwosBothWaysForTheirShareOfTheTime) {
  const RadioSettings settings{.channels = 4, .faded_share = 0.2, .faded_loss = 1, .fade = 30 * kSecond};
  Propagation here(settings, 1, 5);
  Propagation there(settings, 1, 6);
  double faded = 0;
  double spells = 0;
  double both = 0;
  bool was = false;
  constexpr int kFrames = 300'000;
  for (Nanos at = 0; at < kFrames * kSecond; at += kSecond) {
    const bool now = here.pass({.sender = 6, .channel = 0, .start = at}, {}, 0).fate == Fate::fade;
    ASSERT_EQ(there.pass({.sender = 5, .channel = 1, .start = at}, {}, 0).fate == Fate::fade, now);
    both += here.pass({.sender = 6, .channel = 2, .start = at}, {}, 0).fate == Fate::fade && now ? 1 : 0;
    faded += now ? 1 : 0;
    spells += !std::exchange(was, now) && now ? 1 : 0;
  }
  EXPECT_NEAR(faded / kFrames, 0.2, 0.015);
  EXPECT_NEAR(both / kFrames, 0.04, 0.008);
  EXPECT_NEAR(faded / spells, 30, 2.5);
}

TEST(ChannelBias, IsFixedForEachDirectionAndChannel) {
  const RadioSettings settings{.fixed_delay_us = 0, .jitter_us = 0, .channels = 4, .channel_bias_us = 100};
  const auto delay = [&](DeviceNumber from, DeviceNumber to, std::uint8_t channel, Nanos at) {
    const Transmission frame{.sender = from, .channel = channel, .start = at, .end = at};
    return Propagation(settings, 1, to).pass(frame, {}, 0).arrivals.at[0] - at;
  };
  EXPECT_LE(delay(1, 2, 0, 0), 100 * kUs);
  EXPECT_EQ(delay(1, 2, 0, 0), delay(1, 2, 0, kSecond));
  EXPECT_NE(delay(1, 2, 0, 0), delay(1, 2, 1, 0));
  EXPECT_NE(delay(1, 2, 0, 0), delay(2, 1, 0, 0));
}

}  // namespace
}  // namespace meshtime::lab
