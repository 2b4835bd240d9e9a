// Timed frames, answers and work that takes time, through the whole simulator.
#include <gtest/gtest.h>

#include "common/base/random.h"
#include "lab/sim/simulation.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr std::string_view kRadio = R"(
settle_s = 0
sample_s = 0.5
power = {work_takes_time = true}
[radio]
bit_rate = 250_000
overhead_bytes = 17
timestamps = "mac"
channels = 3
switch_us = 192
detect_us = 160
interference_m = 190
leak_ratio = 2
faded_share = 0.1
fade_s = 1
channel_bias_us = 0.5
)";

/// It does all that a radio allows, at random. Its answer's `boot` is a digest of all that has happened to
/// it.
class Hopper final : public Core {
 public:
  Hopper(Identity identity, Counter now)
      : identity_(std::move(identity)), random_(identity_.boot), timer_(now) {}

  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override {
    absorb(arrived.ns + now.ns + frame[0] + channel);
    if (random_.below(4) == 0) send(Departure::answer, now);
  }
  void on_sent(std::uint32_t /*token*/, Counter sent, std::size_t /*bytes*/) override { absorb(sent.ns); }
  void on_dropped(std::uint32_t /*token*/, Counter now) override { absorb(-now.ns); }
  void on_timer(Counter now) override {
    timer_ = now + random_.below(80 * kMillisecond);
    if (random_.below(8) == 0) (void)identity_.roster->scheme().sign(identity_.key, {});
    send(random_.below(3) == 0 ? Departure::queued : Departure::timed, now);
    output_.listen.emplace();
    for (Counter from = now; from < timer_; from = from + 6 * kMillisecond)
      output_.listen->push_back({{from, from + random_.below(6 * kMillisecond)}, channel()});
  }
  [[nodiscard]] Counter next_timer() const override { return timer_; }
  DeviceOutput& output() override { return output_; }
  [[nodiscard]] Answer answer(Counter at) const override { return {.counter = at, .boot = history_}; }

 private:
  void absorb(Nanos value) { history_ = mix(history_ + static_cast<std::uint64_t>(value)); }
  std::uint8_t channel() { return static_cast<std::uint8_t>(random_.below(3)); }
  void send(Departure departure, Counter now) {
    const Bytes bytes(1 + history_ % 60, static_cast<std::uint8_t>(history_));
    const std::uint8_t chosen = channel();
    output_.frames.push_back({bytes, MessageKind::record, 1, chosen, departure,
                              now + random_.below(20 * kMillisecond), identity_.work_done_at()});
  }

  Identity identity_;
  Random random_;
  Counter timer_;
  std::uint64_t history_ = 0;
  DeviceOutput output_;
};

TEST(Slots, AreTheSameHoweverTheMineIsDivided) {
  const Scenario scenario = parse_scenario(std::string(R"(
duration_s = 8
mine = {vehicles = 6, vehicle_speed_m_s = 40}
anchor = {devices = 3}
event = [
  {at_s = 1, for_s = 2, do = "jam", channels = [1], share = 0.5, loss = 0.7},
  {at_s = 2, for_s = 1, do = "cut", where = "main@315"},
  {at_s = 3, for_s = 1, do = "link", share = 0.3, duplicate = 0.2, reorder = 0.2},
  {at_s = 4, for_s = 1, do = "kill", share = 0.2},
  {at_s = 5, for_s = 1, do = "pause", share = 0.2},
  {at_s = 6, for_s = 1, do = "clock_fault", share = 0.5, step_us = 5000, rate_ppm = 300},
])") + std::string(kRadio),
                                           kLooped);
  const CoreFactory cores = [](Identity identity, Counter now, CalendarTime /*calendar*/) {
    return std::make_unique<Hopper>(std::move(identity), now);
  };
  const auto run = [&](std::size_t threads, std::size_t region_size) {
    const SimResult result =
        simulate(scenario, {.cores = cores, .threads = threads, .region_size = region_size});
    std::vector<BootId> digests;
    digests.reserve(result.outcome.answers.size());
    for (const check::AnswerRow& row : result.outcome.answers) digests.push_back(row.seen.answer.boot);
    return std::pair(digests, result.outcome.extra);
  };
  const auto undivided = run(1, 0);
  for (const char* figure :
       {"air_heard", "air_sent_record_answer", "air_sent_record_timed", "air_missed_fade", "air_missed_jam",
        "air_missed_collision", "air_dropped_work_not_done"})
    EXPECT_GT(undivided.second.at(figure), 20) << figure;
  EXPECT_TRUE(run(1, 3) == undivided);
  EXPECT_TRUE(run(3, 8) == undivided);
}

/// At 1 s it signs twice and checks once, and then asks for a frame and a write.
class Worker final : public Core {
 public:
  Worker(Identity identity, std::vector<Nanos>& log) : identity_(std::move(identity)), log_(log) {}

  void on_frame(ByteView /*frame*/, Counter /*arrived*/, Counter /*now*/, std::uint8_t /*channel*/) override {
  }
  void on_sent(std::uint32_t /*token*/, Counter sent, std::size_t /*bytes*/) override {
    log_.push_back(sent.ns);
  }
  void on_disk(DiskResult&& /*result*/, Counter now) override { log_.push_back(now.ns); }
  void on_timer(Counter /*now*/) override {
    timer_ = Counter::never();
    const Scheme& scheme = identity_.roster->scheme();
    (void)scheme.sign(identity_.key, {});
    output_.frames.push_back({.bytes = {1}, .stamp_token = 1, .not_before = identity_.work_done_at()});
    (void)scheme.verify(identity_.key.public_key, {}, scheme.sign(identity_.key, {}));
    output_.disk.push_back({.puts = {{{1}, {1}}}});
  }
  [[nodiscard]] Counter next_timer() const override { return timer_; }
  DeviceOutput& output() override { return output_; }
  [[nodiscard]] Answer answer(Counter at) const override { return {.counter = at}; }

 private:
  Identity identity_;
  std::vector<Nanos>& log_;
  Counter timer_{kSecond};
  DeviceOutput output_;
};

TEST(Slots, AFrameWaitsForItsOwnWorkAndAWriteForAll) {
  const Scenario scenario = parse_scenario(
      kRadio, "tunnel,from,to,length_m\nmain,portal,,300",
      {"duration_s=2", "mine.spacing_m=300", "radio.background_load=0", "oscillator.offset_ppm=0"});
  std::deque<std::vector<Nanos>> logs;
  (void)simulate(scenario, {.cores = [&](Identity identity, Counter /*now*/, CalendarTime /*calendar*/) {
                   return std::make_unique<Worker>(std::move(identity), logs.emplace_back());
                 }});
  constexpr Nanos kSensing = (160 + 192) * kMicrosecond;
  EXPECT_EQ(logs.at(0),
            (std::vector{1008 * kMillisecond + kSensing, (1000 + 8 + 8 + 20 + 2) * kMillisecond}));
}

}  // namespace
}  // namespace meshtime::lab
