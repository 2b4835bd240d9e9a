#include "host/linux/calendar.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "host/ipc/page.h"
#include "host/os/test_folder.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

class CalendarTest : public testing::Test {
 protected:
  void set_chip(const std::string& name, std::int64_t seconds) const {
    fs::create_directory(chips.path / name);
    chips.write(name + "/since_epoch", std::to_string(seconds) + "\n");
  }
  [[nodiscard]] Calendar start(Nanos tick = kSecond) const {
    return {folder.path, tick, oscillator, chips.path};
  }
  /// The reading of the clock behind it, which is what a saved instant is kept against.
  static double seconds_of(const Calendar& calendar) {
    return static_cast<double>(calendar.at(raw_now()).ns - calendar.base().shift) / kSecond;
  }

  TestFolder folder;
  TestFolder chips;
  Oscillator oscillator;
};

TEST_F(CalendarTest, MeasuresByTheChipThatSetTheHostsClock) {
  set_chip("rtc0", 5);
  set_chip("rtc1", 1000);
  chips.write("rtc1/hctosys", "1\n");
  const Calendar before = start();
  EXPECT_NEAR(seconds_of(before), 1000, 100);
  set_chip("rtc1", 9000);
  EXPECT_NEAR(seconds_of(start()), 9000, 100);
  EXPECT_EQ(start().base().name, before.base().name);
  EXPECT_NE(before.base().name, oscillator.host());
}

TEST_F(CalendarTest, WithNoChipItEndsWithThisRunOfTheKernel) {
  EXPECT_EQ(start().base().name, oscillator.host());
}

TEST_F(CalendarTest, ASleepThatTheKernelTimesButDoesNotCountEndsThatRun) {
  EXPECT_EQ(unbroken_name(7, {.slept = 30}), unbroken_name(7, {.slept = 90}));
  EXPECT_NE(unbroken_name(7, {.slept = 30}), unbroken_name(7, {.slept = 20 * kSecond}));
}

TEST_F(CalendarTest, AChipThatStaysUnreadableEndsTheStartIfTheRosterReliesOnIt) {
  set_chip("rtc0", 1000);
  const Calendar calendar = start();
  EXPECT_NO_THROW(calendar.require({.calendar = CalendarKind::battery}, raw_now() + 10 * kSecond));
  EXPECT_NO_THROW(calendar.require({}, raw_now() + 3600 * kSecond));
  EXPECT_THROW(calendar.require({.calendar = CalendarKind::battery}, raw_now() + 3600 * kSecond),
               CounterBroken);
}

TEST_F(CalendarTest, AChipThatIsCoarserThanItsRatingIsFollowedButNotReliedOn) {
  set_chip("rtc0", 1000);
  const Calendar calendar = start(kMillisecond);
  EXPECT_NEAR(seconds_of(calendar), 1000, 100);
  EXPECT_EQ(calendar.base().tick, kSecond);
  EXPECT_FALSE(calendar.outlasts_power_cuts());
  EXPECT_NO_THROW(calendar.require({.calendar = CalendarKind::battery, .calendar_tick = kMillisecond},
                                   raw_now() + 3600 * kSecond));
}

TEST_F(CalendarTest, APageThatIsLeftGivesItsLastBoundsOnThisStartsCounter) {
  EXPECT_FALSE(start().base().last_word);
  HostCounter earlier = oscillator.counter();
  earlier.origin -= 50 * kSecond;
  const ipc::PageWriter page(folder.path, earlier,
                             {.base = {20 * kSecond},
                              .horizon = kSecond,
                              .refuse_after = kSecond,
                              .time_before = {700},
                              .turn = kSecond,
                              .interval = {{600}, {900}, true},
                              .status = Status::synchronized,
                              .era = {3}});
  const LastWord word = start().base().last_word.value();
  EXPECT_EQ(std::tuple(word.era.number, word.at.ns, word.time.ns), std::tuple(3U, -30 * kSecond, 700));
  EXPECT_TRUE(word.bounds.holds({{600}, {900}}));
}

TEST_F(CalendarTest, WhatAnEarlierReleaseSavedDoesNotCountIfItStoppedInTheFuture) {
  folder.write(kStoreFile, "");
  for (const fs::path& written : {folder.path, folder.path / kStoreFile}) {
    fs::remove(folder.path / "first-run");
    fs::last_write_time(written, fs::file_time_type::clock::now() + std::chrono::hours(1));
    EXPECT_FALSE(start().base().follows_unnamed) << written;
  }
}

TEST_F(CalendarTest, AChipThatHangsCountsAsNone) {
  const fs::path file = chips.path / "rtc0/since_epoch";
  fs::create_directory(file.parent_path());
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  EXPECT_FALSE(start().outlasts_power_cuts());
  const Descriptor release(open(file.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

TEST_F(CalendarTest, WhatAnEarlierReleaseSavedCountsOnlyWithNoRebootSince) {
  const auto at_first_start = [&] {
    fs::remove(folder.path / "first-run");
    return start().base().follows_unnamed;
  };
  folder.write(kStoreFile, "");
  EXPECT_TRUE(at_first_start());
  EXPECT_TRUE(start().base().follows_unnamed);
  fs::create_symlink(folder.path / "gone with the reboot", folder.path / "page");
  EXPECT_FALSE(at_first_start());
  fs::remove(folder.path / "page");
  const std::chrono::nanoseconds before_boot(read_clock(CLOCK_BOOTTIME) + kSecond);
  fs::last_write_time(folder.path / kStoreFile, fs::file_time_type::clock::now() - before_boot);
  EXPECT_FALSE(at_first_start());
  folder.write(kStoreFile, "");
  EXPECT_FALSE(start().base().follows_unnamed);
}

}  // namespace
}  // namespace meshtime
