// The daemon's configuration file. docs/daemon.md describes each key.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "host/linux/address.h"
#include "host/linux/foreign_clock.h"

namespace meshtime {

inline constexpr std::uint16_t kMeshPort = 7623;
inline constexpr std::uint16_t kCablePort = 7624;
inline constexpr std::uint16_t kHttpPort = 7625;

struct RadioConfig {
  std::vector<std::string> interfaces;
  Address group;  ///< Where frames go on `interfaces`.
  bool hardware_timestamps = false;
  bool has_floor = false;  ///< The operator vouches for the least delay that the roster states.
  std::optional<Address> listen;
  std::vector<Address> peers;
};

struct NtpAnchorConfig {
  Address server;
  Nanos error = 0;  ///< Added to what the server states.
  Nanos poll = kSecond;
};

struct GatewayConfig {
  bool stated = false;  ///< The file has the table. A gateway works without it too.
  std::filesystem::path archive;
  std::filesystem::path mount_note;  ///< See `ArchiveWriter`.
  std::optional<std::filesystem::path> collector_key;
  std::optional<Address> listen;
  std::vector<Address> peers;
};

struct HttpConfig {
  Address listen;
  Nanos within = 0;  ///< A wider half-width needs attention.
};

struct ChronyConfig {
  std::optional<std::filesystem::path> utc_socket;   ///< For mesh time that is proven to be UTC.
  std::optional<std::filesystem::path> mesh_socket;  ///< For any other.
};

struct Config {
  std::filesystem::path folder;
  std::int64_t host_slew_ppb = kKernelSlewPpb;
  RadioConfig radio;
  std::optional<NtpAnchorConfig> ntp_anchor;
  std::optional<std::filesystem::path> feed_socket;
  std::optional<Address> ntp_listen;
  GatewayConfig gateway;
  std::optional<HttpConfig> http;
  std::optional<ChronyConfig> chrony;
};

/// Throws BadInput, which names the file, the line and the cause.
Config load_config(const std::filesystem::path& file);

}  // namespace meshtime
