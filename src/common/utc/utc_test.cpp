#include "common/utc/utc.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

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

constexpr Nanos kNewYear2090 = 3'786'912'000 * kSecond;

/// As the IERS would publish it, with `more` entries, to expire 180 days into 2090.
std::string published(const std::string& more) {
  std::string text = "# A comment\n#$\t5990000000\n#@\t6011452800\r\n\n";
  for (const auto& [posix_s, offset_s] : built_in_leap_list().steps)
    text += std::to_string(posix_s + 2'208'988'800) + "\t" + std::to_string(offset_s) + "\t# A date\n";
  return text + more + "#h\t0 0 0 0 0\n";
}

TEST(Utc, AListThatIsCutShortOrCannotBeRightIsIgnored) {
  const std::string whole = published("5995900800 38\n");
  EXPECT_EQ(parse_newer_leap_list(whole).value().expires, kNewYear2090 + 180 * 86'400 * kSecond);
  for (std::size_t size = 0; size <= whole.find("#h"); ++size)
    ASSERT_FALSE(parse_newer_leap_list(whole.substr(0, size))) << size;
  for (const char* more : {"5995900800 39\n", "5995900801 38\n", "3786825600 38\n", "599x900800 38\n"})
    EXPECT_FALSE(parse_newer_leap_list(published(more))) << more;
}

TEST(Utc, ANewListIsTakenUpWhileRunningAndNothingIsCalledUtcWithoutOne) {
  const std::string path = testing::TempDir() + "meshtime-leap-list-" + std::to_string(getpid());
  const auto install = [&](const std::string& text) {
    std::ofstream(path) << text;
    std::this_thread::sleep_for(std::chrono::seconds(1));
  };
  setenv("MESHTIME_LEAP_LIST", path.c_str(), 1);
  const Nanos tai = kNewYear2090 + 37 * kSecond;
  EXPECT_EQ(format_utc(tai), "2090-01-01T00:00:00.000000000");
  install(published("5995900800 38\n"));
  EXPECT_EQ(format_utc(tai), "2089-12-31T23:59:60.000000000Z");
  EXPECT_EQ(tai_from_posix(kNewYear2090), tai + kSecond);
  EXPECT_FALSE(utc_is_known(tai + kSecond + 180 * 86'400 * kSecond));
  install(published("5995900800 36\n"));
  EXPECT_EQ(format_utc(tai - kSecond - 1), "2089-12-31T23:59:58.999999999Z");
  EXPECT_EQ(format_utc(tai - kSecond), "2090-01-01T00:00:00.000000000Z");
  EXPECT_TRUE(posix_bounds({tai - kSecond - 5, tai - kSecond}).contains(kNewYear2090));
  install("");
  EXPECT_FALSE(utc_is_known(tai));
  unlink(path.c_str());
}

TEST(Utc, ShowsTimesBefore1970AndTheEndsOfTheRange) {
  EXPECT_EQ(format_utc(-1), "1969-12-31T23:59:49.999999999Z");
  EXPECT_EQ(format_utc(std::numeric_limits<Nanos>::max()), "2262-04-11T23:46:39.854775807");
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
