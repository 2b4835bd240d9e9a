#include "host/linux/config.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/monitor/mine_view.h"
#include "host/ntp/packet.h"
#include "host/os/address_list.h"
#include "host/os/files.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxFileBytes = 16U << 10U;
constexpr std::size_t kMaxLinks = 32;
constexpr std::size_t kMaxGateways = 256;
/// Set aside for experiments by RFC 4727. No router forwards it, and it needs no address on the interface.
constexpr const char* kDefaultGroup = "224.0.0.254";

/// One table of the file, which may have only the keys listed.
class Section {
 public:
  Section(const toml::table& table, std::string file, const std::vector<std::string_view>& keys)
      : table_(table), file_(std::move(file)) {
    for (const auto& [key, value] : table) {
      if (std::find(keys.begin(), keys.end(), key.str()) != keys.end()) continue;
      fail(key.str(),
           fmt::format("unknown key \"{}\"; here there may be {}", key.str(), fmt::join(keys, ", ")));
    }
  }

  /// Blames the key's line, or the table's if the key is absent.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const {
    const toml::node& blamed = has(key) ? *table_.get(key) : table_;
    throw BadInput(fmt::format("{}:{}: {}", file_, std::max(blamed.source().begin.line, 1U), cause));
  }

  [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }

  void only_with(std::string_view key, std::string_view other) const {
    if (has(key) && !has(other)) fail(key, fmt::format("{} needs {} beside it", key, other));
  }

  [[nodiscard]] std::optional<Section> section(std::string_view key,
                                               const std::vector<std::string_view>& keys) const {
    if (!has(key)) return std::nullopt;
    if (!table_[key].is_table()) fail(key, fmt::format("{0} must be a table, headed [{0}]", key));
    return Section(*table_[key].as_table(), file_, keys);
  }

  [[nodiscard]] std::string text(std::string_view key) const {
    if (!has(key)) fail(key, fmt::format("{} is missing", key));
    return text_of(key, *table_.get(key));
  }

  [[nodiscard]] std::vector<std::string> texts(std::string_view key, std::size_t most = kMaxLinks) const {
    std::vector<std::string> items;
    if (!has(key)) return items;
    const toml::array* list = table_[key].as_array();
    if (list == nullptr) fail(key, fmt::format("{} must be a list, as in [\"...\"]", key));
    if (list->size() > most) fail(key, fmt::format("{} may have at most {} items", key, most));
    for (const toml::node& item : *list) {
      items.push_back(text_of(key, item));
      if (std::count(items.begin(), items.end(), items.back()) > 1)
        fail(key, fmt::format("{} has {} twice", key, items.back()));
    }
    return items;
  }

  [[nodiscard]] bool flag(std::string_view key) const {
    if (has(key) && !table_[key].is_boolean()) fail(key, fmt::format("{} must be true or false", key));
    return table_[key].value_or(false);
  }

  /// A number of `unit`s, rounded up.
  [[nodiscard]] std::int64_t number(std::string_view key, double least, double most,
                                    std::int64_t unit) const {
    const auto value = table_[key].is_number() ? table_[key].value<double>() : std::nullopt;
    if (!value || !(*value >= least && *value <= most)) {
      fail(key, fmt::format("{} must be a number from {} to {}", key, least, most));
    }
    return static_cast<std::int64_t>(std::ceil(*value * static_cast<double>(unit)));
  }

  [[nodiscard]] Address address(std::string_view key, const std::string& written, std::uint16_t port) const {
    try {
      return Address::parse(written, port);
    } catch (const BadInput& error) {
      fail(key, error.what());
    }
  }

 private:
  [[nodiscard]] std::string text_of(std::string_view key, const toml::node& node) const {
    std::string value = node.value_exact<std::string>().value_or("");
    if (value.empty() || value.find('\0') != std::string::npos) {
      fail(key, fmt::format("{} takes text in quotes, which must not be empty", key));
    }
    return value;
  }

  const toml::table& table_;
  std::string file_;
};

bool is_ipv4_multicast(const Address& address) {
  return address.storage.ss_family == AF_INET &&
         IN_MULTICAST(ntohl(reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr));
}

/// Fills in `listen` and `peers`.
void read_peers(const Section& section, std::uint16_t port, std::size_t most, auto& config) {
  section.only_with("peers", "listen");
  if (section.has("listen")) config.listen = section.address("listen", section.text("listen"), port);
  for (const std::string& written : section.texts("peers", most)) {
    config.peers.push_back(section.address("peers", written, port));
    if (config.peers.back().storage.ss_family != config.listen->storage.ss_family)
      section.fail("peers", fmt::format("{} and listen must both be IPv4, or both IPv6", written));
  }
}

GatewayConfig read_gateway(const std::optional<Section>& gateway, const std::filesystem::path& folder) {
  GatewayConfig config{.stated = gateway.has_value(),
                       .archive = folder / "archive",
                       .note = folder / "archive-mount",
                       .folder = folder};
  if (!gateway) return config;
  if (gateway->has("archive")) config.archive = folder / gateway->text("archive");
  if (gateway->has("collector_key")) config.collector_key = folder / gateway->text("collector_key");
  if (gateway->has("keep_days"))
    config.keep_days = std::chrono::days(gateway->number("keep_days", 0, 100'000, 1));
  gateway->only_with("relieved_by", "keep_days");
  config.relieved_by = gateway->texts("relieved_by");
  read_peers(*gateway, kGatewayPort, kMaxGateways, config);
  // So that all gateways can share one list.
  if (config.listen) std::erase(config.peers, *config.listen);
  return config;
}

HttpConfig read_http(const Section& http) {
  return {http.address("listen", http.has("listen") ? http.text("listen") : "127.0.0.1", kHttpPort),
          http.has("within_us") ? http.number("within_us", 1, 1e9, kMicrosecond) : monitor::kDefaultWithin};
}

RadioConfig read_radio(const Section& radio) {
  RadioConfig config{.interfaces = radio.texts("interfaces"), .has_floor = radio.flag("has_floor")};
  for (const std::string& name : config.interfaces) {
    if (name.size() >= IFNAMSIZ)
      radio.fail("interfaces", fmt::format("\"{}\" is too long to name an interface", name));
  }
  radio.only_with("group", "interfaces");
  config.group = radio.address("group", radio.has("group") ? radio.text("group") : kDefaultGroup, kMeshPort);
  if (!is_ipv4_multicast(config.group)) radio.fail("group", "group must be an IPv4 multicast address");

  const std::string timestamps = radio.has("timestamps") ? radio.text("timestamps") : "kernel";
  config.hardware_timestamps = timestamps == "hardware";
  if (config.hardware_timestamps) {
    radio.only_with("timestamps", "interfaces");
  } else if (timestamps != "kernel") {
    radio.fail("timestamps", R"(timestamps must be "kernel" or "hardware")");
  }

  radio.only_with("listen", "peers");
  read_peers(radio, kMeshPort, kMaxLinks, config);
  if (config.listen && std::count(config.peers.begin(), config.peers.end(), *config.listen) > 0)
    radio.fail("peers", fmt::format("{} is this device's own address", config.listen->text()));
  if (config.interfaces.empty() && config.peers.empty()) {
    radio.fail("interfaces", "[radio] must name interfaces, or listen and peers");
  }
  return config;
}

void read_anchor(const Section& anchor, Config& config) {
  if (anchor.has("ntp") == anchor.has("socket"))
    anchor.fail("socket", "[anchor] must have one of ntp and socket");
  anchor.only_with("error_us", "ntp");
  anchor.only_with("poll_s", "ntp");
  anchor.only_with("source", "ntp");
  if (anchor.has("socket")) {
    config.feed_socket = config.folder / anchor.text("socket");
    return;
  }
  anchor.only_with("ntp", "error_us");
  config.ntp_anchor = {.server = anchor.address("ntp", anchor.text("ntp"), ntp::kPort),
                       .error = anchor.number("error_us", 0, 500'000, kMicrosecond)};
  if (anchor.has("poll_s")) config.ntp_anchor->poll = anchor.number("poll_s", 0.1, 1024, kSecond);
  if (anchor.has("source")) config.ntp_anchor->source = anchor.text("source");
}

ChronyConfig read_chrony(const Section& chrony, const std::filesystem::path& folder) {
  ChronyConfig config;
  if (chrony.has("utc_socket")) config.utc_socket = folder / chrony.text("utc_socket");
  if (chrony.has("mesh_socket")) config.mesh_socket = folder / chrony.text("mesh_socket");
  if (config.utc_socket == config.mesh_socket)
    chrony.fail("mesh_socket", "[chrony] must have utc_socket, mesh_socket, or a different path for each");
  return config;
}

toml::table parse(const std::filesystem::path& file) {
  const MappedFile mapped = map_file(file, kMaxFileBytes);
  try {
    return toml::parse(as_text(mapped.bytes));
  } catch (const toml::parse_error& error) {
    throw BadInput(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

}  // namespace

Config load_config(const std::filesystem::path& file) {
  const toml::table table = parse(file);
  const Section top(
      table, file.string(),
      {"folder", "host_slew_ppm", "radio", "anchor", "ntp_server", "gateway", "http", "chrony"});
  Config config{.folder = std::filesystem::absolute(file).parent_path() / top.text("folder")};
  if (top.has("host_slew_ppm")) config.host_slew_ppb = top.number("host_slew_ppm", 1, 500'000, kPpm);

  const auto radio =
      top.section("radio", {"interfaces", "group", "timestamps", "listen", "peers", "has_floor"});
  if (!radio) top.fail("radio", "[radio] is missing");
  config.radio = read_radio(*radio);
  if (const auto anchor = top.section("anchor", {"ntp", "error_us", "poll_s", "source", "socket"}))
    read_anchor(*anchor, config);
  if (const auto chrony = top.section("chrony", {"utc_socket", "mesh_socket"}))
    config.chrony = read_chrony(*chrony, config.folder);
  if (const auto server = top.section("ntp_server", {"listen"})) {
    config.ntp_listen = server->address("listen", server->text("listen"), ntp::kPort);
  }
  config.gateway = read_gateway(
      top.section("gateway", {"archive", "collector_key", "keep_days", "relieved_by", "listen", "peers"}),
      config.folder);
  if (const auto http = top.section("http", {"listen", "within_us"})) config.http = read_http(*http);
  return config;
}

}  // namespace meshtime
