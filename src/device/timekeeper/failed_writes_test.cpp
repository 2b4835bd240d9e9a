// Any writes fail and the power is cut at any instant, while seats move and eras begin. Answers only widen.
#include <gtest/gtest.h>

#include <numeric>

#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 8;
constexpr Nanos kStep = 250 * kMillisecond;

struct Judged {
  std::size_t intervals = 0;
  std::size_t first_times = 0;  ///< Of a start, against the times of an earlier one.
  std::size_t assurances = 0;
  std::size_t reseats = 0;
  std::size_t eras = 0;
};

/// Holds a room's answers to promises 1, 3 and 5.
class Judge {
 public:
  void look(const TestRoom& room, Judged& judged) {
    for (auto& [era, line] : lines_)
      line = Interval<MeshTime>{line.earliest + kStep, line.latest + kStep}.widened(kStep / 2'000);
    for (DeviceId device = 0; device < kDevices; ++device) {
      if (room.nodes[device].paused) continue;
      const Answer answer = room.answer(device);
      Given& given = given_[device];
      const bool same_start = given.boot == answer.boot;
      EXPECT_TRUE(answer.time || !same_start || answer.counter > given.assured_until)
          << "device " << device << " breaks an assurance";
      if (!answer.time || !answer.interval) continue;
      EXPECT_GE(*answer.time, given.time) << "the time of device " << device << " runs backward";
      judged.first_times += !same_start && given.boot != 0 ? 1 : 0;
      given = {*answer.time, answer.boot, same_start ? given.assured_until : Counter{}};
      Interval<MeshTime>& line = lines_.try_emplace(answer.era, *answer.interval).first->second;
      EXPECT_TRUE(line.overlaps(*answer.interval)) << "no time line fits device " << device;
      line = {std::max(line.earliest, answer.interval->earliest),
              std::min(line.latest, answer.interval->latest)};
      ++judged.intervals;
      if (room.now % (2 * kSecond) == 0) ask_for_assurance(room, device, judged);
    }
  }
  [[nodiscard]] bool is_assured(const TestRoom& room, DeviceId device) const {
    return given_[device].boot == room.nodes[device].boot &&
           room.counter(device) <= given_[device].assured_until;
  }

 private:
  struct Given {
    MeshTime time;
    BootId boot = 0;
    Counter assured_until;
  };

  void ask_for_assurance(const TestRoom& room, DeviceId device, Judged& judged) {
    for (const Forecast& forecast : room.nodes[device].keeper->report(room.counter(device)).forecast) {
      if (!forecast.half_width) continue;
      given_[device].assured_until =
          std::max(given_[device].assured_until, room.counter(device) + forecast.after);
      ++judged.assurances;
    }
  }

  std::map<EraId, Interval<MeshTime>> lines_;  ///< Where one that fits all answers so far can be now.
  std::array<Given, kDevices> given_;
};

class Storm {
 public:
  Storm(std::uint64_t seed, Judged& judged)
      : room_(kDevices, seed % 2 == 0 ? 2 : 0, seed, {.calendar = CalendarKind::battery}), judged_(judged) {
    seats_ = {0, 1, 2, 3};
    room_.roster = authority().new_era(*room_.roster, seats_);
    for (DeviceId device = 0; device < kDevices; ++device) {
      room_.nodes[device].clock = {.ppb = static_cast<Exact>(random().below(90 * kPpm) - 45 * kPpm)};
      room_.nodes[device].disk.clear();
      saved_[device] = room_.roster;
      start(device, true);
    }
    run(90 * kSecond);
  }

  void one_event() {
    const auto event = random().below(10);
    if (event < 3) fail_writes();
    if (event == 3) split();
    if (event == 4 || event == 5) cut_power();
    if (event == 6 || event == 7) move_seats();
    if (event == 8) begin_era();
    run(kStep + random().below(60 * kSecond));
  }

  /// With sound disks and a new era, every device must have a time again.
  void end() {
    for (TestRoom::Node& node : room_.nodes) node.read_only = false, node.failing = 0, node.side = 0;
    for (TestRoom::Node& node : room_.nodes) node.write_takes = 0;
    begin_era();
    run(200 * kSecond);
    for (DeviceId device = 0; device < kDevices; ++device) EXPECT_TRUE(room_.answer(device).time) << device;
  }

 private:
  Random& random() { return room_.random; }
  [[nodiscard]] RosterAuthority authority(Nanos ahead = 0) const {
    return {test_key(~0U), {TestRoom::kEpoch + room_.now + ahead}};
  }
  /// Every device, or each with some chance.
  std::vector<DeviceId> some() {
    const double share = random().below(2) == 0 ? 1 : random().unit();
    std::vector<DeviceId> chosen;
    for (DeviceId device = 0; device < kDevices; ++device) {
      if (random().unit() < share) chosen.push_back(device);
    }
    return chosen;
  }

  void run(Nanos span) {
    for (const Nanos end = room_.now + span; room_.now < end && !testing::Test::HasFailure();) {
      SCOPED_TRACE(room_.now / kMillisecond);
      room_.run(kStep);
      for (DeviceId device = 0; device < kDevices; ++device) pass_roster_to(device);
      judge_.look(room_, judged_);
    }
  }

  // As a device does, it acts on a roster at once, and saves it apart.
  void pass_roster_to(DeviceId device) {
    TestRoom::Node& node = room_.nodes[device];
    if (node.paused || node.side != 0) return;
    if (node.keeper->roster()->era().id() == room_.roster->era().id()) {
      if (node.keeper->roster() != room_.roster) node.keeper->on_roster(room_.roster, test_key(device));
    } else if (node.keeper->wind_up(room_.counter(device))) {
      room_.change_era(device);
    }
    if (!node.read_only && !loses_rosters_[device]) saved_[device] = node.keeper->roster();
  }

  void start(DeviceId device, bool rebooted) {
    if (rebooted) room_.nodes[device].counter_base.name = random().next() | 1U;
    const RosterPtr newest = std::exchange(room_.roster, saved_[device]);
    room_.start(device, -random().below(kSecond));
    room_.roster = newest;
  }

  void fail_writes() {
    const auto how = random().below(5);
    for (const DeviceId device : some()) {
      TestRoom::Node& node = room_.nodes[device];
      node.read_only = how == 0;
      node.failing = how == 1 ? random().unit() : 0;
      node.write_takes = how == 2 ? random().below(40 * kSecond) : 0;
      loses_rosters_[device] = how == 3;
    }
  }

  void split() {
    const auto first = static_cast<DeviceId>(random().below(2) * random().below(kDevices / 2 + 1));
    for (DeviceId device = 0; device < kDevices; ++device) room_.nodes[device].side = device < first ? 1 : 0;
  }

  void cut_power() {
    const std::vector<DeviceId> off = some();
    for (const DeviceId device : off) room_.nodes[device].paused = true;
    run(random().below(900 * kSecond) >> random().below(10));
    const bool rebooted = random().below(3) != 0;
    if (random().below(2) == 0) split();
    if (random().below(2) == 0) fail_writes();
    for (const DeviceId device : off) {
      room_.nodes[device].paused = false;
      start(device, rebooted);
    }
  }

  // One seat at a time, and only once a quorum has voted in the last seating.
  void move_seats() {
    for (int step = 0; step < 8; ++step) {
      run(45 * kSecond);
      const KeeperReport report = room_.nodes[kDevices - 1].keeper->report(room_.counter(kDevices - 1));
      if (report.answer.status != Status::synchronized || report.seating != room_.roster->seating()) return;
      if (seats_.size() == 4) {
        seats_.push_back((seats_.back() + 1) % kDevices);
      } else {
        seats_.erase(seats_.begin());
      }
      room_.roster = authority().reseat(*room_.roster, seats_);
      ++judged_.reseats;
    }
  }

  void begin_era() {
    room_.roster = authority(random().below(2) * 600 * kSecond).new_era(*room_.roster, seats_);
    ++judged_.eras;
  }

  TestRoom room_;
  Judged& judged_;
  Judge judge_;
  std::vector<DeviceId> seats_;
  std::array<RosterPtr, kDevices> saved_;
  std::array<bool, kDevices> loses_rosters_{};
};

TEST(FailedWrites, AndPowerCutsAcrossReseatsAndErasOnlyWidenAnswers) {
  Judged judged;
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Storm storm(seed, judged);
    for (int event = 0; event < 16; ++event) storm.one_event();
    storm.end();
  }
  EXPECT_GT(judged.intervals, 100'000U);
  EXPECT_GT(judged.first_times, 200U);
  EXPECT_GT(judged.assurances, 10'000U);
  EXPECT_GT(judged.reseats, 50U);
  EXPECT_GT(judged.eras, 30U);
}

}  // namespace
}  // namespace meshtime
