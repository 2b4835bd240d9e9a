#include <gtest/gtest.h>

#include <cmath>

#include "lab/check/test_mine.h"

namespace meshtime::check::test {
namespace {

Goal goal(const Outcome& run, std::string_view figure) {
  const Analysis analysis(run);
  for (const Goal& candidate : analysis.goals) {
    if (candidate.figure.starts_with(figure)) return candidate;
  }
  ADD_FAILURE() << "no goal: " << figure;
  return {};
}

TEST(Figures, PercentilesAreByNearestRank) {
  std::vector<double> values;
  EXPECT_TRUE(std::isnan(percentile(values, 0.5)));
  for (int i = 100; i > 0; --i) values.push_back(i);
  EXPECT_EQ(percentile(values, 0), 1);
  EXPECT_EQ(percentile(values, 0.99), 99);
  values.push_back(101);
  EXPECT_EQ(percentile(values, 0.99), 100);
}

TEST(Figures, LeaveOutTheStartAndTheFaulty) {
  Outcome run = calm_run();
  during(run, 0, 10, silence);
  silence(answer(run, 10, 0));
  add_lie(run, 4, "mute", 0, 20, 200);
  during(run, 20, 200, [](Observation& seen) {
    if (seen.device == 4) silence(seen);
    if (seen.device == 7) place(seen, 6 * kMicrosecond, 130 * kMicrosecond);
  });
  const Figures figures = Analysis(run).figures;
  EXPECT_EQ(figures.at("half_width_p99_us"), 130);
  EXPECT_EQ(figures.at("half_width_p50_us"), 100);
  EXPECT_EQ(figures.at("worst_device"), 7);
  EXPECT_EQ(figures.at("spread_p99_us"), 6);
  EXPECT_EQ(figures.at("all_tight_s"), 12);
}

TEST(Figures, LeaveOutTheRevokedWhoseAnswersMustStillBeTrue) {
  Outcome run = calm_run();
  run.events = {{"revoke", at(50), std::nullopt, {4}}};
  during(run, 50, 200, [](Observation& seen) {
    if (seen.device == 4) silence(seen);
  });
  EXPECT_EQ(Analysis(run).figures.at("half_width_p99_us"), 100);
  EXPECT_EQ(Analysis(run).figures.at("tight_share"), 1);
  answer(run, 60, 4) = sound(4, at(60));
  place(answer(run, 60, 4), kSecond);
  EXPECT_GT(Analysis(run).violations.total(), 0U);
}

TEST(Figures, AStampThatWasNotIssuedIsInfinitelyWideAndSlow) {
  Outcome run = calm_run();
  add_stamp(run, 1, 30).burst = true;
  add_stamp(run, 1, 31).issued_ns.reset();
  const Figures figures = Analysis(run).figures;
  EXPECT_EQ(figures.at("half_width_p99_us"), kInfinity);
  EXPECT_EQ(figures.at("stamp_wait_p99_ms"), kInfinity);
  EXPECT_EQ(figures.at("burst_wait_p99_ms"), 10);
  EXPECT_EQ(figures.at("three_copies_share"), 0.5);
  EXPECT_TRUE(goal(run, "stamps not issued").missed());
}

TEST(Figures, VehiclesAreToldApartFromFixedDevices) {
  Outcome run = calm_run();
  EXPECT_FALSE(Analysis(run).figures.contains("vehicle_tight_share"));
  run.setup.sites[9].vehicle = true;
  during(run, 20, 110,
         [](Observation& seen) { place(seen, 0, (seen.device == 9 ? 300 : 100) * kMicrosecond); });
  add_stamp(run, 2, 120);
  add_stamp(run, 9, 120).clear_ns = at(150);
  add_stamp(run, 9, 130).issued_ns.reset();
  const Figures figures = Analysis(run).figures;
  EXPECT_EQ(figures.at("fixed_half_width_p99_us"), 100);
  EXPECT_EQ(figures.at("fixed_issued_share"), 1);
  EXPECT_EQ(figures.at("vehicle_half_width_p99_us"), 300);
  for (const char* half : {"tight", "stamps_tight", "issued", "clear_in_60s"})
    EXPECT_EQ(figures.at(std::string("vehicle_") + half + "_share"), 0.5) << half;
}

TEST(Figures, TheTimelineCountsStandingFlags) {
  Outcome run = calm_run();
  run.flags = {{at(9), 1, 4}, {at(9), 2, 4}};
  run.cleared = {{at(11), 1, 4}, {at(13), 2, 4}};
  const std::vector<Moment> timeline = Analysis(run).timeline;
  EXPECT_EQ(timeline[4].flagged, 0);
  EXPECT_EQ(timeline[6].flagged, 1);
  EXPECT_EQ(timeline[7].flagged, 0);
}

/// Devices 6 to 9 are cut off from 100 s to 500 s, drift 5 ppm, and slew back at 400 ppm.
Outcome split_run(double group_after) {
  Outcome run = calm_run(1'000);
  run.events = {{"cut", at(100), at(500)}};
  during(run, 100, 500, [&](Observation& seen) {
    if (seen.device < 6) return;
    place(seen, (seen.true_ns - at(100)) / 200'000);
    seen.component = 1;
    seen.answer.group = seen.true_ns < at(100 + group_after) ? 1 : 2;
  });
  during(run, 500, 504, [](Observation& seen) {
    if (seen.device >= 6) place(seen, 2 * kMillisecond - (seen.true_ns - at(500)) / 2'500, 2 * kMillisecond);
  });
  return run;
}

TEST(Goals, OfACut) {
  Outcome run = split_run(21);
  EXPECT_EQ(goal(run, "each side has").value, 22);
  EXPECT_TRUE(goal(split_run(41), "each side has").missed());
  EXPECT_EQ(goal(split_run(1'000), "each side has").value, kInfinity);
  EXPECT_NEAR(goal(run, "the sides end apart").value, 1.99, 1e-6);
  EXPECT_EQ(goal(run, "all synchronized").value, 4);
  EXPECT_EQ(goal(run, "the side that does not slew").value, 0);
  during(run, 520, 1'000, [](Observation& seen) { place(seen, 150 * kMicrosecond); });
  EXPECT_TRUE(goal(run, "the side that does not slew").missed());
}

TEST(Goals, OfWarmingHalfTheMine) {
  for (const Nanos ppb : {900, 100}) {
    Outcome run = calm_run(1'000);
    run.events = {{"heat", at(100), at(600), {0, 1, 2, 3, 4}, "", {{"ppb_s", 5}}}};
    during(run, 600, 1'000,
           [&](Observation& seen) { place(seen, (seen.true_ns - at(600)) / kSecond * ppb); });
    EXPECT_NEAR(goal(run, "the mine's rate").value, static_cast<double>(ppb) / 1e3, 1e-9);
    EXPECT_EQ(goal(run, "the mine's rate").missed(), ppb == 100);
  }
}

TEST(Goals, OfARestart) {
  Outcome run = calm_run();
  run.events = {{"kill", at(50), at(60), {3}, "kept"}};
  during(run, 60, 95, [](Observation& seen) {
    if (seen.device == 3) silence(seen);
  });
  EXPECT_EQ(goal(run, "the slowest restarted").value, 36);
  EXPECT_TRUE(goal(run, "the slowest restarted").missed());
}

TEST(Goals, OfALie) {
  Outcome run = calm_run(300);
  add_lie(run, 4, "offset", 5'000, 20, 150);
  run.flags = {{at(23), 5, 4}};
  EXPECT_EQ(goal(run, "the slowest provable").value, 3);
  EXPECT_TRUE(goal(run, "still accused").missed());
  run.cleared = {{at(200), 5, 4}};
  EXPECT_FALSE(goal(run, "still accused").missed());
}

TEST(Figures, HoldoverCountsOnlyWithAQuorumInReach) {
  Outcome run = calm_run();
  run.seatings = {{0, {0, 1, 2, 3, 9}, 4}};
  during(run, 20, 200, [](Observation& seen) {
    seen.component = seen.device >= 5 ? 1 : 0;
    if (seen.device >= 4) seen.answer.status = Status::holdover;
  });
  EXPECT_DOUBLE_EQ(Analysis(run).figures.at("holdover_share"), 0.2);
}

Outcome blackout_run(double silent_until) {
  Outcome run = calm_run(400);
  run.events = {{"kill", at(50), at(60), {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, "kept"}};
  during(run, 50, silent_until, silence);
  return run;
}

TEST(Goals, SparseRoundsCannotShortenARecovery) {
  Outcome run = blackout_run(125);
  EXPECT_EQ(goal(run, "99% group tight after").value, 66);
  std::erase_if(run.answers, [](const AnswerRow& row) { return row.round % 30 != 0; });
  EXPECT_EQ(goal(run, "99% group tight after").value, 120);
}

TEST(Goals, OneThatIsStillFailingIsNeverDropped) {
  Outcome run = blackout_run(400);
  run.setup.duration_ns = 80 * kSecond;
  std::erase_if(run.answers, [](const AnswerRow& row) { return row.round >= 40; });
  EXPECT_TRUE(goal(run, "99% group tight after").missed());
  run.events.push_back({"pause", at(70), at(75), {3}});
  EXPECT_TRUE(goal(run, "99% group tight after").open());
}

TEST(Goals, SparseRoundsLeaveNoneOpen) {
  Outcome run = blackout_run(61);
  std::erase_if(run.answers, [](const AnswerRow& row) { return row.round > 20 && row.round % 75 != 0; });
  EXPECT_TRUE(goal(run, "99% group tight after").missed());
}

Outcome working_run(int seconds) {
  Outcome run = calm_run(seconds);
  run.setup.batteries = true;
  run.setup.channels = 16;
  for (Device device = 0; device < kDevices; ++device)
    run.setup.sites[device].neighbours = {0, 1, 2, 3, 4, 5, 6, 7};
  return run;
}

TEST(Goals, AnAccidentIsWatchedThroughAllItsLosses) {
  Outcome run = working_run(600);
  run.seatings = {{0, {2, 3, 4}, 2}};
  run.events = {{"kill", at(100.5), std::nullopt, {0, 1}, "kept", {{"most_relied_on", 2}}}, {"cut", at(105)}};
  during(run, 105, 600, [](Observation& seen) {
    seen.component = seen.device == 9 ? 1 : 0;
    if (seen.device == 9 || seen.true_ns < at(200)) seen.answer.status = Status::holdover;
  });
  EXPECT_EQ(goal(run, "99% of those with a quorum").value, 99.5);
  EXPECT_TRUE(goal(run, "99% of those with a quorum").missed());
  EXPECT_TRUE(goal(run, "holdover with a quorum").missed());
  EXPECT_EQ(Analysis(run).figures.at("holdover_s"), 94);
}

TEST(Goals, AWorkingMineArchivesItsStampsSoonAndABurstsLater) {
  Outcome run = working_run(1'000);
  run.setup.sites[0].gateway = true;
  add_stamp(run, 1, 30).archived_ns = at(45);
  add_stamp(run, 1, 40).archived_ns = at(161);
  add_stamp(run, 1, 900);
  add_stamp(run, 1, 300).archived_ns = at(890);
  run.stamps.back().burst = true;
  EXPECT_EQ(goal(run, "stamps in an archive within 120 s").value, 50);
  EXPECT_TRUE(goal(run, "stamps in an archive within 120 s").missed());
  EXPECT_EQ(goal(run, "a burst's stamps in an archive within").value, 100);
}

TEST(Goals, AWorkingMinesLimitsFollowItsNeighboursAndLoss) {
  Outcome run = working_run(200);
  EXPECT_EQ(goal(run, "half-width").limit.most, 200);
  run.setup.loss = 0.25;
  EXPECT_EQ(goal(run, "half-width").limit.most, 500);
  for (Site& site : run.setup.sites) site.neighbours.resize(4);
  EXPECT_EQ(goal(run, "half-width, p99, over").limit.most, 3);
}

TEST(Goals, AStopMustNotWidenTheOthers) {
  Outcome run = calm_run(400);
  run.events = {{"stop", at(100), at(104), {3}}};
  during(run, 104, 400, [](Observation& seen) {
    if (seen.device == 3) seen.answer.counter.ns -= 104 * kSecond;
  });
  silence(answer(run, 110, 3));
  EXPECT_EQ(goal(run, "the others' widest").value, 1);
  place(answer(run, 300, 5), 0, 151 * kMicrosecond);
  EXPECT_TRUE(goal(run, "the others' widest").missed());
}

TEST(Goals, ABlackoutWithFeedsMustEndAnchored) {
  Outcome run = blackout_run(70);
  run.setup.sites[0].anchor = true;
  during(run, 100, 400, [](Observation& seen) { seen.answer.anchored = true; });
  EXPECT_EQ(goal(run, "99% tight and anchored").value, 40);
}

TEST(Goals, ANewEraIsOwedOnlyToThePartThatGetsIt) {
  Outcome run = calm_run();
  run.events = {{"new_era", at(50), std::nullopt, {0}}};
  during(run, 0, 200, [](Observation& seen) {
    seen.component = seen.device >= 5 ? 1 : 0;
    seen.answer.era.number = seen.device < 5 && seen.true_ns >= at(80) ? 1 : 0;
  });
  EXPECT_EQ(goal(run, "99% of its part").value, 30);
}

TEST(Goals, APlannedMoveIsHeldAgainstTheUsualWidth) {
  Outcome run = calm_run(400);
  during(run, 200, 400, [](Observation& seen) { seen.answer.group = 2; });
  EXPECT_EQ(goal(run, "widest round of a planned").value, 1);
  place(answer(run, 204, 3), 0, 20 * kMillisecond);
  EXPECT_EQ(goal(run, "widest round of a planned").value, 200);
}

TEST(Goals, TheArchiveAllowsMoreForAnOutage) {
  Outcome run = calm_run(1'000);
  run.setup.sites[0].gateway = true;
  run.events = {{"gateway_down", at(100), at(300), {0}}};
  add_stamp(run, 1, 30).archived_ns = at(45);
  add_stamp(run, 1, 150).archived_ns = at(320);
  add_stamp(run, 1, 990);
  EXPECT_EQ(goal(run, "stamps reach the archive").value, 15);
  EXPECT_EQ(goal(run, "the stamps held up").value, 170);
  add_stamp(run, 1, 500);
  EXPECT_TRUE(goal(run, "stamps reach the archive").missed());
}

TEST(Goals, FollowTheRadioAndItsBudget) {
  Outcome run = calm_run();
  run.radio = {100, 60};
  run.setup.frames_per_s = 0.5;
  EXPECT_TRUE(goal(run, "time frames").missed());
  for (Site& site : run.setup.sites) site.limit_ns = 400 * kMicrosecond;
  EXPECT_EQ(goal(run, "half-width, p99, over").limit.most, 5);
  run.setup.batteries = true;
  EXPECT_TRUE(goal(run, "current of the median").open());
  run.power = {{.device = 1, .listening_ma = 1.2, .base_ma = 0.1}};
  EXPECT_TRUE(goal(run, "current of the median").missed());
}

}  // namespace
}  // namespace meshtime::check::test
