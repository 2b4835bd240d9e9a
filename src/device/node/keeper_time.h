// The timekeeper, as the log sees it.
#pragma once

#include "device/log/context.h"

namespace meshtime {

class KeeperTime final : public TimeSource {
 public:
  /// `roster` is read at each use, so it may be replaced by a newer one.
  KeeperTime(const Timekeeper& keeper, const RosterPtr& roster, DeviceId device)
      : keeper_(keeper), roster_(roster), device_(device) {}

  [[nodiscard]] Answer answer(Counter at) const override { return keeper_.answer(at); }
  [[nodiscard]] std::optional<Answer> answer_for(Member neighbour, Counter their_reading) const override {
    return keeper_.answer_for(neighbour, their_reading);
  }
  [[nodiscard]] Evidence evidence(Counter at) const override { return keeper_.evidence(at); }
  [[nodiscard]] std::vector<NeighbourReport> neighbours(Counter now) const override {
    return keeper_.neighbours(now);
  }
  [[nodiscard]] std::optional<Answer> rederive(const Answer& answer, const Evidence& evidence) const override;
  [[nodiscard]] bool is_common(ByteView part) const override { return is_common_part(part); }
  [[nodiscard]] std::vector<std::pair<DeviceId, Counter>> overheard() const override;
  [[nodiscard]] Counter send_time(Counter now, Nanos air, bool awake) const override;
  [[nodiscard]] std::optional<Counter> call_time(DeviceId neighbour, Counter now, Nanos air) const override;

 private:
  const Timekeeper& keeper_;
  const RosterPtr& roster_;
  DeviceId device_;
  mutable Evidence evidence_;            ///< The last that was opened,
  mutable std::vector<PartPtr> opened_;  ///< and its parts.
};

}  // namespace meshtime
