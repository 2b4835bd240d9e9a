#include "device/groups/recovery/origin.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

constexpr Nanos kHour = 3'600 * kSecond;

/// An orphan whose calendar is right.
class Opinions : public testing::Test, protected TestScene {
 protected:
  /// Each neighbour's opinion is so far ahead of that calendar.
  std::optional<Origin> among(std::initializer_list<std::pair<Pedigree, Nanos>> opinions) {
    speakers.clear();
    peers.clear();
    DeviceId device = 10;
    for (const auto& [pedigree, ahead] : opinions)
      speakers[device++].position = {.era = {their_era}, .opinion = Opinion{pedigree, kAhead + ahead}};
    run(5 * kSecond);
    Situation situation{.roster = &roster(),
                        .neighbourhood = &neighbourhood,
                        .peers = &peers,
                        .self = kSelf,
                        .now = now,
                        .orphan_for = kSecond};
    choose_origin(situation, {.calendar_zero = CalendarTime{kAhead}});
    EXPECT_EQ(situation.opinion.value().ahead, kAhead) << "it never passes on what others think";
    return situation.origin;
  }
  /// The furthest from its calendar that it would let a founder start.
  [[nodiscard]] Nanos furthest(const Origin& origin) const {
    return std::abs(origin.course.at(now.ns) - time().ns) + origin.doubt;
  }

  std::uint32_t their_era = 0;
};

TEST_F(Opinions, AloneItHasNone) { EXPECT_FALSE(among({})); }

TEST_F(Opinions, ThoseOfAnotherEraCountForNothing) {
  const std::pair kept(Pedigree::kept, -kHour);
  EXPECT_TRUE(among({kept, kept, kept}));
  for (their_era = 1; their_era < 4; ++their_era) EXPECT_FALSE(among({kept, kept, kept})) << their_era;
}

TEST_F(Opinions, ANewcomerCarriesTheLastRateIntoAKeptTimeButNotIntoARivalGuess) {
  for (const auto& [pedigree, ppb] : {std::pair(Pedigree::kept, 0), {Pedigree::calendar, -60'000}}) {
    Situation situation{.roster = &roster(),
                        .neighbourhood = &neighbourhood,
                        .peers = &peers,
                        .self = kSelf,
                        .now = now,
                        .followed = GroupView{.footing = {std::make_shared<const Datum>(group(20))},
                                              .summary = {.pedigree = pedigree},
                                              .course = {now.ns, time().ns},
                                              .natural_ppb = -60'000},
                        .followed_for = kSegment / 2};
    choose_origin(situation, {.natural_ppb = 0});
    EXPECT_EQ(situation.origin.value().course.ppb, ppb);
  }
}

TEST_F(Opinions, OneLiarMovesItNoFurtherThanSoundCalendarsDiffer) {
  for (const Pedigree boast : {Pedigree::calendar, Pedigree::disk, Pedigree::kept}) {
    for (const Nanos lie : {-kHour, kHour}) {
      const Origin origin =
          among({{boast, lie}, {Pedigree::calendar, kSecond}, {Pedigree::calendar, kSecond / 2}}).value();
      EXPECT_EQ(origin.pedigree, Pedigree::calendar);
      EXPECT_LT(furthest(origin), 1'600 * kMillisecond);
    }
  }
}

TEST_F(Opinions, AmongSevenALiarAndAWrongCalendarTogetherDoNotMoveIt) {
  const std::pair sound(Pedigree::calendar, Nanos{0});
  const Origin origin =
      among({{Pedigree::kept, kHour}, {Pedigree::calendar, kHour}, sound, sound, sound, sound}).value();
  EXPECT_LT(furthest(origin), 20 * kMillisecond);
}

TEST_F(Opinions, AmongFourALiarAndAWrongCalendarDoNotPutItAhead) {
  for (const Nanos lie : {kHour / 2, kHour, 2 * kHour}) {
    const Origin origin =
        among({{Pedigree::calendar, lie}, {Pedigree::calendar, kHour}, {Pedigree::calendar, kSecond}})
            .value();
    EXPECT_LT(furthest(origin), 2'100 * kMillisecond);
  }
}

TEST_F(Opinions, DISABLED_AmongFourALiarAndAWrongCalendarDoNotPutItBehind) {
  const std::pair wrong(Pedigree::calendar, -kHour);
  EXPECT_LT(furthest(among({wrong, wrong, {Pedigree::calendar, 0}}).value()), kSecond)
      << "the two choose the start";
}

TEST_F(Opinions, TwoThatRememberTheTimeAreBelievedOnlyIfTheyAgree) {
  const std::pair sound(Pedigree::calendar, Nanos{0});
  const Origin agreed = among({{Pedigree::disk, kHour}, {Pedigree::kept, kHour}, sound, sound}).value();
  EXPECT_EQ(agreed.pedigree, Pedigree::disk);
  EXPECT_LT(std::abs(agreed.course.at(now.ns) - time().ns - kHour), kMillisecond);
  EXPECT_EQ(among({{Pedigree::disk, -kHour}, {Pedigree::kept, kHour}, sound, sound}).value().pedigree,
            Pedigree::calendar);
}

}  // namespace
}  // namespace meshtime
