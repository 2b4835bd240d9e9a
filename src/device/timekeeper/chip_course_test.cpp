// Blackouts on hosts like Linux ones: the chip has its own crystal, and each boot gives the counter a new
// rate.
#include "device/timekeeper/chip_course.h"

#include <gtest/gtest.h>

#include "device/timekeeper/durable_state.h"
#include "device/timekeeper/test_room.h"

namespace meshtime {
namespace {

constexpr MineRules linux_rules() {
  return {.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100},
          .calendar = CalendarKind::battery,
          .calendar_tick = kSecond + kTrimStep};
}
constexpr CalendarBase kChip{.name = 1, .tick = kSecond};

std::int64_t within(std::int64_t most, Random& random) { return random.below(2 * most + 1) - most; }
std::int64_t mostly_at_an_end(std::int64_t most, Random& random) {
  return random.below(4) == 0 ? within(most, random) : (2 * random.below(2) - 1) * most;
}
Nanos some_step(Nanos most, Random& random) { return within(most >> random.below(12), random); }

/// A clock whose rate can be changed. Instants are true time.
struct Crystal {
  [[nodiscard]] Nanos at(Nanos now) const {
    return reading + now - since + scale_down(now - since, ppb, kSecond);
  }
  void turn(Nanos now, std::int64_t to) { *this = {at(now), now, to}; }

  Nanos reading = 0;
  Nanos since = 0;
  std::int64_t ppb = 0;
};

/// A voter and its disk, under a group whose time is straight.
struct Host {
  explicit Host(std::uint64_t seed) : random(seed) {
    chip = {TestRoom::kEpoch, 0, mostly_at_an_end(200 * kPpm, random)};
    group = {TestRoom::kEpoch, 0, mostly_at_an_end(random.below(2) == 0 ? 200 * kPpm : 470 * kPpm, random)};
    boot();
  }

  void boot() {
    counter = {0, now, mostly_at_an_end(200 * kPpm, random)};
    durable = {linux_rules(), {}, {chip.at(now) + trim}, {kChip}};
    read_chip(0);
    durable.restore(disk, {}, reading());
  }
  [[nodiscard]] Counter reading(Nanos ahead = 0) const { return {counter.at(now + ahead)}; }
  /// By a tick that it saw so long ago.
  void read_chip(Nanos ago, bool rough = false) {
    const Nanos zero = chip.at(now - ago) + trim - counter.at(now - ago);
    const Nanos lag = rough ? 5 * kMillisecond : kMillisecond;
    durable.time_edge({zero - random.below(2) * lag}, lag, reading());
  }
  void save(bool lands, bool confirmed) {
    const auto bytes = durable.poll(reading());
    if (!bytes) return;
    if (lands) disk = *bytes;
    durable.on_saved(lands && confirmed, reading());
    ++writes;
  }
  bool vote() {
    const Nanos lease = (durable.shortens_votes(reading()) ? 42 : 62) * kSecond + 900 * kMillisecond;
    const auto time = [&](Nanos ahead) {
      const MeshTime exact{group.at(now + ahead)};
      return Interval<MeshTime>{exact, exact}.widened(10 * kMicrosecond);
    };
    Offer offer{.grant = {.exact_from = {}},
                .pledge = {.group = 1, .course = {{reading(), reading(lease)}, time(0), time(lease)}}};
    offer.over_by = time(lease).latest;
    if (durable.secure(offer, nullptr, false) != DurableState::Security::secured) return false;
    pledged_until = std::max(pledged_until, {now + lease});
    return true;
  }
  /// Whether what it has restored, at that instant, holds a time line that kept to its last pledge.
  [[nodiscard]] bool allows_for_its_pledge(Nanos ahead) const {
    const Nanos held = std::min(now + ahead, pledged_until.value());
    const MeshTime ran_on{group.at(held) + now + ahead - held};
    const auto band = durable.on_disk().undertaking.value().by_counter({reading(ahead), reading(ahead)});
    return band.value().first.widened(drift(now + ahead - held, kTimelinePpb)).contains(ran_on);
  }

  Random random;
  Nanos now = 0;
  Crystal counter;
  Crystal chip;
  Nanos trim = 0;
  Crystal group;
  std::optional<Nanos> pledged_until;
  Bytes disk;
  int writes = 0;
  DurableState durable{{}, {}, {}};
};

/// It votes until `ends`. Its chip changes its rate, and is set while the disk is sound, which is until
/// `fails`.
void vote_on(Host& host, Nanos fails, Nanos ends) {
  Random& random = host.random;
  const std::int64_t parts_by = (random.below(2) == 0 ? 40 : 400) * kPpm;
  const auto some_rate = [&] {
    return std::clamp(host.counter.ppb + within(parts_by, random), -200 * kPpm, 200 * kPpm);
  };
  host.chip.turn(0, some_rate());
  for (Nanos turned = 0; host.now < ends; host.now += 2 * kSecond) {
    const bool sound = host.now < fails;
    if (host.now - turned > kEdgeLasts && random.below(100) == 0)
      host.chip.turn(turned = host.now, some_rate());
    if (random.below(50) == 0 && host.now + 4 * kSecond < fails)
      host.chip.reading += some_step(kSecond, random);
    host.read_chip(std::min(host.now - turned, kEdgeLasts), random.below(8) == 0);
    if (random.below(4) == 0) host.group.turn(host.now, host.group.ppb - host.group.ppb / 1'000);
    if (random.below(8) == 0 || host.now + 2 * kSecond >= ends) host.vote();
    host.save(sound || random.below(8) == 0, sound);
    if (host.durable.known().undertaking && random.below(2) == 0) host.vote();
  }
  host.now -= 2 * kSecond;
  if (fails < ends || random.below(2) == 0) return;
  host.chip.reading += within(20 * kMillisecond, random);
  host.read_chip(0);
  host.save(true, true);
}

std::int64_t measured_ppb(Nanos span, std::int64_t ppb, Nanos step_at) {
  ChipRate rate(linux_rules().ratings);
  for (Nanos now = 0; now <= span; now += 3 * kSecond) {
    const CalendarTime zero{scale_down(now, ppb, kSecond) + (now >= step_at ? kTrimStep : 0)};
    rate.note({zero, zero + kMillisecond}, Counter{now});
  }
  return rate.ppb();
}

TEST(ChipRate, OneStepIsNeverTakenForALargeRate) {
  for (Nanos span = 6 * kSecond; span < 900 * kSecond; span += 3 * kSecond)
    EXPECT_LE(std::abs(measured_ppb(span, 0, 3 * kSecond)), 90 * kPpm) << span;
}

TEST(ChipRate, AUsualCrystalIsKnownInAMinuteAndAnyInSeven) {
  EXPECT_LE(std::abs(measured_ppb(60 * kSecond, -40 * kPpm, kMaxCounter) + 40 * kPpm), kPpm);
  EXPECT_LE(std::abs(measured_ppb(420 * kSecond, 400 * kPpm, kMaxCounter) - 400 * kPpm), kPpm);
}

TEST(ChipCourse, NoChipDiskOrBootMakesAVoterForgetAPledge) {
  int checked = 0;
  for (std::uint64_t seed = 0; seed < 20'000; ++seed) {
    Host host(seed);
    Random& random = host.random;
    const Nanos ends = (30 + random.below(900)) * kSecond;
    const Nanos failed_for = random.below(600 * kSecond);
    vote_on(host, seed % 2 == 0 ? ends : ends - (failed_for >> random.below(4)), ends);
    if (!host.pledged_until) continue;
    host.chip.turn(host.now, mostly_at_an_end(200 * kPpm, random));
    host.trim += mostly_at_an_end(kTrimStep, random);
    const Nanos off_for = seed % 4 < 2 ? 0 : random.below(3'600 * kSecond);
    host.now += off_for >> random.below(8);
    host.boot();
    for (const Nanos ahead_s : {0, 20, 43, 63})
      ASSERT_TRUE(host.allows_for_its_pledge(ahead_s * kSecond)) << seed << " " << ahead_s;
    const MeshTime over{host.group.at(*host.pledged_until)};
    ASSERT_GE(host.durable.on_disk().undertaking.value().over_by, over) << seed;
    ++checked;
  }
  EXPECT_GT(checked, 10'000);
}

TEST(ChipCourse, AVoterWritesSeldomAndVotesThroughNineMinutesOfAFailedDisk) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Host host(seed);
    host.chip.turn(0, host.counter.ppb + within(40 * kPpm, host.random));
    for (int round = 0; round < 117; ++round) {
      if (round == 30) host.writes = 0;
      ASSERT_TRUE(round != 90 || host.writes * kRecallGap <= 60 * kSegment) << seed << " " << host.writes;
      bool voted = false;
      for (int step = 0; step < 10; ++step, host.now += 2 * kSecond) {
        host.read_chip(0);
        voted = voted || host.vote();
        host.save(round < 90, true);
      }
      ASSERT_TRUE(voted) << seed << " " << round;
    }
  }
}

/// Seven hosts, whose sound intervals must all fit one time line.
class LinuxRoom : public TestRoom {
 public:
  LinuxRoom(std::uint64_t seed, std::int64_t spread_ppb) : TestRoom(7, 0, seed, linux_rules()) {
    jitter = 40 * kMicrosecond;
    for (Node& node : nodes) {
      node.calendar_base = kChip;
      node.clock = {.ppb = static_cast<Exact>(within(spread_ppb, random))};
      chips.push_back({kEpoch + within(kSecond / 2, random), 0, within(spread_ppb, random)});
    }
    boot();
  }

  void boot() {
    for (DeviceId device = 0; device < nodes.size(); ++device) {
      nodes[device].paused = false;
      start(device, chips[device].at(now) - kEpoch - now);
    }
  }
  void cut_power(Nanos span) {
    for (Node& node : nodes) node.paused = true;
    run(span);
  }
  /// Returns how long it was until all stayed tight.
  Nanos watch(Nanos span) {
    Nanos wide_for = 0;
    for (const Nanos began = now; now < began + span; run(kSecond / 2)) {
      if (line_)
        line_ = Interval<MeshTime>{line_->earliest + (now - seen_), line_->latest + (now - seen_)}.widened(
            drift(now - seen_, kTimelinePpb));
      seen_ = now;
      for (DeviceId device = 0; device < nodes.size(); ++device) {
        nodes[device].keeper->on_calendar({chips[device].at(now) - random.below(kMillisecond)},
                                          counter(device), kMillisecond);
        if (device == faulty) continue;
        const auto interval = answer(device).interval;
        if (!interval || interval->half_width() > 200 * kMicrosecond) wide_for = now - began;
        if (!interval) continue;
        if (line_ && !line_->overlaps(*interval))
          ADD_FAILURE() << "no time line fits device " << device << " at " << now;
        const Interval<MeshTime> line = line_ && line_->overlaps(*interval) ? *line_ : *interval;
        line_ = {std::max(line.earliest, interval->earliest), std::min(line.latest, interval->latest)};
      }
    }
    return wide_for;
  }

  std::vector<Crystal> chips;
  std::optional<DeviceId> faulty;

 private:
  std::optional<Interval<MeshTime>> line_;
  Nanos seen_ = 0;
};

/// One disk is emptied or one chip is set, and another device lies about the time or keeps its votes back.
void draw_faults(LinuxRoom& room) {
  Random& random = room.random;
  const auto unlucky = static_cast<DeviceId>(random.below(7));
  if (const auto fault = random.below(3); fault == 1) {
    room.nodes[unlucky].disk.clear();
  } else if (fault == 2) {
    room.chips[unlucky].reading += some_step(100 * kSecond, random);
  }
  const auto lie = random.below(3);
  if (lie == 0) return;
  const DeviceId liar = room.faulty.emplace((unlucky + 1 + random.below(6)) % 7);
  room.nodes[liar].cut_off = lie == 1;
  room.chips[liar].reading += some_step(2 * kSecond, random);
}

TEST(ChipCourse, AMineIsTightWithinFourMinutesOfAnyBlackout) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    LinuxRoom room(seed, 25 * kPpm);
    room.watch((300 + room.random.below(40)) * kSecond);
    room.cut_power(room.random.below(seed % 8 == 7 ? 3'600 * kSecond : 700 * kSecond));
    draw_faults(room);
    room.boot();
    EXPECT_LE(room.watch(300 * kSecond), 240 * kSecond);
  }
}

TEST(ChipCourse, AMineStaysTightThroughNineMinutesInWhichMostDisksFail) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    LinuxRoom room(seed, 20 * kPpm);
    room.watch(300 * kSecond);
    for (DeviceId device = 0; device < 4; ++device) room.nodes[device].read_only = true;
    EXPECT_EQ(room.watch(540 * kSecond), 0) << seed;
  }
}

}  // namespace
}  // namespace meshtime
