// Devices' reports of their health, laid end to end: whole in memory, and shortened on the air.
#pragma once

#include <functional>

#include "device/health/health.h"
#include "device/net/context.h"

namespace meshtime::net {

struct Report {
  DeviceId device = 0;
  Health health;
  ByteView said;  ///< The bytes of those two.
  std::uint32_t mac = 0;
  ByteView bytes;
};

/// Visits each report in a packet's untrusted body.
void read_reports(ByteView body, const std::function<void(const Report&)>& visit);
/// What a report's MAC covers.
Bytes covered_bytes(std::uint64_t round, ByteView said);

/// Leaves out of each report what it shares with the one before. Neighbours mostly say the same.
void write_shortened(Writer& out, ByteView reports);
/// Undoes that, to the end of untrusted bytes.
Bytes read_shortened(Reader& in);

}  // namespace meshtime::net
