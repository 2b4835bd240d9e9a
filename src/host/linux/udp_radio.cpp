#include "host/linux/udp_radio.h"

#include <net/if.h>
#include <netinet/in.h>

#include "common/base/error.h"
#include "host/linux/card.h"

namespace meshtime {
namespace {

constexpr Nanos kStampPatience = 20 * kMillisecond;

Descriptor multicast_socket(const Address& group, const std::string& interface) {
  const int index = static_cast<int>(if_nametoindex(interface.c_str()));
  if (index == 0) throw BadInput("this host has no interface named " + interface);
  Descriptor socket = udp_socket(group);
  const ip_mreqn membership{.imr_multiaddr = reinterpret_cast<const sockaddr_in*>(group.get())->sin_addr,
                            .imr_ifindex = index};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &index, sizeof index) != 0 ||
      setsockopt(socket.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership, sizeof membership) != 0 ||
      setsockopt(socket.get(), IPPROTO_IP, IP_MULTICAST_IF, &membership, sizeof membership) != 0) {
    throw_errno("cannot join " + group.text() + " on " + interface);
  }
  set_option(socket, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
  bind_to(socket, group);  // Not to the wildcard, so that nothing routed from afar reaches it.
  return socket;
}

Descriptor peer_socket(const Address& listen) {
  Descriptor socket = udp_socket(listen);
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  bind_to(socket, listen);
  return socket;
}

}  // namespace

UdpRadio::UdpRadio(const RadioConfig& config, const Oscillator& oscillator, ForeignClock& wall)
    : oscillator_(oscillator) {
  for (const std::string& interface : config.interfaces) {
    Descriptor socket = multicast_socket(config.group, interface);
    std::optional<ForeignClock> card;
    if (config.hardware_timestamps) card = use_card_clock(socket, interface);
    links_.push_back(
        {{std::move(socket), wall, std::move(card)}, config.group, Trouble("sending on " + interface)});
  }
  // The peers' sockets share a port, so first make sure that nothing else has it.
  if (config.listen) udp_listener(*config.listen);
  for (const Address& peer : config.peers) {
    links_.push_back({{peer_socket(*config.listen), wall}, peer, Trouble("sending to " + peer.text()), true});
    links_.back().connect();
  }
  for (Link& link : links_) order_.push_back(&link);
}

void UdpRadio::Link::connect() {
  if (unconnected) unconnected = ::connect(socket.fd(), to.get(), to.size) != 0;
}

void UdpRadio::start(Port& port) {
  port_ = &port;
  for (Link& link : links_) port.watch(link.socket.fd(), [this, &link] { receive(link); });
}

void UdpRadio::receive(Link& link) {
  link.socket.receive([&](const Datagram& datagram) {
    if (!link.unconnected) port_->on_frame(datagram.bytes, oscillator_.at(datagram.arrived));
  });
  report_if_stamped();
}

void UdpRadio::send(const OutgoingFrame& frame) {
  const bool stamped = frame.stamp_token != 0;
  if (stamped) {
    report_sent();
    // The frame's timestamp is that of its first copy, so each link takes a turn at being first.
    std::rotate(order_.begin(), order_.begin() + 1, order_.end());
  }
  for (Link* link : order_) {
    link->connect();
    const bool sent =
        stamped ? link->socket.send_stamped(frame.bytes, link->to) : link->socket.send(frame.bytes, link->to);
    // A refusal only echoes an earlier frame to a peer that was not running.
    if (sent || errno != ECONNREFUSED) link->trouble.note(sent ? "" : errno_text());
  }
  if (!stamped) return;
  sending_ = {frame.stamp_token, frame.bytes.size(), host_now() + kStampPatience};
  report_if_stamped();
}

void UdpRadio::report_if_stamped() {
  if (std::none_of(links_.begin(), links_.end(),
                   [](const Link& link) { return link.socket.awaiting_stamp(); }))
    report_sent();
}

void UdpRadio::report_sent() {
  const auto sending = std::exchange(sending_, std::nullopt);
  if (!sending) return;
  RawTime first = RawTime::never();
  for (const Link& link : links_) first = std::min(first, link.socket.departure());
  port_->on_sent(sending->token, oscillator_.at(first), sending->bytes);
}

}  // namespace meshtime
