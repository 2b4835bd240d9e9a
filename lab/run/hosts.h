// The machines that share a mine, and which devices each one runs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "lab/world/mine.h"

namespace meshtime::lab::processes {

using HostIndex = std::uint16_t;

inline constexpr std::uint16_t kDefaultPort = 4000;
inline constexpr std::size_t kMaxHosts = 1024;

struct Host {
  std::string name;                   ///< As the list has it, with any port.
  std::uint32_t address = 0;          ///< IPv4, in network order.
  std::uint16_t port = kDefaultPort;  ///< The conductor's. Its ferry and its devices take the next ones.

  [[nodiscard]] std::uint16_t ferry_port() const { return static_cast<std::uint16_t>(port + 1); }
};

/// Reads one `name[:port]` a line, and resolves the names. Throws BadInput, naming the line and the cause.
std::vector<Host> parse_hosts(std::string_view text, const std::string& file_name);
std::vector<Host> load_hosts(const std::filesystem::path& file);
/// `name` is as in the list, or a place in it counted from 0. Throws BadInput.
HostIndex find_host(const std::vector<Host>& hosts, std::string_view name);
/// The host's own address if the whole list is on loopback, and otherwise every interface.
std::uint32_t bind_address(const std::vector<Host>& hosts, HostIndex self);

enum class Placement : std::uint8_t {
  district,  ///< Runs of consecutive devices, so that most links stay inside a host.
  spread,    ///< No two devices of a neighbourhood on one host, as far as there are hosts enough.
};

/// The host of each device.
std::vector<HostIndex> place_devices(const Mine& mine, std::size_t hosts, Placement placement);
/// The port of each device. Throws BadInput if a host has too few, or two hosts would share one.
std::vector<std::uint16_t> assign_ports(const std::vector<Host>& hosts, const std::vector<HostIndex>& homes);

}  // namespace meshtime::lab::processes
