#include "host/os/address_list.h"

#include <netinet/in.h>

#include <fstream>
#include <sstream>

#include "common/base/error.h"
#include "common/base/text.h"

namespace meshtime {
namespace {

constexpr std::size_t kMostListBytes = 1 << 16;

const sockaddr_in6& as_ipv6(const Address& address) {
  return *reinterpret_cast<const sockaddr_in6*>(address.get());
}

enum class Reach : std::uint8_t { no_host, this_host, this_link, anywhere };

Reach reach_of(const Address& address) {
  if (address.storage.ss_family == AF_INET) {
    const std::uint32_t net =
        ntohl(reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr) >> 24U;
    if (net == IN_LOOPBACKNET) return Reach::this_host;
    return net == 0 || net >= 224 ? Reach::no_host : Reach::anywhere;
  }
  const in6_addr& host = as_ipv6(address).sin6_addr;
  if (IN6_IS_ADDR_LOOPBACK(&host)) return Reach::this_host;
  if (IN6_IS_ADDR_LINKLOCAL(&host)) return Reach::this_link;
  return host.s6_addr[0] == 0 || host.s6_addr[0] == 0xFF ? Reach::no_host : Reach::anywhere;
}

}  // namespace

std::string without_interface(const Address& address) {
  std::string text = address.text();
  if (const std::size_t mark = text.find('%'); mark != std::string::npos)
    text.erase(mark, text.find(']') - mark);
  return text;
}

std::optional<Address> told_address(std::string_view text, const Address& teller) try {
  if (text.find('%') != std::string_view::npos) return std::nullopt;
  Address address = Address::parse(std::string(text), 0);
  if (address.storage.ss_family != teller.storage.ss_family) return std::nullopt;
  const Reach reach = reach_of(address);
  if (reach == Reach::no_host || (reach != Reach::anywhere && reach != reach_of(teller))) return std::nullopt;
  if (reach == Reach::this_link)
    reinterpret_cast<sockaddr_in6*>(&address.storage)->sin6_scope_id = as_ipv6(teller).sin6_scope_id;
  return address;
} catch (const BadInput&) {
  return std::nullopt;
}

std::string read_address_list(const std::filesystem::path& folder) {
  std::string text(kMostListBytes, '\0');
  std::ifstream file(folder / kAddressListFile);
  text.resize(static_cast<std::size_t>(file.read(text.data(), std::ssize(text)).gcount()));
  return text;
}

std::map<DeviceId, Address> parse_address_list(std::string_view text, const Address& teller) {
  std::map<DeviceId, Address> addresses;
  std::istringstream lines{std::string(text.substr(0, kMostListBytes))};
  for (std::string line; std::getline(lines, line);) {
    const auto gateway = parse_number<DeviceId>(line.substr(0, line.find(' ')));
    if (const auto address = told_address(line.substr(line.find(' ') + 1), teller); gateway && address)
      addresses[*gateway] = *address;
  }
  return addresses;
}

}  // namespace meshtime
