#include "lab/device/udp.h"

#include <sys/socket.h>

#include <cerrno>
#include <string>

#include "common/base/error.h"

namespace meshtime::lab::processes {

sockaddr_in endpoint(std::uint32_t address, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address}};
}

Descriptor bind_udp(std::uint32_t address, std::uint16_t port) {
  Descriptor udp(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in here = endpoint(address, port);
  if (!udp || bind(udp.get(), reinterpret_cast<const sockaddr*>(&here), sizeof here) != 0) {
    const std::string cause = errno_text();
    throw BadInput("cannot listen on UDP port " + std::to_string(port) + ": " + cause);
  }
  return udp;
}

std::uint16_t port_of(const Descriptor& socket) {
  sockaddr_in here{};
  socklen_t size = sizeof here;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&here), &size) != 0) {
    throw_errno("cannot read a socket's port");
  }
  return ntohs(here.sin_port);
}

}  // namespace meshtime::lab::processes
