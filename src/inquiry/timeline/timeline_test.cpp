#include "inquiry/timeline/timeline.h"

#include <gtest/gtest.h>

#include <ctime>
#include <set>

#include "common/base/random.h"
#include "inquiry/timeline/placed_times.h"

namespace meshtime::inquiry {
namespace {

/// The processor time that it takes.
std::clock_t arrange_one_instant(std::size_t events) {
  const Answer answer{
      .counter = {kSecond}, .boot = 1, .interval = Interval<MeshTime>{{kSecond}, {2 * kSecond}}};
  std::vector<Event> batch(events, {.timing = {1, answer}});
  for (std::size_t each = 0; each < events; ++each) batch[each].id.seq = each;
  const std::clock_t began = std::clock();
  const std::vector<TimelineRow> rows = arrange(std::move(batch));
  const std::clock_t took = std::clock() - began;
  EXPECT_TRUE(rows.back().could_be_first());
  EXPECT_EQ(rows.back().unordered.size(), 1U);
  EXPECT_EQ(rows.back().unordered.at(0).last, events - 2);
  return took;
}

TEST(Timeline, ABatchOfOneInstantDoesNotTakeTheSquareOfItsSize) {
  std::clock_t apart = 0;
  for (int batch = 0; batch < 64; ++batch) apart += arrange_one_instant(256);
  EXPECT_LT(arrange_one_instant(16'384), 16 * apart);
}

/// Right answers, of any widths and lopsided, from devices in two groups whose clocks are off the mine's.
std::vector<Event> drawn_events(Random& random) {
  const auto around = [&](Nanos at) {
    const Nanos most = 20 * kMicrosecond << random.below(10);
    return Interval<MeshTime>{{at - random.below(most)}, {at + random.below(most)}};
  };
  std::vector<Event> events(150);
  for (std::size_t each = 0; each < events.size(); ++each) {
    const auto device = static_cast<DeviceId>(random.below(12));
    const Nanos at = 1'800'000'000 * kSecond + random.below(30 * kMillisecond);
    const Interval<MeshTime> truth = around(at + 3 * kMillisecond);
    Answer answer{.counter = {at % kSecond}, .boot = 1, .interval = around(at), .group = 1 + device % 2};
    if (random.below(4) > 0) answer.group_interval = around(at + (device % 2 == 0 ? kMillisecond : -kSecond));
    if (random.below(4) > 0) answer.true_interval = {{truth.earliest.ns}, {truth.latest.ns}};
    events[each] = {.id = {{device, 1}, each}, .timing = {device, answer}};
  }
  return events;
}

TEST(Timeline, NoTimeContradictsAProvenOrderAndEachHoldsItsOwnInterval) {
  std::size_t moved = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    const std::vector<TimelineRow> rows = arrange(drawn_events(random));
    const UtcDoubt doubt = utc_doubt(rows).value_or(UtcDoubt{});
    for (const TimelineRow& row : rows) {
      const auto [at, half_width, utc] = row.time.value_or(PlacedTime{});
      const Interval<MeshTime> own = row.event.timing.answer.interval.value_or(Interval<MeshTime>{});
      const Nanos reach = std::max(at - own.earliest.ns, own.latest.ns - at);
      ASSERT_TRUE(own.contains({at}) && (utc ? half_width <= 2 * reach + 1 : half_width == reach)) << seed;
      moved += at != own.middle().ns && !utc ? 1U : 0U;
      if (const auto& truth = row.event.timing.answer.true_interval) {
        const Interval<Nanos> offset = utc ? Interval<Nanos>{-half_width, half_width} : doubt.offset;
        ASSERT_TRUE(offset.contains(truth->earliest.ns - at) && offset.contains(truth->latest.ns - at))
            << seed;
      }
      for (const TimelineRow& other : rows) {
        if (compare(row.event.timing, other.event.timing).order != Order::before) continue;
        ASSERT_LE(at, other.time.value_or(PlacedTime{}).at) << seed;
      }
    }
  }
  EXPECT_GT(moved, 100) << "the middles must contradict some orders";
}

TEST(Timeline, NoRowLosesUtcWhenNotesNarrowTheBoundsOnTrueTime) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    std::vector<Event> events = drawn_events(random);
    std::set<StampId> had_utc;
    for (const TimelineRow& row : arrange(events)) {
      if (row.time.value_or(PlacedTime{}).utc) had_utc.insert(row.event.id);
    }
    for (Event& event : events) {
      if (auto& truth = event.timing.answer.true_interval; truth && random.below(2) == 0)
        truth->earliest = truth->middle();
    }
    for (const TimelineRow& row : arrange(events))
      ASSERT_TRUE(row.time.value_or(PlacedTime{}).utc || !had_utc.contains(row.event.id)) << seed;
  }
}

TEST(Timeline, NoLiarTurnsTheOrderOfTwoSoundRowsAndNoneThatCompareGivesIsLost) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    std::vector<Event> events = drawn_events(random);
    for (Event& event : events) {
      auto& group = event.timing.answer.group_interval;
      const Nanos lie = random.below(10 * kMillisecond) - 5 * kMillisecond;
      if (event.timing.device == 0 && group) group = {group->middle() + lie, group->middle() + lie};
    }
    const std::vector<TimelineRow> rows = arrange(std::move(events));
    for (std::size_t at = 0; at < rows.size(); ++at) {
      for (std::size_t above = 0; above < at; ++above) {
        const auto& [first, second] = std::tie(rows[above].event.timing, rows[at].event.timing);
        const auto has_it = [&](const RowRun& run) { return run.first <= above && above <= run.last; };
        const auto run = std::ranges::find_if(rows[at].unordered, has_it);
        if (first.device == 0 || second.device == 0 || (run != rows[at].unordered.end() && !run->exact))
          continue;
        ASSERT_EQ(run == rows[at].unordered.end(), compare(first, second).order == Order::before) << seed;
      }
    }
  }
}

TEST(Timeline, HindsightChangesNoRowsClock) {
  const Interval<MeshTime> mesh =
      Interval<MeshTime>{{1'800'000'000 * kSecond}, {1'800'000'000 * kSecond}}.widened(kMillisecond);
  Event event{.timing = {1, {.boot = 1, .interval = mesh}}};
  event.timing.hindsight = Hindsight{1, {mesh.earliest, mesh.earliest + kMicrosecond}};
  const TimelineRow row = arrange({event}).at(0);
  EXPECT_EQ(clock_of(row), "mesh");
  EXPECT_EQ(row.time.value_or(PlacedTime{}).at, mesh.middle().ns);
  EXPECT_EQ(row.time.value_or(PlacedTime{}).half_width, kMillisecond);
}

TEST(Timeline, NothingIsSaidOfTheUtcOfAPossibleRetry) {
  const Nanos at = 1'800'000'000 * kSecond;
  const Answer answer{.boot = 1,
                      .interval = Interval<MeshTime>{{at}, {at + kMillisecond}},
                      .true_interval = Interval<TrueTime>{{at + kMicrosecond}, {at + 2 * kMicrosecond}}};
  const auto rows = arrange({{.timing = {.device = 1, .answer = answer, .no_later_than = true}}});
  EXPECT_FALSE(utc_doubt(rows));
  EXPECT_EQ(clock_of(rows.at(0)), "mesh");
  EXPECT_EQ(rows[0].time.value_or(PlacedTime{}).half_width, kMillisecond / 2);
}

}  // namespace
}  // namespace meshtime::inquiry
