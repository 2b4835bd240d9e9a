#include "common/utc/utc.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "common/utc/leap_list.h"

namespace meshtime {
namespace {

constexpr Nanos kNewYear2017 = 1'483'228'800 * kSecond;

TEST(Utc, ShowsALeapSecondAsSecondSixty) {
  const Nanos tai = tai_from_posix(kNewYear2017);
  EXPECT_EQ(tai - kNewYear2017, 37 * kSecond);
  EXPECT_EQ(format_utc(tai), "2017-01-01T00:00:00.000000000Z");
  EXPECT_EQ(format_utc(tai - 1), "2016-12-31T23:59:60.999999999Z");
  EXPECT_EQ(format_utc(tai - kSecond - 1), "2016-12-31T23:59:59.999999999Z");
}

TEST(Utc, BoundsHoldBothPassesOfARepeatedSecond) {
  const Nanos leap = tai_from_posix(kNewYear2017) - kSecond;
  for (const Nanos instant : {leap - 5, leap - 1, leap, leap + 5})
    EXPECT_TRUE(posix_bounds({leap - 5, leap + 5}).contains(posix_from_tai(instant)));
  EXPECT_EQ(posix_bounds({leap + 5, leap + 9}).width(), 4);
}

TEST(Utc, ANewerListExtendsTheTableOrShowsWhereItGoesWrong) {
  constexpr Nanos kNewYear2030 = 1'893'456'000 * kSecond;
  const std::string list = "# A comment\n#@\t4102444800\n2272060800\t10\t# 1 Jan 1972\n3692217600\t37\r\n";
  EXPECT_EQ(check_leap_table(list).expires, kNewYear2030);
  EXPECT_FALSE(check_leap_table(list).wrong_from);
  EXPECT_EQ(check_leap_table(list + "4102444800 38\n").wrong_from, kNewYear2030);
  EXPECT_EQ(check_leap_table("#@ 4102444800\nnonsense").expires, kLeapTableExpiry);
}

TEST(Utc, ShowsTimesBefore1970AndTheEndsOfTheRange) {
  EXPECT_EQ(format_utc(-1), "1969-12-31T23:59:49.999999999Z");
  EXPECT_EQ(format_utc(std::numeric_limits<Nanos>::max()), "2262-04-11T23:46:39.854775807Z");
  EXPECT_EQ(format_utc(std::numeric_limits<Nanos>::min()), "1677-09-21T00:12:33.145224192Z");
}

TEST(Utc, PosixTimeSurvivesARoundTrip) {
  Random random(1);
  for (int i = 0; i < 10'000; ++i) {
    const Nanos posix = random.below(2 * kNewYear2017);
    ASSERT_EQ(posix_from_tai(tai_from_posix(posix)), posix);
  }
}

}  // namespace
}  // namespace meshtime
