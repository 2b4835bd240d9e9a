#include "device/timekeeper/durable_state.h"

#include "device/groups/lease/test_lease.h"

namespace meshtime {
namespace {

using Security = DurableState::Security;

constexpr Nanos kCalendarEpoch = 1'800'000'000 * kSecond;

/// A voter with its disk, across restarts. Its calendar is kept by its oscillator.
struct Machine {
  Machine(std::uint64_t seed, const MineRules& mine)
      : random(seed), rules(mine), own(some_clock(rules.ratings, random)), calendar(own) {
    start(0);
  }

  /// `behind` is how far the calendar's reading is.
  void start(Nanos behind, const Era& era = {}) {
    own.at_pivot -= own.at(now);
    durable = DurableState(rules, era.id(), {kCalendarEpoch + calendar.reading(now) - behind});
    durable.restore(disk, era, counter());
    voter = Voter(rules);
    voter.forget(counter(), durable.on_disk().undertaking);
    writing.reset();
  }

  [[nodiscard]] Counter counter() const { return {own.reading(now)}; }

  void begin_write() {
    if (auto bytes = durable.poll(counter())) writing = std::move(bytes);
  }
  /// A write may reach the disk and still be reported as failed.
  void end_write(bool reaches, bool confirmed) {
    if (!writing) return;
    if (reaches) disk = *writing;
    writing.reset();
    durable.on_saved(reaches && confirmed, counter());
  }
  void save() {
    begin_write();
    end_write(true, true);
  }

  /// Absent if the voter refuses. A grant is checked against all before.
  std::optional<Security> vote(const TestGroup& group) {
    const Offer offer = voter.consider(group.footing(own, now), lease_end(group, now), {},
                                       durable.known().history, counter());
    if (offer.obstacle != Obstacle::none) return std::nullopt;
    const Security security = durable.secure(offer, nullptr, false);
    if (security != Security::secured) return security;
    voter.pledge(offer);
    const TestLease lease{&group, static_cast<Exact>(now), offer.grant};
    for (const TestLease& earlier : granted) EXPECT_TRUE(joined(earlier, lease));
    granted.push_back(lease);
    return security;
  }
  void save_and_vote(const TestGroup& group) {
    vote(group);
    save();
    EXPECT_EQ(vote(group), Security::secured);
  }

  Random random;
  MineRules rules;
  Nanos now = 150 * kSecond;
  TestClock own;
  TestClock calendar;
  Bytes disk;
  std::optional<Bytes> writing;
  DurableState durable{rules, {0}, {}};
  Voter voter{rules};
  std::vector<TestLease> granted;
};

MineRules on_battery(Nanos tick) { return {.calendar = CalendarKind::battery, .calendar_tick = tick}; }

TEST(DurableState, NoRestartFullDiskOrLostWriteMakesAVoterBreakAPledge) {
  std::size_t grants = 0;
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Machine machine(seed, seed % 4 == 0 ? MineRules{} : on_battery(kSecond >> seed % 16));
    Random& random = machine.random;
    const std::vector<TestGroup> groups = rival_groups(machine.rules, random);
    const TestGroup* group = groups.data();
    bool full = false;
    for (; machine.now < 450 * kSecond; machine.now += random.below(8 * kSecond)) {
      if (random.below(8) == 0) group = &groups[random.next() % groups.size()];
      if (random.below(10) == 0) full = !full;
      machine.vote(*group);
      machine.begin_write();
      if (random.below(4) != 0) machine.end_write(!full || random.below(8) == 0, !full);
      if (random.below(12) != 0) continue;
      machine.end_write(!full && random.below(2) == 0, false);
      machine.start(random.below(2) * (machine.rules.calendar_tick - 1));
    }
    grants += machine.granted.size();
  }
  EXPECT_GT(grants, 10'000U);
}

TEST(DurableState, AFirstVoteWaitsForTheDiskAndLaterOnesSurviveItsFillingUp) {
  Machine machine(1, {});
  const TestGroup group(1, {}, {.notice_ppb = 5 * kPpm}, machine.random);
  const TestGroup other(2, {}, {}, machine.random);
  EXPECT_EQ(machine.vote(group), Security::saving);
  machine.begin_write();
  EXPECT_EQ(machine.vote(group), Security::saving);
  machine.end_write(false, false);
  EXPECT_EQ(machine.vote(group), Security::cannot_save);
  machine.now += 10 * kSecond;
  machine.save();
  for (; machine.now < 280 * kSecond; machine.now += 20 * kSecond) {
    EXPECT_EQ(machine.vote(group), Security::secured);
    machine.durable.want_lead(3);
    machine.begin_write();
    machine.end_write(false, false);
  }
  EXPECT_EQ(machine.vote(other), Security::cannot_save);
}

TEST(DurableState, AnUndertakingSecuresNoOfferOnLooserTermsThanItStates) {
  for (int change = 0; change < 4; ++change) {
    Machine machine(1, {});
    const TestGroup group(1, {}, {}, machine.random);
    Offer offer = machine.voter.consider(group.footing(machine.own, machine.now),
                                         lease_end(group, machine.now), {}, false, machine.counter());
    offer.pledge.unanchored = true;
    machine.durable.secure(offer, nullptr, false);
    machine.save();
    if (change == 1) offer.grant.exact_from = offer.grant.until;
    if (change == 2) offer.pledge.unanchored = false;
    if (change == 3) offer.grant.unanchored = false;
    EXPECT_EQ(machine.durable.secure(offer, nullptr, false) == Security::secured, change == 0) << change;
  }
}

TEST(DurableState, ACalendarsTickHidesNoGapBetweenTwoGroups) {
  for (const Nanos ahead : {-kSecond, kSecond}) {
    Machine machine(1, on_battery(kSecond));
    const TestGroup first(1, machine.rules, {}, machine.random);
    const TestGroup second(2, machine.rules, {.ahead = TestCourse{}.ahead + ahead}, machine.random);
    machine.start(ahead > 0 ? kSecond - 1 : 0);
    machine.save_and_vote(first);
    machine.start(ahead > 0 ? 0 : kSecond - 1);
    machine.save_and_vote(second);
  }
}

// The doubt that a calendar adds to an undertaking is no part of what was undertaken.
TEST(DurableState, AfterARestartAFullDiskSecuresNoVoteBeyondWhatItHolds) {
  Machine machine(1, on_battery(kSecond));
  TestGroup group(1, machine.rules, {.notice_ppb = 5 * kPpm}, machine.random);
  machine.save_and_vote(group);
  machine.granted.clear();
  for (auto& lines : group.lines) {
    for (Line& line : lines) line.counter -= 40 * kMillisecond;
  }
  machine.now += 200 * kSecond;
  machine.start(0);
  EXPECT_NE(machine.vote(group), Security::secured);
}

TEST(DurableState, AWriteThatFailedMayStillBeWhatARestartReads) {
  Machine machine(1, on_battery(kMicrosecond));
  const TestGroup first(1, machine.rules, {.notice_ppb = 5 * kPpm}, machine.random);
  const TestGroup second(2, machine.rules, {.ahead = TestCourse{}.ahead + kMillisecond}, machine.random);
  machine.save_and_vote(first);
  machine.now += 100 * kSecond;
  machine.vote(second);
  machine.begin_write();
  machine.end_write(true, false);
  machine.vote(first);
  machine.start(0);
  machine.save_and_vote(second);
}

TEST(DurableState, AnInstantOutlivesARestartOnlyOnASoundCalendarWithABattery) {
  for (const CalendarKind kind : {CalendarKind::none, CalendarKind::saved, CalendarKind::battery}) {
    for (const Nanos behind : {Nanos{0}, 3'600 * kSecond}) {
      Machine machine(1, {.calendar = kind});
      machine.durable.remember({machine.counter()});
      machine.save_and_vote(TestGroup(1, machine.rules, {}, machine.random));
      machine.now += 10 * kSecond;
      machine.start(behind);
      const auto instants = [&] {
        const Saved& saved = machine.durable.on_disk();
        return std::pair(saved.recall && saved.recall->at, saved.undertaking && saved.undertaking->at);
      };
      const bool kept = kind == CalendarKind::battery && behind == 0;
      EXPECT_EQ(instants(), std::pair(kept, kept));
      machine.durable.on_clock_fault(machine.counter());
      EXPECT_EQ(instants(), std::pair(false, false));
    }
  }
}

TEST(DurableState, ANewEraKeepsOnlyACeilingAboveEveryTimeGiven) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Machine machine(seed, {.calendar = static_cast<CalendarKind>(seed % 3)});
    machine.own = machine.calendar = {.ppb = -50e3L};
    machine.now = 0;
    machine.start(0);
    const Nanos ahead = 86'400 * kSecond;
    const auto time = [&] { return MeshTime{kCalendarEpoch + ahead + std::llround(machine.now * 1.0004L)}; };
    for (Nanos left = 1 + machine.random.below(3'000); left > 0; --left) {
      machine.now += kSecond;
      const auto past_truth = time().ns - kCalendarEpoch - machine.now;
      machine.durable.remember({machine.counter(),
                                {time(), time()},
                                time(),
                                450 * kPpm,
                                seed % 2 == 0 ? std::optional(past_truth) : std::nullopt});
      machine.durable.note_history();
      machine.save();
    }
    const MeshTime last_given = time() + kUsualLeadSeconds * kSecond;
    for (const std::uint32_t era : {1U, 2U}) {
      machine.now += kMillisecond;
      machine.start(kSecond - 1, {era, {kCalendarEpoch + machine.now}});
      const Saved& saved = machine.durable.known();
      ASSERT_GE(saved.ceiling, last_given) << seed;
      ASSERT_FALSE(saved.history || saved.recall || saved.undertaking);
      if (seed % 5 != 0) machine.save();
    }
  }
}

TEST(DurableState, AnUpgradeBoundsTheLastTimeGivenByTheCalendarUnlessThatWasReset) {
  constexpr MeshTime kRecalled{kCalendarEpoch + 5 * kSecond};
  Writer old;
  old.byte(1);
  old.varint(3);  // It has a history and a recall.
  old.natural(kUsualLeadSeconds);
  old.zigzag(kCalendarEpoch);
  old.zigzag(kRecalled.ns);
  old.zigzag(0);
  MineRules rules;
  rules.calendar = CalendarKind::none;
  const auto leap = [&](Nanos calendar_zero) {
    DurableState upgraded(rules, {0}, {calendar_zero});
    upgraded.restore(old.view(), {}, {});
    EXPECT_TRUE(upgraded.beyond_feeds());
    DurableState next(rules, {1}, {calendar_zero + 900 * kSecond});
    next.restore(upgraded.poll({}).value_or(Bytes{}), {.number = 1}, {});
    return next.known().ceiling.value_or(MeshTime{}) - kRecalled;
  };
  EXPECT_GT(leap(kCalendarEpoch + 100 * kSecond), 100 * kSecond);
  EXPECT_LT(leap(kCalendarEpoch + 100 * kSecond), 110 * kSecond);
  EXPECT_GT(leap(0), 1200 * kSecond);
}

TEST(DurableState, ACalendarThatIsResetByDecadesDoesNotLowerTheCeilingOfANewEra) {
  constexpr MeshTime kRecalled{kCalendarEpoch};
  const Bytes disk =
      encode_saved({.history = true, .recall = Recall{Counter{}, {kRecalled, kRecalled}, kRecalled}},
                   CalendarTime{kCalendarEpoch});
  DurableState durable({}, {1}, {0});
  durable.restore(disk, {.number = 1}, {});
  EXPECT_GT(durable.known().ceiling, kRecalled + 600 * kSecond)
      << "a recall with an instant is kept that long";
}

constexpr MeshTime kGiven{kCalendarEpoch + 100 * kSecond};

Recall recall_at(Counter at) { return {at, {kGiven, kGiven}, kGiven, 0, 0}; }

/// The instant of the recall on that disk, in a start whose calendar is rated.
std::optional<Counter> instant_in(ByteView disk, CalendarTime zero, const HostClocks& clocks = {}) {
  DurableState next(on_battery(kSecond), {0}, zero, clocks);
  next.restore(disk, {}, {});
  return next.known().recall.value().at;
}

TEST(DurableState, TheDateOfAnEraLowersNoCeiling) {
  DurableState next({}, {1}, {kCalendarEpoch});
  next.restore(encode_saved({.history = true, .recall = recall_at({})}, {}), {1, {kCalendarEpoch}}, {});
  EXPECT_GT(next.known().ceiling, MeshTime{kCalendarEpoch + 600 * kSecond});
}

TEST(DurableState, ACalendarThatWasSetBeforeItWasRatedCountsOnlyAsItHasRunSince) {
  DurableState durable({}, {0}, {kCalendarEpoch + 45 * kSecond});
  durable.restore({}, {}, {});
  durable.on_calendar({kCalendarEpoch}, {10 * kSecond});
  durable.remember(recall_at({100 * kSecond}));
  const CalendarTime later{kCalendarEpoch + 200 * kSecond};
  EXPECT_FALSE(instant_in(durable.poll({100 * kSecond}).value(), later));
  durable.on_saved(true, {100 * kSecond});

  durable.on_rules(on_battery(kSecond));
  EXPECT_FALSE(durable.recalled());
  EXPECT_EQ(instant_in(durable.poll({110 * kSecond}).value(), later), Counter{-100 * kSecond});
}

TEST(DurableState, AnInstantCountsOnlyOnTheCalendarThatItWasSavedAgainst) {
  const Bytes disk =
      encode_saved({.recall = recall_at({})}, CalendarTime{kCalendarEpoch}, {{7, 5 * kSecond}});
  const CalendarTime later{kCalendarEpoch + 60 * kSecond};
  EXPECT_EQ(instant_in(disk, later, {{7, 45 * kSecond}}), Counter{-20 * kSecond});
  EXPECT_FALSE(instant_in(disk, later, {{8, 5 * kSecond}}));
}

struct Chips : CalendarWitness {
  [[nodiscard]] Bytes note() const override { return {1, 2, 3}; }
  [[nodiscard]] std::uint32_t edition() const override { return 0; }
  CalendarVerdict judge(std::uint64_t name, ByteView saved) override {
    EXPECT_EQ(std::pair(name, to_hex(saved)), std::pair(std::uint64_t{7}, to_hex(note())));
    return verdict;
  }
  CalendarVerdict verdict;
};

TEST(DurableState, OrOnOneThatTheHostHasTiedToThatAndDoesNotDoubt) {
  Chips chips;
  const Bytes disk = encode_saved({.recall = recall_at({})}, CalendarTime{kCalendarEpoch},
                                  {{.name = 7, .shift = 5 * kSecond, .witness = &chips}});
  const CalendarTime later{kCalendarEpoch + 60 * kSecond};
  EXPECT_FALSE(instant_in(disk, later, {{.name = 7, .witness = &chips}}));
  chips.verdict.ahead = {45 * kSecond, 45 * kSecond};
  EXPECT_EQ(instant_in(disk, later, {{.name = 8, .witness = &chips}}), Counter{-20 * kSecond});
}

TEST(DurableState, WhereCounterAndCalendarPartWhatIsCarriedHoldsBoth) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const MineRules rules = on_battery(kSecond);
    DurableState durable(rules, {}, {kCalendarEpoch});
    durable.restore({}, {}, {});
    durable.remember(recall_at({}));
    const std::int64_t ppb = random.below(2 * rules.ratings.offset_ppb) - rules.ratings.offset_ppb;
    const Nanos step = trial % 3 == 0 ? 0 : random.below(50 * kSecond) - 25 * kSecond;
    Counter now;
    Nanos gained = 0;
    for (int round = 0; round < 100; ++round) {
      now = now + (step == 0 ? 3'600 : 1) * kSecond;
      gained = scale_down(now.ns, ppb, kSecond) + (round > 50 ? step : 0);
      const auto found = durable.on_calendar({kCalendarEpoch + gained}, now);
      ASSERT_TRUE(step != 0 || found == DurableState::Step::kept) << "rated drift is no parting";
    }
    const Interval<MeshTime> bounds = durable.carried().value().cone(now, rules.ratings);
    ASSERT_TRUE(bounds.contains(kGiven + now.ns) && bounds.contains(kGiven + now.ns + gained)) << trial;
  }
}

TEST(DurableState, AStartWithNoChipLeavesTheInstantsOnTheDiskAndOneThatFindsItResetDoesNot) {
  const Bytes disk = encode_saved({.recall = recall_at({})}, CalendarTime{kCalendarEpoch}, {{7}});
  for (const bool has_chip : {false, true}) {
    DurableState durable(on_battery(kSecond), {}, {kCalendarEpoch - 3 * kSecond}, {{has_chip ? 7U : 8U}});
    durable.restore(disk, {}, {});
    EXPECT_FALSE(durable.carried());
    EXPECT_EQ(instant_in(durable.poll({}).value_or(disk), {kCalendarEpoch + 60 * kSecond}, {{7}}).has_value(),
              !has_chip);
  }
}

TEST(DurableState, ACalendarThatIsSetByAnyAmountBeforeABlackoutMovesNoBound) {
  Random random(1);
  int kept = 0;
  for (int trial = 0; trial < 2'000; ++trial) {
    // Half of the hosts find the edge of each second. The others see a change only as they read across one.
    const bool fine = trial % 2 == 0;
    const HostClocks clocks;
    const auto lag = fine ? std::optional(50 * kMillisecond) : std::nullopt;
    Nanos zero = kCalendarEpoch + random.below(kSecond);
    const auto read = [&](Nanos at) {
      return CalendarTime{zero + at - (fine ? random.below(50 * kMillisecond) : (zero + at) % kSecond)};
    };
    DurableState durable(on_battery(kSecond), {}, read(0), clocks);
    durable.restore({}, {}, {});
    durable.remember(recall_at({}));
    Bytes disk;
    for (Nanos at = 0; at < 28 * kSecond; at += 618 * kMillisecond) {
      const CalendarTime reading = read(at) - at;
      durable.time_edge(reading, lag, {at});
      durable.on_calendar(reading, {at});
      disk = durable.poll({at}).value_or(disk);
      durable.on_saved(true, {at});
      if (at == 0) zero += random.below(3 * kSecond) - 3 * kSecond / 2;
    }
    const Nanos back = 30 * kSecond + random.below(kSecond);
    DurableState next(on_battery(kSecond), {}, read(back), clocks);
    next.restore(disk, {}, {});
    const auto mark = next.carried();
    kept += mark ? 1 : 0;
    ASSERT_TRUE(!mark ||
                mark->cone(Counter{}, {}).widened(fine ? 0 : 60 * kMillisecond).contains(kGiven + back))
        << trial;
  }
  EXPECT_GT(kept, 800);
}

TEST(DurableState, ACounterThatNobodySeesCarriesTheRecallOnlyWhileItKeepsToTheCalendar) {
  DurableState durable({}, {0}, {kCalendarEpoch});
  durable.restore({}, {}, {});
  durable.remember(recall_at({}));
  durable.on_calendar({kCalendarEpoch + kSecond}, {100 * kSecond});
  EXPECT_TRUE(durable.carried().value().bounds.contains(kGiven + 2 * kSecond));
  EXPECT_FALSE(durable.recalled());
  durable.on_calendar({kCalendarEpoch + 2 * kSecond}, {101 * kSecond});
  EXPECT_FALSE(durable.carried());
}

// A group founded on disks that had lost it could be half a second from voters that had not.
TEST(DurableState, RatingAChipAnewKeepsTheEdgeThatTheHostHasFound) {
  const HostClocks clocks{.calendar = {.name = 1, .tick = kSecond}};
  DurableState durable(on_battery(100 * kMillisecond), {0}, {kCalendarEpoch}, clocks);
  durable.restore({}, {}, {});
  durable.time_edge({kCalendarEpoch}, 10 * kMillisecond, {kSecond});
  durable.remember(recall_at({kSecond}));
  durable.on_rules(on_battery(kSecond));
  const Saved saved = decode_saved(durable.poll({kSecond}).value(), {kCalendarEpoch}, {}, clocks);
  EXPECT_LT(saved.calendar_lag.value(), 50 * kMillisecond);
}

TEST(DurableState, AChipThatIsCoarserThanItsRatingCountsFromWhenItIsRatedAnew) {
  const HostClocks clocks{.calendar = {.name = 1, .tick = kSecond}};
  DurableState durable(on_battery(100 * kMillisecond), {0}, {kCalendarEpoch}, clocks);
  durable.restore({}, {}, {});
  for (int round = 0; round < 5; ++round)
    EXPECT_EQ(durable.on_calendar({kCalendarEpoch - 900 * kMillisecond}, {round * kSecond}),
              DurableState::Step::kept);
  durable.remember(recall_at({100 * kSecond}));
  const CalendarTime later{kCalendarEpoch + 200 * kSecond};
  EXPECT_FALSE(instant_in(durable.poll({100 * kSecond}).value(), later, clocks));
  durable.on_saved(true, {100 * kSecond});
  durable.on_rules(on_battery(kSecond));
  EXPECT_TRUE(instant_in(durable.poll({110 * kSecond}).value(), later, clocks));
}

}  // namespace
}  // namespace meshtime
