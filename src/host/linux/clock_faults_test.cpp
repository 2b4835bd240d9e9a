// Steps and suspends of the host, played to this program alone by standing in for clock_gettime.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>

#include "common/base/error.h"
#include "host/daemon/test_device.h"
#include "host/linux/linux_host.h"
#include "host/linux/stamped_socket.h"

namespace {

std::atomic<time_t> stepped_s = 0;
std::atomic<time_t> slept_s = 0;
std::atomic<long> step_ns = 1;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += stepped_s + slept_s;
  if (clock == CLOCK_BOOTTIME) time->tv_sec += slept_s;
  if (clock == CLOCK_MONOTONIC_RAW) time->tv_nsec -= time->tv_nsec % step_ns;
  return result;
}

namespace meshtime {
namespace {

class ClockFaults : public testing::Test {
 protected:
  void TearDown() override {
    stepped_s = slept_s = 0;
    step_ns = 1;
  }

  ForeignClock wall{kKernelSlewPpb};
  StampedSocket receiver{udp_listener(Address::parse("127.0.0.1", 0)), wall};
  Address address = Address::bound_to(receiver.fd());
};

TEST_F(ClockFaults, AStepWhileADatagramWaitsDoesNotMakeItsArrivalEarly) {
  StampedSocket sender(udp_socket(address), wall);
  int received = 0;
  for (const time_t step : {0, 1, -1, 0}) {
    const RawTime before = raw_now();
    ASSERT_TRUE(sender.send_stamped(Bytes{1}, address));
    EXPECT_LE(sender.departure().any_copy, raw_now());
    pollfd ready{.fd = receiver.fd(), .events = POLLIN};
    ASSERT_EQ(poll(&ready, 1, 10'000), 1);
    stepped_s = step;
    receiver.receive([&](const Datagram& datagram) {
      EXPECT_GE(datagram.arrived, before) << step;
      ++received;
    });
  }
  EXPECT_EQ(received, 4);
}

TEST_F(ClockFaults, AClockThatIsCoarserThanItsRatingIsRefused) {
  const TestDevice device(*TestMine(2).roster, 0);
  const Config config{.folder = device.folder.path, .radio = {.has_floor = true}};
  EXPECT_NO_THROW(check_device(config));
  step_ns = kMillisecond;
  EXPECT_THAT([&] { check_device(config); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("steps of")));
}

TEST_F(ClockFaults, ASuspendStartsANewBootAndAStepDoesNot) {
  const TestDevice device(*TestMine(2).roster, 0);
  Config config{.folder = device.folder.path};
  config.radio.listen = Address::parse("127.0.0.1", 0);
  config.radio.peers = {address};
  std::thread daemon([&] { run_on_host(config); });
  BootId first = 0;
  await("the daemon listens", [&] { return (first = device.now().boot) != 0; });
  stepped_s = 3'600;
  EXPECT_EQ(device.now().boot, first);
  slept_s = 60;
  await("it answers again", [&] {
    EXPECT_NE(device.now().boot, first);
    return true;
  });
  EXPECT_EQ(raise(SIGTERM), 0);
  daemon.join();
}

}  // namespace
}  // namespace meshtime
