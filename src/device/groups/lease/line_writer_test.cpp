#include "device/groups/lease/line_writer.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

/// Four members on extreme clocks, who measure each other exactly and get each other's lines at once.
class Members {
 public:
  Members(std::uint64_t seed, const MineRules& rules, bool on_truth = false)
      : random(seed), mine_(4, rules), group_(1, rules, {}, random), neighbourhood_(false, rules) {
    datum.group = 1;
    datum.charter = {.members = group_.blank.charter.members, .born = {kAhead + now - kSecond}};
    for (std::size_t m = 0; m < kMaxMembers; ++m) {
      writers.emplace_back(datum,
                           Origin{.course = trend(m, [](Exact when) { return kAhead + when; }),
                                  .pedigree = Pedigree::kept,
                                  .on_truth = on_truth},
                           situation(m));
      datum.lines[m] = stated[m].emplace_back(writers[m].line());
    }
  }

  void run(Nanos span) {
    for (const Nanos end = now + span; now < end && !testing::Test::HasFailure(); now += kSecond) {
      for (std::size_t m = liar ? 1 : 0; m < kMaxMembers; ++m) {
        if (liar) datum.lines[0] = lie();
        if (!writers[m].review(view(m), situation(m))) continue;
        check(m, writers[m].line());
        datum.lines[m] = stated[m].emplace_back(writers[m].line());
      }
    }
  }

  void vote(std::size_t seat, const Grant& grant, std::optional<MeshTime> parent_until = {}) {
    for (std::size_t m = 0; m < kMaxMembers; ++m)
      writers[m].count({.seat = seat, .grant = grant, .parent_until = parent_until}, counter(m));
  }

  /// How far a member's line is ahead of the course that it began on.
  [[nodiscard]] Nanos gained(std::size_t m) const {
    return course_of(writers[m].line(), Trend{}, counter(m).ns).y - kAhead - now;
  }
  [[nodiscard]] MeshTime time() const { return {kAhead + now}; }
  [[nodiscard]] const Roster& roster() const { return *mine_.roster; }

  static constexpr Nanos kAhead = TestCourse{}.ahead;
  Random random;
  Nanos now = kTestStart;
  Datum datum;
  std::vector<LineWriter> writers;
  std::array<std::vector<Line>, kMaxMembers> stated;
  std::optional<Nanos> feed;         ///< How far it is ahead of the first course.
  std::optional<std::size_t> blind;  ///< A member that misses it.
  double wander_ppb_s = 0;           ///< Of the regional mean around them.
  bool liar = false;                 ///< Member 0 is.
  GroupId former = 0;  ///< A group that they still survey, whose time is `kFormerAhead` of theirs.
  static constexpr Nanos kFormerAhead = 2 * kMillisecond;

 private:
  [[nodiscard]] Counter counter(std::size_t m) const { return {group_.clocks[m].reading(now)}; }

  template <class Clock>
  [[nodiscard]] Trend trend(std::size_t m, Clock clock) const {
    const Nanos x = counter(m).ns;
    const Exact y = clock(group_.clocks[m].when(x));
    const Exact gain = y - clock(group_.clocks[m].when(x - kSecond)) - kSecond;
    return {x, std::llround(y), static_cast<double>(gain)};
  }

  [[nodiscard]] Situation situation(std::size_t m) const {
    Situation situation{
        .roster = &roster(),
        .neighbourhood = &neighbourhood_,
        .grounds = &grounds_,
        .self = datum.charter.members[m],
        .now = counter(m),
        .uptime = now,
        .era_has_time = true,
        .regional_ppb = std::llround(wander_ppb_s * static_cast<double>(now - kTestStart) * 1e-9)};
    if (const auto ahead = feed; ahead && m != blind)
      situation.truth = {trend(m, [&](Exact when) { return kAhead + *ahead + when; }), 20 * kMicrosecond};
    situation.last_truth = last_truth_[m] = situation.truth ? situation.truth : last_truth_[m];
    if (former != 0) {
      Datum left = group_.datum(now);
      left.group = former;
      for (auto& line : left.lines) line->knee = line->knee + kFormerAhead;
      situation.former = {TestGroup::footing_on(left, group_.bearing(group_.clocks[m], now))};
    }
    return situation;
  }

  [[nodiscard]] GroupView view(std::size_t m) const {
    GroupView view{TestGroup::footing_on(datum, group_.bearing(group_.clocks[m], now)),
                   summarize(datum, roster())};
    for (std::size_t r = 0; r < kMaxMembers; ++r)
      view.rulers[r] = trend(m, [&](Exact when) { return group_.clocks[r].at(when); });
    view.course = course_of(datum, view.rulers, counter(m).ns).value_or(Trend{});
    view.natural_ppb = natural_ppb(datum, view.rulers).value_or(0);
    return view;
  }

  // Always ahead and fast, and sure of a lease.
  Line lie() {
    Line line = stated[1].back();
    line.counter = std::llround(group_.clocks[0].at(line.knee.ns - kAhead - kSecond));
    line.slope_ppb = line.slope_before_ppb = steepest_line(group_.rules.ratings);
    line.turn_ppb = line.leeway_ppb = kMaxRatePpb;
    line.exact_until = line.knee + 3'600 * kSecond;
    return line;
  }

  /// All that a footing takes a sound member's lines to promise.
  void check(std::size_t m, const Line& line) const {
    SCOPED_TRACE(testing::Message() << "member " << m << " at " << now);
    EXPECT_TRUE(well_formed(line, group_.rules.ratings));
    EXPECT_LE(line.counter - counter(m).ns, kLongestLead - kSecond / 2);
    Writer out;
    write(out, line, datum.charter.born);
    Reader in(out.view());
    EXPECT_TRUE(read_line(in, datum.charter.born) == line);

    const Line& last = stated[m].back();
    EXPECT_EQ(line.serial, last.serial % 15 + 1);
    const auto course = [](const Line& each) {
      return std::tuple(each.knee, each.counter, each.before, each.after, each.slope_ppb,
                        each.slope_before_ppb, each.notice_ppb, each.anchored, each.anchored_before,
                        each.unanchored_until);
    };
    if (line.knee == last.knee) {
      EXPECT_EQ(course(line), course(last));
      return;
    }
    EXPECT_EQ(std::tuple(line.knee, line.before, line.slope_before_ppb, line.anchored_before),
              std::tuple(last.until(), last.after, last.slope_ppb, last.anchored));
    EXPECT_LE(std::abs((line.counter - last.counter) * (1 + last.slope_ppb * 1e-9L) - last.after), 1);
    for (const Line& earlier : stated[m]) {
      const bool noticed = line.knee < earlier.knee + notice_span(group_.rules);
      EXPECT_TRUE(!noticed || std::abs(line.slope_ppb - earlier.slope_ppb) <= earlier.notice_ppb);
      EXPECT_TRUE(!line.anchored || earlier.anchored || line.knee >= earlier.unanchored_until);
    }
  }

  TestMine mine_;
  TestGroup group_;
  Neighbourhood neighbourhood_;
  Grounds grounds_;
  mutable std::array<std::optional<LiveTruth>, kMaxMembers> last_truth_;
};

TEST(LineWriter, KeepsEveryPromiseWhileFeedsComeGoAndJump) {
  int anchored = 0;
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    MineRules rules{some_ratings(static_cast<int>(seed))};
    if (seed % 5 == 0) rules.frames_per_ks = 500;
    Members members(seed, rules, seed % 2 != 0);
    members.liar = seed % 3 == 0;
    while (members.now < kTestEnd - 100 * kSecond && !HasFailure()) {
      members.feed = either_way(kSecond, members.random) >> members.random.below(30);
      if (members.random.below(3) == 0) members.feed.reset();
      members.run(members.random.below(100) * kSecond);
    }
    for (const Line& line : members.stated[1]) anchored += line.anchored ? 1 : 0;
  }
  EXPECT_GT(anchored, 50);
}

TEST(LineWriter, SoundMembersStayTogetherAndReachAFeedDespiteALiar) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Members members(seed, {});
    members.liar = seed % 2 == 0;
    members.feed = 10 * kMillisecond;
    members.run(400 * kSecond);
    for (std::size_t m = 1; m < kMaxMembers; ++m) {
      EXPECT_LT(std::abs(members.gained(m) - 10 * kMillisecond), 300 * kMicrosecond) << seed;
      EXPECT_TRUE(members.writers[m].line().anchored) << seed;
    }
  }
}

TEST(LineWriter, AMemberThatMissesTheFeedsKeepsUpASlewForAMinuteOnly) {
  Members members(1, {});
  members.feed = kSecond;
  members.run(120 * kSecond);
  members.blind = 2;
  for (int second = 0; second < 50; ++second) {
    members.run(kSecond);
    ASSERT_LT(std::abs(members.gained(2) - members.gained(1)), 100 * kMicrosecond) << second;
  }
  EXPECT_GT(members.writers[2].line().correction_ppb, 250 * kPpm);
  members.feed.reset();
  members.run(160 * kSecond);
  for (const LineWriter& writer : members.writers) {
    EXPECT_LT(std::abs(writer.line().correction_ppb), 10 * kPpm);
    EXPECT_FALSE(writer.line().anchored);
  }
}

TEST(LineWriter, StatesALeaseOnlyOnAQuorumOfVotesThatItHasCountedItself) {
  Members members(1, {});
  members.liar = true;
  const Grant grant{members.time() + 62 * kSecond, kMillisecond, members.time() + 30 * kSecond};
  for (std::size_t seat = 1; seat < members.roster().quorum(); ++seat) members.vote(seat, grant);
  members.run(10 * kSecond);
  for (const Line& line : members.stated[1]) EXPECT_FALSE(line.exact_until || line.grant);
  members.vote(0, grant);
  members.run(19 * kSecond);
  EXPECT_EQ(members.writers[1].line().grant, grant);
  for (const Line& line : members.stated[1]) EXPECT_FALSE(line.exact_until);
  members.run(25 * kSecond);
  EXPECT_EQ(members.writers[1].line().exact_until, grant.until);
  members.run(100 * kSecond);
  for (const Line& line : members.stated[1]) EXPECT_LE(line.exact_until, grant.until);
}

// Followers would otherwise take them in turn for ever, each as newer than the last.
TEST(LineWriter, TheLinesOfOnePieceNeverGoHalfRoundTheSerials) {
  Members members(1, {.frames_per_ks = 8'000});
  for (int second = 0; second < 60; ++second) {
    for (std::size_t seat = 0; seat < members.roster().quorum(); ++seat)
      members.vote(seat, {.until = members.time() + 2 * kSecond, .exact_from = {}});
    members.run(kSecond);
  }
  std::ptrdiff_t most = 0;
  for (const std::vector<Line>& lines : members.stated) {
    for (const Line& line : lines) most = std::max(most, std::ranges::count(lines, line.knee, &Line::knee));
  }
  EXPECT_EQ(most, 8);
}

// The votes say that no turn is needed, but they are about 50 s old by the middle of the next piece.
TEST(LineWriter, TurnsAheadOfItsOwnWanderButByNoMoreThanTheRatingAllows) {
  const auto turn_with = [](double wander_ppb_s) {
    Members members(1, {});
    members.wander_ppb_s = wander_ppb_s;
    for (int round = 0; round < 4; ++round) {
      for (std::size_t seat = 0; seat < members.roster().voters().size(); ++seat) {
        for (LineWriter& writer : members.writers)
          writer.count({.seat = seat, .regional_ppb = 0}, Counter::never());
      }
      members.run(kSegment);
    }
    return static_cast<double>(members.writers[0].line().turn_ppb);
  };
  EXPECT_EQ(turn_with(0), 0);
  EXPECT_NEAR(turn_with(2), 100, 10);
  EXPECT_NEAR(turn_with(-200), -500, 30);
}

TEST(LineWriter, AMemberThatHasLeftItsGroupAsksForNoMorePledges) {
  Members members(1, {});
  for (std::size_t seat = 0; seat < members.roster().quorum(); ++seat)
    members.vote(seat, {members.time() + 62 * kSecond, 0, MeshTime{}});
  members.run(3 * kSecond);
  EXPECT_TRUE(members.writers[1].line().asks);
  members.former = members.datum.group;
  members.run(3 * kSecond);
  EXPECT_FALSE(members.writers[1].line().asks);
  EXPECT_TRUE(members.writers[1].line().exact_until);
  members.run(100 * kSecond);
  const auto& lines = members.stated[1];
  EXPECT_FALSE(lines.back().quorate);
  for (std::size_t n = 1; n < lines.size(); ++n) {
    const bool lost_quorum = lines[n - 1].quorate && !lines[n].quorate;
    EXPECT_TRUE(!lost_quorum || lines[n].knee > lines[n - 1].knee) << "that can wait for the next piece";
  }
}

TEST(LineWriter, AnHeirPutsItsOwnMeasureOfItsParentInPlaceOfTheVotersMargin) {
  constexpr GroupId kParent = 7;
  for (const GroupId surveyed : {kParent, GroupId{kParent.high, 1}, GroupId{0}}) {
    Members members(1, {});
    members.datum.charter.parent = kParent;
    members.former = surveyed;
    members.run(30 * kSecond);
    const Grant voted{
        .until = members.time() + 62 * kSecond, .margin = 50 * kMillisecond, .after_parent = true};
    const MeshTime parent_until = members.time() + 22 * kSecond;
    for (std::size_t seat = 0; seat < members.roster().quorum(); ++seat)
      members.vote(seat, voted, parent_until);
    members.run(3 * kSecond);
    const Grant stated = members.writers[1].line().grant.value();
    if (surveyed != kParent) {
      EXPECT_EQ(stated, voted);
      continue;
    }
    EXPECT_EQ(stated.until, voted.until);
    EXPECT_GE(stated.margin, Members::kFormerAhead);
    EXPECT_LT(stated.margin, 2 * Members::kFormerAhead);
    EXPECT_GE(stated.exact_from, parent_until + Members::kFormerAhead * kSecond / kTimelinePpb);
    EXPECT_LT(stated.exact_from, parent_until + 15 * kSecond);
  }
}

}  // namespace
}  // namespace meshtime
