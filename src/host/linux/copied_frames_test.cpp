#include <gtest/gtest.h>
#include <linux/bpf.h>
#include <linux/netlink.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "host/linux/stamped_socket.h"

namespace meshtime {
namespace {

constexpr int kFrames = 200;
constexpr int kLoopback = 1;

/// Returns how many of the frames had the driver's timestamp.
int send_frames(const std::string& host) {
  ForeignClock wall(500 * kPpm);
  StampedSocket receiver(udp_listener(Address::parse(host, 0)), wall);
  const Address address = Address::bound_to(receiver.fd());
  Descriptor out = udp_socket(address);
  set_option(out, SOL_SOCKET, SO_BINDTOIFINDEX, kLoopback);
  StampedSocket sender(std::move(out), wall);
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

TEST(StampedSocket, NoCopyThatIsMadeAtAnInterfaceLeavesBeforeItsTimestamp) {
  in_a_namespace(
      "nft 'add table netdev t; add chain netdev t c { type filter hook egress device lo priority 0; }; "
      "add rule netdev t c meta mark 0 meta mark set 1 dup to lo'",
      [] { EXPECT_EQ(send_frames("127.0.0.1"), 0); });
}

int netfilter_sockets() {
  std::ifstream table("/proc/thread-self/net/netlink");
  int count = 0;
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    std::string address;
    int protocol = 0;
    std::uint32_t port = 0;
    if (fields >> address >> protocol >> port && protocol == NETLINK_NETFILTER && port != 0) ++count;
  }
  return count;
}

// To close one waits until the firewall has been loaded, which can take many seconds.
TEST(StampedSocket, ItKeepsItsOneSocketToTheFirewallOpen) {
  in_a_namespace("nft list tables", [] {
    send_frames("127.0.0.1");
    EXPECT_EQ(netfilter_sockets(), 1);
  });
}

int bpf(int command, bpf_attr& request) {
  return static_cast<int>(syscall(SYS_bpf, command, &request, sizeof request));
}

/// Attaches a program that lets every packet leave the loopback.
bool attach_tcx_program() {
  const std::array<bpf_insn, 2> code{{{.code = BPF_ALU64 | BPF_MOV}, {.code = BPF_JMP | BPF_EXIT}}};
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  request.prog_type = BPF_PROG_TYPE_SCHED_CLS;
  request.insn_cnt = code.size();
  request.insns = reinterpret_cast<std::uintptr_t>(code.data());
  request.license = reinterpret_cast<std::uintptr_t>("");
  const Descriptor program(bpf(BPF_PROG_LOAD, request));
  std::memset(&request, 0, sizeof request);
  request.target_fd = kLoopback;
  request.attach_bpf_fd = static_cast<std::uint32_t>(program.get());
  request.attach_type = 47;  // BPF_TCX_EGRESS
  return program && bpf(BPF_PROG_ATTACH, request) == 0;
}

TEST(StampedSocket, NoFrameThatPassesATcxProgramHasTheDriversTimestamp) {
  in_a_namespace("true", [] {
    if (!attach_tcx_program()) GTEST_SKIP() << "cannot attach a tcx program";
    EXPECT_EQ(send_frames("127.0.0.1"), 0);
  });
}

TEST(StampedSocket, NorHasThatOfAUserWhoCannotListTheHooks) {
  in_a_namespace("true", [] {
    constexpr uid_t kNobody = 65'534;
    // Unlike the C library's call, this changes one thread alone.
    if (syscall(SYS_setresuid, kNobody, kNobody, kNobody) != 0) GTEST_SKIP() << "cannot change user";
    EXPECT_EQ(send_frames("127.0.0.1"), 0);
    EXPECT_EQ(netfilter_sockets(), 0);
  });
}

}  // namespace
}  // namespace meshtime
