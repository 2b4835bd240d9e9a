// Sees a batch of events through to one outcome each, across a restart of the daemon.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "client/cpp/connections.h"
#include "host/os/host_clock.h"

namespace meshtime::client {

inline constexpr std::size_t kMaxEvents = 16'384;
/// Short enough for a string to hold without allocating.
inline constexpr const char* kOutOfMemory = "out of memory";

enum class Fate : std::uint8_t {
  issued,
  refused,   ///< The event is in no log.
  unsent,    ///< The daemon never saw the request.
  unknown,   ///< No reply came, or the copies are not yet made. The event may be logged.
  archived,  ///< It was stamped before, and the device has since erased its record.
};

struct Outcome {
  Fate fate = Fate::unsent;
  ipc::Stamped stamp;  ///< Only its `error` is set, unless the stamp was issued.
};

Outcome outcome_of(ipc::Stamped reply);

/// The key under which a device remembers a stamp. It covers the digest, so that a name used again for
/// another event can never fetch the wrong record. Throws BadInput if the name is empty.
std::array<std::uint8_t, 16> retry_key(std::string_view name, const Digest& digest);

/// One outcome for each event, in order. If the daemon goes away, only events with a retry key are sent
/// again, until the deadline. Throws as `Connections::take` does, but only before anything is sent.
std::vector<Outcome> stamp_all(Connections& connections, std::span<const ipc::Event> events,
                               HostTime deadline);

}  // namespace meshtime::client
