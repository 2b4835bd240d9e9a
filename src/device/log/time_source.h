// What the log needs of the timekeeper. The timekeeper's header gives the contracts.
#pragma once

#include <optional>
#include <vector>

#include "device/timekeeper/timekeeper.h"

namespace meshtime {

class TimeSource {
 public:
  virtual ~TimeSource() = default;
  /// The reading at the call in progress.
  [[nodiscard]] virtual Counter counter() const = 0;
  [[nodiscard]] virtual Answer answer(Counter at) const = 0;
  [[nodiscard]] virtual std::optional<Answer> answer_for(Member neighbour, Counter their_reading) const = 0;
  [[nodiscard]] virtual Evidence evidence(Counter at) const = 0;
  /// What earlier evidence of this device's gives for the same reading and mesh clock, if anything.
  [[nodiscard]] virtual std::optional<Answer> rederive(const Answer& answer,
                                                       const Evidence& evidence) const = 0;
  /// True for a part that neighbours are likely to have in their own evidence.
  [[nodiscard]] virtual bool is_common(ByteView part) const = 0;
};

}  // namespace meshtime
