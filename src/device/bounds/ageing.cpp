#include "device/bounds/ageing.h"

#include "device/bounds/windows.h"

namespace meshtime {

Ageing Ageing::of(Nanos since, const Samples& baselines, std::shared_ptr<const RulerBaselines> younger,
                  Slip slip) {
  Nanos oldest = since;
  for (const auto& baseline : baselines) oldest = std::min(oldest, baseline ? baseline->since() : oldest);
  return {since, oldest + kOneFaultWindow, std::move(younger), slip};
}

void Ageing::apply(Nanos at, RulerBounds& bounds, Samples& baselines, const Freedom& freedom,
                   Nanos counter) const {
  if (counter <= whole_until) return;
  const Nanos oldest = counter - kOneFaultWindow;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    auto& ruler = bounds[r];
    auto& baseline = baselines[r];
    if (ruler && since < oldest) {
      ruler = slip.widen(*ruler);
      baseline.reset();
    } else if (ruler && baseline && baseline->since() < oldest) {
      baseline = (*younger)[r].best(at, ruler->width(), freedom, oldest);
    }
  }
}

}  // namespace meshtime
