#include "key_dates.h"

#include <algorithm>

namespace meshtime::cli {
namespace {

/// Mesh time is never slower than true time by more than one part in this many.
constexpr Nanos kSlewParts = 2'000;

}  // namespace

TrueTime Moment::corrected() const {
  const auto& proven = answer.true_interval;
  return proven ? std::clamp(stated, proven->earliest, proven->latest) : stated;
}

TrueTime Moment::date() const {
  if (answer.true_interval) return corrected() == stated ? stated : answer.true_interval->latest;
  if (!answer.interval) return stated;
  const TrueTime mines{answer.interval->latest.ns};
  return mines > stated && mines - stated <= kClockTolerance ? mines : stated;
}

MeshTime Moment::mesh_time_before(Nanos ago) const {
  return answer.interval ? answer.interval->latest - (ago - ago / kSlewParts) : MeshTime::never();
}

MeshTime Moment::mesh_time_at(TrueTime past) const {
  const MeshTime by_age = mesh_time_before(std::max<Nanos>(date() - past, 0));
  // With no anchor, `past` may as well have been read off the mine's clock as off this computer's.
  return answer.true_interval ? by_age : std::clamp(MeshTime{past.ns}, by_age, mesh_time_before(0));
}

}  // namespace meshtime::cli
