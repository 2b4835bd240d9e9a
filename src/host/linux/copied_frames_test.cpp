#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <thread>

#include "host/linux/stamped_socket.h"

namespace meshtime {
namespace {

constexpr int kFrames = 200;

/// Returns how many of the frames had the driver's timestamp.
int send_frames(const std::string& host) {
  ForeignClock wall(500 * kPpm);
  StampedSocket receiver(udp_listener(Address::parse(host, 0)), wall);
  const Address address = Address::bound_to(receiver.fd());
  StampedSocket sender(udp_socket(address), wall);
  int by_driver = 0;
  for (std::uint8_t i = 0; i < kFrames && !testing::Test::HasFailure(); ++i) {
    EXPECT_TRUE(sender.send_stamped(Bytes(100, i), address, true));
    pollfd ready{.fd = receiver.fd(), .events = POLLIN};
    EXPECT_EQ(poll(&ready, 1, 10'000), 1);
    const TransmitStamp& left = sender.departure();
    by_driver += left.one_driver > left.any_copy ? 1 : 0;
    receiver.receive([&](const Datagram& datagram) {
      if (datagram.bytes[0] != i) return;
      EXPECT_GE(datagram.arrived.ns, left.one_driver.ns) << "a copy arrived before the frame left";
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return by_driver;
}

/// Runs `body` in a network namespace of its own, after that command.
void in_a_namespace(const std::string& command, const std::function<void()>& body) {
  std::thread([&] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root";
    // NOLINTNEXTLINE(cert-env33-c): the commands are literals.
    if (std::system(("ip link set lo up && " + command).c_str()) != 0)
      GTEST_SKIP() << "cannot run " << command;
    body();
  }).join();
}

TEST(StampedSocket, AFrameThatNobodyCopiesHasTheDriversTimestamp) {
  in_a_namespace("true", [] { EXPECT_GT(send_frames("127.0.0.1"), 0); });
  in_a_namespace("grep -q Ip6OutTransmits /proc/net/snmp6", [] { EXPECT_GT(send_frames("::1"), 0); });
}

TEST(StampedSocket, NoCopyThatAFirewallMakesLeavesBeforeItsTimestamp) {
  in_a_namespace(
      "nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }; "
      "add rule ip t c meta l4proto udp dup to 127.0.0.1 device lo'",
      [] { send_frames("127.0.0.1"); });
}

TEST(StampedSocket, NorDoesOneOverIpv6) {
  in_a_namespace(
      "nft 'add table ip6 t; add chain ip6 t c { type filter hook postrouting priority 0; }; "
      "add rule ip6 t c meta l4proto udp dup to ::1 device lo'",
      [] { send_frames("::1"); });
}

TEST(StampedSocket, DISABLED_NoCopyThatIsMadeAtAnInterfaceLeavesBeforeItsTimestamp) {
  in_a_namespace(
      "nft 'add table netdev t; add chain netdev t c { type filter hook egress device lo priority 0; }; "
      "add rule netdev t c meta mark 0 meta mark set 1 dup to lo'",
      [] { send_frames("127.0.0.1"); });
}

}  // namespace
}  // namespace meshtime
