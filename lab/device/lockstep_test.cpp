#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <deque>

#include "lab/device/air.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab::processes {
namespace {

constexpr unsigned kForeign = 0x80;  ///< No frame of the product begins with this or more.
constexpr Nanos kLastTimer = 3 * kSecond;
constexpr std::uint8_t kChannels = 3;

/// A sleeper that keeps changing its plan, sends timed frames, and answers those that name it.
class Chatter final : public Air::Listener {
 public:
  Chatter(const Board& board, Mine& mine, DeviceNumber device)
      : device_(device),
        random_(mine.scenario().seed * 1000 + device),
        oscillator_(mine.scenario(), device),
        air_(board, mine, device, oscillator_, 0) {}

  void wake(Nanos now) {
    air_.advance(now, true, *this);
    air_.rest(now, timer_);
  }

  /// Each thing that it was given: its own time, the timestamp, and the bytes.
  std::vector<std::tuple<Nanos, Nanos, Bytes>> given;
  std::uint64_t frames = 0;

 private:
  void on_time(Nanos at) override { time_ = std::max(time_, at); }
  Nanos timer() override { return timer_; }
  void on_timer() override {
    const Counter start = oscillator_.counter(0, time_) + kMillisecond + random_.below(3 * kMillisecond);
    const auto channel = [&] { return static_cast<std::uint8_t>(random_.below(kChannels)); };
    const bool asks = random_.below(2) == 0;
    const OutgoingFrame frame{Bytes(40, asks ? static_cast<std::uint8_t>(kForeign + device_ + 1) : 255),
                              MessageKind::record,
                              1,
                              channel(),
                              Departure::timed,
                              start};
    std::vector<Listening> plan;
    if (asks) plan.push_back({{start, start + 2 * kMillisecond}, frame.channel});
    for (Counter from = start + 5 * kMillisecond; plan.size() < 8; from = from + 10 * kMillisecond)
      plan.push_back({{from, from + random_.below(9 * kMillisecond)}, channel()});
    air_.send({frame}, time_);
    air_.listen(std::move(plan), time_);
    timer_ = time_ > kLastTimer ? kForever : time_ + 8 * kMillisecond + random_.below(60 * kMillisecond);
  }
  void on_arrival(ByteView frame, Nanos at, std::uint8_t /*channel*/) override {
    ++frames;
    given.emplace_back(time_, at, Bytes(frame.begin(), frame.end()));
    if (frame[0] == kForeign + device_)
      air_.send({{Bytes(8, 255), MessageKind::record, 0, 0, Departure::answer}}, time_);
  }
  void on_report(const FrameReport& report) override {
    given.emplace_back(time_, report.stamped.value_or(-1), Bytes());
  }

  DeviceNumber device_;
  Random random_;
  Nanos time_ = 0;
  Nanos timer_ = kMillisecond + random_.below(50 * kMillisecond);
  Oscillator oscillator_;
  Air air_;
};

/// What each device was given, when the host runs each only once in `lateness` on average.
auto play(std::uint64_t seed, Nanos lateness) {
  Scenario scenario = parse_scenario(
      "settle_s = 0\n[radio]\ntimestamps = 'mac'\nchannels = 3\nswitch_us = 192\ndetect_us = 160\n"
      "interference_m = 190\n[power]",
      kStraight);
  scenario.seed = seed;
  Mine mine(scenario);
  const Board board(scenario.devices(), 1, htonl(INADDR_LOOPBACK));
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) board.route(device).local = true;
  std::deque<Chatter> devices;
  for (DeviceNumber device = 0; device < scenario.devices(); ++device)
    devices.emplace_back(board, mine, device);

  Random host(seed);
  for (Nanos now = kMillisecond, idle = 0; idle < kSecond; now += kMillisecond) {
    idle += kMillisecond;
    for (DeviceNumber device = 0; device < devices.size(); ++device) {
      if (host.below(lateness) < kMillisecond) devices[device].wake(now);
      if (board.promise(device).quiet_until < kForever) idle = 0;
    }
  }
  std::vector<decltype(Chatter::given)> given;
  for (DeviceNumber device = 0; device < devices.size(); ++device) {
    EXPECT_GT(devices[device].frames, 10U);
    EXPECT_EQ(devices[device].frames, board.slot(device).air.at(static_cast<std::size_t>(Fate::heard)))
        << "device " << device << " was spared a datagram that its radio heard";
    given.push_back(devices[device].given);
  }
  return given;
}

TEST(Lockstep, DevicesAreGivenTheSameAtTheSameInstantsHoweverLateTheHostRunsThem) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_TRUE(play(seed, kMillisecond) == play(seed, 15 * kMillisecond)) << "seed " << seed;
}

TEST(Surroundings, FindTheLinksOfTheWholeMineHoweverOldTheSightings) {
  const Scenario scenario = parse_scenario("[mine]\nvehicles = 12\nvehicle_speed_m_s = 15", kStraight);
  Mine whole(scenario);
  const Board board(scenario.devices(), 1, htonl(INADDR_LOOPBACK));
  for (const DeviceNumber device : {DeviceNumber{7}, scenario.devices() - 1}) {
    Mine own(scenario);
    Surroundings surroundings(board, own, device);
    Random random(device);
    for (Nanos at = 0; at < 600 * kSecond; at += random.below(kSecond)) {
      if (at == 0 || random.below(8) == 0) publish_vehicles(board, whole, at + random.below(5 * kSecond));
      whole.plan(at);
      ASSERT_TRUE(std::ranges::equal(surroundings.signals(at), whole.signals_from(device, at), {}, &Link::to,
                                     &Link::to));
    }
  }
}

}  // namespace
}  // namespace meshtime::lab::processes
