#include "host/linux/packet_count.h"

#include <sys/socket.h>

#include <fstream>
#include <sstream>
#include <string>

namespace meshtime {
namespace {

// The file begins with a line of names, and one of their values.
std::optional<std::uint64_t> ipv4_packets_sent() {
  std::ifstream file("/proc/thread-self/net/snmp");
  std::string heading;
  std::getline(file, heading);
  std::istringstream names(heading);
  std::string value;
  std::uint64_t count = 0;
  for (std::string name; names >> name; file >> value) {
    if (name == "OutRequests" && file >> count) return count;
  }
  return std::nullopt;
}

// Each line has a name and its value. Older kernels lack this one, and their `Ip6OutRequests` misses copies.
std::optional<std::uint64_t> ipv6_packets_sent() {
  std::ifstream file("/proc/thread-self/net/snmp6");
  std::uint64_t count = 0;
  for (std::string name; file >> name >> count;) {
    if (name == "Ip6OutTransmits") return count;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> packets_sent(int family) {
  return family == AF_INET6 ? ipv6_packets_sent() : ipv4_packets_sent();
}

}  // namespace meshtime
