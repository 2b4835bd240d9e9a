#include <gmock/gmock.h>

#include <map>

#include "lab/sim/cheap_scheme.h"
#include "lab/sim/disk.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

using testing::ElementsAre;

struct Heard {
  Nanos arrived = 0;
  Nanos now = 0;
  std::uint8_t byte = 0;
};

/// One start of one device, as that device saw it.
struct Life {
  std::vector<Heard> frames;
  std::size_t rows_found = 0;
  std::size_t failed_writes = 0;
};

/// Every 100 ms it sends a frame and saves one more row. Its clock gains `gain`.
class Diarist final : public Core {
 public:
  Diarist(Life& life, Nanos phase, std::int64_t gain) : life_(life), timer_{phase}, gain_(gain) {
    output_.disk.push_back({.reads = {{{}, {0xFF}, 1000}}});
  }
  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t /*channel*/) override {
    life_.frames.push_back({arrived.ns, now.ns, frame[0]});
  }
  void on_disk(DiskResult&& result, Counter /*now*/) override {
    if (!result.rows.empty()) life_.rows_found = result.rows[0].size();
    if (!result.error.empty()) ++life_.failed_writes;
  }
  void on_timer(Counter now) override {
    while (timer_ <= now) timer_ = timer_ + 100 * kMillisecond;
    output_.frames.push_back({Bytes(150, 1)});
    output_.disk.push_back({.puts = {{{static_cast<std::uint8_t>(now.ns / (100 * kMillisecond))}, {1}}}});
  }
  [[nodiscard]] Counter next_timer() const override { return timer_; }
  DeviceOutput& output() override { return output_; }
  [[nodiscard]] Answer answer(Counter at) const override { return {.counter = at}; }
  [[nodiscard]] Outlook outlook(Counter /*now*/) const override {
    return {.refuse_after = kForever, .time_after = {0, gain_}, .status = Status::holdover};
  }

 private:
  Life& life_;
  Counter timer_;
  std::int64_t gain_;
  DeviceOutput output_;
};

/// Three perfect clocks on a perfect radio. Device n speaks 10 + 20 n ms into each 100.
struct Trio {
  explicit Trio(const std::string& events, const LiarFactory& liars = {}, std::int64_t gain = 0) {
    const Scenario scenario = parse_scenario(
        "duration_s = 8\noscillator.offset_ppm = 0\nradio = {loss = 0, background_load = 0, bad_link_share = "
        "0}\nevent = [" +
            events + "]",
        "tunnel,from,to,length_m\nmain,portal,,60");
    const Cast cast(scenario);
    const CoreFactory cores = [&](const Identity& identity, Counter /*now*/, CalendarTime /*calendar*/) {
      const DeviceNumber device = cast.number_of(identity.device);
      return std::make_unique<Diarist>(lives[device].emplace_back(), (10 + 20 * device) * kMillisecond, gain);
    };
    result = simulate(scenario, {.cores = cores, .liars = liars});
  }
  std::map<DeviceNumber, std::deque<Life>> lives;
  SimResult result;
};

TEST(Station, HearsFramesAfterTheModelledDelay) {
  Trio trio("");
  ASSERT_EQ(trio.lives[1][0].frames.size(), 200U);
  const Heard first = trio.lives[1][0].frames[0];
  EXPECT_GE(first.arrived, 11'400 * kMicrosecond);
  EXPECT_LE(first.arrived, 11'400 * kMicrosecond + 3100);
  EXPECT_EQ(first.now, first.arrived);
}

TEST(Station, AKillLosesUnsyncedWritesAndCanAgeOrEmptyTheDisk) {
  Trio trio(
      "{at_s = 3.0105, for_s = 1, do = 'kill', devices = [0]},"
      "{at_s = 3, for_s = 1, do = 'kill', devices = [1], disk = 'old', disk_age_s = 2},"
      "{at_s = 3.1, for_s = 1, do = 'kill', devices = [2], disk = 'empty'}");
  EXPECT_EQ(trio.lives[0].at(1).rows_found, 30U);
  EXPECT_EQ(trio.lives[1].at(1).rows_found, 10U);
  EXPECT_EQ(trio.lives[2].at(1).rows_found, 0U);
  EXPECT_EQ(trio.lives[2][0].frames.size(), 60U) << "the frame that was on the air at the kill is lost";
}

TEST(Station, APauseKeepsThirtyTwoFramesWithTheirTimestamps) {
  Trio trio(
      "{at_s = 1, for_s = 5, do = 'pause', devices = [1]}, {at_s = 1, for_s = 2, do = 'disk_full', devices = "
      "[0]}");
  std::vector<Heard> waited = trio.lives[1][0].frames;
  std::erase_if(waited, [](Heard frame) { return frame.now == frame.arrived; });
  ASSERT_EQ(waited.size(), 32U);
  EXPECT_EQ(waited.front().arrived / kMillisecond, 1011);
  EXPECT_EQ(waited.back().now, 6 * kSecond);
  EXPECT_EQ(trio.lives[0][0].failed_writes, 20U);
}

class TwoFaced final : public Liar {
 public:
  explicit TwoFaced(DeviceId fooled) : fooled_(fooled) {}
  void on_outgoing(OutgoingFrame frame, Counter /*now*/) override {
    frames().push_back({std::move(frame)});
    frames().back().faces.push_back({{fooled_}, Bytes(150, 2)});
  }

 private:
  DeviceId fooled_;
};

TEST(Station, ALiarTellsEachReceiverItsOwnStoryWhileTheLieLasts) {
  Trio trio("{at_s = 1, for_s = 2, do = 'lie', how = 'two_faced', devices = [1]}",
            [](const LiarSetup& setup) { return std::make_unique<TwoFaced>(setup.neighbours.at(0)); });
  const auto lies_to = [&](DeviceNumber device) {
    const std::vector<Heard>& frames = trio.lives[device][0].frames;
    return std::count_if(frames.begin(), frames.end(), [](Heard frame) { return frame.byte == 2; });
  };
  EXPECT_EQ(lies_to(0), 20);
  EXPECT_EQ(lies_to(2), 0);
  ASSERT_EQ(trio.result.outcome.faults.size(), 1U);
  EXPECT_EQ(trio.result.outcome.faults[0].kind, "two_faced");
}

TEST(Station, AClockThatSlewsTooFastBreaksAPromise) {
  constexpr std::int64_t kOnePpm = 4295;
  EXPECT_EQ(Trio("", {}, 499 * kOnePpm).result.judgement.violations, 0U);
  EXPECT_GT(Trio("", {}, 501 * kOnePpm).result.judgement.violations, 0U);
}

TEST(SimulatedDisk, ReadsRangesEitherWayAfterItsOwnWrites) {
  SimulatedDisk disk(kMillisecond, 0);
  disk.submit({.puts = {{{1}, {}}, {{2}, {}}, {{0x90}, {}}, {{0xA0}, {}}}}, 0);
  disk.submit({.erases = {{1}}, .reads = {{{0}, {0xA0}, 9}, {{0}, {0xA0}, 1, true}, {{5}, {1}, 9}}}, 0);
  (void)disk.finish(false);
  EXPECT_EQ(disk.next_done(), 2 * kMillisecond);
  std::vector<Bytes> keys;
  for (const std::vector<Row>& rows : disk.finish(false).rows) {
    for (const Row& row : rows) keys.push_back(row.key);
  }
  EXPECT_THAT(keys, ElementsAre(Bytes{2}, Bytes{0x90}, Bytes{0x90}));
}

TEST(CheapScheme, RefusesAnyOtherKeyMessageOrSignature) {
  const Scheme& scheme = cheap_scheme();
  const KeyPair key = scheme.key_from_seed({1});
  Signature signature = scheme.sign(key, bytes_of("noon"));
  EXPECT_TRUE(scheme.verify(key.public_key, bytes_of("noon"), signature));
  EXPECT_FALSE(scheme.verify(key.public_key, bytes_of("moon"), signature));
  EXPECT_FALSE(scheme.verify(scheme.key_from_seed({2}).public_key, bytes_of("noon"), signature));
  signature[63] ^= 1U;
  EXPECT_FALSE(scheme.verify(key.public_key, bytes_of("noon"), signature));
}

}  // namespace
}  // namespace meshtime::lab
