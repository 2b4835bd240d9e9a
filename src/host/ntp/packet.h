// The NTP packet of RFC 5905, without extensions.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace meshtime::ntp {

inline constexpr std::uint16_t kPort = 123;
inline constexpr std::uint8_t kClientMode = 3;
inline constexpr std::uint8_t kServerMode = 4;

enum class Leap : std::uint8_t { none, insert, remove, unsynchronized };

struct Packet {
  Leap leap = Leap::none;
  std::uint8_t version = 4;
  std::uint8_t mode = kClientMode;
  std::uint8_t stratum = 0;
  std::uint8_t poll = 0;
  std::int8_t precision = 0;          ///< As a power of two, in seconds.
  std::uint32_t root_delay = 0;       ///< In 2^-16 s.
  std::uint32_t root_dispersion = 0;  ///< In 2^-16 s.
  std::uint32_t reference_id = 0;
  std::uint64_t reference = 0;
  std::uint64_t origin = 0;
  std::uint64_t receive = 0;
  std::uint64_t transmit = 0;
};

Bytes encode(const Packet& packet);
/// Ignores anything after the first 48 bytes.
std::optional<Packet> decode(ByteView bytes);

/// These round down. Timestamps repeat every 136 years, and are read as the date nearest to `near_posix_ns`.
std::uint64_t timestamp_from_posix(Nanos posix_ns);
Nanos posix_from_timestamp(std::uint64_t timestamp, Nanos near_posix_ns);

/// The POSIX time at which the UTC month of this one ends.
Nanos end_of_month(Nanos posix_ns);
/// The leap second that the list has at the end of the UTC day, or month, of this POSIX time.
Leap leap_ending_day(Nanos posix_ns);
Leap leap_ending_month(Nanos posix_ns);
/// True within 3 s of the end of a UTC month, when a leap second may make NTP's timestamps ambiguous.
bool near_month_end(Nanos posix_ns);

}  // namespace meshtime::ntp
