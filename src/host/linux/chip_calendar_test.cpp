// A host's date is stepped and its chips are hidden, reset, set and trimmed, among restarts, pauses and
// blackouts. What a start recalls of the time may only widen.
#include "host/linux/chip_calendar.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/timekeeper/durable_state.h"

namespace meshtime {
namespace {

constexpr MineRules kRules{.ratings = {.offset_ppb = 200 * kPpm},
                           .calendar = CalendarKind::battery,
                           .calendar_tick = kSecond + kTrimStep};
constexpr Nanos kToday = 1'800'000'000 * kSecond;
constexpr Nanos kYear2000 = 946'684'800 * kSecond;
constexpr Nanos kLag = 12 * kMillisecond;

struct Judged {
  int recalled = 0;
  int after_blackouts = 0;
  int after_pauses = 0;
  int withheld = 0;
};

/// A host and its daemon. Mesh time is true time. The first chip has a battery, and may have any number.
class Host {
 public:
  Host(std::uint64_t seed, Judged& judged)
      : random_(seed),
        judged_(judged),
        raw_ppb_(some_rate()),
        zone_(seed > 1'000 ? (random_.below(49) - 24) * 1'800 * kSecond : 0) {
    for (auto count = 1 + random_.below(3); count > 0; --count)
      chips_.push_back({random_.next(), date_ + zone_ + either_way(20 * kSecond), some_rate()});
    set_host_ = random_.next() % chips_.size();
    start();
    run(40 * kSecond);
  }

  void one_event() {
    Chip& chip = chips_[random_.next() % chips_.size()];
    const auto event = random_.below(12);
    // Only the date shows in which zone the chips are.
    if (event == 0) date_ += either_way((zone_ == 0 ? 3'600 : 10) * kSecond) >> random_.below(14);
    if (event == 1) chip.hidden = !chip.hidden;
    if (event == 2 && !chip.hidden) chip.reading = date_ + zone_ - random_.below(2) * (date_ % kSecond);
    if (event == 3 && !chip.hidden) chip.reading += either_way(900 * kMillisecond);
    if (event == 4) has_time_ = !has_time_;
    if (event == 5 || event == 6) cut_power(event == 6);
    if (event == 7) restart(0);
    // A pause looks like a chip that was set if it leaves the chip on the host's date.
    const Nanos pause = 3 * kSecond + (random_.below(3'600 * kSecond) >> random_.below(10));
    if (event == 8 && shows(pause)) restart(pause);
    if (event == 9 && shows(pause)) pause_while_running(pause);
    if (event == 10) run(random_.below(4'000 * kSecond));
    run(5 * kSecond + random_.below(60 * kSecond));
  }

 private:
  struct Chip {
    std::uint64_t name = 0;
    Nanos reading = 0;
    std::int64_t ppb = 0;
    bool hidden = false;
    bool was_reset = false;
  };

  Nanos either_way(Nanos most) { return random_.below(2 * most) - most; }
  std::int64_t some_rate() { return either_way(kRules.ratings.offset_ppb); }
  [[nodiscard]] Counter counter() const { return {raw_.ns - origin_}; }
  [[nodiscard]] bool shows(Nanos pause) const {
    return all_sound_ && std::ranges::all_of(chips_, [&](const Chip& chip) {
             return !chip.hidden && std::abs(chip.reading + pause - date_ - zone_) > 3 * kSecond;
           });
  }

  void pass(Nanos span, bool host_runs) {
    time_ = time_ + span;
    for (Chip& chip : chips_) chip.reading += span + scale_down(span, chip.ppb, kSecond);
    if (!host_runs) return;
    raw_ = raw_ + span + scale_down(span, raw_ppb_, kSecond);
    date_ += span + scale_down(span, raw_ppb_, kSecond);
  }

  HostReading read() {
    HostReading host{.now = raw_, .date = date_, .zone = zone_};
    for (Chip& chip : chips_) {
      if (chip.hidden) continue;
      chip.was_reset = chip.was_reset || chip.reading < kEarliestChipDate;
      host.chips.push_back({chip.name, "", &chip == &chips_[set_host_], true,
                            chip.reading - raw_.ns - random_.below(kLag), raw_, kLag, chip.was_reset});
    }
    return host;
  }

  /// Returns whether it recalls the time.
  bool start() {
    origin_ = raw_.ns;
    durable_.reset();
    ChipCalendar& calendar = calendar_.emplace(kRules, run_, read(), LastStart{.may_have_set = stopped_});
    DurableState& durable =
        durable_.emplace(kRules, EraId{}, calendar.at(raw_), HostClocks{calendar.base(), {run_, origin_}});
    durable.time_edge(calendar.at(raw_), calendar.lag(raw_), {});
    durable.restore(disk_, {}, {});
    all_sound_ = std::ranges::none_of(chips_, [](const Chip& chip) { return chip.hidden || chip.was_reset; });
    const auto mark = durable.carried();
    (mark ? judged_.recalled : judged_.withheld) += 1;
    EXPECT_TRUE(!mark || mark->cone(counter(), kRules.ratings).contains(time_))
        << "it is " << (mark->cone(counter(), kRules.ratings).middle() - time_) / kMillisecond
        << " ms out, and +-" << mark->cone(counter(), kRules.ratings).half_width() / kMillisecond;
    return mark.has_value();
  }

  void run(Nanos span) {
    for (const MeshTime end = time_ + span; time_ < end && !testing::Test::HasFailure();) {
      pass(kSecond, true);
      if (!calendar_.value().take(kRules, read(), has_time_).empty()) start();
      if (calendar_.value().take_leap()) calendar_.value().rule_on_leap(false);
      DurableState& durable = durable_.value();
      const CalendarTime zero = calendar_.value().at(raw_) - counter().ns;
      durable.time_edge(zero, calendar_.value().lag(raw_), counter());
      durable.on_calendar(zero, counter());
      stopped_ = stopped_ && !has_time_;
      if (has_time_) durable.remember({counter(), {time_, time_}, time_});
      if (const auto bytes = durable.poll(counter())) {
        disk_ = *bytes;
        durable.on_saved(true, counter());
      }
      all_sound_ = all_sound_ && std::ranges::none_of(chips_, &Chip::hidden);
    }
  }

  void restart(Nanos pause) {
    pass(random_.below(100 * kSecond), true);
    pass(pause, false);
    judged_.after_pauses += start() && pause > 0 ? 1 : 0;
  }

  void pause_while_running(Nanos pause) {
    pass(pause, false);
    ChipCalendar& calendar = calendar_.value();
    ASSERT_EQ(calendar.take(kRules, read(), has_time_), "");
    ASSERT_FALSE(calendar.take_leap().value().onto_date);
    calendar.rule_on_leap(true);
    pass(3 * kSecond, true);
    ASSERT_NE(calendar.take(kRules, read(), has_time_), "");
    judged_.after_pauses += start() ? 1 : 0;
  }

  // A chip that the host has never shown cannot be waited for, so the one with the battery is seen first.
  void cut_power(bool in_good_order) {
    chips_[0].hidden = false;
    run(5 * kSecond);
    const bool owed = all_sound_ && has_time_ && chips_.size() == 1;
    if (in_good_order && random_.below(2) == 0) chips_[set_host_].reading = date_ + zone_;
    const Nanos off = 5 * kSecond + (random_.below(100'000 * kSecond) >> random_.below(16));
    pass(off, false);
    for (Chip& chip : std::span(chips_).subspan(1)) {
      const auto fate = random_.below(4);
      if (fate == 0) chip.reading = kYear2000;
      if (fate == 1 && chip.reading > kEarliestChipDate + off) chip.reading -= off;
      if (fate == 2) chip.reading = chips_[0].reading - random_.below(kSecond);
    }
    for (Chip& chip : chips_) chip.was_reset = false, chip.hidden = random_.below(8) == 0;
    date_ = chips_[set_host_].reading < kEarliestChipDate ? chips_[0].reading : chips_[set_host_].reading;
    date_ -= zone_;
    raw_ = {};
    ++run_;
    stopped_ = stopped_ || in_good_order;
    const bool recalls = start();
    judged_.after_blackouts += recalls ? 1 : 0;
    EXPECT_TRUE(recalls || !owed || !all_sound_ || stopped_) << "one sound chip has lost the time";
  }

  Random random_;
  Judged& judged_;
  std::int64_t raw_ppb_;
  Nanos zone_;  ///< In which it keeps its chips.
  MeshTime time_{kToday};
  Nanos date_ = kToday;
  RawTime raw_;
  Nanos origin_ = 0;
  std::uint64_t run_ = 1;
  std::vector<Chip> chips_;
  std::size_t set_host_ = 0;
  bool has_time_ = true;
  bool stopped_ = false;   ///< In good order, since it last had a time.
  bool all_sound_ = true;  ///< Since this start.
  Bytes disk_;
  std::optional<ChipCalendar> calendar_;
  std::optional<DurableState> durable_;
};

TEST(ChipCalendar, SteppedDatesAndHiddenResetAndTrimmedChipsOnlyWidenWhatAStartRecalls) {
  Judged judged;
  for (std::uint64_t seed = 1; seed <= 1'300 && !HasFailure(); ++seed) {
    Host host(seed, judged);
    for (int event = 0; event < 30 && !HasFailure(); ++event) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", event " << event);
      host.one_event();
    }
  }
  EXPECT_GT(judged.recalled, 4'000);
  EXPECT_GT(judged.after_blackouts, 1'000);
  EXPECT_GT(judged.after_pauses, 1'000);
  EXPECT_GT(judged.withheld, 1'000);
}

/// A chip that had no date at the start is set. Then the host is paused for that long in every five seconds.
/// Returns how much it has lost by the time that it notices.
std::optional<Nanos> lost_until_noticed(Nanos pause) {
  ChipCalendar calendar(kRules, 1, {.date = kToday}, {});
  for (Nanos turn = 0; turn < 20'000; ++turn) {
    const RawTime now{turn * 5 * kSecond};
    const ChipReading chip{7, "", true, true, kToday + turn * pause, now, kLag, true};
    if (!calendar.take(kRules, {now, kToday + now.ns, {chip}}, true).empty()) return turn * pause;
  }
  return std::nullopt;
}

TEST(ChipCalendar, AChipThatWasSetAfterTheStartAddsUpShortPausesButNotItsDrift) {
  EXPECT_EQ(lost_until_noticed(400 * kMillisecond), 1'200 * kMillisecond);
  EXPECT_FALSE(lost_until_noticed(drift(5 * kSecond, 2 * kRules.ratings.offset_ppb)));
}

struct Outcome {
  std::optional<CalendarLeap> told;
  bool restarts = false;
};

/// The chip is ahead by that from 20 s on, for as long as it `lasts`. The device gives any `ruling` in 6 s.
Outcome after_a_leap(Nanos chip_leap, Nanos date_leap, std::optional<bool> ruling, Nanos lasts = kToday) {
  const auto read = [&](Nanos at) {
    const bool leapt = at >= 20 * kSecond && at < 20 * kSecond + lasts;
    const ChipReading chip{7, "", true, true, kToday + (leapt ? chip_leap : 0), RawTime{at}, kLag};
    return HostReading{{at}, kToday + at + (leapt ? date_leap : 0), {chip}};
  };
  ChipCalendar calendar(kRules, 1, read(0), {});
  Outcome outcome;
  for (Nanos at = kSecond; at < 60 * kSecond && !outcome.restarts; at += kSecond) {
    outcome.restarts = !calendar.take(kRules, read(at), true).empty();
    if (const auto leap = calendar.take_leap()) outcome.told = leap;
    if (at == 26 * kSecond && ruling) calendar.rule_on_leap(*ruling);
    EXPECT_EQ(calendar.at({at}).ns - at, calendar.base().shift + kToday) << "the calendar has followed it";
  }
  return outcome;
}

TEST(ChipCalendar, ADateAndAChipThatAreSetTogetherEndNoStart) {
  EXPECT_FALSE(after_a_leap(600 * kSecond, 600 * kSecond, std::nullopt).restarts);
}

TEST(ChipCalendar, ALeapThatLooksLikeAChipBeingSetIsStillToldToTheDevice) {
  EXPECT_EQ(after_a_leap(3'600 * kSecond, 0, false).told.value().by, 3'600 * kSecond) << "as to summer time";
  EXPECT_EQ(after_a_leap(20 * kSecond, 20 * kSecond, false).told.value().by, 20 * kSecond);
}

TEST(ChipCalendar, AChipThatLeapsOffTheDateEndsTheStartUnlessThatIsRuledNoPauseOrItComesBack) {
  EXPECT_TRUE(after_a_leap(5 * kSecond, 0, true).restarts);
  EXPECT_TRUE(after_a_leap(5 * kSecond, 0, std::nullopt).restarts);
  EXPECT_FALSE(after_a_leap(5 * kSecond, 0, false).restarts);
  EXPECT_FALSE(after_a_leap(5 * kSecond, 0, false, 20 * kSecond).restarts);
  EXPECT_FALSE(after_a_leap(5 * kSecond, 0, std::nullopt, 2 * kSecond).restarts);
}

TEST(ChipCalendar, AWildReadingIsNoLeapUnlessTheChipKeepsToIt) {
  constexpr Nanos kYear = 365 * 86'400 * kSecond;
  const Outcome ahead = after_a_leap(kYear, 0, std::nullopt, 8 * kSecond);
  EXPECT_FALSE(ahead.told || ahead.restarts);
  const Outcome kept = after_a_leap(kYear, 0, std::nullopt);
  EXPECT_TRUE(kept.told && kept.restarts);
}

TEST(ChipCalendar, AChipThatReadsBehindAndComesBackHasNotLeapt) {
  for (const Nanos behind : {5 * kSecond, 5'000 * kSecond, 365 * 86'400 * kSecond}) {
    const auto read = [&](Nanos second) {
      const RawTime now{second * kSecond};
      const Nanos less_raw = kToday - (second >= 20 && second < 26 ? behind : 0);
      return HostReading{now, kToday + now.ns, {{7, "", true, true, less_raw, now, kLag}}};
    };
    ChipCalendar calendar(kRules, 1, read(0), {});
    for (Nanos second = 1; second < 60; ++second) {
      EXPECT_EQ(calendar.take(kRules, read(second), true), "");
      EXPECT_FALSE(calendar.take_leap()) << behind << " after " << second;
    }
  }
}

TEST(ChipCalendar, AChipMayStepByATickInABlackoutUnlessItsStepsAreRated) {
  const auto recalled_after = [](Nanos rated_tick, Nanos step) {
    MineRules rules = kRules;
    rules.calendar_tick = rated_tick;
    Bytes disk;
    std::optional<Mark> mark;
    for (const std::uint64_t run : {1U, 2U}) {
      const Nanos date = kToday + (run == 2 ? 10 * kSecond : 0);
      const ChipReading chip{7, "", true, true, date + (run == 2 ? step : 0), RawTime{}, kMillisecond};
      ChipCalendar calendar(rules, run, {{}, date, {chip}}, {});
      DurableState durable(rules, {}, calendar.at({}), {calendar.base(), {run, 0}});
      durable.time_edge(calendar.at({}), calendar.lag({}), {});
      durable.restore(disk, {}, {});
      mark = durable.carried();
      durable.remember({Counter{}, {{kToday}, {kToday}}, {kToday}});
      disk = durable.poll({}).value();
    }
    return mark.value().cone(Counter{}, rules.ratings);
  };
  for (const Nanos step : {-999 * kMillisecond, 250 * kMillisecond, 999 * kMillisecond})
    EXPECT_TRUE(recalled_after(kSecond, step).contains({kToday + 10 * kSecond})) << step;
  EXPECT_LT(recalled_after(kSecond + kTrimStep, 0).half_width(), 50 * kMillisecond);
}

TEST(ChipCalendar, AnUnratedChipThatWasRuledToBeSetShowsNoPauseToTheNextStart) {
  constexpr MineRules kUnrated{.ratings = kRules.ratings};
  constexpr Nanos kLeap = 60 * kSecond;
  const auto host = [](Nanos now, Nanos ahead) {
    return HostReading{
        {now}, kToday + now + ahead, {{7, "", true, true, kToday + ahead, RawTime{now}, kLag}}};
  };
  for (const bool ruled : {false, true}) {
    ChipCalendar calendar(kUnrated, 1, host(0, 0), {});
    DurableState durable(kUnrated, {}, calendar.at({}), {calendar.base(), {1, 0}});
    durable.restore({}, {}, {});
    durable.remember({Counter{}, {{kToday}, {kToday}}, {kToday}});
    Bytes disk = durable.poll({}).value();
    durable.on_saved(true, {});
    calendar.take(kUnrated, host(2 * kSecond, kLeap), true);
    ASSERT_TRUE(calendar.take_leap());
    if (ruled) calendar.rule_on_leap(false);
    durable.time_edge(calendar.at({}), kLag, {2 * kSecond});
    disk = durable.poll({2 * kSecond}).value_or(disk);

    const RawTime now{4 * kSecond};
    ChipCalendar next(kUnrated, 1, host(now.ns, kLeap), {});
    DurableState restarted(kUnrated, {}, next.at(now), {next.base(), {1, now.ns}});
    restarted.restore(disk, {}, {});
    EXPECT_EQ(restarted.carried().value().bounds.width() < kSecond, ruled);
  }
}

TEST(ChipCalendar, AnUnratedChipShowsAPauseBetweenTwoStartsBeforeItIsSeenToRun) {
  constexpr MineRules kUnrated{.ratings = kRules.ratings};
  const auto recalled_after = [&](Nanos pause, Nanos date_leap) {
    Bytes disk;
    std::optional<Mark> mark;
    for (const bool again : {false, true}) {
      const RawTime now{again ? 100 * kSecond : 0};
      const ChipReading chip{
          7, "", true, true, kToday + (again ? pause : 0), again ? std::nullopt : std::optional(now), kLag};
      ChipCalendar calendar(kUnrated, 1, {now, kToday + now.ns + (again ? date_leap : 0), {chip}}, {});
      DurableState durable(kUnrated, {}, calendar.at(now), {calendar.base(), {1, now.ns}});
      durable.restore(disk, {}, {});
      mark = durable.carried();
      durable.remember({Counter{}, {{kToday}, {kToday}}, {kToday}});
      disk = durable.poll({}).value();
    }
    return mark.value().cone(Counter{}, kUnrated.ratings);
  };
  const MeshTime by_counter{kToday + 100 * kSecond};
  EXPECT_LT(recalled_after(0, 0).width(), kSecond / 5);
  for (const Nanos pause : {3 * kSecond, 20 * kSecond, 5'000 * kSecond}) {
    for (const Nanos date_leap : {Nanos{0}, pause})
      EXPECT_TRUE(recalled_after(pause, date_leap).holds({by_counter, by_counter + pause})) << pause;
  }
}

}  // namespace
}  // namespace meshtime
