#include "lab/device/air.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <deque>

#include "device/mac/frames.h"
#include "lab/device/ferry.h"
#include "lab/device/udp.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab::processes {
namespace {

struct Heard {
  Bytes frame;
  Nanos at = 0;
  Nanos handed = 0;
};

struct Recorder final : Air::Listener {
  void on_arrival(ByteView frame, Nanos at, std::uint8_t /*channel*/) override {
    heard.push_back({{frame.begin(), frame.end()}, at, now});
    if (on_heard) on_heard();
  }
  void on_report(const FrameReport& report) override { stamps.push_back(report.stamped.value_or(-1)); }

  Nanos now = 0;
  std::function<void()> on_heard;
  std::vector<Heard> heard;
  std::vector<Nanos> stamps;
};

constexpr std::size_t kBytes = 100;
constexpr Nanos kAirTime = 800 * kMicrosecond;
constexpr Nanos kFloor = 200 * kMicrosecond + kAirTime;

/// The radios of a row of devices, on real sockets, under a clock that the test moves. The parameter says
/// whether they take each other to be on the same host.
class AirTest : public testing::TestWithParam<bool> {
 protected:
  void build(const std::string& more = "") {
    scenario =
        parse_scenario("[radio]\nloss = 0\nbackground_load = 0\nbad_link_share = 0\n" + more, kStraight);
    mine.emplace(scenario);
    board.emplace(scenario.devices(), 1, htonl(INADDR_LOOPBACK));
    ears.resize(scenario.devices());
    for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
      board->route(device).address = htonl(INADDR_LOOPBACK);
      board->route(device).id = device;
      board->route(device).local = GetParam();
      airs.push_back(
          std::make_unique<Air>(*board, *mine, device, oscillators.emplace_back(scenario, device), 0));
    }
    Descriptor socket = bind_udp(htonl(INADDR_LOOPBACK), 0);
    const sockaddr_in address = endpoint(htonl(INADDR_LOOPBACK), port_of(socket));
    ferry.emplace(*board, scenario, std::move(socket), Ferry::Service{{address}});
  }

  void send(DeviceNumber device, std::uint8_t mark, Nanos at) {
    run_until(at);
    airs[device]->send({{Bytes(kBytes, mark), MessageKind::beacon, 1}}, at);
    carry();
  }

  void carry() {
    ferry->cross(ferry_time += kMillisecond);
    ferry->land(now);
  }

  /// Gives every radio but a frozen one its turn at each instant that any of them is due.
  void run_until(Nanos end) {
    for (;;) {
      Nanos due = kForever;
      for (int pass = 0; pass < 2; ++pass) {
        due = kForever;
        for (DeviceNumber device = 0; device < airs.size(); ++device) {
          if (device == frozen) continue;
          ears[device].now = now;
          airs[device]->advance(now, true, ears[device]);
          due = std::min(due, airs[device]->rest(now, kForever));
          carry();
        }
      }
      if (now == end) return;
      if (airs[0]->lockstep().in_force()) due = std::min(due, now + kMillisecond);
      now = std::min(due, end);
    }
  }

  Scenario scenario;
  std::optional<Mine> mine;
  std::optional<Board> board;
  std::deque<Oscillator> oscillators;
  std::vector<std::unique_ptr<Air>> airs;
  std::vector<Recorder> ears;
  std::optional<Ferry> ferry;
  Nanos ferry_time = 0;  ///< It runs fast, so that nothing is left to gather.
  Nanos now = 0;
  std::optional<DeviceNumber> frozen;
};

TEST_P(AirTest, NeighboursAloneHearAFrameAndNeverBeforeItArrives) {
  build();
  send(10, 7, kSecond);
  run_until(2 * kSecond);
  EXPECT_EQ(ears[10].stamps, std::vector{kSecond});
  for (DeviceNumber device = 0; device < ears.size(); ++device) {
    const bool neighbour = device >= 6 && device <= 14 && device != 10;
    ASSERT_EQ(ears[device].heard.size(), neighbour ? 1U : 0U) << device;
    if (!neighbour) continue;
    const Heard& heard = ears[device].heard.front();
    EXPECT_EQ(heard.frame, Bytes(kBytes, 7));
    EXPECT_GT(heard.at, kSecond + kFloor);
    EXPECT_LT(heard.at, kSecond + kFloor + 4 * kMicrosecond);
    EXPECT_GE(heard.handed, heard.at);
  }
}

TEST_P(AirTest, ASenderWaitsForAFrameThatItCanHearAndMacTimestampsShowIt) {
  build("timestamps = 'mac'");
  send(10, 1, kSecond);
  send(11, 2, kSecond + kAirTime / 2);
  run_until(2 * kSecond);
  ASSERT_EQ(ears[11].stamps.size(), 1U);
  EXPECT_GE(ears[11].stamps[0], kSecond + kAirTime);
  ASSERT_EQ(ears[12].heard.size(), 2U);
  EXPECT_LT(ears[12].heard[1].at - ears[11].stamps[0], kFloor + 4 * kMicrosecond);
}

TEST_P(AirTest, HiddenSendersCollideOnlyWhereBothAreHeard) {
  build();
  send(5, 1, kSecond);
  send(12, 2, kSecond + kAirTime - kMicrosecond);
  run_until(2 * kSecond);
  for (const DeviceNumber device : {8U, 9U}) EXPECT_TRUE(ears[device].heard.empty()) << device;
  for (const DeviceNumber device : {7U, 10U}) EXPECT_EQ(ears[device].heard.size(), 1U) << device;
}

TEST_P(AirTest, AProcessThatWakesLateGetsTheSameTimestamps) {
  const auto arrival = [&](bool late) {
    airs.clear();
    ears.clear();
    now = 0;
    build();
    if (late) frozen = 11;
    send(10, 1, kSecond);
    run_until(kSecond + 300 * kMillisecond);
    frozen.reset();
    run_until(2 * kSecond);
    return ears[11].heard.at(0);
  };
  const Heard prompt = arrival(false);
  const Heard late = arrival(true);
  EXPECT_EQ(late.at, prompt.at);
  EXPECT_GT(late.handed, prompt.handed + 200 * kMillisecond);
}

TEST_P(AirTest, TheFirst32FramesWaitForAPausedDevice) {
  build();
  airs[11]->apply({{.action = Action::pause, .from = kSecond, .to = 60 * kSecond}});
  frozen = 11;
  for (std::uint8_t mark = 1; mark <= 50; ++mark) send(10, mark, mark * kSecond);
  run_until(60 * kSecond);
  frozen.reset();
  run_until(61 * kSecond);
  ASSERT_EQ(ears[11].heard.size(), kPausedFrames);
  EXPECT_EQ(ears[11].heard.back().frame[0], kPausedFrames);
  EXPECT_LT(ears[11].heard.front().at, kSecond + 2 * kFloor);
}

TEST_P(AirTest, DelayedDuplicatesOutlastTheMemoryOfTheAir) {
  build();
  airs[10]->apply({{.action = Action::link, .extra_delay_us = 5e6, .duplicate = 1}});
  send(10, 1, kSecond);
  for (Nanos at = 2 * kSecond; at < 10 * kSecond; at += kSecond) run_until(at);
  ASSERT_EQ(ears[11].heard.size(), 2U);
  for (const Heard& heard : ears[11].heard) EXPECT_GT(heard.at, 6 * kSecond);
  for (const Heard& heard : ears[11].heard) EXPECT_GE(heard.handed, heard.at);
}

TEST_P(AirTest, ADatagramOfAnotherRunIsIgnored) {
  build();
  frozen = 11;
  send(10, 1, kSecond);
  run_until(kSecond + 10 * kMillisecond);
  board->set_clock(board->run() + 1, {});
  frozen.reset();
  run_until(2 * kSecond);
  EXPECT_TRUE(ears[11].heard.empty());
  EXPECT_EQ(ears[12].heard.size(), 1U);
}

TEST_P(AirTest, ATimedFrameKeepsItsInstantAndALateAnswerItsSlotButArrivesNoSoonerThanItWasMade) {
  constexpr Nanos kLate = 20 * kMillisecond;
  constexpr Nanos kGap = 392 * kMicrosecond;
  build("timestamps = 'mac'\nchannels = 4\nswitch_us = 192\ndetect_us = 160\ninterference_m = 190\n[power]");
  const auto reading = [&](DeviceNumber device, Nanos at) { return oscillators[device].counter(0, at); };
  const Nanos slot = kSecond + kFloor + kGap;
  airs[10]->listen({{{reading(10, slot), reading(10, slot + 10 * kMicrosecond)}, 2}}, 0);
  airs[11]->listen({{{reading(11, kSecond - kMicrosecond), reading(11, kSecond + kMicrosecond)}, 2}}, 0);
  airs[10]->send({{Bytes(kBytes, 1), MessageKind::record, 1, 2, Departure::timed, reading(10, kSecond)}}, 0);
  ears[11].on_heard = [&] {
    airs[11]->send({{Bytes(kBytes, 2), MessageKind::record, 1, 0, Departure::answer}}, now);
  };
  frozen = 10;
  run_until(kSecond + kLate);
  frozen.reset();
  run_until(2 * kSecond);

  EXPECT_EQ(reading(10, ears[10].stamps.at(0)), reading(10, kSecond));
  const Heard question = ears[11].heard.at(0);
  EXPECT_LT(question.at, kSecond + kFloor + 4 * kMicrosecond);
  EXPECT_EQ(ears[11].stamps, std::vector{question.at + kGap});
  EXPECT_GE(question.handed, kSecond + kLate);
  EXPECT_GE(ears[10].heard.at(0).at, question.handed + kFloor);
  EXPECT_TRUE(ears[12].heard.empty());
}

TEST_P(AirTest, NeitherEndOfAQuestionGoesOnWhileTheOtherIsLate) {
  build("timestamps = 'mac'");
  constexpr Nanos kLate = 20 * kMillisecond;
  const Nanos arrived = kSecond + kFloor + 10 * kMicrosecond;
  send(11, 1, kSecond / 2);
  const Bytes piece(kBytes);
  Bytes question = encode(PieceFrame{.from = 10, .to = 11, .bytes = piece});
  question.resize(kBytes);
  airs[10]->send(
      {{question, MessageKind::record, 1, 0, Departure::timed, oscillators[10].counter(0, kSecond)}}, now);
  run_until(kSecond - kMillisecond);
  frozen = 11;
  run_until(kSecond + kLate);
  EXPECT_LT(airs[10]->reachable(now, kForever), arrived);
  airs[11]->advance(kSecond, true, ears[11]);
  EXPECT_LT(airs[11]->reachable(now, kForever), arrived);
  frozen.reset();
  run_until(now + kMillisecond);
  EXPECT_EQ(ears[11].heard.size(), 1U);
  EXPECT_GT(airs[10]->reachable(now, kForever), arrived + kLate / 2);
}

TEST_P(AirTest, ASenderBeyondRangeSpoilsAFrameAndIsNeverHeard) {
  build("interference_m = 190");
  send(10, 1, kSecond);
  send(19, 2, kSecond);
  run_until(2 * kSecond);
  for (const DeviceNumber device : {13U, 14U, 15U, 16U}) EXPECT_TRUE(ears[device].heard.empty()) << device;
  for (const DeviceNumber device : {12U, 17U}) EXPECT_EQ(ears[device].heard.size(), 1U) << device;
}

INSTANTIATE_TEST_SUITE_P(OnOneHostAndOnSeveral, AirTest, testing::Bool());

}  // namespace
}  // namespace meshtime::lab::processes
