#include "lab/run/hosts.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <optional>
#include <sstream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kMaxListBytes = 1U << 20U;

Host parse_host(const std::string& word, const std::string& where) {
  Host host{.name = word};
  const std::size_t colon = word.find(':');
  if (colon != std::string::npos) host.port = parse_number<std::uint16_t>(word.substr(colon + 1)).value_or(0);
  if (host.port == 0) throw BadInput(fmt::format("{}: the port in '{}' must be 1 to 65535", where, word));
  const std::string name = word.substr(0, colon);
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    throw BadInput(fmt::format("{}: no IPv4 address for '{}': {}", where, name, gai_strerror(error)));
  }
  host.address = reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr;
  freeaddrinfo(found);
  return host;
}

/// Gives each fixed device the host that holds fewest of those who share a neighbourhood with it.
void spread(const Mine& mine, std::size_t hosts, std::vector<HostIndex>& homes) {
  std::vector<std::vector<Nearby>> around(mine.scenario().layout.fixed_devices());
  for (DeviceNumber device = 0; device < around.size(); ++device) around[device] = mine.neighbourhood(device);
  std::vector<std::pair<std::size_t, std::size_t>> clashes_and_load(hosts);
  for (DeviceNumber device = 0; device < around.size(); ++device) {
    for (auto& each : clashes_and_load) each.first = 0;
    for (const Nearby& centre : around[device]) {
      for (const Nearby& other : around[centre.device]) {
        if (other.device < device) ++clashes_and_load[homes[other.device]].first;
      }
    }
    const auto best = std::min_element(clashes_and_load.begin(), clashes_and_load.end());
    ++best->second;
    homes[device] = static_cast<HostIndex>(best - clashes_and_load.begin());
  }
}

/// Each goes to the host in whose district it drives longest, of those that lack their even share.
void follow_vehicles(Mine mine, std::size_t hosts, std::vector<HostIndex>& homes) {
  constexpr Nanos kLooks = 64;
  const Scenario& scenario = mine.scenario();
  mine.plan(scenario.duration);
  std::vector<std::tuple<std::size_t, DeviceNumber, HostIndex>> wishes;
  for (DeviceNumber vehicle = scenario.layout.fixed_devices(); vehicle < scenario.devices(); ++vehicle) {
    std::vector<std::size_t> met(hosts);
    for (Nanos look = 0; look < kLooks; ++look) {
      for (const Link& link : mine.links_from(vehicle, scenario.duration / kLooks * look, {}))
        ++met[homes[link.to]];
    }
    for (HostIndex host = 0; host < static_cast<HostIndex>(hosts); ++host)
      wishes.emplace_back(met[host], vehicle, host);
  }
  std::ranges::sort(wishes, std::greater());
  std::vector<std::size_t> room(hosts, (scenario.mine.vehicles + hosts - 1) / hosts);
  std::vector<bool> placed(homes.size());
  for (const auto& [met, vehicle, host] : wishes) {
    if (placed[vehicle] || room[host] == 0) continue;
    placed[vehicle] = true;
    --room[host];
    homes[vehicle] = host;
  }
}

}  // namespace

std::vector<Host> parse_hosts(std::string_view text, const std::string& file_name) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (text.find('\0') != std::string_view::npos) throw BadInput(file_name + ": save it as UTF-8 text");
  std::vector<Host> hosts;
  std::istringstream lines{std::string(text)};
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    const std::string where = fmt::format("{}:{}", file_name, ++number);
    std::istringstream words(line.substr(0, line.find('#')));
    std::string word;
    if (!(words >> word)) continue;
    if (std::string more; words >> more) throw BadInput(where + ": write one host a line, as name[:port]");
    if (hosts.size() == kMaxHosts) throw BadInput(fmt::format("{}: more than {} hosts", where, kMaxHosts));
    hosts.push_back(parse_host(word, where));
  }
  if (hosts.empty()) throw BadInput(file_name + " lists no host");
  return hosts;
}

std::vector<Host> load_hosts(const std::filesystem::path& file) {
  const MappedFile list = map_file(file, kMaxListBytes);
  return parse_hosts(std::string(list.bytes.begin(), list.bytes.end()), file.string());
}

HostIndex find_host(const std::vector<Host>& hosts, std::string_view name) {
  std::vector<HostIndex> matches;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    const std::string& listed = hosts[i].name;
    if (listed == name || listed.substr(0, listed.find(':')) == name ||
        parse_number<std::uint16_t>(name) == i) {
      matches.push_back(static_cast<HostIndex>(i));
    }
  }
  if (matches.size() == 1) return matches.front();
  throw BadInput(fmt::format("--host {}: the list has {} such host; give a name from it, or 0 to {}", name,
                             matches.empty() ? "no" : "more than one", hosts.size() - 1));
}

std::uint32_t bind_address(const std::vector<Host>& hosts, HostIndex self) {
  const bool on_loopback = std::all_of(hosts.begin(), hosts.end(), [](const Host& host) {
    return ntohl(host.address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  });
  return on_loopback ? hosts[self].address : htonl(INADDR_ANY);
}

std::vector<HostIndex> place_devices(const Mine& mine, std::size_t hosts, Placement placement) {
  const DeviceNumber fixed = mine.scenario().layout.fixed_devices();
  if (hosts == 0 || hosts > fixed)
    throw BadInput(fmt::format("{} hosts cannot share {} devices", hosts, fixed));
  std::vector<HostIndex> homes(mine.scenario().devices());
  for (std::size_t device = 0; device < homes.size(); ++device) {
    homes[device] = static_cast<HostIndex>(device < fixed ? device * hosts / fixed : device % hosts);
  }
  if (placement == Placement::spread) spread(mine, hosts, homes);
  if (placement == Placement::district && hosts > 1) follow_vehicles(mine, hosts, homes);
  return homes;
}

std::vector<std::uint16_t> assign_ports(const std::vector<Host>& hosts, const std::vector<HostIndex>& homes) {
  std::vector<std::uint16_t> last;
  last.reserve(hosts.size());
  for (const Host& host : hosts) last.push_back(host.ferry_port());
  std::vector<std::uint16_t> ports;
  ports.reserve(homes.size());
  for (const HostIndex home : homes) {
    ports.push_back(++last[home]);
    if (ports.back() <= hosts[home].port)
      throw BadInput(hosts[home].name + ": its devices' ports would pass 65535");
  }
  for (std::size_t a = 0; a < hosts.size(); ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      if (hosts[a].address != hosts[b].address || last[a] < hosts[b].port || last[b] < hosts[a].port)
        continue;
      throw BadInput(fmt::format("{} needs ports {} to {}, and {} needs {} to {} at the same address",
                                 hosts[b].name, hosts[b].port, last[b], hosts[a].name, hosts[a].port,
                                 last[a]));
    }
  }
  return ports;
}

}  // namespace meshtime::lab::processes
