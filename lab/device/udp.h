// IPv4 datagram sockets, for the emulated radio and for the conductors.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>

#include "host/os/descriptor.h"

namespace meshtime::lab::processes {

/// `address` is in network order, and `port` is not.
sockaddr_in endpoint(std::uint32_t address, std::uint16_t port);
std::string endpoint_text(std::uint32_t address, std::uint16_t port);
/// A socket that never blocks. Port 0 takes a free one. Throws BadInput.
Descriptor bind_udp(std::uint32_t address, std::uint16_t port);
std::uint16_t port_of(const Descriptor& socket);
/// To receive into. The kernel may give less.
void ask_for_room(const Descriptor& socket, int bytes);
/// How many datagrams it has had no room for.
std::uint32_t overflow_of(const Descriptor& socket);

}  // namespace meshtime::lab::processes
