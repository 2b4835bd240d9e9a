#include "host/linux/interfaces.h"

#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>

#include <thread>

namespace meshtime {
namespace {

void check_each_kind() {
  const auto plain_after = [](const char* commands, const char* name) {
    EXPECT_EQ(std::system(commands), 0) << commands;  // NOLINT(cert-env33-c): the commands are literals.
    return Interfaces::is_plain(static_cast<int>(if_nametoindex(name)));
  };
  Interfaces interfaces;
  EXPECT_FALSE(interfaces.may_have_changed());
  EXPECT_TRUE(plain_after("ip link add near type veth peer name far && ip link set near up", "near"));
  EXPECT_TRUE(interfaces.take_changes());
  EXPECT_TRUE(plain_after("tc qdisc add dev near root tbf rate 1mbit burst 1600 limit 9999", "near"));
  interfaces.take_changes();
  EXPECT_FALSE(plain_after("tc qdisc add dev near clsact", "near"));
  EXPECT_TRUE(interfaces.may_have_changed());
  EXPECT_FALSE(plain_after("ip link add both type bridge", "both"));
  EXPECT_FALSE(plain_after("ip link add top link far type macvlan", "top"));
  EXPECT_FALSE(plain_after("ip link add tunnel type vxlan id 1 dstport 4789", "tunnel"));
  EXPECT_FALSE(plain_after("true", "missing"));
  // It copies nothing, but its driver is not one that is known to stamp early.
  EXPECT_FALSE(plain_after("ip link set lo up", "lo"));
  EXPECT_TRUE(Interfaces::is_plain(static_cast<int>(if_nametoindex("lo")), true));
}

TEST(Interfaces, OnlyOneThatCannotCopyAPacketIsPlain) {
  // The network namespace is this thread's alone, and ends with it.
  std::thread([] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root";
    check_each_kind();
  }).join();
}

}  // namespace
}  // namespace meshtime
