#include "device/bounds/footing.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"

namespace meshtime {
namespace {

/// One device's view of a group on extreme clocks, which a test may then falsify.
struct View {
  explicit View(std::uint64_t seed, const TestCourse& course = {}, const MineRules& mine = {})
      : random(seed),
        rules(mine),
        group(1, rules, course, random),
        own(some_clock(rules.ratings, random)),
        now(200e9L + random.below(150 * kSecond)),
        datum(group.datum(now)),
        bearing(group.bearing(own, now)) {}

  static View wild(std::uint64_t seed) {
    MineRules rules{some_ratings(static_cast<int>(seed))};
    if (seed % 3 == 0) rules.frames_per_ks = 500;
    return View(seed, {.notice_ppb = Nanos{1'000} << seed % 10, .wild = true}, rules);
  }

  /// It may be silent, bend its line, or mislead the survey of its counter.
  void lie(std::size_t m) {
    const Nanos by = either_way(kSecond, random) >> random.below(24);
    Line& line = line_of(m);
    line.counter += random.below(2) * by;
    line.slope_ppb = random.below(2) == 0 ? line.slope_ppb : either_way(steepest_line(rules.ratings), random);
    line.notice_ppb *= random.below(2);
    if (auto& ruler = bearing.bounds[m]; ruler && random.below(3) == 0)
      ruler = {ruler->latest + by, ruler->latest + by};
    if (random.below(6) == 0) datum.lines[m].reset();
  }

  Line& line_of(std::size_t m) { return datum.lines[m] ? *datum.lines[m] : datum.lines[m].emplace(); }
  [[nodiscard]] Footing footing() const { return TestGroup::footing_on(datum, bearing); }
  [[nodiscard]] Counter reading(Exact when) const { return {own.reading(when)}; }
  /// An instant of group time, that long after the newest knee.
  Interval<MeshTime> past_knee(Nanos span) { return {line_of(0).knee + span, line_of(0).knee + span}; }

  Random random;
  MineRules rules;
  TestGroup group;
  TestClock own;
  Exact now;
  Datum datum;
  Bearing bearing;
};

TEST(Footing, HoldsTheMedianOfTheSoundMembersWhateverTheFourthSays) {
  int bounded = 0;
  for (std::uint64_t seed = 0; seed < 4'000; ++seed) {
    View view = View::wild(seed);
    const std::size_t liar = seed / 4 % kMaxMembers;
    view.lie(liar);
    for (int ask = 0; ask < 10; ++ask) {
      const Exact when = view.now - 20e9L + view.random.below(130 * kSecond);
      const auto time = view.footing().time(view.reading(when));
      bounded += time ? 1 : 0;
      ASSERT_TRUE(!time || room(*time, view.group.time(when, liar)) >= 0) << seed;
    }
  }
  EXPECT_GT(bounded, 15'000);
}

TEST(Footing, OneLiarCostsNoWidth) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    View view(seed);
    view.line_of(seed % kMaxMembers).counter += either_way(kSecond, view.random);
    const auto time = view.footing().time(view.reading(view.now));
    EXPECT_LT(time ? time->width() : kSecond, 30 * kMicrosecond) << seed;
  }
}

TEST(Footing, LinesTooOldForOneLiarAreAllHeldAndThenDropped) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    View view(seed);
    const MeshTime knee = view.line_of(0).knee;
    const Exact at_knee = view.now + knee.ns - view.group.time(view.now);
    for (std::size_t m = 0; m < 2; ++m) view.line_of(m).counter += 100 * kMillisecond;
    for (const Exact age : {49e9L, 62e9L, 64e9L}) {
      view.bearing = view.group.bearing(view.own, at_knee + age);
      const auto time = view.footing().time(view.reading(at_knee + age));
      ASSERT_EQ(time.has_value(), age < kUsualNotice) << seed;
      for (std::size_t sound = 2; time && sound < kMaxMembers; ++sound)
        EXPECT_GE(room(*time, view.group.member_time(sound, at_knee + age)), 0) << seed;
    }
  }
}

TEST(Footing, SurveysTooOldForOneLiarAreAllHeldAndThenDropped) {
  for (const Nanos age : {57 * kSecond, 59 * kSecond, 119 * kSecond}) {
    View view(1);
    view.bearing = view.group.bearing(view.own, view.now, 0, age);
    view.line_of(0).counter += kMillisecond;
    const auto time = view.footing().time(view.reading(view.now));
    EXPECT_EQ(time.has_value(), age < kTwoFaultWindow);
    EXPECT_TRUE(!time || (time->width() > kMillisecond / 2) == (age > kOneFaultWindow));
  }
}

// The first liar has counted as sound for 10 s by the time that its line reads as 45 s old.
TEST(Footing, ALineIsNoFresherForReadingSlow) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    View view(seed, {.wild = true});
    const Exact when = view.now + view.line_of(0).knee.ns - view.group.time(view.now) + 70e9L;
    Line slow = view.line_of(0);
    slow.counter += 25 * kSecond;
    view.datum = view.group.datum(when);
    view.bearing = view.group.bearing(view.own, when);
    view.datum.lines[0] = slow;
    view.line_of(1).counter += kSecond;
    const auto time = view.footing().time(view.reading(when));
    ASSERT_TRUE(!time || room(*time, view.group.time(when, 1)) >= 0) << seed;
  }
}

TEST(Footing, OnlyAFullDatumCanSpareAMemberAndNoneCanSpareTwo) {
  for (std::size_t members = 2; members <= kMaxMembers; ++members) {
    for (std::size_t silent = 0; silent <= 2; ++silent) {
      View view(1);
      view.datum.charter.members.resize(members);
      for (std::size_t m = members - silent; m < kMaxMembers; ++m) view.datum.lines[m].reset();
      view.line_of(0).counter += kMillisecond;
      const auto time = view.footing().time(view.reading(view.now));
      EXPECT_EQ(time.has_value(), silent <= (members == kMaxMembers ? 1U : 0U));
      EXPECT_TRUE(!time || (time->width() > kMillisecond / 2) == (members - silent < kMaxMembers));
    }
  }
}

TEST(Footing, ABandHoldsGroupTimeAllAlongAndPastTheLines) {
  int bounded = 0;
  for (std::uint64_t seed = 0; seed < 3'000; ++seed) {
    View view = View::wild(seed);
    const std::size_t liar = seed / 4 % kMaxMembers;
    if (seed % 5 < 3) view.lie(liar);
    const Nanos span = 1 + (view.random.below(130 * kSecond) >> view.random.below(4));
    const auto band = view.footing().band({view.reading(view.now), view.reading(view.now + span)});
    bounded += band ? 1 : 0;
    for (int step = 0; band && step <= 20; ++step) {
      const Exact when = view.now + span * step / 20.0L;
      ASSERT_GE(room(band->at(view.reading(when)), view.group.time(when, liar)), 0) << seed << " " << step;
    }
  }
  EXPECT_GT(bounded, 2'900);
}

// Both ends are surveyed exactly, so only the room that the band leaves for bending can hold the middle.
TEST(Footing, ABandHoldsClocksThatBendApartBetweenItsEnds) {
  for (const int way : {-1, 1}) {
    View view(1, {.notice_ppb = 0});
    const Exact pivot = view.now - 4e9L;
    view.own = TestClock::bent({}, pivot, way);
    for (TestClock& clock : view.group.clocks) {
      const Exact at_pivot = clock.at(pivot);
      clock = TestClock::bent({}, pivot, -way);
      clock.at_pivot = at_pivot;
    }
    view.bearing = view.group.bearing(view.own, view.now);
    const auto band = view.footing().band({view.reading(pivot - 4e9L), view.reading(view.now)});
    EXPECT_GE(room(band.value_or(Band{}).at(view.reading(pivot)), view.group.time(pivot)), 0);
  }
}

TEST(Footing, TheInstantOfATimeHoldsTheCounterThen) {
  for (std::uint64_t seed = 0; seed < 1'000; ++seed) {
    View view = View::wild(seed);
    const MeshTime wanted{std::llround(view.group.time(view.now)) + either_way(70 * kSecond, view.random)};
    Exact when = view.now;
    for (int pass = 0; pass < 6; ++pass) when += wanted.ns - view.group.time(when);
    const auto found =
        view.footing().instant_of(wanted, view.reading(view.now)).value_or(Interval<Counter>{});
    ASSERT_GE(room(Interval<Nanos>{found.earliest.ns, found.latest.ns}, view.own.at(when)), 0) << seed;
  }
}

TEST(Line, TheSteepestOnTheWorstCounterKeepsToTheRateOfMeshTime) {
  for (int which = 0; which < 4; ++which) {
    const Ratings ratings = some_ratings(which);
    for (const std::int64_t way : {-1, 1}) {
      const Line line{.after = kSegment, .slope_ppb = way * steering_limit(ratings)};
      EXPECT_TRUE(well_formed(line, ratings));
      const Exact rate = (1 + line.slope_ppb * 1e-9L) * (1 + way * ratings.offset_ppb * 1e-9L);
      EXPECT_LE(std::abs(rate - 1) * 1e9L, kTimelinePpb);
      for (const auto field : {&Line::slope_ppb, &Line::slope_before_ppb}) {
        Line steeper = line;
        steeper.*field = way * steepest_line(ratings);
        EXPECT_TRUE(well_formed(steeper, ratings));
        steeper.*field += way;
        EXPECT_FALSE(well_formed(steeper, ratings));
      }
    }
    for (const Line& line : {Line{}, Line{.after = kSegment + 1}, Line{.before = kSegment + 1, .after = 1}})
      EXPECT_FALSE(well_formed(line, ratings));
  }
}

TEST(Mark, ItsConeJustHoldsTheFastestAndSlowestTimeOnTheWorstCounter) {
  for (int which = 0; which < 4; ++which) {
    const Ratings ratings = some_ratings(which);
    Random random(1);
    for (int trial = 0; trial < 2'000; ++trial) {
      const int way = trial % 2 * 2 - 1;
      const TestClock own{.ppb = static_cast<Exact>(-way * ratings.offset_ppb), .tick = ratings.tick_ns};
      const auto time = [&](Exact when) { return when * (1 + way * kTimelinePpb * 1e-9L); };
      const Exact marked = 1e13L + random.below(kSecond);
      const Interval<Nanos> bounds = around(time(marked));
      const Nanos later = either_way(3'600 * kSecond, random) >> random.below(40);
      const Mark mark{{own.reading(marked)}, {{bounds.earliest}, {bounds.latest}}};
      const Exact left = room(mark.cone(Counter{own.reading(marked + later)}, ratings), time(marked + later));
      ASSERT_GE(left, 0) << trial;
      ASSERT_LE(left, drift(later, 2 * kPpm) + 2 * ratings.tick_ns + 4) << trial;
    }
  }
}

TEST(Lease, NeedsMoreLinesThanCanBeLyingAndTakesTheirWiderMargin) {
  View view(1);
  const auto time = view.past_knee(kSecond);
  const MeshTime until = time.latest + kSecond;
  view.line_of(0).exact_until = until;
  EXPECT_FALSE(view.footing().lease(time).margin);
  view.line_of(1).grant = {until, 5 * kMillisecond};
  view.line_of(2).grant = {until, 7 * kMillisecond};
  EXPECT_EQ(view.footing().lease(time).margin, 5 * kMillisecond);
  EXPECT_FALSE(view.footing().lease(time).exact);
  view.line_of(3).exact_until = until;
  EXPECT_EQ(view.footing().lease({time.earliest, until}).margin, 0);
  EXPECT_TRUE(view.footing().lease({time.earliest, until}).exact);
  EXPECT_FALSE(view.footing().lease({time.earliest, until + 1}).margin);
  view.line_of(0).exact_until = view.line_of(3).exact_until = std::nullopt;
  EXPECT_EQ(view.footing().lease({time.earliest, until}).margin, 7 * kMillisecond);
}

TEST(Lease, OnOldLinesNeedsThreeAndEndsWithTheirNotice) {
  View view(1);
  for (std::size_t m = 0; m < 2; ++m) view.line_of(m).exact_until = MeshTime::never();
  EXPECT_TRUE(view.footing().lease(view.past_knee(48 * kSecond)).exact);
  EXPECT_FALSE(view.footing().lease(view.past_knee(48 * kSecond + 1)).margin);
  view.line_of(2).exact_until = MeshTime::never();
  EXPECT_TRUE(view.footing().lease(view.past_knee(kUsualNotice)).exact);
  EXPECT_FALSE(view.footing().lease(view.past_knee(kUsualNotice + 1)).margin);
}

TEST(Lease, AMarginClosesNoFasterThanTwoTimeLinesCan) {
  View view(1);
  const MeshTime exact_from = view.past_knee(30 * kSecond).latest;
  for (std::size_t m = 0; m < 2; ++m) view.line_of(m).grant = {exact_from + kSecond, kSecond, exact_from};
  for (const Nanos before : {20 * kSecond, kSecond, Nanos{1}, Nanos{0}}) {
    const LeaseState state = view.footing().lease({exact_from - before, exact_from});
    EXPECT_GE(state.margin, drift(before, 2 * kTimelinePpb));
    EXPECT_LE(state.margin, drift(before, 2 * kTimelinePpb + 2 * kPpm));
    EXPECT_EQ(state.exact, before == 0);
  }
}

// Every mix of sound members that admit an anchor or refuse one, with a liar that tells each device what it
// likes, and any line missing.
TEST(Lease, NoDeviceAdmitsAnAnchorWhileAnotherIsSureThatNobodyDoes) {
  for (unsigned admitting = 0; admitting < 8; ++admitting) {
    bool admitted = false;
    bool refused = false;
    for (unsigned told = 0; told < 10; ++told) {
      View view(1);
      const auto time = view.past_knee(kSecond);
      for (std::size_t m = 0; m < kMaxMembers; ++m) {
        view.line_of(m).exact_until = MeshTime::never();
        view.line_of(m).anchored = ((admitting | told % 2 << 3U) >> m & 1U) != 0;
      }
      if (told / 2 < kMaxMembers) view.datum.lines[told / 2].reset();
      admitted = admitted || view.footing().lease(time).admits_anchor;
      refused =
          refused || view.footing().lease(time).nobody_anchored || view.footing().promises_no_anchor(time);
    }
    EXPECT_NE(admitted, refused) << admitting;
  }
}

TEST(Lease, AnAnchorIsAdmittedOnlyOnPiecesThatSaySoAndRefusedOnlyAsLongAsPromised) {
  View view(1);
  const MeshTime knee = view.line_of(0).knee;
  const auto set = [&](const auto& change) {
    for (std::size_t m = 0; m < kMaxMembers; ++m) change(view.line_of(m));
  };
  set([&](Line& line) { line.grant = {knee + kUsualNotice, 0, knee + kSecond, false}; });
  set([&](Line& line) { line.unanchored_until = knee + kSegment; });
  EXPECT_FALSE(view.footing().lease({knee, knee}).nobody_anchored) << "an earlier lease may admit one";
  EXPECT_TRUE(view.footing().lease({knee + kSecond, knee + kSegment - 1}).nobody_anchored);
  EXPECT_FALSE(view.footing().lease({knee + kSecond, knee + kSegment}).nobody_anchored);
  set([&](Line& line) { line.anchored = true; });
  EXPECT_FALSE(view.footing().lease({knee, knee}).admits_anchor) << "the lease is not yet exact";
  set([&](Line& line) { line.exact_until = MeshTime::never(); });
  EXPECT_TRUE(view.footing().lease({knee, knee + kSegment}).admits_anchor);
  EXPECT_FALSE(view.footing().lease({knee - 1, knee}).admits_anchor);
  EXPECT_FALSE(view.footing().lease({knee, knee + kSegment + 1}).admits_anchor);
}

TEST(Footing, MembersBoundsOnMeshTimeSurviveALiarAndAWrongCalendar) {
  for (std::size_t members = 2; members <= kMaxMembers; ++members) {
    View view(members);
    view.datum.charter.members.resize(members);
    for (std::size_t m = 0; m < members; ++m) {
      const MeshTime said = view.line_of(m).knee + (m < 2 ? 3'600 * kSecond : 0);
      view.line_of(m).mine_wide = Interval<MeshTime>{said, said}.widened(kMillisecond);
    }
    const auto bounds = view.footing().members_mine_wide(view.reading(view.now), CalendarKind::battery);
    EXPECT_TRUE(bounds || members == 2);
    EXPECT_TRUE(!bounds || room(*bounds, view.group.time(view.now)) >= 0) << members;
  }
}

}  // namespace
}  // namespace meshtime
