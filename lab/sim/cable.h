// A simulated gateway's cable: what is on its way to the archive, and to and from other gateways.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "device/log/archive_tally.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// How long a message takes. No epoch is longer, so messages can change hands between epochs.
inline constexpr Nanos kCableDelay = 200 * kMillisecond;
/// How long the archive takes to make a batch durable.
inline constexpr Nanos kArchiveDelay = 50 * kMillisecond;

template <class T>
struct Timed {
  Nanos at = 0;
  T what;
};

/// Each list is in order of time. The owner of the whole mine takes `sent` and `archived` between epochs.
struct Cable {
  bool up = false;
  bool told_up = false;  ///< What the device believes.
  std::deque<Timed<ArchiveBatch>> archiving;
  std::deque<Timed<Bytes>> arriving;
  std::vector<Timed<CableMessage>> sent;
  std::vector<Timed<ArchiveBatch>> archived;
  std::map<LogId, ArchiveTally> tallies;  ///< What this gateway's archive has.

  [[nodiscard]] Nanos next_due() const {
    return std::min(archiving.empty() ? kForever : archiving.front().at,
                    arriving.empty() ? kForever : arriving.front().at);
  }
};

}  // namespace meshtime::lab
