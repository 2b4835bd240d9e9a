#include "host/linux/udp_link.h"

#include <net/if.h>

#include "common/base/error.h"
#include "host/linux/card.h"
#include "host/linux/interfaces.h"

namespace meshtime {
namespace {

constexpr Nanos kSilence = 10 * kSecond;
constexpr std::uint64_t kSilentBeacons = 5;
constexpr Nanos kSpareLease = 60 * kSecond;

template <class Value>
void set(const Descriptor& socket, int level, int option, const Value& value) {
  if (setsockopt(socket.get(), level, option, &value, sizeof value) != 0)
    throw_errno("cannot join the group");
}

Descriptor multicast_socket(const Address& group, int index) {
  Descriptor socket = udp_socket(group);
  set(socket, SOL_SOCKET, SO_BINDTOIFINDEX, index);
  if (group.storage.ss_family == AF_INET) {
    const ip_mreqn membership{.imr_multiaddr = reinterpret_cast<const sockaddr_in*>(group.get())->sin_addr,
                              .imr_ifindex = index};
    set(socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, membership);
    set(socket, IPPROTO_IP, IP_MULTICAST_IF, membership);
    set(socket, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
  } else {
    set(socket, IPPROTO_IPV6, IPV6_JOIN_GROUP,
        ipv6_mreq{reinterpret_cast<const sockaddr_in6*>(group.get())->sin6_addr,
                  static_cast<unsigned>(index)});
    set(socket, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  }
  bind_to(socket, group);  // Not to the wildcard, so that nothing routed from afar reaches it.
  return socket;
}

/// Connected, so that it hears only its peer. None while there is no route.
Descriptor peer_socket(const Address& listen, const Address& peer) {
  Descriptor socket = udp_socket(listen);
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  bind_to(socket, listen);
  return connect(socket.get(), peer.get(), peer.size) == 0 ? std::move(socket) : Descriptor();
}

int index_of(const std::string& interface) { return static_cast<int>(if_nametoindex(interface.c_str())); }

}  // namespace

UdpLink::UdpLink(Route route, ForeignClock& wall, bool spare)
    : route_(std::move(route)),
      wall_(wall),
      spare_(spare),
      name_(route_.listen ? route_.to.text() : route_.interface),
      trouble_((route_.listen ? "the peer " : "the interface ") + name_) {
  if (spare_) {
    reopen();
  } else {
    open();
  }
}

void UdpLink::start(RadioPort& port, std::function<void()> readable) {
  port_ = &port;
  readable_ = std::move(readable);
  if (socket_) port.watch(socket_->fd(), readable_);
}

void UdpLink::open() {
  if (socket_) port_->unwatch(socket_->fd());
  socket_.reset();
  opened_ = host_now();
  failing_ = false;
  if (route_.listen) {
    route_.listen->follow_interface();
    route_.to.follow_interface();
    if (route_.listen->lacks_interface())
      return note("this host has no interface of that name, so the daemon waits for it");
    Descriptor socket = peer_socket(*route_.listen, route_.to);
    if (!socket) return note("cannot be reached from " + route_.listen->text() + " yet");
    socket_.emplace(std::move(socket), wall_);
  } else {
    index_ = index_of(route_.interface);
    if (index_ == 0) return note("this host has none of that name, so the daemon waits for it");
    plain_ = Interfaces::is_plain(index_, route_.hardware_timestamps);
    Descriptor socket = multicast_socket(route_.to, index_);
    std::optional<ForeignClock> card;
    if (route_.hardware_timestamps) card = use_card_clock(socket, route_.interface);
    // A bond may move to a card with another clock.
    socket_.emplace(std::move(socket), wall_, plain_ ? std::move(card) : std::nullopt);
  }
  if (port_ != nullptr) port_->watch(socket_->fd(), readable_);
}

void UdpLink::reopen() {
  try {
    open();
  } catch (const std::runtime_error& error) {
    note(error.what());
  }
}

void UdpLink::tend(bool interfaces_changed) {
  ++beacons_unheard_;
  const bool replaced = interfaces_changed &&
                        (route_.listen ? route_.to.follow_interface() : index_of(route_.interface) != index_);
  const bool suspect = !socket_ || failing_ || hears_nobody();
  const Nanos patience = spare_ || (socket_ && !failing_) ? kSilence : kSecond;
  if (replaced || (suspect && host_now() - opened_ > patience)) {
    reopen();
  } else if (interfaces_changed && !route_.listen) {
    plain_ = Interfaces::is_plain(index_, socket_ && socket_->has_card());
  }
}

void UdpLink::receive(const std::function<void(const Datagram&)>& take) {
  socket_.value().receive([&](const Datagram& datagram) {
    heard_ = host_now();
    beacons_unheard_ = 0;
    if (datagram.bytes.empty()) {
      wanted_until_ = heard_ + kSpareLease;
    } else {
      take(datagram);
    }
  });
}

void UdpLink::send(ByteView frame, bool stamped) {
  if (!socket_) return;
  const bool sent =
      stamped ? socket_->send_stamped(frame, route_.to, plain_) : socket_->send(frame, route_.to);
  // A refusal only echoes an earlier frame to a peer that was not running, and a full queue drains.
  if (!sent && (errno == ECONNREFUSED || errno == EAGAIN || errno == ENOBUFS)) return;
  failing_ = !sent;
  note(sent ? "" : "cannot send: " + errno_text());
}

RawTime UdpLink::departure(bool interfaces_changed) const {
  const TransmitStamp& left = socket_.value().departure();
  return plain_ && !interfaces_changed ? left.one_driver : left.any_copy;
}

std::string UdpLink::source() const {
  const Descriptor probe(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (setsockopt(probe.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &index_, sizeof index_) != 0 ||
      connect(probe.get(), route_.to.get(), route_.to.size) != 0)
    return "";
  return Address::bound_to(probe.get()).host();
}

bool UdpLink::hears_nobody() const {
  return beacons_unheard_ >= kSilentBeacons && host_now() - heard_ > kSilence;
}

void UdpLink::note(std::string_view problem) {
  if (!spare_) trouble_.note(problem);
}

}  // namespace meshtime
