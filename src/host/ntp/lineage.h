// What NTP shows of where a server's time comes from.
#pragma once

#include <array>

#include "host/ntp/packet.h"

namespace meshtime::ntp {

/// The reference id of a server that follows this IPv6 address (RFC 5905, 7.3).
std::uint32_t reference_id_of(const std::array<std::uint8_t, 16>& address);

/// When a server with its own receiver last set its clock, which it gives alike under all its addresses.
/// Absent if that is so round an instant that another server may give it too.
std::optional<std::uint64_t> fingerprint(const Packet& reply);

}  // namespace meshtime::ntp
