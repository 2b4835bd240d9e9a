#include "host/os/address.h"

#include <fmt/core.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <cstring>
#include <utility>

#include "common/base/error.h"
#include "common/base/text.h"

namespace meshtime {

Address Address::parse(const std::string& text, std::uint16_t default_port) {
  std::string host = text;
  std::uint16_t port = default_port;
  const std::size_t colon = text.rfind(':');
  if (colon != std::string::npos && colon > 0 && (text.find(':') == colon || text[colon - 1] == ']')) {
    port = parse_number<std::uint16_t>(text.substr(colon + 1)).value_or(0);
    if (port == 0) {
      throw BadInput(fmt::format("the port in \"{}\" must be from 1 to 65535", text));
    }
    host.resize(colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  Address address;
  if (const std::size_t mark = host.find('%');
      mark != std::string::npos && host.find(':') < mark && host.size() - mark <= IFNAMSIZ &&
      host.find_first_not_of("0123456789", mark + 1) != std::string::npos) {
    address.interface = host.substr(mark + 1);
    host.resize(mark);
  }
  if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found) == 0) {
    address.size = found->ai_addrlen;
    std::memcpy(&address.storage, found->ai_addr, address.size);
    freeaddrinfo(found);
  }
  // The library also takes forms such as 10.1 and 010.0.0.1, which are more likely slips than meant.
  if (address.size == 0 ||
      (address.storage.ss_family == AF_INET && !address.text().starts_with(host + ":"))) {
    throw BadInput(
        fmt::format("\"{}\" is not an IP address such as 192.0.2.1 (names are not looked up)", text));
  }
  address.follow_interface();
  return address;
}

bool Address::follow_interface() {
  if (interface.empty()) return false;
  const unsigned index = if_nametoindex(interface.c_str());
  // It also fails for want of a descriptor, and nothing can use an interface that is out.
  return index != 0 &&
         std::exchange(reinterpret_cast<sockaddr_in6*>(&storage)->sin6_scope_id, index) != index;
}

bool Address::lacks_interface() const { return !interface.empty() && if_nametoindex(interface.c_str()) == 0; }

bool operator==(const Address& a, const Address& b) {
  return a.size == b.size && std::memcmp(a.get(), b.get(), a.size) == 0;
}

Address Address::bound_to(int socket) {
  Address address{.size = sizeof address.storage};
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0)
    throw_errno("cannot name a socket");
  return address;
}

std::string Address::text() const {
  std::array<char, 128> host{};
  std::array<char, 8> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  std::string name = host.data();
  if (!interface.empty()) name = name.substr(0, name.find('%')) + '%' + interface;
  return fmt::format(fmt::runtime(storage.ss_family == AF_INET6 ? "[{}]:{}" : "{}:{}"), name, port.data());
}

Descriptor udp_socket(const Address& of_family) {
  Descriptor made(socket(of_family.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) throw_errno("cannot make a socket for " + of_family.text());
  if (of_family.storage.ss_family == AF_INET6) set_option(made, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  return made;
}

Descriptor udp_listener(Address local) {
  local.follow_interface();
  Descriptor listener = udp_socket(local);
  if (local.storage.ss_family == AF_INET6) {
    set_option(listener, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  } else {
    set_option(listener, IPPROTO_IP, IP_PKTINFO, 1);
  }
  bind_to(listener, local);
  return listener;
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  if (setsockopt(socket.get(), level, option, &value, sizeof value) != 0) {
    throw_errno(fmt::format("cannot set socket option {} at level {}", option, level));
  }
}

void bind_to(const Descriptor& socket, const Address& local) {
  set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
  if (bind(socket.get(), local.get(), local.size) != 0) throw_errno("cannot listen on " + local.text());
}

}  // namespace meshtime
