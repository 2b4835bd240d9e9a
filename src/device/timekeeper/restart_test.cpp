// Whole rooms that stop and start again: time comes back, and never earlier than it was.
#include <gtest/gtest.h>

#include "device/evidence/part.h"
#include "device/groups/lease/test_lease.h"
#include "device/timekeeper/durable_state.h"
#include "device/timekeeper/test_room.h"
#include "device/wire/fields.h"

namespace meshtime {
namespace {

void start_all(TestRoom& room, Nanos calendar_error = 0) {
  for (DeviceId device = 0; device < room.nodes.size(); ++device) room.start(device, calendar_error);
}

void set_feeds(TestRoom& room, Nanos ahead) { room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = ahead; }

void sign_an_era(TestRoom& room, Nanos dated_ahead = 0) {
  room.roster = RosterAuthority(test_key(~0U), {TestRoom::kEpoch + room.now + dated_ahead})
                    .new_era(*room.roster, std::array{0U, 1U, 2U, 3U, 4U, 5U});
}

/// The first time that a device gives, if that is within `span`.
std::optional<MeshTime> first_time(TestRoom& room, Nanos span, DeviceId device = 5) {
  for (const Nanos end = room.now + span; room.now < end; room.run(100 * kMillisecond)) {
    if (const auto time = room.answer(device).time) return time;
  }
  return std::nullopt;
}

TEST(Restart, FeedsThatWereAheadAlikeAndAreMendedTurnNoTimeBack) {
  for (const bool new_era : {true, false}) {
    for (const Nanos ahead : {20 * kSecond, 100 * kSecond}) {
      TestRoom room(6, 2, 1);
      room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = ahead;
      room.run(175 * kSecond);
      const MeshTime given = room.answer(5).time.value();
      room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = 0;
      if (new_era) sign_an_era(room);
      start_all(room);
      EXPECT_GT(first_time(room, 200 * kSecond), given) << new_era << " " << ahead;
    }
  }
}

/// The last time that a device gives within `span`.
std::optional<MeshTime> last_time(TestRoom& room, Nanos span, DeviceId device) {
  std::optional<MeshTime> last;
  for (const Nanos end = room.now + span; room.now < end; room.run(100 * kMillisecond))
    last = std::max(last, room.answer(device).time);
  return last;
}

// A setback of less than the time since the last save looks like none.
TEST(Restart, NorDoTheyOnADeviceThatLosesItsDisk) {
  for (const Nanos ahead : {25 * kSecond, 100 * kSecond}) {
    for (const Nanos ran : {100 * kSecond, 123 * kSecond}) {
      TestRoom room(6, 2, 1);
      set_feeds(room, ahead);
      room.run(ran);
      const MeshTime given = room.answer(5).time.value();
      set_feeds(room, 0);
      room.nodes[5].disk.clear();
      start_all(room);
      EXPECT_GT(first_time(room, 250 * kSecond), given) << ahead << " " << ran;
    }
  }
}

TEST(Restart, NorOnDevicesThatGaveTimesByDisksSomeHopsAway) {
  for (const bool later_era : {false, true}) {
    TestRoom room(11, 2, 1);
    room.reach = 3;
    if (later_era) sign_an_era(room);
    set_feeds(room, 100 * kSecond);
    start_all(room);
    room.run(100 * kSecond);
    for (DeviceId device = 7; device < room.nodes.size(); ++device) room.nodes[device].read_only = true;
    room.run(150 * kSecond);
    const MeshTime given = room.answer(10).time.value();
    for (TestRoom::Node& node : room.nodes) node.read_only = false;
    set_feeds(room, 0);
    start_all(room);
    EXPECT_GT(first_time(room, 200 * kSecond, 10), given) << later_era;
  }
}

TEST(Restart, ANewEraTurnsNoTimeBackThoughTwoDisksThatWorkedStayOff) {
  for (const DeviceId working : {1U, 2U, 3U}) {
    TestRoom room(8, 2, 3);
    set_feeds(room, 100 * kSecond);
    room.run(60 * kSecond);
    for (DeviceId device = 0; device < 8 - working; ++device) room.nodes[device].read_only = true;
    const MeshTime given = last_time(room, 200 * kSecond, 4).value();
    for (TestRoom::Node& node : room.nodes) node.read_only = false;
    room.nodes[6].cut_off = room.nodes[7].cut_off = true;
    set_feeds(room, 0);
    sign_an_era(room);
    start_all(room);
    EXPECT_GT(first_time(room, 190 * kSecond, 4).value(), given) << working;
  }
}

TEST(Restart, TimeComesBackWhenFeedsAreMendedInARestartThatTheCountersRanThrough) {
  TestRoom room(6, 2, 1);
  for (TestRoom::Node& node : room.nodes) node.counter_base.name = 1;
  for (const Nanos ahead : {25 * kSecond, Nanos{0}}) {
    room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = ahead;
    start_all(room);
    room.run(ahead > 0 ? 100 * kSecond : 290 * kSecond);
    ASSERT_TRUE(room.answer(5).time) << (ahead > 0 ? "it never had a time" : "the time does not come back");
  }
  const MeshTime by_counters{TestRoom::kEpoch + room.now + 25 * kSecond};
  for (DeviceId device = 0; device < room.nodes.size(); ++device)
    EXPECT_TRUE(
        room.answer(device).interval.value().widened(drift(room.now, kTimelinePpb)).contains(by_counters));
}

TEST(Restart, CalendarsThatAreAllSetBackInABlackoutTurnNoTimeBack) {
  for (const bool new_era : {false, true}) {
    for (const Nanos behind : {28 * kSecond, 100 * kSecond}) {
      TestRoom room(6, 0, 3, {.calendar = CalendarKind::battery});
      start_all(room);
      room.run(178 * kSecond);
      const MeshTime given = room.answer(5).time.value();
      if (new_era) sign_an_era(room);
      start_all(room, -behind);
      // Calendars that are behind what was saved against them are known to be wrong.
      const auto first = first_time(room, 200 * kSecond);
      EXPECT_EQ(first.has_value(), new_era || behind < kRecallGap) << new_era << " " << behind;
      EXPECT_GT(first.value_or(MeshTime::never()), given) << new_era << " " << behind;
    }
  }
}

// The devices read the same after both blackouts, as their calendars stand still for a minute of the longer.
TEST(Restart, DISABLED_CalendarsThatAllStandStillInABlackoutShiftNoInterval) {
  for (const Nanos stood_still : {Nanos{0}, 60 * kSecond}) {
    TestRoom room(6, 0, 3, {.calendar = CalendarKind::battery});
    room.run(100 * kSecond);
    const Interval<MeshTime> before = room.answer(5).interval.value();
    const Nanos began = room.now;
    for (TestRoom::Node& node : room.nodes) node.paused = true;
    room.run(40 * kSecond + stood_still);
    for (TestRoom::Node& node : room.nodes) node.paused = false;
    start_all(room, -stood_still);
    ASSERT_TRUE(first_time(room, 200 * kSecond));
    const Nanos passed = room.now - began;
    EXPECT_GE(room.answer(5).interval.value().latest - before.earliest, passed - drift(passed, kTimelinePpb))
        << "a gap is short by " << stood_still / kSecond << " s";
  }
}

TEST(Restart, ADaemonThatMissedAnEraWaitsOnlyForWhatTheLastCanHaveReached) {
  for (const Nanos behind : {Nanos{0}, 25 * kSecond}) {
    for (const bool rebooted : {false, true}) {
      TestRoom room(6, 2, 3);
      for (TestRoom::Node& node : room.nodes) node.counter_base.name = 1;
      set_feeds(room, behind);
      for (DeviceId device = 0; device < 6; ++device) room.start(device, behind);
      room.run(100 * kSecond);
      const Bytes backup = room.nodes[5].disk;
      room.run(60 * kSecond);
      ASSERT_TRUE(room.answer(5).time);
      room.nodes[5].paused = true;
      set_feeds(room, 0);
      sign_an_era(room);
      for (DeviceId device = 0; device < 5; ++device) room.change_era(device);
      room.run(100 * kSecond);
      ASSERT_TRUE(room.answer(4).time);

      // For all that its disk shows, it has given the last era's time until now.
      const MeshTime reached{TestRoom::kEpoch + room.now + behind + kUsualLeadSeconds * kSecond};
      room.nodes[5].disk = backup;
      room.nodes[5].paused = false;
      room.nodes[5].counter_base.name += rebooted ? 1 : 0;
      room.start(5, 0);
      const Nanos began = room.now;
      EXPECT_GT(first_time(room, 60 * kSecond), reached) << behind << " " << rebooted;
      EXPECT_LT(room.now - began, rebooted ? 40 * kSecond : behind + 15 * kSecond) << behind;
    }
  }
}

TEST(Restart, ADaemonThatStartsAgainWhileItWaitsForItsCeilingGoesOnWaiting) {
  for (const Nanos behind : {45 * kSecond, 140 * kSecond}) {
    TestRoom room(6, 2, 3);
    set_feeds(room, behind);
    room.run(178 * kSecond);
    const MeshTime given = room.answer(5).time.value();
    for (TestRoom::Node& node : room.nodes) node.counter_base.name = 1;
    set_feeds(room, 0);
    start_all(room);
    ASSERT_FALSE(first_time(room, behind - 22 * kSecond));
    room.start(5, 0);
    EXPECT_GT(first_time(room, 80 * kSecond), given) << behind;
  }
}

TEST(Restart, ADeviceThatStartsLateInAShiftedMineTurnsNoTimeBack) {
  constexpr Nanos kBehind = 140 * kSecond;
  for (const bool rebooted : {true, false}) {
    TestRoom room(7, 2, 3);
    set_feeds(room, kBehind);
    room.nodes[5].counter_base.name = rebooted ? 0 : 1;
    start_all(room);
    room.run(118 * kSecond);
    const MeshTime given = room.answer(5).time.value();
    room.nodes[5].paused = true;
    set_feeds(room, 0);
    for (const DeviceId device : {0U, 1U, 2U, 3U, 4U, 6U}) room.start(device, 0);
    room.run(kBehind - 22 * kSecond);
    room.nodes[5].paused = false;
    room.start(5, 0);
    EXPECT_GT(first_time(room, 80 * kSecond), given) << rebooted;
  }
}

TEST(Restart, ADeviceThatRebootsInItsOwnGroupDoesNotWaitForItsCeiling) {
  for (DeviceId device = 0; device < 6; ++device) {
    TestRoom room(6, 0, 3);
    room.run(92 * kSecond);
    room.start(device, 0);
    room.run(15 * kSecond);
    EXPECT_TRUE(room.answer(device).time) << device;
  }
}

/// That of the evidence for a stamp made now, which must be the same on every device.
Seam seam_of(const TestRoom& room) {
  std::vector<Seam> seams(room.nodes.size());
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    EXPECT_TRUE(room.answer(device).time) << device;
    for (const SharedBytes& part : room.nodes[device].keeper->evidence(room.counter(device)))
      seams[device] = std::max(seams[device], seam_in(*part));
    EXPECT_EQ(seams[device], seams[0]) << device;
  }
  return seams[0];
}

// Nothing tells calendars that were all set forward from a longer blackout, so records say what they rest on.
TEST(Restart, TheSeamChangesExactlyWhenCalendarsCarryTheTime) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    const bool fed = seed % 3 == 1;
    const bool counters_run_on = seed % 3 == 2;
    TestRoom room(6, fed ? 2 : 0, seed, {.calendar = CalendarKind::battery});
    for (TestRoom::Node& node : room.nodes) node.counter_base.name = counters_run_on ? 1 : 0;
    start_all(room);
    room.run(80 * kSecond);
    EXPECT_EQ(seam_of(room), Seam{});
    start_all(room);
    room.run(100 * kSecond);
    const Seam after = seam_of(room);
    EXPECT_EQ(after != Seam{}, !fed && !counters_run_on);
    // It outlasts the datum, and a device that reboots alone makes no other.
    const DeviceId member = room.nodes[5].keeper->datum()->charter.members.back().device;
    if (seed > 3) room.nodes[member].disk.clear();
    room.start(member, 0);
    room.run(100 * kSecond);
    EXPECT_EQ(seam_of(room), after);
  }
}

void start_in_a_hand_over(const MineRules& rules) {
  TestRoom room(8, 0, 3, rules);
  room.run(120 * kSecond);
  const Datum parent = *room.nodes[0].keeper->datum();
  std::vector<DeviceId> others;
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    if (!parent.charter.index_of({device, room.nodes[device].boot})) others.push_back(device);
  }
  const DeviceId stays = parent.charter.members[1].device;
  room.nodes[parent.charter.members[0].device].cut_off = true;
  for (int second = 0; room.nodes[stays].keeper->datum()->group == parent.group; room.run(kSecond))
    ASSERT_LT(++second, 60);
  const Charter heir = room.nodes[stays].keeper->datum()->charter;
  std::erase_if(others, [&](DeviceId device) { return heir.index_of({device, room.nodes[device].boot}); });
  room.start(others.at(0), 0);
  room.run(15 * kSecond);
  EXPECT_EQ(room.answer(others[0]).group, room.answer(stays).group) << "it has changed over early";
}

TEST(Restart, ADeviceThatStartsInAHandOverAnswersInItsNeighboursGroup) { start_in_a_hand_over({}); }

TEST(Restart, AndSoDoesOneOnSmallFrames) {
  MineRules rules;
  rules.ratings.max_frame_bytes = 116;
  start_in_a_hand_over(rules);
}

TEST(Restart, AnEraThatFollowsABlackoutAtOnceStartsOnTheCalendars) {
  for (const Nanos ran : {91 * kSecond, 105 * kSecond, 119 * kSecond}) {
    TestRoom room(6, 0, 3);
    start_all(room);
    room.run(ran);
    sign_an_era(room);
    start_all(room);
    const MeshTime first = first_time(room, 120 * kSecond).value();
    EXPECT_LT(std::abs(first.ns - TestRoom::kEpoch - room.now), kSecond) << ran;
  }
}

TEST(Restart, AnEraThatFollowsALongOutageIsNotFoundedOnTheTimeOfTheEraBeforeLast) {
  TestRoom room(6, 0, 3);
  const auto change_era = [&](Nanos dated_ahead) {
    sign_an_era(room, dated_ahead);
    for (DeviceId device = 0; device < room.nodes.size(); ++device) room.change_era(device);
  };
  ASSERT_TRUE(first_time(room, 40 * kSecond));
  room.run(5 * kSecond);
  change_era(3'600 * kSecond);
  const MeshTime given = first_time(room, 40 * kSecond).value();
  room.run(5 * kSecond);
  for (TestRoom::Node& node : room.nodes) node.cut_off = true;
  room.run(290 * kSecond);
  for (TestRoom::Node& node : room.nodes) node.cut_off = false;
  change_era(0);
  EXPECT_GT(first_time(room, 90 * kSecond), given);
}

TEST(Restart, ThreeThatKeptRunningThroughAnOutageBringTheTimeBackToFourThatRebooted) {
  TestRoom room(7, 0, 3);
  room.run(60 * kSecond);
  const MeshTime given = room.answer(0).time.value();
  for (TestRoom::Node& node : room.nodes) node.cut_off = true;
  room.run(70 * kSecond);
  for (TestRoom::Node& node : room.nodes) node.cut_off = false;
  for (DeviceId device = 3; device < room.nodes.size(); ++device) room.start(device, -3'600 * kSecond);
  ASSERT_GT(first_time(room, 200 * kSecond), given);
  EXPECT_TRUE(room.answer(5).interval.value().contains(given + (room.now - 60 * kSecond)));
}

TEST(Restart, AMemberWhoseNeighboursAllStartedJustAfterItDoesNotDropOutAMinuteLater) {
  TestRoom room(3, 0, 3);
  room.run(4 * kSecond);
  for (const DeviceId device : {1U, 2U}) room.start(device, 0);
  room.run(45 * kSecond);
  for (int step = 0; step < 900; ++step, room.run(100 * kMillisecond))
    ASSERT_LT(room.answer(0).interval.value_or(Interval<MeshTime>{{}, {kSecond}}).half_width(), kMillisecond)
        << step;
}

/// How much faster than the first device's counter its time runs, over the next 40 s.
double rate_ppm(TestRoom& room) {
  const Answer first = room.answer(0);
  room.run(40 * kSecond);
  const Answer last = room.answer(0);
  const auto span = static_cast<double>(last.counter - first.counter);
  return (static_cast<double>(last.time.value() - first.time.value()) / span - 1) * 1e6;
}

TEST(Restart, NoNumberOfRestartsMovesTheRate) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    // A young mine has no rate of its own yet, but that of crystals which are all alike.
    const bool young = seed % 2 == 0;
    TestRoom room(5, 0, seed, {.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm}});
    room.jitter = 300 * kMicrosecond;
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      room.nodes[device].clock = {.ppb = young ? 0 : device * 10e3L};
      room.nodes[device].counter_base.name = 1;
    }
    start_all(room);
    if (!young) room.run(150 * kSecond);
    const double before = young ? 0 : rate_ppm(room);
    for (int restart = 0; restart < 4; ++restart) {
      ASSERT_TRUE(first_time(room, 100 * kSecond, 0));
      room.run(2 * kSecond);
      start_all(room);
    }
    room.run(240 * kSecond);
    EXPECT_NEAR(rate_ppm(room), before, 2) << seed;
  }
}

TEST(Restart, ATimeThatABrokenCounterGaveIsNotWaitedFor) {
  TestRoom room(6, 0, 3);
  room.run(60 * kSecond);
  const Recall sound = decode_saved(room.nodes[5].disk, {}, {}).recall.value();
  DurableState durable({}, {0}, {});
  durable.restore(room.nodes[5].disk, {}, {});
  const MeshTime wild = sound.guess + 86'400 * kSecond;
  durable.remember({Counter{}, {wild, wild}, wild});
  durable.on_clock_fault({});
  room.nodes[5].disk = durable.poll({}).value();
  room.start(5, 0);
  EXPECT_TRUE(first_time(room, 30 * kSecond));
}

TEST(Restart, AFineFeedAndOneThatIsFarOutWithinItsErrorBringTheTimeBack) {
  TestRoom room(6, 2, 1);
  room.nodes[1].feed_ahead = 100 * kMillisecond;
  room.nodes[1].feed_caution = 150 * kMillisecond;
  room.run(150 * kSecond);
  const MeshTime given = room.answer(5).time.value();
  start_all(room, -3'600 * kSecond);
  EXPECT_GT(first_time(room, 200 * kSecond), given);
}

TEST(Restart, ACutAsTheFirstFeedsComeUpLeavesNoPledgesToTwoTimes) {
  constexpr DeviceId kHalf = 5;
  for (const std::uint64_t seed : {1U, 2U, 3U}) {
    TestRoom room(2 * kHalf, 2, seed);
    room.feeds = false;
    start_all(room, -4 * kSecond);
    room.run(45 * kSecond);
    room.feeds = true;
    room.tap = [&](DeviceId from, const Message& message) {
      for (DeviceId to = 0; to < room.nodes.size(); ++to) {
        if (to != from && to / kHalf == from / kHalf) room.inject(to, message);
      }
      return false;
    };
    room.run(25 * kSecond);
    room.tap = {};
    ASSERT_TRUE(first_time(room, 60 * kSecond)) << seed;
    EXPECT_LT(room.answer(5).interval.value().half_width(), 50 * kMillisecond) << seed;
  }
}

TEST(Restart, DISABLED_PledgesThatAreFarApartLeaveTheMineTight) {
  TestRoom room(6, 0, 3, {.calendar = CalendarKind::battery, .calendar_tick = kMicrosecond});
  start_all(room);
  room.run(60 * kSecond);
  for (DeviceId device = 0; device < room.nodes.size(); ++device)
    room.start(device, device % 2 * 10 * kSecond);
  room.run(330 * kSecond);
  EXPECT_LT(room.answer(5).interval.value().half_width(), 200 * kMicrosecond) << "it is as wide as the gap";
}

TEST(Restart, VotersWhosePledgesAreFarApartGrantALeaseThatCoversThemAll) {
  TestRoom room(6, 0, 3, {.calendar = CalendarKind::battery});
  start_all(room);
  room.run(60 * kSecond);
  const MeshTime given = room.answer(5).time.value();
  for (DeviceId device = 0; device < room.nodes.size(); ++device)
    room.start(device, device % 2 * 10 * kSecond);
  ASSERT_GT(first_time(room, 330 * kSecond), given);
  EXPECT_TRUE(room.answer(5).interval.value().contains(given + (room.now - 60 * kSecond)));
}

// The disks fail from any instant on, and the next era is dated too early to hide a time that none has saved.
TEST(Restart, NoFailedWritesAndNoBlackoutTurnTimeBack) {
  int compared = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    TestRoom room(6, 0, seed);
    start_all(room, 600 * kSecond);
    std::array<Nanos, 6> fails_at{};
    for (Nanos& at : fails_at) at = 15 * kSecond + room.random.below((seed % 3 == 0 ? 300 : 40) * kSecond);
    std::array<std::optional<MeshTime>, 6> given;
    for (const Nanos cut = 20 * kSecond + room.random.below(200 * kSecond); room.now < cut;
         room.run(kSecond)) {
      for (DeviceId device = 0; device < given.size(); ++device) {
        room.nodes[device].read_only = room.now > fails_at[device];
        given[device] = std::max(given[device], room.answer(device).time);
      }
    }
    for (TestRoom::Node& node : room.nodes) node.read_only = false;
    sign_an_era(room);
    start_all(room);
    const auto device = static_cast<DeviceId>(seed % given.size());
    EXPECT_GT(first_time(room, 150 * kSecond, device), given[device]) << seed;
    compared += given[device] ? 1 : 0;
  }
  EXPECT_GT(compared, 9);
}

TEST(Restart, ATimeThatWasAssuredAsEveryDiskFailedIsNotGivenAgain) {
  for (const Nanos fails_at : {100 * kSecond, 119 * kSecond, 121 * kSecond}) {
    TestRoom room(6, 2, 1);
    set_feeds(room, 90 * kSecond);
    room.run(fails_at);
    Nanos assured = 0;
    for (const Forecast& forecast : room.nodes[5].keeper->report(room.counter(5)).forecast)
      assured = forecast.half_width ? forecast.after : assured;
    ASSERT_EQ(assured, 30 * kSecond);
    for (TestRoom::Node& node : room.nodes) node.read_only = true;
    room.run(assured);
    const MeshTime given = room.answer(5).time.value();
    for (TestRoom::Node& node : room.nodes) node.read_only = false;
    set_feeds(room, 0);
    start_all(room);
    EXPECT_GT(first_time(room, 200 * kSecond), given) << fails_at;
  }
}

void make_clocks_steady(TestRoom& room) {
  for (DeviceId device = 0; device < room.nodes.size(); ++device)
    room.nodes[device].clock = {.ppb = device * 5e3L};
  start_all(room);
}

TEST(Restart, ALongBlackoutLeavesNoMarginButADiskThatMayBeOldDoes) {
  for (const bool ran_on : {false, true}) {
    const MineRules rules{.calendar = CalendarKind::battery};
    Voter voter(rules);
    Random random(1);
    const TestGroup group(1, rules, {}, random);
    const TestClock own;
    constexpr Nanos kNow = 200 * kSecond;
    constexpr Nanos kOff = 3'600 * kSecond;
    const MeshTime time{std::llround(group.time(kNow))};
    const Interval<MeshTime> then = Interval<MeshTime>{time - kOff, time - kOff}.widened(100 * kMillisecond);
    voter.forget({kNow}, Undertaking{.at = Counter{kNow - kOff},
                                     .bounds = then,
                                     .over_by = then.latest + Undertaking::kLasts});
    const Mark mark =
        ran_on ? Mark{{kNow}, {time - kMillisecond, time + kMillisecond}} : Mark{{kNow - kOff}, then};
    const Offer offer =
        voter.consider(group.footing(own, kNow), lease_end(group, kNow), {.mark = mark}, true, {kNow});
    ASSERT_EQ(offer.obstacle, Obstacle::none);
    EXPECT_EQ(offer.settled(), !ran_on);
  }
}

// The first undertakings of an era have no end. The calendars part by no more than their rating.
TEST(Restart, TimeComesBackFromALongBlackoutThatBeganInTheFirstLease) {
  constexpr Nanos kOff = 7 * 86'400 * kSecond;
  int endless = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TestRoom room(6, 0, seed, {.calendar = CalendarKind::battery});
    start_all(room);
    const MeshTime given = first_time(room, 100 * kSecond).value();
    const Nanos cut_at = room.now;
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      const auto saved = decode_saved(room.nodes[device].disk, {}, room.roster->era().id(), {}).undertaking;
      endless += saved && !saved->over_by ? 1 : 0;
      room.start(device, kOff + drift(kOff, device * 20 * kPpm) - drift(kOff, 50 * kPpm));
    }
    ASSERT_GT(first_time(room, 150 * kSecond), given) << seed;
    const Interval<MeshTime> interval = room.answer(5).interval.value();
    EXPECT_TRUE(interval.widened(drift(kOff, kTimelinePpb)).contains(given + kOff + (room.now - cut_at)));
    room.run(60 * kSecond);
    for (DeviceId device = 0; device < room.nodes.size(); ++device)
      EXPECT_TRUE(room.answer(device).interval.value().overlaps(room.answer(5).interval.value())) << seed;
  }
  EXPECT_GT(endless, 20);
}

TEST(Restart, VotersThatCannotSaveStopAtTheEndOfTheirUndertakingsAndGoOnOnceTheyCan) {
  TestRoom room(7, 0, 3);
  make_clocks_steady(room);
  room.run(100 * kSecond);
  for (DeviceId device = 3; device < room.nodes.size(); ++device) room.nodes[device].read_only = true;
  room.run(Undertaking::kLasts - kRecallGap);
  EXPECT_EQ(room.answer(0).status, Status::synchronized);
  room.run(150 * kSecond);
  EXPECT_EQ(room.answer(0).status, Status::holdover);
  for (TestRoom::Node& node : room.nodes) node.read_only = false;
  room.run(45 * kSecond);
  EXPECT_LT(room.answer(0).interval.value().half_width(), 200 * kMicrosecond);
}

// To the mine, both feeds leap ahead. One alone may only be wrong.
TEST(Restart, FeedsThatShowAPauseOfAllStopTheAnswersAndBringTheTimeBack) {
  for (const bool both : {true, false}) {
    TestRoom room(6, 2, 1);
    room.run(100 * kSecond);
    room.nodes[0].feed_ahead = 10 * kSecond;
    room.nodes[1].feed_ahead = both ? 10 * kSecond : 0;
    room.run(3 * kSecond);
    for (int second = 0; second < 150; ++second, room.run(kSecond)) {
      const auto interval = room.answer(5).interval;
      ASSERT_TRUE(interval ? interval->widened(kMillisecond)
                                 .contains({TestRoom::kEpoch + room.now + room.nodes[1].feed_ahead})
                           : both)
          << second;
    }
    EXPECT_EQ(room.answer(5).anchored, both);
  }
}

// The devices read just what they do in the last test, but nothing was paused.
TEST(Restart, DISABLED_TwoFeedsThatLeapTogetherMoveNoInterval) {
  TestRoom room(6, 2, 1);
  room.run(100 * kSecond);
  set_feeds(room, 10 * kSecond);
  for (Nanos passed = 0; passed < 150 * kSecond; passed += kSecond, room.run(kSecond)) {
    const auto interval = room.answer(5).interval;
    ASSERT_TRUE(
        !interval ||
        interval->widened(kMillisecond + drift(passed, kTimelinePpb)).contains({TestRoom::kEpoch + room.now}))
        << "the time line has leapt with the feeds";
  }
}

TEST(Restart, SoTheyDoInATunnelWhereFewHearTheAnchors) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    TestRoom room(static_cast<DeviceId>(4 + 3 * seed), 2, seed);
    room.tap = [&](DeviceId from, const Message& message) {
      for (DeviceId to = 0; to < room.nodes.size(); ++to) {
        if (to != from && to + 3 >= from && to <= from + 3) room.inject(to, message);
      }
      return false;
    };
    room.run(120 * kSecond);
    set_feeds(room, 10 * kSecond);
    room.run(270 * kSecond);
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      const Answer answer = room.answer(device);
      ASSERT_TRUE(answer.anchored) << seed << " " << device << " " << static_cast<int>(answer.reason);
      EXPECT_TRUE(answer.interval.value().contains({TestRoom::kEpoch + room.now + 10 * kSecond}));
    }
  }
}

TEST(Restart, APairSharesAGroupAgainAfterOneOfThemRestarts) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    TestRoom room(7, 0, seed);
    room.jitter = 50 * kMicrosecond;
    room.run(50 * kSecond);
    room.nodes[0].side = room.nodes[1].side = 1;
    room.run(100 * kSecond + room.random.below(20 * kSecond));
    room.start(1, 0);
    room.run(100 * kSecond);
    int parted = 0;
    for (int second = 0; second < 100; ++second, room.run(kSecond))
      parted += room.answer(0).group_interval && room.answer(0).group == room.answer(1).group ? 0 : 1;
    EXPECT_EQ(parted, 0) << seed;
  }
}

// On rough links, members come to know each other's rates at different times, and so answer invitations late.
TEST(Restart, NoMemberWaitsInAGroupThatTheOthersNeverJoined) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    TestRoom room(4, 0, seed);
    room.reach = 2;
    room.jitter = 3 * kMillisecond;
    std::array<int, 4> alone_for_s{};
    for (int second = 0; second < 120; ++second, room.run(kSecond)) {
      for (DeviceId device = 0; device < alone_for_s.size(); ++device) {
        const Datum* datum = room.nodes[device].keeper->datum();
        const auto follows = [&](const TestRoom::Node& node) {
          return node.keeper->datum() != nullptr && node.keeper->datum()->group == datum->group;
        };
        const bool waits = datum != nullptr && room.answer(device).reason == Reason::no_quorum;
        alone_for_s[device] =
            waits && std::ranges::count_if(room.nodes, follows) == 1 ? alone_for_s[device] + 1 : 0;
        EXPECT_NE(alone_for_s[device], 10) << "seed " << seed;
      }
    }
    for (DeviceId device = 0; device < alone_for_s.size(); ++device)
      EXPECT_EQ(room.answer(device).status, Status::synchronized) << "seed " << seed;
  }
}

void reboot_in_good_order(TestRoom& room, std::span<const DeviceId> devices) {
  for (const DeviceId device : devices) room.nodes[device].keeper->begin_stop(room.counter(device));
  const auto stops = [&](DeviceId device) {
    TestRoom::Node& node = room.nodes[device];
    return node.paused = node.paused || node.keeper->may_stop(room.counter(device));
  };
  while (std::ranges::count_if(devices, stops) < std::ssize(devices)) room.run(kSecond);
  for (const DeviceId device : devices) {
    room.nodes[device].paused = false;
    room.start(device, 0);
  }
}

TEST(Restart, TwoRebootsInASpellOfLateFramesLeaveNoMarginAndNoOtherRate) {
  const MineRules rules{.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100}};
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    TestRoom room(5, 0, seed, rules);
    room.jitter = 3 * kMillisecond;
    for (TestRoom::Node& node : room.nodes) node.clock = {};
    start_all(room);
    ASSERT_TRUE(first_time(room, 120 * kSecond, 3));
    room.run(room.random.below(40 * kSecond));
    room.late = 100 * kMillisecond;
    room.run(20 * kSecond);
    reboot_in_good_order(room, std::array{0U, 1U});
    room.run(100 * kSecond);
    room.late = 0;
    room.run(200 * kSecond);
    const Answer answer = room.answer(3);
    EXPECT_LT(answer.interval.value().half_width(), 20 * kMillisecond) << "seed " << seed;
    room.run(40 * kSecond);
    EXPECT_LT(std::abs(room.answer(3).time.value() - answer.time.value() - 40 * kSecond),
              drift(40 * kSecond, 15 * kPpm))
        << "seed " << seed;
  }
}

TEST(Restart, DISABLED_NorDoRebootsOfAllVotersButOne) {
  const MineRules rules{.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100}};
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    TestRoom room(5, 0, seed, rules);
    start_all(room);
    ASSERT_TRUE(first_time(room, 120 * kSecond, 3));
    room.late = 100 * kMillisecond;
    for (const DeviceId first : {0U, 2U}) {
      room.run(40 * kSecond);
      reboot_in_good_order(room, std::array{first, first + 1});
    }
    room.late = 0;
    room.run(240 * kSecond);
    ASSERT_LT(room.answer(4).interval.value().half_width(), 20 * kMillisecond) << "the margin stays";
  }
}

TEST(Restart, ThreeDisksThatWorkKeepARoomInTimeAndTwoASmallOne) {
  for (const auto& [size, working] : {std::pair(9U, 3U), {5U, 2U}}) {
    TestRoom room(size, 0, 3);
    room.run(100 * kSecond);
    for (DeviceId device = working; device < size; ++device) room.nodes[device].read_only = true;
    for (int second = 0; second < 100; ++second, room.run(kSecond))
      ASSERT_TRUE(room.answer(4).time) << size << " " << second;
  }
}

TEST(Restart, ARosterThatWasNotSavedBringsNoEarlierEraBack) {
  TestRoom room(6, 0, 3);
  for (TestRoom::Node& node : room.nodes) node.counter_base.name = 1;
  start_all(room);
  ASSERT_TRUE(first_time(room, 60 * kSecond));
  const RosterPtr saved = room.roster;
  sign_an_era(room, 3'600 * kSecond);
  for (DeviceId device = 0; device < room.nodes.size(); ++device) room.change_era(device);
  const MeshTime given = first_time(room, 60 * kSecond).value();
  room.run(10 * kSecond);
  const RosterPtr lost = std::exchange(room.roster, saved);
  start_all(room);
  EXPECT_FALSE(first_time(room, 100 * kSecond));
  EXPECT_TRUE(room.nodes[5].keeper->report(room.counter(5)).roster_lost);
  room.roster = lost;
  for (DeviceId device = 0; device < room.nodes.size(); ++device) room.change_era(device);
  EXPECT_GT(first_time(room, 150 * kSecond), given + 100 * kSecond);
}

/// As 0.3 would have saved it, by a calendar that had been set.
Bytes in_version_2(const Recall& recall) {
  Writer old;
  for (const unsigned field : {2U, 3U, 0U, 2U, 1U}) old.varint(field);
  for (const Nanos field : {TestRoom::kEpoch + 45 * kSecond, recall.guess.ns}) old.zigzag(field);
  write_interval(old, recall.bounds, recall.guess);
  old.zigzag(recall.ppb);
  return old.take();
}

void upgrade_all(TestRoom& room) {
  for (TestRoom::Node& node : room.nodes) {
    node.disk = in_version_2(decode_saved(node.disk, {}, {}).recall.value());
  }
  start_all(room);
}

/// An earlier release saved its recall only at multiples of ten minutes.
void stop_an_earlier_release(TestRoom& room) {
  room.run(100 * kSecond);
  for (TestRoom::Node& node : room.nodes) {
    Saved saved = decode_saved(node.disk, {}, {});
    if (saved.undertaking) saved.undertaking->over_by.reset();
    const MeshTime then{saved.recall.value().guess.ns / (600 * kSecond) * (600 * kSecond)};
    node.disk = encode_saved({.history = true,
                              .recall = Recall{{}, {then, then}, then, 0, saved.recall.value().past_truth},
                              .undertaking = saved.undertaking},
                             std::nullopt);
    // Version 2 lacks only the era's name, the byte with its flag, and the clocks.
    node.disk.front() = 2;
    node.disk.erase(node.disk.begin() + 5, node.disk.begin() + 22);
    node.disk.erase(node.disk.begin() + 2);
    node.disk[1] &= 0x7FU;
  }
}

TEST(Restart, FeedsThatAreMendedDuringAnUpgradeTurnNoTimeBack) {
  TestRoom room(6, 2, 1);
  for (TestRoom::Node& node : room.nodes) node.clock = {};
  room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = 490 * kSecond;
  start_all(room);
  stop_an_earlier_release(room);
  const MeshTime given = room.answer(5).time.value();
  room.nodes[0].feed_ahead = room.nodes[1].feed_ahead = 390 * kSecond;
  start_all(room);
  ASSERT_FALSE(first_time(room, 70 * kSecond));
  const Nanos wait = room.nodes[5].keeper->report(room.counter(5)).reason_lasts.value();
  EXPECT_GT(first_time(room, wait + 5 * kSecond), given);
}

TEST(Restart, AnEraThatFollowsAnUpgradeAtOnceWaitsForTheCalendars) {
  constexpr Nanos kAhead = 300 * kSecond;
  TestRoom room(6, 0, 3);
  for (TestRoom::Node& node : room.nodes) node.clock = {};
  start_all(room, kAhead);
  stop_an_earlier_release(room);
  sign_an_era(room, kAhead);
  for (int start = 0; start < 2; ++start, room.run(20 * kSecond)) start_all(room, kAhead);
  EXPECT_GT(room.nodes[5].keeper->report(room.counter(5)).reason_lasts, 180 * kSecond);
  const MeshTime first = first_time(room, 260 * kSecond).value();
  EXPECT_LT(std::abs(first.ns - TestRoom::kEpoch - kAhead - room.now), kSecond);
}

TEST(Restart, DISABLED_AnUpgradeFromVersion3KeepsTheTime) {
  TestRoom room(6, 0, 3);
  room.run(100 * kSecond);
  upgrade_all(room);
  EXPECT_TRUE(first_time(room, 120 * kSecond)) << "the time does not come back";
}

}  // namespace
}  // namespace meshtime
