#include "device/timekeeper/timekeeper.h"

#include <gtest/gtest.h>

#include "device/links/links.h"
#include "device/timekeeper/durable_state.h"
#include "device/timekeeper/test_room.h"
#include "device/wire/line_change.h"
#include "device/wire/news.h"
#include "device/wire/votes.h"

namespace meshtime {
namespace {

void expect_true_together(const std::vector<Answer>& answers, Nanos truth) {
  const bool anchored =
      std::any_of(answers.begin(), answers.end(), [](const Answer& a) { return a.anchored; });
  for (const Answer& one : answers) {
    EXPECT_TRUE(!one.true_interval || one.true_interval->contains({truth}));
    EXPECT_TRUE(!anchored || !one.interval || one.interval->contains({truth}));
    for (const Answer& other : answers) {
      EXPECT_TRUE(!one.interval || !other.interval || one.interval->overlaps(*other.interval));
      if (!one.group_interval || !other.group_interval || one.group != other.group) continue;
      EXPECT_TRUE(one.group_interval->overlaps(*other.group_interval));
    }
  }
}

Answer derived(const TestRoom& room, DeviceId device, const Answer& answer) {
  std::vector<PartPtr> parts;
  for (const SharedBytes& part : room.nodes[device].keeper->evidence(answer.counter))
    parts.push_back(open_part(*part, *room.roster));
  Answer again = derive_answer(parts, {device, answer.boot, answer.counter, answer.time}, *room.roster);
  again.reason = answer.reason;
  return again;
}

/// Asks every device, and reads outlooks as old as a paused daemon would leave them.
class Asker {
 public:
  explicit Asker(TestRoom& room) : room_(room), outlooks_(room.nodes.size()), last_(room.nodes.size()) {}

  void run(Nanos span) {
    for (const Nanos end = room_.now + span; room_.now < end && !testing::Test::HasFailure();) {
      room_.run(1 + room_.random.below(100 * kMillisecond));
      SCOPED_TRACE(room_.now);
      std::vector<Answer> answers;
      for (DeviceId device = 0; device < room_.nodes.size(); ++device) ask(device, answers);
      expect_true_together(answers, TestRoom::kEpoch + room_.now);
    }
  }

 private:
  void ask(DeviceId device, std::vector<Answer>& answers) {
    const Timekeeper& keeper = *room_.nodes[device].keeper;
    const Answer answer = room_.answer(device);
    EXPECT_GE(answer.time.value_or(last_[device]), last_[device]);
    last_[device] = answer.time.value_or(last_[device]);
    if (room_.random.below(30) == 0 || outlooks_[device].boot != answer.boot)
      outlooks_[device] = keeper.outlook(answer.counter);
    const auto fresh = keeper.outlook(answer.counter).at(answer.counter).true_interval;
    EXPECT_TRUE(!fresh || (answer.true_interval && fresh->hull(*answer.true_interval) == *fresh));
    answers.insert(answers.end(), {answer, outlooks_[device].at(answer.counter)});
    if (room_.random.below(100) != 0) return;
    const Answer past =
        keeper.answer(answer.counter - (room_.random.below(100 * kSecond) >> room_.random.below(12)));
    EXPECT_EQ(derived(room_, device, answer), answer);
    EXPECT_EQ(derived(room_, device, past), past);
  }

  TestRoom& room_;
  std::vector<Outlook> outlooks_;
  std::vector<MeshTime> last_;
};

void expect_all_synchronized(const TestRoom& room) {
  for (DeviceId device = 0; device < room.nodes.size(); ++device)
    EXPECT_EQ(room.answer(device).status, Status::synchronized) << device << " at " << room.now;
}

TEST(Timekeeper, OnExtremeClocksAnswersOutlooksAndEvidenceHoldThroughACutAndALostFeed) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    TestRoom room(6, 3, seed);
    Asker asker(room);
    asker.run(95 * kSecond);
    expect_all_synchronized(room);
    EXPECT_TRUE(room.answer(5).anchored);
    room.nodes[5].cut_off = true;
    asker.run(20 * kSecond);
    room.feeds = false;
    asker.run(60 * kSecond);
    room.nodes[5].cut_off = false;
    asker.run(30 * kSecond);
    expect_all_synchronized(room);
    EXPECT_TRUE(room.accusations.empty());
  }
}

TEST(Timekeeper, APastReadingKeepsItsAnswerFromAColdStartAndAfterAMinuteAlone) {
  TestRoom room(6, 3, 4);
  std::vector<Answer> given;
  for (const Nanos seconds : {60, 110}) {
    for (const Nanos end = room.now + seconds * kSecond; room.now < end;) {
      room.run(20 * kMillisecond + 1);
      if (const Answer answer = room.answer(5); answer.interval) given.push_back(answer);
    }
    ASSERT_GT(given.size(), 1000U);
    for (const Answer& answer : given) ASSERT_EQ(room.nodes[5].keeper->answer(answer.counter), answer);
    given.clear();
    room.nodes[5].cut_off = true;
  }
  EXPECT_EQ(room.answer(5).status, Status::unsynchronized);
}

TEST(Timekeeper, AMemberThatIsToldToStopHandsOverFirstAndAnyOtherStopsAtOnce) {
  TestRoom room(6, 0, 4);
  Asker asker(room);
  asker.run(120 * kSecond);
  const auto datum = [&] { return room.nodes[0].keeper->report(room.counter(0)).datum; };
  const auto may_stop = [&](DeviceId device) {
    return room.nodes[device].keeper->may_stop(room.counter(device));
  };
  const DeviceId member = datum().at(0);
  EXPECT_FALSE(may_stop(member));
  room.nodes[member].keeper->begin_stop(room.counter(member));
  Nanos took = 0;
  for (; !may_stop(member); took += kSecond) {
    asker.run(kSecond);
    expect_all_synchronized(room);
  }
  EXPECT_GT(took, 20 * kSecond);
  EXPECT_LT(took, kLongestStop);
  const std::vector<DeviceId> heir = datum();
  EXPECT_EQ(heir.size(), 4U);
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    room.nodes[device].keeper->begin_stop(room.counter(device));
    EXPECT_EQ(may_stop(device), std::ranges::count(heir, device) == 0) << device;
  }
  EXPECT_EQ(std::ranges::count(heir, member), 0);
}

TEST(Timekeeper, TimeNeverRunsBackwardAcrossARestartWithAnEmptyOrDamagedDiskAndAWrongCalendar) {
  TestRoom room(6, 0, 3);
  Asker asker(room);
  asker.run(60 * kSecond);
  for (const Bytes& disk : {Bytes{}, Bytes{9, 9}}) {
    expect_all_synchronized(room);
    room.nodes[2].disk = disk;
    room.start(2, disk.empty() ? -86'400 * kSecond : 86'400 * kSecond);
    asker.run(40 * kSecond);
  }
  expect_all_synchronized(room);
}

// Otherwise a liar could leave a line behind for when it counts as sound, and another has its turn.
TEST(Timekeeper, ALineThatWasToldTooEarlyIsNotBelievedForHavingWaitedThroughAPause) {
  TestRoom room(6, 0, 3);
  room.run(100 * kSecond);
  const Datum datum = *room.nodes[0].keeper->datum();
  const DeviceId liar = datum.charter.members[0].device;
  DeviceId paused = 0;
  while (datum.charter.index_of({paused, room.nodes[paused].boot})) ++paused;

  Line early = datum.lines[0].value();
  early.knee = {(room.answer(liar).time.value().ns / kSecond + 40) * kSecond};
  early.unanchored_until = early.knee;
  std::optional<Message> told;
  room.nodes[liar].keeper->links().set_editor([&](Beacon& beacon) {
    Telling telling{LinesOf::chartered, datum.charter, {encode_line(early, {}, datum.charter.born)}};
    beacon.payload = encode(News{decode_news(beacon.payload).value().position, {telling}});
    room.tap = [&](DeviceId from, const Message& message) {
      if (from == liar && message.kind == MessageKind::beacon) told = message;
      return false;
    };
  });
  while (!told) room.run(100 * kMicrosecond);

  Timekeeper& keeper = *room.nodes[paused].keeper;
  const Arrival arrival{room.counter(paused) + Ratings{}.floor(told->body.size()), told->body.size()};
  keeper.on_message(MessageKind::beacon, told->body, arrival, arrival.counter + 35 * kSecond);
  ASSERT_EQ(keeper.links().neighbourhood().find(liar)->body, told->body);
  EXPECT_LT(keeper.datum()->lines[0].value().knee, early.knee);
}

// A pledge takes the place of the last one to its group, so the end of that one would be forgotten.
TEST(Timekeeper, AVoterThatRestartsWhileAMemberAilsGrantsNoShorterLeaseThanItDid) {
  TestRoom room(7, 0, 3);
  room.run(100 * kSecond);
  const Datum datum = *room.nodes[0].keeper->datum();
  DeviceId voter = 0;
  while (datum.charter.index_of({voter, room.nodes[voter].boot})) ++voter;
  const auto voters = room.roster->voters();
  std::vector<MeshTime> ends;
  room.tap = [&](DeviceId from, const Message& message) {
    const auto batch = message.kind == MessageKind::votes ? decode_votes(message.body, datum) : std::nullopt;
    for (const Vote& vote : batch.value_or(VoteBatch{}).votes) {
      if (from == voter && voters[vote.seat] == voter && vote.grant) ends.push_back(vote.grant->until);
    }
    return true;
  };
  room.run(kSegment / 4);
  for (ends.clear(); ends.empty();) room.run(10 * kMillisecond);

  const DeviceId member = datum.charter.members[0].device;
  room.nodes[member].keeper->begin_stop(room.counter(member));
  room.start(voter, 0);
  room.run(kSegment / 2);
  ASSERT_GE(ends.size(), 2U);
  EXPECT_TRUE(std::ranges::is_sorted(ends));
}

TEST(Timekeeper, ACounterThatStepsBackInAPauseIsFoundOutWhileItsGroupLivesOn) {
  TestRoom room(6, 0, 3);
  room.run(70 * kSecond);
  TestRoom::Node& node = room.nodes[5];
  node.paused = true;
  room.run(45 * kSecond);
  node.clock.at_pivot -= 28 * kSecond;
  node.paused = false;
  room.run(5 * kSecond);
  EXPECT_EQ(room.answer(5).reason, Reason::own_clock_fault);
  Asker(room).run(60 * kSecond);
  expect_all_synchronized(room);
}

// Its group is lost meanwhile, so no ruler that it knows shows the step either.
TEST(Timekeeper, ACounterThatStepsBackInAPauseIsFoundOutAsSoonAsNeighboursAreHeard) {
  TestRoom room(7, 0, 3);
  room.run(70 * kSecond);
  const std::vector<Member> members = room.nodes[0].keeper->datum()->charter.members;
  const DeviceId broken = members[0].device;
  for (const bool paused : {true, false}) {
    for (const Member& member : std::span(members).first(3)) room.nodes[member.device].paused = paused;
    if (!paused) room.nodes[broken].clock.at_pivot -= 28 * kSecond;
    room.run((paused ? 45 : 5) * kSecond);
  }
  EXPECT_EQ(room.answer(broken).reason, Reason::own_clock_fault);
  Asker(room).run(90 * kSecond);
  expect_all_synchronized(room);
}

// Until it hears a neighbour it is in the very state that it was in before, so it is the one fault there.
TEST(Timekeeper, ADeviceWhoseCounterStoodStillMisleadsNobodyAndIsRightOnceItHearsItsNeighbours) {
  TestRoom room(6, 0, 3);
  room.run(70 * kSecond);
  room.nodes[5].paused = true;
  room.run(100 * kSecond);
  room.nodes[5].clock.at_pivot -= 100 * kSecond;
  room.nodes[5].paused = false;
  for (int step = 0; step < 1'000; ++step, room.run(100 * kMillisecond)) {
    const Interval<MeshTime> sound = room.answer(0).interval.value();
    for (DeviceId device = 1; device < 5; ++device)
      ASSERT_TRUE(room.answer(device).interval.value().overlaps(sound)) << step;
    const auto woken = room.answer(5).interval;
    ASSERT_TRUE(step < 30 || !woken || woken->overlaps(sound)) << step;
  }
  EXPECT_TRUE(room.answer(5).interval);
}

TEST(Timekeeper, TheLastClaimsOfALiarThatIsCutOffSecondNoOtherARoundLater) {
  TestRoom room(7, 0, 3);
  room.jitter = 100 * kMicrosecond;
  room.run(100 * kSecond);
  const DeviceId member = room.nodes[0].keeper->datum()->charter.members[0].device;
  std::vector<DeviceId> others;
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    if (!room.nodes[0].keeper->datum()->charter.index_of({device, room.nodes[device].boot}))
      others.push_back(device);
  }
  // It claims that every ruler is a millisecond further on, and that its news is the freshest.
  const auto lie = [&](DeviceId liar) {
    room.nodes[liar].keeper->links().set_editor([](Beacon& beacon) {
      if (!beacon.claim.followed) return;
      for (auto& ruler : beacon.claim.followed->rulers) {
        if (ruler)
          *ruler = {{ruler->bounds.latest + kMillisecond, ruler->bounds.latest + kMillisecond},
                    ruler->origin + 200};
      }
    });
  };
  lie(others[0]);
  room.run(600 * kMillisecond);
  room.nodes[others[0]].cut_off = true;
  room.run(kSecond);
  lie(others[1]);
  for (int step = 0; step < 100; ++step, room.run(100 * kMillisecond)) {
    const auto interval = room.answer(others[2]).interval;
    const auto members = room.answer(member).interval;
    ASSERT_TRUE(interval && members && interval->overlaps(*members)) << step;
  }
}

TEST(Timekeeper, ADatumOfThreeStaysTightOnCrystalsAtBothEndsOfTheWidestRating) {
  TestRoom room(3, 0, 1, {.ratings = {.offset_ppb = 200 * kPpm}});
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    room.nodes[device].clock = {.ppb = device == 0 ? 150e3L : -150e3L};
    room.start(device, 0);
  }
  room.run(200 * kSecond);
  EXPECT_LT(room.answer(1).group_interval.value().half_width(), 200 * kMicrosecond)
      << "a line cannot keep up";
}

/// The widest that a mine of three is, `later` after one of them has rebooted.
Nanos half_width_after_a_reboot(std::int64_t frame_bytes, Nanos later) {
  Nanos widest = 0;
  for (const Nanos ran : {83 * kSecond, 90 * kSecond, 97 * kSecond}) {
    TestRoom room(3, 0, 1, {.ratings = {.offset_ppb = 200 * kPpm, .max_frame_bytes = frame_bytes}});
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      room.nodes[device].clock = {.ppb = device * 120e3L - 120e3L};
      room.start(device, 0);
    }
    room.run(ran);
    room.start(0, 0);
    room.run(later);
    widest = std::max(widest, room.answer(1).interval.value().half_width());
  }
  return widest;
}

TEST(Timekeeper, TheSuccessorOfADatumOfThreeIsSoonTightAtTheWidestRating) {
  EXPECT_LT(half_width_after_a_reboot(1'200, 90 * kSecond), 200 * kMicrosecond);
}

TEST(Timekeeper, TheSuccessorOfADatumOfThreeIsTightWithinTwoMinutesOnSmallFrames) {
  EXPECT_LT(half_width_after_a_reboot(116, 120 * kSecond), 200 * kMicrosecond)
      << "its margin is still closing";
}

TEST(Timekeeper, AFineFeedAndARoughOneAnchorTheMine) {
  TestRoom room(6, 2, 1);
  room.nodes[1].feed_error = 12 * kMillisecond;
  Asker(room).run(150 * kSecond);
  EXPECT_TRUE(room.answer(5).anchored);
}

TEST(Timekeeper, TimeOutlastsARestartOfEveryDeviceOnlyIfEnoughCountersRanOn) {
  for (const DeviceId rebooted : {0U, 3U, 5U}) {
    TestRoom room(7, 0, 3);
    Asker asker(room);
    for (const bool again : {false, true}) {
      for (DeviceId device = 0; device < room.nodes.size(); ++device) {
        if (!again || device < rebooted) ++room.nodes[device].counter_base.name;
        room.start(device, again ? -3'600 * kSecond : 0);
      }
      asker.run(120 * kSecond);
      EXPECT_EQ(room.answer(0).status == Status::synchronized, rebooted <= 3 || !again) << rebooted;
    }
  }
}

TEST(Timekeeper, ALoneSurvivorInAGroupOnAnotherTimeGoesOnSavingTheTimeThatItGives) {
  TestRoom room(6, 0, 3);
  for (DeviceId device = 0; device < room.nodes.size(); ++device) room.start(device, 500 * kSecond);
  room.run(72 * kSecond);
  for (DeviceId device = 1; device < room.nodes.size(); ++device) room.start(device, 0);
  room.run(32 * kSecond);
  const MeshTime given = room.answer(0).time.value();
  DurableState next({}, {1}, {});
  next.restore(room.nodes[0].disk, {.number = 1}, {});
  EXPECT_GE(next.known().ceiling, given + kLongestWrite) << "it has saved since the last multiple of the gap";
}

TEST(Timekeeper, AnOutlookKeepsEveryForecastAndGivesNoTimeThatTheDeviceWithholds) {
  for (const DeviceId anchors : {0U, 3U}) {
    TestRoom room(6, anchors, 5);
    room.run(130 * kSecond);
    room.nodes[5].cut_off = true;
    const Timekeeper& keeper = *room.nodes[5].keeper;
    std::vector<std::pair<Counter, Nanos>> assured;
    for (int step = 0; step < 600; ++step, room.run(100 * kMillisecond)) {
      const Counter now = room.counter(5);
      for (const Forecast& forecast : keeper.report(now).forecast) {
        if (forecast.half_width) assured.emplace_back(now + forecast.after, *forecast.half_width);
      }
      const Outlook outlook = keeper.outlook(now);
      const auto interval = outlook.at(now).interval;
      for (const auto& [until, most] : assured)
        ASSERT_TRUE(now > until || (interval && interval->half_width() <= most)) << step;
      for (Counter later = now; later < now + 4 * kSecond; later = later + 50 * kMillisecond)
        ASSERT_TRUE(!outlook.at(later).time || keeper.answer(later).time) << step;
    }
    EXPECT_GT(assured.size(), 1'000U);
    EXPECT_FALSE(room.answer(5).time);
  }
}

TEST(Timekeeper, AnOutlookKeepsEveryForecastWhileTwoMembersFailInTurn) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    TestRoom room(8, 0, seed, {.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm}});
    room.jitter = 20 * kMicrosecond;
    room.run(100 * kSecond + room.random.below(kSegment));
    const Charter charter = room.nodes[0].keeper->datum()->charter;
    std::vector<std::vector<std::pair<Counter, Nanos>>> assured(room.nodes.size());
    for (std::size_t step = 0; step < 120; ++step, room.run(250 * kMillisecond)) {
      if (step == 0 || step == 24) room.nodes[charter.members[step / 24].device].paused = true;
      for (DeviceId device = 0; device < room.nodes.size(); ++device) {
        if (charter.index_of({device, room.nodes[device].boot})) continue;
        const Timekeeper& keeper = *room.nodes[device].keeper;
        const Counter now = room.counter(device);
        for (const Forecast& forecast : keeper.report(now).forecast) {
          if (forecast.half_width) assured[device].emplace_back(now + forecast.after, *forecast.half_width);
        }
        const Counter read = now + 500 * kMillisecond;
        const Nanos shown = keeper.outlook(now).at(read).interval.value().half_width();
        for (const auto& [until, most] : assured[device])
          ASSERT_TRUE(read > until || shown <= most)
              << seed << " " << step << ": " << shown << " for " << most;
      }
    }
  }
}

TEST(Timekeeper, FeedsThatArePolledSlowlyAndOutOfStepAnchorTheMineSteadily) {
  for (const Nanos gap_s : {4, 16, 32}) {
    TestRoom room(6, 2, 1);
    room.feed_gap_s = gap_s;
    Asker asker(room);
    asker.run(250 * kSecond);
    for (int second = 0; second < 60; ++second, asker.run(kSecond))
      ASSERT_TRUE(room.answer(5).anchored) << gap_s << " " << second;
    EXPECT_FALSE(room.nodes[0].keeper->report(room.counter(0)).lone_feed);
  }
}

TEST(Timekeeper, TheTimeOfDeadFeedsIsToldToADeviceThatStartsButNotToOrphans) {
  TestRoom room(9, 3, 1);
  room.run(70 * kSecond);
  room.feeds = false;
  room.run(170 * kSecond);
  const std::vector<DeviceId> datum = room.nodes[0].keeper->report(room.counter(0)).datum;
  int told = 0;
  for (auto& node : room.nodes)
    node.keeper->links().set_editor([&](const Beacon& beacon) { told += beacon.claim.truth ? 1 : 0; });
  const GroupId lost = room.answer(0).group;
  DeviceId survivor = 0;
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    room.nodes[device].paused = device == datum.at(0) || device == datum.at(1);
    if (!room.nodes[device].paused) survivor = device;
  }
  room.run(30 * kSecond);
  EXPECT_NE(room.answer(survivor).group, lost);
  EXPECT_EQ(told, 0);
  room.nodes[survivor].disk.clear();
  room.start(survivor, 0);
  room.run(20 * kSecond);
  EXPECT_LT(room.answer(survivor).true_interval.value().width(), kSecond / 10);
}

TEST(Timekeeper, AnAnchorSaysThatNoOtherFeedSecondsItsOwn) {
  TestRoom room(6, 1, 1);
  room.run(70 * kSecond);
  EXPECT_TRUE(room.nodes[0].keeper->report(room.counter(0)).lone_feed);
  EXPECT_FALSE(room.nodes[1].keeper->report(room.counter(1)).lone_feed);
}

TEST(Timekeeper, AnOutlookIsNoTighterThanTheDeviceAsBoundsOnTrueTimeAge) {
  TestRoom room(6, 3, 5);
  room.run(130 * kSecond);
  room.feeds = false;
  const Timekeeper& keeper = *room.nodes[5].keeper;
  for (int step = 0; step < 350; ++step, room.run(200 * kMillisecond)) {
    const Outlook outlook = keeper.outlook(room.counter(5));
    ASSERT_GE(outlook.refuse_after, outlook.horizon) << step;
    for (Nanos after = 0; after <= outlook.refuse_after; after += 50 * kMillisecond) {
      const Answer shown = outlook.at(outlook.base + after);
      const Answer given = keeper.answer(shown.counter);
      ASSERT_TRUE(shown.true_interval.value().holds(given.true_interval.value())) << step << " " << after;
      ASSERT_TRUE(shown.interval.value().holds(given.interval.value())) << step << " " << after;
    }
  }
}

TEST(Timekeeper, AVoterThatCannotSaveIsNotCountedAsSpare) {
  TestRoom room(7, 0, 3);
  room.nodes[6].read_only = true;
  room.run(150 * kSecond);
  expect_all_synchronized(room);
  EXPECT_EQ(room.nodes[0].keeper->report(room.counter(0)).support, 6U);
}

TEST(Timekeeper, DISABLED_VotersThatCannotSaveVoteForAnHeir) {
  TestRoom room(7, 0, 3);
  room.run(100 * kSecond);
  const DeviceId member = room.nodes[0].keeper->datum()->charter.members[0].device;
  for (DeviceId device = 4; device < room.nodes.size(); ++device) room.nodes[device].read_only = true;
  room.nodes[member].cut_off = true;
  room.run(15 * kSecond);
  room.nodes[member].cut_off = false;
  room.run(150 * kSecond);
  EXPECT_EQ(room.answer(0).reason, Reason::none) << "the voting has stopped";
}

TEST(Timekeeper, MeshTimeRunsWithCrystalsThatAreAllAlike) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    TestRoom room(12, 0, seed, {.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm}});
    room.jitter = 300 * kMicrosecond;
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      room.nodes[device].clock = {};
      room.start(device, 0);
    }
    room.run(150 * kSecond);
    const Answer first = room.answer(0);
    room.run(100 * kSecond);
    const Answer last = room.answer(0);
    const Nanos gained = (last.time.value() - first.time.value()) - (last.counter - first.counter);
    EXPECT_LE(std::abs(gained), 100 * kMicrosecond) << "over 1 ppm from every crystal, on seed " << seed;
  }
}

TEST(Timekeeper, AFeedTooRoughToAnchorStillBoundsTrueTimeBesideAFineOne) {
  TestRoom room(6, 2, 1);
  room.nodes[1].feed_caution = 500 * kMillisecond;
  Asker(room).run(150 * kSecond);
  EXPECT_TRUE(room.answer(5).true_interval);
}

TEST(Timekeeper, ACalendarsTickDoesNotWidenARestartThatTheCounterRanThrough) {
  TestRoom room(6, 0, 3, {.calendar = CalendarKind::battery});
  for (int start = 0; start < 2; ++start) {
    for (DeviceId device = 0; device < room.nodes.size(); ++device) {
      room.nodes[device].counter_base.name = 1;
      room.start(device, 0);
    }
    room.run(100 * kSecond);
  }
  EXPECT_LT(room.answer(0).interval.value().half_width(), 100 * kMillisecond)
      << "as wide as the calendar's tick";
}

TEST(Timekeeper, ADeviceThatWindsUpWithNoTimeWarnsOfTheTimeOnItsDisk) {
  TestRoom room(6, 0, 3);
  room.run(60 * kSecond);
  const MeshTime given = room.answer(0).time.value();
  for (DeviceId device = 0; device < room.nodes.size(); ++device) room.start(device, -3'600 * kSecond);
  room.run(30 * kSecond);
  ASSERT_FALSE(room.answer(0).time);
  std::optional<EarlierEra> told;
  room.nodes[0].keeper->links().set_editor(
      [&](Beacon& beacon) { told = decode_news(beacon.payload).value().position.earlier_era; });
  room.nodes[0].keeper->wind_up(room.counter(0));
  room.run(2 * kSecond);
  ASSERT_TRUE(told);
  EXPECT_GE(told->reached_s * kSecond, given.ns);
  EXPECT_FALSE(told->runs_on);
}

TEST(Timekeeper, AFeedThatIsFarOutWithinItsErrorBoundsTrueTimeBesideAFineOne) {
  TestRoom room(6, 2, 1);
  room.nodes[1].feed_error = 50 * kMillisecond;
  Asker(room).run(150 * kSecond);
  for (DeviceId device = 0; device < room.nodes.size(); ++device) {
    const Answer answer = room.answer(device);
    ASSERT_TRUE(answer.true_interval) << "two sound feeds give no true time";
    EXPECT_LT(answer.true_interval->half_width(), 70 * kMillisecond);
    EXPECT_LT(answer.interval.value().half_width(), kMillisecond) << "the middle of the two steers the mine";
  }
}

TEST(Timekeeper, AWrongFeedOfTwoStaysFlaggedUntilItIsMended) {
  for (const DeviceId devices : {3U, 4U, 6U}) {
    for (const Nanos ahead : {kSecond, -kSecond}) {
      TestRoom room(devices, 2, 1);
      const auto flagged = [&](DeviceId by) {
        return std::ranges::count(room.nodes[by].keeper->neighbours(room.counter(by)), Verdict::bad_feed,
                                  &NeighbourReport::verdict) == 1;
      };
      room.run(100 * kSecond);
      room.nodes[1].feed_ahead = ahead;
      room.run(10 * kSecond);
      for (int second = 0; second < 200; ++second, room.run(kSecond))
        ASSERT_TRUE(flagged(2)) << devices << " " << ahead << " " << second;
      room.nodes[1].feed_ahead = 0;
      room.run(80 * kSecond);
      EXPECT_FALSE(flagged(2));
      EXPECT_LT(room.answer(2).true_interval.value().half_width(), kMillisecond);
      for (const Accusation& accusation : room.accusations) EXPECT_EQ(accusation.accused, 1U);
    }
  }
}

TEST(Timekeeper, APastReadingKeepsItsAnswerThroughAStorm) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    TestRoom room(7, seed % 2 == 0 ? 2 : 0, seed);
    room.jitter = 200 * kMicrosecond;
    room.run(80 * kSecond);
    const Timekeeper& keeper = *room.nodes[6].keeper;
    std::deque<Answer> given;
    for (int step = 0; step < 400; ++step, room.run(room.random.below(kSecond))) {
      const auto other = static_cast<DeviceId>(room.random.below(6));
      const auto fault = room.random.below(60);
      if (fault == 0) room.start(other, 0);
      if (fault == 1) room.nodes[room.random.next() % 7].cut_off = true;
      if (fault == 2) room.feeds = !room.feeds;
      if (fault >= 3 && fault < 6)
        std::ranges::for_each(room.nodes, [](auto& node) { node.cut_off = false; });
      if (fault >= 55) (void)keeper.report(room.counter(6));
      given.push_back(room.answer(6));
      while (room.counter(6) - given.front().counter > 110 * kSecond) given.pop_front();
      const Answer& first = given[room.random.next() % given.size()];
      const Answer again = keeper.answer(first.counter);
      if (!first.interval || !again.interval) continue;
      ASSERT_EQ(again.interval->width(), first.interval->width())
          << seed << " " << step << " " << room.counter(6) - first.counter;
    }
  }
}

}  // namespace
}  // namespace meshtime
