// The gateways' addresses, as a gateway saves them and tells others of them.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "common/base/ids.h"
#include "host/os/address.h"

namespace meshtime {

/// For UDP between gateways, and TCP from mirrors.
inline constexpr std::uint16_t kGatewayPort = 7624;
/// In a device's folder.
inline constexpr const char* kAddressListFile = "gateway-addresses";

/// An interface's name means nothing to another host.
std::string without_interface(const Address& address);
/// Takes untrusted text. Absent unless it is one host's address, of the family of its `teller`'s. It may be
/// local to a host or to a link only if that one is too.
std::optional<Address> told_address(std::string_view text, const Address& teller);

/// Empty if it cannot be read.
std::string read_address_list(const std::filesystem::path& folder);
/// Each line has a gateway's number and its address. Bad ones are passed over.
std::map<DeviceId, Address> parse_address_list(std::string_view text, const Address& teller);

}  // namespace meshtime
