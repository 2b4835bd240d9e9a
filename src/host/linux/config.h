// The daemon's configuration file. docs/daemon.md describes each key.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "host/linux/foreign_clock.h"
#include "host/os/address.h"

namespace meshtime {

inline constexpr std::uint16_t kMeshPort = 7623;
inline constexpr std::uint16_t kHttpPort = 7625;

struct RadioConfig {
  std::vector<std::string> interfaces;
  Address group;  ///< Where frames go on `interfaces`.
  /// Takes the driver's and the kernel's delays out of each link's bound; the gain was not measured. Off, as
  /// no real card has been tried, and the kernel does not report steps of a card's clock. Turn it on for a
  /// card that stamps every frame and that nothing else steers. See journal/hosts/timestamp-conversion.md.
  bool hardware_timestamps = false;
  /// The operator vouches for the least delay that the roster states, which then comes off each link's bound;
  /// the gain on a Linux host was not measured. Off, as one faster frame makes bounds wrong. Turn it on for a
  /// radio whose data sheet gives that delay between the two timestamps. See
  /// journal/hosts/switches-off-by-default.md.
  bool has_floor = false;
  std::optional<Address> listen;
  std::vector<Address> peers;
};

struct NtpAnchorConfig {
  Address server;
  Nanos error = 0;  ///< Added to what the server states.
  Nanos poll = kSecond;
  std::string source;  ///< The receiver behind the server, on the operator's word.
};

struct GatewayConfig {
  bool stated = false;  ///< The file has the table. A gateway works without it too.
  std::filesystem::path archive;
  std::filesystem::path note;    ///< See `ArchiveWriter`.
  std::filesystem::path folder;  ///< The device's.
  /// Lets the gateway sign as the collector too, so that devices erase on its one archive and do not fill up;
  /// that was not measured. Off, as that archive is then the last copy. Turn it on in a mine with one gateway
  /// whose archive is backed up. See journal/hosts/switches-off-by-default.md.
  std::optional<std::filesystem::path> collector_key;
  /// It bounds the archive's disk. Off, as a mirror then has the last copy of what is older. Set it once the
  /// mirror is backed up. See journal/archive/retention.md.
  std::optional<std::chrono::days> keep_days;
  std::vector<std::string> relieved_by;  ///< See `inquiry::Retention`.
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
  /// A lower limit narrows timestamps that are taken while the clock's rate changes. When all were widened by
  /// it, 1,000 ppm gave 36 us in place of 226; it was not measured beside the declared rate. Off, as a faster
  /// slew would make bounds wrong. Lower it only where the host's time service is held to that limit. See
  /// journal/hosts/timestamp-conversion.md.
  std::int64_t host_slew_ppb = kKernelSlewPpb;
  RadioConfig radio;
  // The services below are off, as each needs an address or a path that only the operator knows. They change
  // no figure of the mesh, but for a feed, which ties it to UTC; their cost was not measured. Set a feed on
  // each anchor, `ntp_listen` to serve computers, `http` for monitoring, and `chrony` to set the host's own
  // clock. See journal/hosts/switches-off-by-default.md.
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
