// What NTP shows of where a server's time comes from.
#pragma once

#include <array>
#include <string>

#include "host/ntp/packet.h"

namespace meshtime::ntp {

/// The reference id of a server that follows this IPv6 address (RFC 5905, 7.3).
std::uint32_t reference_id_of(const std::array<std::uint8_t, 16>& address);

/// Why the reply does not show that its server has a receiver of its own; empty if it does. Any other server
/// may run free, or have its time by some way from the same clock as another anchor's.
std::string why_untraced(const Packet& reply);

/// A reference id as the IPv4 address that it is, or stands for.
std::string dotted(std::uint32_t id);

/// When a server with its own receiver last set its clock, which it gives alike under all its addresses.
/// Absent if that is so round an instant that another server may give it too.
std::optional<std::uint64_t> fingerprint(const Packet& reply);

}  // namespace meshtime::ntp
