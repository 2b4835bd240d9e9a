#include "host/linux/calendar.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>
#include <set>
#include <thread>

#include "common/base/random.h"
#include "host/os/test_folder.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr MineRules kRated{.calendar = CalendarKind::battery};
constexpr std::int64_t kToday = 1'800'000'000;
constexpr std::int64_t kYear2000 = 946'684'800;

class CalendarTest : public testing::Test {
 protected:
  /// A chip that runs for as long as the result lives.
  [[nodiscard]] std::jthread fit(const std::string& label, const std::string& name,
                                 std::int64_t seconds) const {
    fs::create_directory(chips.path / "next");
    chips.write("next/name", name + "\n");
    chips.write("next/since_epoch", std::to_string(seconds) + "\n");
    fs::remove_all(chips.path / label);
    fs::rename(chips.path / "next", chips.path / label);
    return std::jthread([=, this, began = raw_now() - 700 * kMillisecond](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
        chips.write(label + "/next", std::to_string(seconds + (raw_now() - began) / kSecond) + "\n");
        fs::rename(chips.path / label / "next", chips.path / label / "since_epoch");
      }
    });
  }
  [[nodiscard]] Calendar start(const MineRules& rules = kRated) {
    return {folder.path, rules, oscillator, readers.emplace_back(chips.path)};
  }
  /// The reading of the clock behind it, which is what a saved instant is kept against.
  static double seconds_of(const Calendar& calendar) {
    return static_cast<double>(calendar.at(raw_now()).ns - calendar.base().shift) / kSecond;
  }

  TestFolder folder;
  TestFolder chips;
  Oscillator oscillator;
  std::deque<CalendarChips> readers;
};

TEST_F(CalendarTest, MeasuresByTheChipThatKeptItsDateWhateverItsNumber) {
  std::set<std::uint64_t> names;
  for (const bool swapped : {false, true}) {
    const auto bare = fit(swapped ? "rtc1" : "rtc0", "snvs_rtc", kYear2000);
    const auto backed = fit(swapped ? "rtc0" : "rtc1", "rtc-ds1307 1-0068", kToday);
    chips.write("rtc0/hctosys", "1\n");
    const Calendar calendar = start();
    EXPECT_NEAR(seconds_of(calendar), kToday, 100);
    EXPECT_EQ(calendar_warning(kRated, calendar.chips()), "");
    names.insert(calendar.base().name);
  }
  EXPECT_THAT(names, testing::ElementsAre(testing::Ne(oscillator.host())));
}

TEST_F(CalendarTest, AChipIsKnownAgainOnABusWithAnotherNumberIfNoOtherCanBeIt) {
  const auto on = [&](std::initializer_list<std::string> devices) {
    const TestFolder host;
    for (const std::string& device : devices) {
      fs::create_directory(host.path / device);
      host.write(device + "/name", "driver " + device + "\n");
      fs::create_symlink("../../../" + device, host.path / device / "device");
    }
    return CalendarChips(host.path).read();
  };
  const auto is_known = [](const std::vector<ChipReading>& then, const std::vector<ChipReading>& now) {
    ChipNote note;
    for (const ChipReading& chip : then) note.ties[chip.name] = {};
    follow_renumbering(note, now);
    return std::ranges::any_of(now, [&](const ChipReading& chip) { return note.ties.contains(chip.name); });
  };
  EXPECT_TRUE(is_known(on({"1-0068"}), on({"22-0068"})));
  EXPECT_TRUE(is_known(on({"spi0.1"}), on({"spi2.1"})));
  EXPECT_TRUE(is_known(on({"00:01"}), on({"00:03"})));
  EXPECT_TRUE(is_known(on({"rk808-rtc.2.auto"}), on({"rk808-rtc.11.auto"})));
  EXPECT_FALSE(is_known(on({"1-0068"}), on({"1-0051"})));
  EXPECT_FALSE(is_known(on({"spi0.1"}), on({"spi0.2"})));
  EXPECT_FALSE(is_known(on({"1-0068", "2-0068"}), on({"3-0068"})));
  EXPECT_FALSE(is_known(on({"1-0068"}), on({"2-0068", "3-0068"})));
}

TEST_F(CalendarTest, ItsLagIsThatOfTheLastEdgeAndAWholeSecondOnceThatIsOld) {
  const auto chip = fit("rtc0", "rtc-ds1307 1-0068", kToday);
  const Calendar calendar = start();
  const RawTime edge = calendar.chips().at(0).ticked.value();
  EXPECT_EQ((calendar.at(edge).ns - calendar.base().shift) % kSecond, 0);
  EXPECT_GE(calendar.lag(edge), 400 * kMicrosecond) << "the edge came at some time between two reads";
  EXPECT_LT(calendar.lag(edge), kSecond / 2);
  EXPECT_EQ(calendar.lag(edge + kEdgeLasts), kSecond);
}

TEST_F(CalendarTest, AChipThatComesLateEndsAStartThatHasNoSoundOne) {
  std::ignore = fit("rtc0", "stopped", kToday);
  const auto bare = fit("rtc1", "bare", kYear2000);
  Calendar calendar = start();
  EXPECT_EQ(calendar.base().name, oscillator.host());
  EXPECT_THAT(calendar_warning(kRated, calendar.chips()),
              testing::ContainsRegex("rtc0 has stopped.*rtc1 has lost its date"));
  auto backed = fit("rtc2", "backed", kToday);
  const auto tend = [&] {
    for (int step = 0; step < 600; ++step, std::this_thread::sleep_for(std::chrono::milliseconds(50)))
      calendar.tend(kRated, raw_now());
  };
  EXPECT_THROW(tend(), CounterBroken);
  backed = {};
  EXPECT_NE(Calendar(folder.path, kRated, oscillator, readers.back()).base().name, oscillator.host())
      << "a chip that seldom answers would end one start after another";
}

// Each of up to three chips runs on through a blackout, loses its date, goes missing, stands still, or is
// loaded from another in whole seconds. The one with the battery runs on, but it too may be missing.
TEST(ChipChoice, ABlackoutIsMeasuredRightlyOrNotAtAllSoLongAsOneChipRanOn) {
  Random random(1);
  for (int trial = 0; trial < 5'000; ++trial) {
    const Nanos off = 5 * kSecond + random.below(3'000 * kSecond);
    const Nanos ahead = random.below(100 * kSecond);
    ChipNote then{1, kToday * kSecond};
    ChipNote now{2, then.reading + off + ahead};
    std::vector<std::uint64_t> failed;
    const std::uint64_t count = 1 + random.next() % 3;
    const std::uint64_t backed = 1 + random.next() % count;
    std::set<std::int64_t> fates;
    for (std::uint64_t name = 1; name <= count; ++name) {
      const Nanos tie = random.below(100 * kSecond);
      then.ties[name] = {tie, tie};
      const std::int64_t fate = name == backed ? random.below(5) / 4 * 2 : random.below(5);
      const Nanos lost = fate == 3 ? off : (fate == 4 ? random.below(kSecond) : 0);
      if (fate != 2) now.ties[name] = {tie - ahead - lost, tie - ahead - lost};
      if (fate == 1) failed.push_back(name);
      fates.insert(fate);
    }
    const CalendarVerdict verdict = judge_chips(decode_chip_note(encode(then)).value(), now, failed);
    ASSERT_EQ(verdict.ahead.has_value(), !fates.contains(2) && !fates.contains(3)) << trial;
    ASSERT_TRUE(!verdict.ahead ||
                (verdict.ahead->contains(ahead) && (fates.contains(4) || verdict.ahead->width() == 0)))
        << trial;
    ASSERT_TRUE(fates.contains(3) || verdict.pending == fates.contains(2)) << trial;
    // A missing chip only puts the measure off, until it shows that it ran on or has lost its date.
    for (const auto& [name, tie] : then.ties) {
      if (now.ties.contains(name)) continue;
      now.ties[name] = {tie.earliest - ahead, tie.latest - ahead};
      if (name != backed && random.below(2) == 0) failed.push_back(name);
    }
    const auto at_last = judge_chips(then, now, failed).ahead;
    ASSERT_EQ(at_last.has_value(), !fates.contains(3)) << trial;
    ASSERT_TRUE(!at_last || (at_last->contains(ahead) && (fates.contains(4) || at_last->width() == 0)))
        << trial;
  }
}

// The last write may have come at any time before the power failed, so no reading proves that a chip ran on.
TEST(ChipChoice, WhileOneIsMissingTheOthersReadTheSameAfterAnyBlackout) {
  const ChipNote then{1, kToday * kSecond, {{1, {}}, {2, {}}}};
  ChipNote now{2, then.reading + 20 * kSecond, {{1, {}}}};
  EXPECT_TRUE(judge_chips(then, now, {}).pending);
  now.ties[2] = {};
  EXPECT_EQ(judge_chips(then, now, {}).ahead, Interval<Nanos>{});
  now.ties[2] = {3'600 * kSecond, 3'600 * kSecond};
  EXPECT_FALSE(judge_chips(then, now, {}).ahead) << "the first stood still for an hour";
}

TEST(ChipChoice, ADamagedNoteIsRefusedOrReadsAsItIsWritten) {
  Random random(1);
  const ChipNote sound{1, kToday * kSecond, {{7, {-5, 5}}, {8, kUntied}}, {{-9, 9}}};
  for (int trial = 0; trial < 100'000; ++trial) {
    Bytes bytes = encode(sound);
    for (auto left = 1 + random.below(6); left > 0; --left)
      bytes[random.next() % bytes.size()] = static_cast<std::uint8_t>(random.next());
    if (random.below(4) == 0) bytes.resize(random.next() % bytes.size());
    const auto note = decode_chip_note(bytes);
    if (!note) continue;
    ASSERT_EQ(decode_chip_note(encode(*note)).value().ties, note->ties);
    ASSERT_GE(judge_chips(*note, sound, {}).ahead.value_or(kUntied).width(), 0);
  }
}

TEST_F(CalendarTest, WithNoChipItEndsWithThisRunOfTheKernel) {
  EXPECT_EQ(start().base().name, oscillator.host());
}

TEST_F(CalendarTest, ASleepThatTheKernelTimesButDoesNotCountEndsThatRun) {
  EXPECT_EQ(unbroken_name(7, {.slept = 30}), unbroken_name(7, {.slept = 90}));
  EXPECT_NE(unbroken_name(7, {.slept = 30}), unbroken_name(7, {.slept = 20 * kSecond}));
}

TEST_F(CalendarTest, AChipThatStaysUnreadableEndsTheStartIfTheRosterReliesOnIt) {
  const auto chip = fit("rtc0", "chip", kToday);
  Calendar calendar = start();
  EXPECT_NO_THROW(calendar.tend({.calendar = CalendarKind::battery}, raw_now() + 10 * kSecond));
  EXPECT_NO_THROW(calendar.tend({}, raw_now() + 3600 * kSecond));
  EXPECT_THROW(calendar.tend({.calendar = CalendarKind::battery}, raw_now() + 3602 * kSecond), CounterBroken);
}

TEST_F(CalendarTest, AChipThatIsCoarserThanItsRatingIsFollowedButNotReliedOn) {
  const auto chip = fit("rtc0", "chip", kToday);
  Calendar calendar = start({.calendar = CalendarKind::battery, .calendar_tick = kMillisecond});
  EXPECT_NEAR(seconds_of(calendar), kToday, 100);
  EXPECT_EQ(calendar.base().tick, kSecond);
  EXPECT_NE(
      calendar_warning({.calendar = CalendarKind::battery, .calendar_tick = kMillisecond}, calendar.chips()),
      "");
  EXPECT_NO_THROW(calendar.tend({.calendar = CalendarKind::battery, .calendar_tick = kMillisecond},
                                raw_now() + 3600 * kSecond));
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
  EXPECT_EQ(start().base().name, oscillator.host());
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
