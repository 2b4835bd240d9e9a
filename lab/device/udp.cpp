#include "lab/device/udp.h"

#include <arpa/inet.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <string>

#include "common/base/error.h"

namespace meshtime::lab::processes {

sockaddr_in endpoint(std::uint32_t address, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address}};
}

std::string endpoint_text(std::uint32_t address, std::uint16_t port) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return std::string(inet_ntop(AF_INET, &address, text.data(), text.size()))
      .append(":")
      .append(std::to_string(port));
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

void ask_for_room(const Descriptor& socket, int bytes) {
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
}

std::uint32_t overflow_of(const Descriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, counts.data(), &size) != 0)
    throw_errno("cannot read a socket's counts");
  return counts[SK_MEMINFO_DROPS];
}

}  // namespace meshtime::lab::processes
