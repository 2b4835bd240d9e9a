// Plants each broken promise, and its nearest innocent twin.
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "lab/check/test_mine.h"

namespace meshtime::check::test {
namespace {

using Kinds = std::vector<std::string_view>;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

Kinds broken(const Outcome& run) {
  Kinds kinds;
  const Violations found = check_promises(Index(run));
  for (const auto& [breach, tally] : found.by_kind()) kinds.push_back(breach.name);
  return kinds;
}

TEST(Promises, HoldInACalmRun) {
  for (const Nanos stagger : {Nanos{0}, 37 * kMillisecond}) {
    Outcome run = calm_run(200, stagger);
    add_stamp(run, 3, 41.5);
    EXPECT_THAT(broken(run), IsEmpty());
  }
}

TEST(Promise1, IntervalsMayTouchButNotMiss) {
  Outcome run = calm_run();
  place(answer(run, 50, 9), 200 * kMicrosecond);
  EXPECT_THAT(broken(run), IsEmpty());
  place(answer(run, 50, 9), 200 * kMicrosecond + 1);
  EXPECT_THAT(broken(run), ElementsAre("group_overlap", "overlap"));
  const Violations found = check_promises(Index(run));
  const Violation& first = found.by_kind().at(kOverlap).first.at(0);
  EXPECT_EQ(first.device, 9);
  EXPECT_EQ(first.true_ns, at(50));
}

TEST(Promise1, BindsPartsThatAreCutApartButNotOtherGroups) {
  Outcome run = calm_run();
  Observation& seen = answer(run, 50, 4);
  place(seen, 300 * kMicrosecond);
  seen.component = 1;
  seen.answer.group = 2;
  EXPECT_THAT(broken(run), ElementsAre("overlap"));
}

TEST(Promise1, IsCheckedWhenNoTwoRowsShareAnInstant) {
  Outcome run = calm_run(200, kMillisecond);
  place(answer(run, 50, 4), 210 * kMicrosecond);
  EXPECT_THAT(broken(run), ElementsAre("group_time_line", "time_line"));
}

TEST(Promise1, TheWholeMineMayNotOutrun500Ppm) {
  for (const Nanos ppm : {499, -499, 510, -510}) {
    Outcome run = calm_run();
    during(run, 0, 200, [&](Observation& seen) {
      place(seen, (seen.true_ns - kStart) / 1'000'000 * ppm);
      seen.answer.boot = static_cast<BootId>(seen.true_ns);  // Keeps the checks on single clocks quiet.
    });
    EXPECT_EQ(broken(run).size(), std::abs(ppm) > 500 ? 2 : 0) << ppm;
  }
}

TEST(Promise1, CoversStamps) {
  Outcome run = calm_run();
  place(add_stamp(run, 2, 50.1).seen, 260 * kMicrosecond);
  EXPECT_THAT(broken(run), Contains("time_line"));
}

TEST(Promise1, OnePassAgreesWithComparingEveryPair) {
  EXPECT_TRUE(rc::check([] {
    Outcome run = calm_run(0);
    for (Device device = 0; device < kDevices; ++device) {
      Observation seen = sound(device, kStart + *rc::gen::inRange<Nanos>(0, 40'000));
      place(seen, *rc::gen::inRange<Nanos>(0, 25), *rc::gen::inRange<Nanos>(2, 12));
      run.answers.push_back({0, seen});
    }
    bool fits = true;
    for (const auto& [round_a, a] : run.answers) {
      for (const auto& [round_b, b] : run.answers) {
        const Nanos gap =
            (a.answer.interval->earliest.ns - a.true_ns) - (b.answer.interval->latest.ns - b.true_ns);
        fits = fits && gap * 2'000 <= std::abs(a.true_ns - b.true_ns);
      }
    }
    RC_TAG(fits);
    RC_ASSERT(broken(run).empty() == fits);
  }));
}

TEST(Promise2, OneAnchoredDeviceBindsAll) {
  Outcome run = calm_run();
  place(answer(run, 50, 4), 150 * kMicrosecond);
  EXPECT_THAT(broken(run), IsEmpty());
  answer(run, 50, 8).answer.anchored = true;
  EXPECT_THAT(broken(run), ElementsAre("anchored"));
}

TEST(Promise2, BindsAStampBetweenAnchoredRounds) {
  Outcome run = calm_run();
  place(add_stamp(run, 2, 51).seen, 150 * kMicrosecond);
  answer(run, 50, 8).answer.anchored = true;
  EXPECT_THAT(broken(run), IsEmpty());
  answer(run, 52, 8).answer.anchored = true;
  EXPECT_THAT(broken(run), ElementsAre("anchored"));
}

TEST(Promise2, TrueBoundsHoldEvenWhenUnsynchronized) {
  Outcome run = calm_run();
  Observation& seen = answer(run, 50, 4);
  silence(seen);
  seen.answer.true_interval = {{at(50)}, {at(51)}};
  EXPECT_THAT(broken(run), IsEmpty());
  seen.answer.true_interval = {{at(50) + 1}, {at(51)}};
  EXPECT_THAT(broken(run), ElementsAre("true_bounds"));
}

TEST(Promise3, TimeMayJumpForwardAcrossARestartButNeverBack) {
  for (const Nanos jump : {5 * kSecond, -5 * kSecond}) {
    Outcome run = calm_run();
    during(run, 50, 200, [&](Observation& seen) {
      if (seen.device != 4) return;
      place(seen, jump, 10 * kSecond);
      seen.answer.boot = 8;
    });
    EXPECT_EQ(broken(run), jump > 0 ? Kinds{} : Kinds{"backward"});
  }
}

TEST(Promise3, AStepIsCaughtEvenBehindASilence) {
  Outcome run = calm_run();
  silence(answer(run, 48, 4));
  during(run, 50, 200, [](Observation& seen) {
    if (seen.device == 4) place(seen, 2'001 * kMicrosecond, kSecond);
  });
  EXPECT_THAT(broken(run), ElementsAre("rate_counter", "rate_true"));
}

TEST(Promise3, RateIsAlsoHeldAgainstTheCounter) {
  Outcome run = calm_run();
  answer(run, 198, 4).answer.counter.ns += 1'002 * kMicrosecond;
  EXPECT_THAT(broken(run), ElementsAre("rate_counter"));
}

TEST(Promise3, EveryChangeOfRateCounts) {
  Outcome run = calm_run();
  run.rates.add({at(1), 4, 500'000, -500'000});
  EXPECT_THAT(broken(run), IsEmpty());
  run.rates.add({at(2), 4, 460'000, 500'001});
  run.rates.add({at(3), 4, 0, 0});
  EXPECT_THAT(broken(run), ElementsAre("rate_true"));
}

TEST(Promise3, TimeIsInsideItsInterval) {
  Outcome run = calm_run();
  answer(run, 50, 4).answer.time = MeshTime{at(50) + 100 * kMicrosecond + 1};
  EXPECT_THAT(broken(run), ElementsAre("time_outside"));
}

/// Device 2 issues a stamp at 51 s with devices 1 and 3 in range, and is destroyed with it at 400 s.
Outcome lost_stamp(std::uint32_t copies) {
  Outcome run = calm_run(500);
  StampRow& stamp = add_stamp(run, 2, 51);
  stamp.recovered = false;
  stamp.copies = copies;
  run.losses = {{stamp.id, {1, 3}}};
  if (copies == 3) run.losses.back().holders = {1, 3};
  run.events = {{"kill", at(400), std::nullopt, {2}, "kept"}};
  return run;
}

TEST(Promise4, TheLabDecidesWhoWasInReach) {
  Outcome run = lost_stamp(1);
  EXPECT_THAT(broken(run), ElementsAre("lost_record"));
  run.events.push_back({"disk_full", at(40), at(60), {3}});
  EXPECT_THAT(broken(run), IsEmpty());
  run.events.front().to_ns = at(410);
  EXPECT_THAT(broken(run), ElementsAre("lost_record")) << "its own disk survived";
}

TEST(Promise4, ARecordMayGoWithItsHoldersOnlyIfItHadThemAndTheyGoTogether) {
  for (const auto& [copies, second, allowed] :
       {std::tuple{3U, 399, true}, {1U, 399, false}, {3U, 100, false}}) {
    Outcome run = lost_stamp(copies);
    run.events.push_back({"kill", at(second), std::nullopt, {1, 3}, "kept"});
    EXPECT_EQ(broken(run).empty(), allowed) << copies << " copies, holders lost at " << second;
  }
}

/// The same, with its two holders.
Outcome buried_stamp() {
  Outcome run = lost_stamp(3);
  run.events.front().devices = {1, 2, 3};
  return run;
}

/// Its capacity is 1.5 stamps a second.
constexpr int kVerySlow = 34'091;

/// Every device stamps once a second in [from, to), which is over the capacity of one very slow channel.
void overload(Outcome& run, int from, int to) {
  run.setup.bit_rate = kVerySlow;
  for (int second = from; second < to; ++second) {
    for (Device device = 0; device < kDevices; ++device) add_stamp(run, device, second);
  }
}

TEST(Promise4, OnlyItsRealHoldersExcuseALoss) {
  Outcome run = buried_stamp();
  EXPECT_THAT(broken(run), IsEmpty());
  for (const auto& holders : {std::vector<Device>{1}, {1, 3, 9}}) {
    run.losses.back().holders = holders;
    EXPECT_THAT(broken(run), ElementsAre("lost_record"));
  }
}

TEST(Promise4, NoFallExcusesARecordThatWasErasedOrArchived) {
  Outcome run = buried_stamp();
  run.losses.back().erasers = {3};
  EXPECT_THAT(broken(run), ElementsAre("lost_record"));
  run = buried_stamp();
  run.stamps.back().archived_ns = at(60);
  EXPECT_THAT(broken(run), ElementsAre("lost_record"));
}

TEST(Promise4, NoFallExcusesAStampThatHadAMinuteToGetOut) {
  Outcome run = buried_stamp();
  run.stamps.back().way_out_ns = at(300);
  EXPECT_THAT(broken(run), ElementsAre("lost_record", "not_clear"));
}

TEST(Promise4, AStampHasAMinuteFromWhenItHasAWayOut) {
  Outcome run = calm_run();
  StampRow& stamp = add_stamp(run, 2, 30);
  stamp.way_out_ns = at(100);
  stamp.clear_ns = at(160);
  EXPECT_THAT(broken(run), IsEmpty());
  stamp.clear_ns = at(160) + 1;
  EXPECT_THAT(broken(run), ElementsAre("not_clear"));
}

TEST(Promise4, ASimulationFailsByALateStampOnAnyRadio) {
  for (const int bit_rate : {250'000, 1'000'000}) {
    for (const int wait : {60, 61, 180, 181}) {
      Outcome run = calm_run();
      run.setup.mode = "sim";
      run.setup.bit_rate = bit_rate;
      StampRow& stamp = add_stamp(run, 2, 5);
      stamp.way_out_ns = at(10);
      stamp.clear_ns = at(10 + wait);
      const Violations found = check_promises(Index(run));
      EXPECT_EQ(found.by_kind().contains(kNotClear), wait > 60) << bit_rate << ", " << wait;
      EXPECT_EQ(found.by_kind().contains(kStuck), wait > 180) << bit_rate << ", " << wait;
    }
  }
}

TEST(Promise4, ProcessesFailByLateAndUnreportedStampsUnlessTheirHostFellBehind) {
  Outcome run = calm_run();
  run.setup.mode = "run";
  StampRow& stamp = add_stamp(run, 2, 30);
  stamp.way_out_ns = at(100);
  stamp.clear_ns = at(161);
  run.exposures = {{at(150), 2, 120 * kSecond, 0}};
  EXPECT_THAT(broken(run), ElementsAre("exposure_unsaid", "not_clear"));
  run.untimed = "host 0 fell behind";
  EXPECT_THAT(broken(run), IsEmpty());
}

TEST(Promise4, OnlyABacklogPastTheCapacityExcusesALateStamp) {
  // The air works off ten seconds of this load in 67.
  for (const auto& [from, to, excused] :
       {std::tuple{120, 130, true}, {80, 90, true}, {120, 124, false}, {20, 30, false}, {170, 190, false}}) {
    Outcome run = calm_run();
    add_stamp(run, 2, 100).way_out_ns = at(100);
    overload(run, from, to);
    EXPECT_EQ(broken(run).empty(), excused) << "a load from " << from << " to " << to;
    run.setup.within_capacity = true;
    EXPECT_THAT(broken(run), Contains("not_clear")) << "nothing excuses a load that is said to be within it";
  }
}

TEST(Promise4, OneBusyDeviceIsNoOverload) {
  Outcome run = calm_run();
  run.setup.bit_rate = kVerySlow;
  for (int tenth = 0; tenth < 1'500; ++tenth) add_stamp(run, 3, tenth / 10.0);
  add_stamp(run, 2, 100).way_out_ns = at(100);
  EXPECT_THAT(broken(run), ElementsAre("not_clear"));
}

TEST(Promise4, ADeviceSaysThatAStampIsExposedUnderAnyLoad) {
  for (const auto& [oldest, said, enough] :
       {std::tuple{20, 20, true}, {20, 90, true}, {120, 60, true}, {20, 0, false}, {120, 58, false}}) {
    Outcome run = calm_run();
    overload(run, 0, 200);
    run.exposures = {{at(150), 2, oldest * kSecond, said * kSecond}};
    EXPECT_EQ(broken(run), enough ? Kinds() : Kinds{"exposure_unsaid"}) << said << " for " << oldest;
  }
}

TEST(Promise4, WhatGetSaysIsTrueOfTheDisks) {
  Outcome run = calm_run();
  run.claims = {{at(150), 2, "sound", 3, true, 3, true}, {at(150), 2, "modest", 1, false, 3, true}};
  EXPECT_EQ(broken(run), Kinds());
  run.claims[0].disks = 2;
  EXPECT_EQ(broken(run), Kinds{"false_count"});
  run.claims[0] = {at(150), 2, "near", 3, true, 3, false};
  EXPECT_EQ(broken(run), Kinds{"false_clear"});
}

TEST(Promise4, ExposureWithNoCauseIsNotReportedInCalm) {
  Outcome run = calm_run();
  run.worries = {{at(400), 2, 130 * kSecond}};
  EXPECT_EQ(broken(run), Kinds{"needless_exposure"});
  run.events = {{"gateway_down", at(100), at(110), {0}}};
  EXPECT_EQ(broken(run), Kinds());
}

TEST(Promise4, ACountOfCopiesIsTrueButForLiars) {
  Outcome run = calm_run();
  StampRow& stamp = add_stamp(run, 2, 51);
  stamp.disks = 3;
  EXPECT_THAT(broken(run), IsEmpty());
  stamp.disks = 2;
  EXPECT_THAT(broken(run), ElementsAre("false_count"));
  add_lie(run, 9, "mute", 0, 40, 60);
  EXPECT_THAT(broken(run), ElementsAre("false_count"));
  add_lie(run, 3, "mute", 0, 40, 60);
  EXPECT_THAT(broken(run), IsEmpty());
  stamp.disks = 1;
  EXPECT_THAT(broken(run), ElementsAre("false_count"));
}

TEST(Promise4, NoIdIsUsedTwice) {
  Outcome run = calm_run();
  add_stamp(run, 2, 51).id = "same";
  add_stamp(run, 2, 91).id = "same";
  EXPECT_THAT(broken(run), ElementsAre("id_twice"));
}

TEST(Promise5, AStatusMustMatchItsInterval) {
  Outcome run = calm_run();
  answer(run, 50, 4).answer.interval.reset();
  EXPECT_THAT(broken(run), ElementsAre("malformed"));
}

TEST(Promise6, OnlyTheFaultyMayBeAccusedOrAccuseWrongly) {
  Outcome run = calm_run();
  add_lie(run, 4, "edge", 0, 20, 100);
  place(answer(run, 50, 4), -kSecond);
  run.flags = {{at(30), 4, 5, "bad_claim"}, {at(159), 5, 4, "bad_claim"}};
  EXPECT_THAT(broken(run), IsEmpty());
  run.flags.push_back({at(161), 5, 4, "bad_claim"});
  EXPECT_THAT(broken(run), ElementsAre("false_flag"));
}

TEST(Promise6, AProvableLieIsFlaggedWithinAMinute) {
  Outcome run = calm_run();
  add_lie(run, 4, "offset", 5'000, 20, 150);
  EXPECT_THAT(broken(run), ElementsAre("unflagged"));
  run.flags = {{at(81), 5, 4, "bad_claim"}};
  EXPECT_THAT(broken(run), ElementsAre("unflagged"));
  run.flags = {{at(79), 5, 4, "bad_claim"}};
  EXPECT_THAT(broken(run), IsEmpty());
}

TEST(Promise6, AShiftThatAddedDelayHidesIsOnlyTolerated) {
  Outcome run = calm_run();
  add_lie(run, 4, "offset", 5'000, 20, 150);
  run.events.push_back({"link", at(10), at(120), {4}, "", {{"extra_delay_us", 11'000}}});
  EXPECT_THAT(broken(run), IsEmpty());
  run.events.back().values["extra_delay_us"] = 1'000;
  EXPECT_THAT(broken(run), ElementsAre("unflagged"));
}

TEST(Promise6, SmallShortAndUnheardLiesAreOnlyTolerated) {
  Outcome run = calm_run();
  add_lie(run, 1, "offset", 50, 20, 150);
  add_lie(run, 2, "offset", 5'000, 20, 40);
  add_lie(run, 3, "replay", 5'000, 20, 150);
  add_lie(run, 4, "offset", 5'000, 20, 150);
  run.events.push_back({"pause", at(22), at(120), {4}});
  EXPECT_THAT(broken(run), IsEmpty());
}

TEST(Promise1, ErasAreNotComparedButNoClockGoesBack) {
  for (const Nanos jump : {5 * kSecond, -5 * kSecond}) {
    Outcome run = calm_run();
    during(run, 0, 200, [&](Observation& seen) {
      seen.answer.anchored = seen.device == 0;
      if (seen.device < 5 || seen.true_ns < at(50)) return;
      place(seen, jump);
      seen.answer.era.number = 1;
      seen.answer.boot = 8;
    });
    EXPECT_EQ(broken(run), jump > 0 ? Kinds{} : Kinds{"backward"});
  }
}

TEST(Promise1, BindsAGroupIntervalUnderAnyStatus) {
  Outcome run = calm_run();
  Observation& seen = answer(run, 50, 4);
  silence(seen);
  seen.answer.group = 1;
  seen.answer.group_interval = {{at(50)}, {at(51)}};
  EXPECT_THAT(broken(run), IsEmpty());
  seen.answer.group_interval = {{at(50.001)}, {at(51)}};
  EXPECT_THAT(broken(run), ElementsAre("group_overlap"));
}

TEST(Promise5, BindsOldPagesAndForecasts) {
  Outcome run = calm_run();
  run.outlooks.push_back({25, sound(4, at(50))});
  EXPECT_THAT(broken(run), IsEmpty());
  place(run.outlooks.back().seen, 201 * kMicrosecond);
  run.broken_forecasts.push_back({at(48), at(50), 4, false, kMicrosecond, kSecond});
  EXPECT_THAT(broken(run), ElementsAre("forecast", "outlook"));
}

TEST(Promise6, AFlagIsOwedForGarbageAndForALieFromTheStart) {
  for (const auto& [how, offset_us, from] : {std::tuple{"garbage", 0, 20}, {"offset", 5'000, 0}}) {
    Outcome run = calm_run();
    during(run, 0, 20, [start = at(from)](Observation& seen) {
      if (seen.true_ns >= start) silence(seen);
    });
    add_lie(run, 4, how, offset_us, from, 150);
    EXPECT_THAT(broken(run), ElementsAre("unflagged")) << how;
    run.flags = {{at(79), 5, 4, "bad_claim"}};
    EXPECT_THAT(broken(run), IsEmpty()) << how;
  }
}

Outcome stalled_run(double seconds) {
  Outcome run = calm_run(1'000);
  add_lie(run, 4, "hush", 0, 100, 1'000);
  during(run, 200, 200 + seconds, [](Observation& seen) { seen.answer.status = Status::holdover; });
  return run;
}

TEST(Promise6, ServiceGoesOnButForAHandOver) {
  EXPECT_THAT(broken(stalled_run(110)), IsEmpty());
  EXPECT_THAT(broken(stalled_run(150)), ElementsAre("no_service"));
  Outcome cut = stalled_run(150);
  cut.events.push_back({"cut", at(200), at(300)});
  EXPECT_THAT(broken(cut), ElementsAre("slow_hand_over"));
  cut.events.back().action = "link";
  EXPECT_THAT(broken(cut), IsEmpty());
}

TEST(Promise6, ServiceIsOwedOnlyThroughTwoSoundNeighbours) {
  Outcome run = calm_run(1'000);
  add_lie(run, 8, "mute", 0, 100, 1'000);
  during(run, 100, 1'000, [](Observation& seen) {
    if (seen.device == 9) silence(seen);
  });
  EXPECT_THAT(broken(run), ElementsAre("no_service"));
  for (Device far = 0; far < 7; ++far) std::erase(run.setup.sites[far].neighbours, 9);
  run.setup.sites[9].neighbours = {7, 8};
  EXPECT_THAT(broken(run), IsEmpty());
}

TEST(Promise7, LiarsMayMoveTheRateByOnePpmAndCrystalsByMore) {
  for (const auto& [ppb, with_crystals] : {std::pair{900, false}, {-1'100, false}, {3'000, true}}) {
    Outcome run = calm_run(1'000);
    add_lie(run, 4, "drag", 0, 300, 1'000);
    during(run, 500, 1'000, [&, ppb = ppb, with_crystals = with_crystals](Observation& seen) {
      const Nanos gained = (seen.true_ns - at(500)) / kSecond * ppb;
      place(seen, gained);
      seen.answer.counter.ns += with_crystals ? gained : 0;
    });
    EXPECT_EQ(broken(run), ppb == -1'100 ? Kinds{"dragged"} : Kinds{}) << ppb;
  }
}

TEST(Promise7, ALiarFromTheStartMayNotSetOrTurnTheRate) {
  for (const auto& [ppb, from_s, allowed] :
       {std::tuple{5'000, 0, true}, {237'000, 0, false}, {3'000, 500, false}}) {
    Outcome run = calm_run(1'000);
    add_lie(run, 4, "squat", 0, 0, 1'000);
    during(run, from_s, 1'000, [ppb = ppb, from = at(from_s)](Observation& seen) {
      place(seen, (seen.true_ns - from) / kSecond * ppb);
    });
    EXPECT_EQ(broken(run), allowed ? Kinds{} : Kinds{"dragged"}) << ppb;
  }
}

TEST(Promise7, ARateThatNoCrystalHasIsCaughtThroughADisturbance) {
  Outcome run = calm_run(1'000);
  add_lie(run, 4, "squat", 0, 0, 1'000);
  run.events.push_back({"traffic", at(0), at(1'000)});
  during(run, 0, 1'000, [](Observation& seen) { place(seen, (seen.true_ns - kStart) / kSecond * 20'000); });
  EXPECT_THAT(broken(run), ElementsAre("dragged"));
}

TEST(Promise7, AMineStartsOnATimeThatSoundDevicesKnew) {
  constexpr Nanos kDay = 86'400 * kSecond;
  for (const auto& [calendar, offset, allowed] : {std::tuple{"battery", 490 * kMillisecond, true},
                                                  {"battery", 510 * kMillisecond, false},
                                                  {"battery", -kDay, false},
                                                  {"none", -kDay, true},
                                                  {"none", kSecond - kDay, false}}) {
    Outcome run = calm_run();
    run.setup.calendar = calendar;
    run.setup.calendar_error_ns = 500 * kMillisecond;
    run.setup.roster_date_ns = kStart - kDay;
    add_lie(run, 4, "found", 0, 0, 30);
    during(run, 0, 200, [offset = offset](Observation& seen) { place(seen, offset); });
    EXPECT_EQ(broken(run), allowed ? Kinds{} : Kinds{"chosen_start"}) << calendar << offset;
  }
}

TEST(Promise7, AnEraAfterARestartLeapsNoFurtherThanADiskCanLag) {
  for (const Nanos leap : {50 * kSecond, 660 * kSecond}) {
    Outcome run = calm_run();
    run.setup.roster_date_ns = kStart;
    add_lie(run, 4, "found", 0, 0, 30);
    run.events.push_back({"kill", at(100), at(101), {0}, "kept"});
    run.events.push_back({"new_era", at(101)});
    during(run, 102, 200, [&](Observation& seen) {
      seen.answer.era.number = 1;
      seen.answer.boot += 1;
      seen.answer.group = 2;
      place(seen, leap);
    });
    EXPECT_EQ(std::ranges::count(broken(run), "chosen_start"), leap > 60 * kSecond ? 1 : 0) << leap;
  }
}

/// The last two devices die at 100 s, and a cut takes the one before them. The rest are in holdover for a
/// while.
Outcome bereaved_run(double seconds) {
  Outcome run = calm_run(600);
  run.seatings = {{0, {0, 1, 2, 7, 8}, 3}};
  run.events = {{"kill", at(100), std::nullopt, {8, 9}, "kept"}, {"cut", at(105)}};
  during(run, 100, 100 + seconds, [](Observation& seen) { seen.answer.status = Status::holdover; });
  during(run, 105, 600, [](Observation& seen) {
    if (seen.device != 7) return;
    seen.component = 1;
    seen.answer.status = Status::holdover;
  });
  std::erase_if(run.answers,
                [](const AnswerRow& row) { return row.seen.device > 7 && row.seen.true_ns >= at(100); });
  return run;
}

TEST(Promise7, ALossMayWidenTheSideWithTheQuorumForTwoMinutes) {
  EXPECT_THAT(broken(bereaved_run(124)), IsEmpty());
  Outcome run = bereaved_run(140);
  EXPECT_THAT(broken(run), ElementsAre("slow_hand_over"));
  run.seatings[0].voters = {0, 1, 7, 8, 9};
  EXPECT_THAT(broken(run), IsEmpty());
}

Outcome timeless_run(double from_s, double to_s) {
  Outcome run = calm_run(1'000);
  run.seatings = {{0, {0, 1, 2}, 2}};
  during(run, from_s, to_s, [](Observation& seen) { silence(seen); });
  return run;
}

TEST(Promise7, ACalmMineMustGetATimeAndKeepIt) {
  EXPECT_THAT(broken(timeless_run(0, 300)), IsEmpty());
  EXPECT_THAT(broken(timeless_run(0, 360)), ElementsAre("no_time"));
  EXPECT_THAT(broken(timeless_run(0, 1'000)), ElementsAre("no_time"));
  EXPECT_THAT(broken(timeless_run(500, 520)), IsEmpty());
  EXPECT_THAT(broken(timeless_run(900, 1'000)), ElementsAre("no_time"));
}

TEST(Promise7, OnlyARestartExcusesTheTimeForMoreThanTwoMinutes) {
  for (const auto& [action, until_s, allowed] : {std::tuple{"traffic", 630, true},
                                                 {"traffic", 700, false},
                                                 {"pause", 700, false},
                                                 {"kill", 800, true},
                                                 {"kill", 880, false}}) {
    Outcome run = timeless_run(400, until_s);
    run.events = {{action, at(400), at(510), {0, 1, 2}, "kept"}};
    EXPECT_EQ(std::ranges::count(broken(run), "no_time"), allowed ? 0 : 1) << action << until_s;
  }
}

TEST(Promise7, AfterABlackoutWithNoCalendarsTheTimeMayWaitForTheFeeds) {
  const auto excused = [](const char* calendar, const Event& feeds, const Event& outage) {
    Outcome run = timeless_run(100, 900);
    run.setup.calendar = calendar;
    run.setup.sites[0].anchor = run.setup.sites[1].anchor = run.setup.sites[2].anchor = true;
    during(run, 0, 100, [](Observation& seen) { seen.answer.anchored = true; });
    run.events = {feeds, outage};
    return std::ranges::count(broken(run), "no_time") == 0;
  };
  const std::vector<Device> all{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  const Event two_down{"anchor_down", at(90), at(700), {0, 1}};
  const Event blackout{"kill", at(100), at(110), all, "kept"};
  EXPECT_TRUE(excused("saved", two_down, blackout));
  EXPECT_FALSE(excused("battery", two_down, blackout));
  EXPECT_FALSE(excused("saved", {"anchor_down", at(90), at(200), {0, 1}}, blackout));
  EXPECT_FALSE(excused("saved", {"anchor_down", at(90), at(700), {0}}, blackout));
  EXPECT_FALSE(excused("saved", two_down, {"stop", at(100), at(110), all}));
  EXPECT_FALSE(excused("saved", two_down, {"kill", at(100), at(110), {0, 1, 2}, "kept"}));
}

TEST(Promise6, AnAnchorThatReturnsExcusesOnlyTheMineWideWidthOfItsSlew) {
  Outcome run = stalled_run(150);
  run.events.push_back({"anchor_down", at(10), at(20)});
  EXPECT_THAT(broken(run), ElementsAre("no_service"));
  for (const bool anchored : {false, true}) {
    during(run, 200, 350, [&](Observation& seen) {
      seen.answer.status = Status::synchronized;
      seen.answer.anchored = anchored;
      seen.answer.interval = {{seen.true_ns - kSecond}, {seen.true_ns + kSecond}};
      seen.answer.true_interval = {{seen.true_ns}, {seen.true_ns}};
    });
    EXPECT_EQ(broken(run), anchored ? Kinds{"no_service"} : Kinds{});
  }
}

TEST(Promise6, ABlackoutExcusesOnlyTheMineWideWidth) {
  for (const auto& [restarted, group_us, allowed] :
       {std::tuple{std::vector<Device>{0, 1}, 100, true}, {{0, 1}, 1'000, false}, {{0, 5}, 100, false}}) {
    Outcome run = calm_run(1'000);
    run.seatings = {{0, {0, 1, 2}, 2}};
    add_lie(run, 4, "squat", 0, 0, 1'000);
    run.events.push_back({"kill", at(99), at(101), restarted, "kept"});
    during(run, 100, 1'000, [group_us = group_us](Observation& seen) {
      place(seen, 0, group_us * kMicrosecond);
      seen.answer.interval = {{seen.true_ns - kSecond}, {seen.true_ns + kSecond}};
    });
    EXPECT_EQ(std::ranges::count(broken(run), "no_service"), allowed ? 0 : 1);
  }
}

TEST(Promise6, ALiarFromTheStartDoesNotSetTheUsualWidth) {
  Outcome run = calm_run(1'000);
  add_lie(run, 4, "squat", 0, 0, 1'000);
  during(run, 0, 1'000, [](Observation& seen) { place(seen, 0, 4 * kMillisecond); });
  EXPECT_THAT(broken(run), ElementsAre("no_service"));
}

/// From 50 s, devices 8 and 9 are in an era that is an hour ahead. At 100 s device 9 restarts in the first.
Outcome run_back_to_the_first_era(const std::string& disk, double disk_age_s) {
  Outcome run = calm_run();
  run.events = {{"kill", at(99), at(100), {9}, disk, {{"disk_age_s", disk_age_s}}}};
  during(run, 50, 200, [](Observation& seen) {
    if (seen.device == 9 && seen.true_ns >= at(100)) {
      seen.answer.boot = 9;
    } else if (seen.device >= 8) {
      place(seen, 3'600 * kSecond);
      seen.answer.era.number = 1;
      seen.answer.boot = 8;
    }
  });
  return run;
}

TEST(Promise3, TimeMayRunBackOnlyIfNothingThatKnewItsEraSurvived) {
  for (const auto& [disk, age_s, lost] :
       {std::tuple{"empty", 0, true}, {"old", 60, true}, {"old", 30, false}, {"kept", 0, false}}) {
    Outcome run = run_back_to_the_first_era(disk, age_s);
    EXPECT_THAT(broken(run), ElementsAre("backward")) << "its neighbour knows";
    std::erase_if(run.answers,
                  [](const AnswerRow& row) { return row.seen.device == 8 && row.seen.true_ns > at(90); });
    EXPECT_EQ(broken(run), lost ? Kinds{} : Kinds{"backward"}) << disk << age_s;
  }
}

}  // namespace
}  // namespace meshtime::check::test
