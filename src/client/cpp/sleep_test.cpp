#include "client/cpp/sleep.h"

#include <gmock/gmock.h>

#include "common/base/error.h"

namespace meshtime::client {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
constexpr Nanos kLong = 100 * kSecond;

/// A clock that gains 100 us at each reading, in a group whose time is 1 ms ahead.
class Sleep : public testing::Test {
 protected:
  std::optional<Answer> until(Nanos target, const Dial& dial = {}, Nanos timeout = kLong) {
    const auto read = [this] {
      time = time + 100 * kMicrosecond;
      Answer answer{.status = Status::synchronized,
                    .time = time,
                    .interval = {{time - 5, time + 5}},
                    .group = 7,
                    .group_interval = {{time + kMillisecond - 1, time + kMillisecond + 1}}};
      if (time.ns > 2 * kMillisecond) spoil(answer);
      return answer;
    };
    return sleep_until(read, dial, {target}, timeout);
  }

  MeshTime time;
  std::function<void(Answer&)> spoil = [](Answer&) {};
};

TEST_F(Sleep, WakesAtTheFirstReadingThatIsDue) {
  EXPECT_EQ(until(950 * kMicrosecond).value().time, MeshTime{kMillisecond});
  EXPECT_EQ(until(2'500 * kMicrosecond, {7}).value().time, MeshTime{1'500 * kMicrosecond});
  EXPECT_TRUE(until(std::numeric_limits<Nanos>::min()));
  EXPECT_FALSE(until(std::numeric_limits<Nanos>::max(), {}, 0));
}

TEST_F(Sleep, NeverWakesOnATimeThatHasLostItsMeaning) {
  const auto refused = [](const char* why) { return ThrowsMessage<std::runtime_error>(HasSubstr(why)); };
  spoil = [](Answer& answer) { answer.era.number = 1; };
  EXPECT_THAT([&] { until(3 * kMillisecond); }, refused("new era"));
  spoil = [](Answer& answer) { answer.group = 8; };
  EXPECT_THAT([&] { until(0, {7}); }, refused("not in that group"));
  spoil = [](Answer& answer) { answer = {.reason = Reason::daemon_silent}; };
  EXPECT_THAT([&] { until(0); }, refused("paused or not running"));
}

TEST(Ticks, FallOnTheSameInstantsEverywhere) {
  EXPECT_EQ((Ticks{10'000, 0}.after({20'000}).ns), 30'000);
  EXPECT_EQ((Ticks{10'000, 3}.after({20'000}).ns), 20'003);
  EXPECT_EQ((Ticks{10'000, -10'003}.after({20'000}).ns), 29'997);
  EXPECT_THROW((void)Ticks{}.after({}), BadInput);
}

}  // namespace
}  // namespace meshtime::client
