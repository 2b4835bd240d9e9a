#include "host/linux/interfaces.h"

#include <linux/bpf.h>
#include <linux/ethtool.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/text.h"

namespace meshtime {
namespace {

/// Queues that neither copy a packet nor hand it to another interface. `ingress` sees none that are sent.
constexpr std::array<std::string_view, 12> kPlainQueues{"noqueue", "pfifo_fast", "pfifo", "bfifo",
                                                        "mq",      "mqprio",     "fq",    "fq_codel",
                                                        "codel",   "sfq",        "tbf",   "ingress"};

/// Each calls `skb_tx_timestamp` before the hardware may send, in Linux 6.1 and 6.12. Many do not: macb, fec
/// and stmmac give up the descriptor first, and a card that is still busy sends it at once.
constexpr std::array<std::string_view, 10> kEarlyDrivers{"veth", "virtio_net", "e1000", "e1000e", "igb",
                                                         "igc",  "ixgbe",      "i40e",  "r8169",  "bcmgenet"};

constexpr std::uint32_t kTcxEgress = 47;  // BPF_TCX_EGRESS, which headers before Linux 6.6 lack.

Descriptor kernel_socket(int protocol = NETLINK_ROUTE) {
  return Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
}

template <class Head>
Head head_of(ByteView bytes) {
  Head head{};
  std::memcpy(&head, bytes.data(), std::min(sizeof head, bytes.size()));
  return head;
}

ByteView from(ByteView bytes, std::size_t offset) { return bytes.subspan(std::min(offset, bytes.size())); }

/// The body of each reply. Absent if the kernel does not give them all.
template <class Body>
std::optional<std::vector<Bytes>> ask(std::uint16_t type, std::uint16_t flags, const Body& body,
                                      const Descriptor& kernel = kernel_socket()) {
  const struct {
    nlmsghdr head;
    Body body;
  } request{{NLMSG_LENGTH(sizeof body), type, static_cast<std::uint16_t>(NLM_F_REQUEST | flags)}, body};
  if (send(kernel.get(), &request, sizeof request, 0) < 0) return std::nullopt;
  std::vector<Bytes> replies;
  Bytes buffer(32'768);
  for (ssize_t count = 0; (count = recv(kernel.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    for (ByteView rest = ByteView(buffer).first(static_cast<std::size_t>(count)); !rest.empty();) {
      const auto head = head_of<nlmsghdr>(rest);
      if (head.nlmsg_len < sizeof head || head.nlmsg_len > rest.size() ||
          (head.nlmsg_flags & NLM_F_DUMP_INTR) != 0)
        return std::nullopt;
      const ByteView reply = rest.first(head.nlmsg_len).subspan(sizeof head);
      if (head.nlmsg_type == NLMSG_DONE || head.nlmsg_type == NLMSG_ERROR)
        return head_of<int>(reply) == 0 ? std::optional(replies) : std::nullopt;
      replies.emplace_back(reply.begin(), reply.end());
      rest = from(rest, NLMSG_ALIGN(head.nlmsg_len));
    }
  }
  return std::nullopt;
}

/// Empty if there is none of this type.
ByteView attribute(ByteView list, int type) {
  for (auto head = head_of<rtattr>(list); head.rta_len >= sizeof head && head.rta_len <= list.size();
       head = head_of<rtattr>(list)) {
    if ((head.rta_type & NLA_TYPE_MASK) == type) return list.first(head.rta_len).subspan(sizeof head);
    list = from(list, RTA_ALIGN(head.rta_len));
  }
  return {};
}

std::string_view name_in(ByteView value) { return as_text(value).substr(0, as_text(value).find('\0')); }

bool has_own_driver(int index) {
  const auto link = ask(RTM_GETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = index});
  if (!link || link->size() != 1) return false;
  const ByteView info = attribute(from(link->front(), sizeof(ifinfomsg)), IFLA_LINKINFO);
  const std::string_view kind = name_in(attribute(info, IFLA_INFO_KIND));
  return kind.empty() || kind == "veth";
}

bool has_early_driver(int index) {
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&info);
  return if_indextoname(static_cast<unsigned>(index), request.ifr_name) != nullptr &&
         ioctl(kernel_socket().get(), SIOCETHTOOL, &request) == 0 &&
         std::ranges::count(kEarlyDrivers, std::string_view(info.driver)) > 0;
}

bool has_plain_queues(int index) {
  const auto queues = ask(RTM_GETQDISC, NLM_F_DUMP, tcmsg{});
  return queues && std::ranges::all_of(*queues, [index](const Bytes& queue) {
           const auto head = head_of<tcmsg>(queue);
           if (head.tcm_ifindex != index) return true;
           const std::string_view kind = name_in(attribute(from(queue, sizeof head), TCA_KIND));
           if (std::ranges::count(kPlainQueues, kind) == 0) return false;
           const auto filters =
               ask(RTM_GETTFILTER, NLM_F_DUMP, tcmsg{.tcm_ifindex = index, .tcm_parent = head.tcm_handle});
           return kind == "ingress" || (filters && filters->empty());
         });
}

bool has_no_netdev_table() {
  // To close it would wait for any firewall that is being loaded. Each thread may have its own namespace.
  thread_local Descriptor kernel;
  if (!kernel) kernel = kernel_socket(NETLINK_NETFILTER);
  if (!kernel) return errno == EPROTONOSUPPORT;
  // The end of an answer that was broken off would pass for an empty list.
  while (recv(kernel.get(), nullptr, 0, 0) >= 0) {
  }
  const auto tables = ask(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETTABLE, NLM_F_DUMP,
                          nfgenmsg{.nfgen_family = NFPROTO_NETDEV}, kernel);
  return tables && tables->empty();
}

bool has_no_tcx_program(int index) {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  request.query.target_fd = static_cast<std::uint32_t>(index);
  request.query.attach_type = kTcxEgress;
  // A kernel that has no tcx finds the question invalid.
  if (syscall(SYS_bpf, BPF_PROG_QUERY, &request, sizeof request) != 0) return errno == EINVAL;
  return request.query.prog_cnt == 0;
}

}  // namespace

Interfaces::Interfaces() : notices_(kernel_socket()) {
  const sockaddr_nl wanted{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (bind(notices_.get(), reinterpret_cast<const sockaddr*>(&wanted), sizeof wanted) != 0)
    notices_ = Descriptor();
}

bool Interfaces::is_plain(int index, bool card_stamps) {
  return has_own_driver(index) && (card_stamps || has_early_driver(index)) && has_plain_queues(index);
}

// The first is refused at once to one who may not ask, who then never opens a socket to the firewall.
bool Interfaces::has_no_hooks(int index) { return has_no_tcx_program(index) && has_no_netdev_table(); }

bool Interfaces::may_have_changed() const {
  pollfd notices{.fd = notices_.get(), .events = POLLIN};
  return !notices_ || poll(&notices, 1, 0) != 0;
}

bool Interfaces::take_changes() {
  bool any = false;
  while (recv(notices_.get(), nullptr, 0, 0) >= 0) any = true;
  return any || errno != EAGAIN;
}

}  // namespace meshtime
