#include "host/daemon/past_readings.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/evidence/part.h"
#include "device/roster/test_mine.h"
#include "host/os/test_folder.h"

namespace meshtime {
namespace {

/// One start runs for 200 s, and the next begins 2 s later. Mesh time is the first one's counter, plus
/// `kZero`.
class Recalling : public testing::Test {
 protected:
  static constexpr BootId kFirst = 7;
  static constexpr MeshTime kZero{1'000'000 * kSecond};
  static constexpr CounterBase kClock{5, 1'000 * kSecond};
  static constexpr CounterBase kNextClock{5, 1'202 * kSecond};
  static constexpr Nanos kChipLead = 1'800'000'000 * kSecond;

  Recalling() {
    PastReadings past(file, kClock);
    for (Nanos at = 0; at <= 200 * kSecond; at += 1'100 * kMillisecond) {
      const Mark mark{{at}, {kZero + at, kZero + at}};
      past.keep({.counter = {at}, .boot = kFirst, .time = kZero + at},
                {.time = kZero + at + PastReadings::kServes, .interval = mark.bounds},
                {std::make_shared<const Bytes>(encode_part(mark))}, kChipLead);
    }
  }

  [[nodiscard]] std::optional<Answer> recall(const PastReadings& past, Nanos reading,
                                             BootId boot = kFirst) const {
    const auto found = past.recall(boot, {reading}, {0, 8}, *mine.roster, {10 * kSecond});
    return found ? std::optional(found->first) : std::nullopt;
  }

  TestFolder folder;
  std::filesystem::path file = folder.path / "past";
  TestMine mine{4};
};

TEST_F(Recalling, EachReadingOfTheLastTwoMinutesGetsItsTime) {
  const PastReadings past(file, kNextClock);
  for (Nanos reading = 92 * kSecond; reading < 202 * kSecond; reading += 37 * kMillisecond) {
    const Answer answer = recall(past, reading).value_or(Answer{});
    ASSERT_EQ(answer.time, kZero + reading);
    EXPECT_EQ(answer.counter, Counter{reading - 202 * kSecond});
    EXPECT_LT(answer.interval.value().half_width(), kAnchorTolerance + 2 * kMillisecond);
  }
}

TEST_F(Recalling, SoDoesOneThatWasTakenWhileTheDaemonHung) {
  const PastReadings past(file, {kNextClock.name, kNextClock.origin + 30 * kSecond});
  const Answer answer = recall(past, 229 * kSecond).value_or(Answer{});
  EXPECT_EQ(answer.time, kZero + 229 * kSecond);
  EXPECT_GT(answer.interval.value().half_width(),
            recall(past, 200 * kSecond).value().interval.value().half_width());
}

TEST_F(Recalling, SoDoesOneThatWasTakenJustAsTheTimeCameHoweverCloseTheRounds) {
  constexpr Nanos kRound = 70 * kMillisecond;
  for (Nanos came = kRound; came < kSecond; came += kRound) {
    PastReadings past(file, kClock);
    past.forget();
    for (Nanos at = 0; at < 2 * kSecond; at += kRound) {
      const Mark mark{{at}, {kZero + at, kZero + at}};
      const auto time = at >= came ? std::optional(kZero + at) : std::nullopt;
      past.keep({.counter = {at}, .boot = kFirst, .time = time}, {.interval = mark.bounds},
                {std::make_shared<const Bytes>(encode_part(mark))}, kChipLead);
    }
    const PastReadings next(file, {kClock.name, kClock.origin + 3 * kSecond});
    EXPECT_EQ(recall(next, came).value_or(Answer{}).time, kZero + came) << came;
  }
}

TEST_F(Recalling, NoOtherDoes) {
  const PastReadings past(file, kNextClock);
  for (const Nanos reading : {INT64_MIN, 55 * kSecond, 202 * kSecond, 300 * kSecond, INT64_MAX})
    EXPECT_FALSE(recall(past, reading)) << reading;
  for (const BootId boot : {kFirst - 1, kFirst + 1}) EXPECT_FALSE(recall(past, 190 * kSecond, boot));
  EXPECT_FALSE(recall(PastReadings(file, {6, kNextClock.origin}), 190 * kSecond)) << "after a suspend";
  PastReadings(file, kClock).forget();
  EXPECT_FALSE(recall(PastReadings(file, kNextClock), 190 * kSecond));
}

TEST_F(Recalling, NoneDoesOnceTheMinesTimeOrAChipShowsAPause) {
  const PastReadings past(file, kNextClock);
  for (const Nanos pause : {Nanos{0}, 2 * kSecond}) {
    const auto recalls = [&](const Answer& present, std::optional<Nanos> chip_lead) {
      return past.recall(kFirst, {201 * kSecond}, {0, 8}, *mine.roster, {90 * kSecond}, present, chip_lead)
          .has_value();
    };
    const MeshTime time = kZero + 292 * kSecond + pause;
    EXPECT_EQ(recalls({.interval = {{time, time}}}, {}), pause == 0);
    EXPECT_EQ(recalls({}, kChipLead + pause), pause == 0);
  }
}

TEST_F(Recalling, DamageCostsOnlyAnswers) {
  std::string bytes = folder.read("past");
  Random random(1);
  for (int pass = 0; pass < 20; ++pass) {
    for (int flip = 0; flip < 200; ++flip)
      bytes.at(static_cast<std::size_t>(random.below(std::ssize(bytes)))) ^= 16;
    folder.write("past", bytes);
    const PastReadings past(file, kNextClock);
    for (Nanos reading = 92 * kSecond; reading < 202 * kSecond; reading += kSecond)
      EXPECT_EQ(recall(past, reading).value_or(Answer{.time = kZero + reading}).time, kZero + reading);
  }
}

TEST_F(Recalling, AFileThatOthersCouldHaveWrittenIsRefused) {
  std::filesystem::permissions(file, std::filesystem::perms::others_write,
                               std::filesystem::perm_options::add);
  EXPECT_THROW(PastReadings(file, kNextClock), std::system_error);
}

}  // namespace
}  // namespace meshtime
