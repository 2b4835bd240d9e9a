// The timekeeper, as the log sees it.
#pragma once

#include "device/log/context.h"

namespace meshtime {

class KeeperTime final : public TimeSource {
 public:
  /// `roster` and `now` are read at each use.
  KeeperTime(const Timekeeper& keeper, const RosterPtr& roster, DeviceId device, const Counter& now)
      : keeper_(keeper), roster_(roster), device_(device), now_(now) {}

  [[nodiscard]] Counter counter() const override { return now_; }
  [[nodiscard]] Answer answer(Counter at) const override { return keeper_.answer(at); }
  [[nodiscard]] std::optional<Answer> answer_for(Member neighbour, Counter their_reading) const override {
    return keeper_.answer_for(neighbour, their_reading);
  }
  [[nodiscard]] Evidence evidence(Counter at) const override { return keeper_.evidence(at); }
  [[nodiscard]] std::optional<Answer> rederive(const Answer& answer, const Evidence& evidence) const override;
  [[nodiscard]] bool is_common(ByteView part) const override { return is_common_part(part); }

 private:
  const Timekeeper& keeper_;
  const RosterPtr& roster_;
  DeviceId device_;
  const Counter& now_;
  mutable Evidence evidence_;            ///< The last that was opened,
  mutable std::vector<PartPtr> opened_;  ///< and its parts.
};

}  // namespace meshtime
