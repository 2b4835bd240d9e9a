// No device knows that it is flagged or cloned, so a GO needs its neighbours' word too.
#pragma once

#include "host/monitor/mine_view.h"
#include "host/monitor/roll_call.h"

namespace meshtime::monitor {

class Witnesses {
 public:
  /// The view must outlive this.
  explicit Witnesses(const MineView& mine);

  /// All its neighbours that may be running, and how many of them must answer.
  [[nodiscard]] Panel of(const DeviceView& view) const;
  /// A few of those for each of `devices`. Panels overlap as far as they can, as answers take air.
  [[nodiscard]] std::vector<Panel> choose(std::span<const DeviceId> devices) const;
  /// It has just started among other neighbours than those that still hear it. If it has been moved, those
  /// will soon have lost it. If it is a copy, both units will soon have reported.
  [[nodiscard]] bool is_heard_in_two_places(const DeviceView& view) const;

 private:
  bool knows_links_;
  std::ptrdiff_t faults_;
  std::map<DeviceId, const DeviceView*> views_;
};

}  // namespace meshtime::monitor
