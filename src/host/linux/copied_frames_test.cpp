#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <thread>

#include "host/linux/stamped_socket.h"

namespace meshtime {
namespace {

void send_through_a_rule_that_copies() {
  // NOLINTNEXTLINE(cert-env33-c): the commands are literals.
  if (std::system("ip link set lo up && nft 'add table ip t; add chain ip t c { type filter hook output "
                  "priority 0; }; "
                  "add rule ip t c ip protocol udp dup to 127.0.0.1 device lo'") != 0)
    GTEST_SKIP() << "nftables cannot copy frames here";
  ForeignClock wall(500 * kPpm);
  StampedSocket receiver(udp_listener(Address::parse("127.0.0.1", 0)), wall);
  const Address address = Address::bound_to(receiver.fd());
  StampedSocket sender(udp_socket(address), wall);
  for (std::uint8_t i = 0; i < 200 && !testing::Test::HasFailure(); ++i) {
    ASSERT_TRUE(sender.send_stamped(Bytes(100, i), address));
    pollfd ready{.fd = receiver.fd(), .events = POLLIN};
    ASSERT_EQ(poll(&ready, 1, 10'000), 1);
    receiver.receive([&](const Datagram& datagram) {
      if (datagram.bytes[0] != i) return;
      EXPECT_GE(datagram.arrived.ns, sender.departure().any_copy.ns)
          << "a copy arrived before the frame left";
    });
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

TEST(StampedSocket, DISABLED_NoCopyThatAFirewallMakesLeavesBeforeItsTimestamp) {
  // The network namespace is this thread's alone, and ends with it.
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root";
    send_through_a_rule_that_copies();
  }).join();
}

}  // namespace
}  // namespace meshtime
