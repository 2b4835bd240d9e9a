// What the log needs of the timekeeper and the radio's schedule. The timekeeper's header gives the contracts.
#pragma once

#include <optional>
#include <vector>

#include "device/timekeeper/timekeeper.h"

namespace meshtime {

class TimeSource {
 public:
  virtual ~TimeSource() = default;
  [[nodiscard]] virtual Answer answer(Counter at) const = 0;
  [[nodiscard]] virtual std::optional<Answer> answer_for(Member neighbour, Counter their_reading) const = 0;
  [[nodiscard]] virtual Evidence evidence(Counter at) const = 0;
  [[nodiscard]] virtual std::vector<NeighbourReport> neighbours(Counter now) const = 0;
  /// Everybody whose beacons it has heard, proven or not, and when it last did.
  [[nodiscard]] virtual std::vector<std::pair<DeviceId, Counter>> overheard() const { return {}; }
  /// What earlier evidence of this device's gives for the same reading and mesh clock, if anything.
  [[nodiscard]] virtual std::optional<Answer> rederive(const Answer& answer,
                                                       const Evidence& evidence) const = 0;
  /// True for a part that neighbours are likely to have in their own evidence.
  [[nodiscard]] virtual bool is_common(ByteView part) const = 0;
  /// The first reading from `now` on at which frames that take `air` may start: clear of beacons, and while
  /// neighbours listen. With `awake`, those that are meant are known to be listening.
  [[nodiscard]] virtual Counter send_time(Counter now, Nanos /*air*/, bool /*awake*/) const { return now; }
  /// The same for a call, which wakes a neighbour. Absent if that one never sleeps.
  [[nodiscard]] virtual std::optional<Counter> call_time(DeviceId /*neighbour*/, Counter /*now*/,
                                                         Nanos /*air*/) const {
    return std::nullopt;
  }
};

}  // namespace meshtime
