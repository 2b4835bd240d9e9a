#include "client/cpp/order.h"

namespace meshtime::client {
namespace {

template <class T>
bool precedes(const std::optional<Interval<T>>& first, const std::optional<Interval<T>>& second) {
  return first && second && first->latest < second->earliest;
}

}  // namespace

bool surely_before(const Answer& first, const Answer& second) {
  // Counters prove nothing: one that steps back is trusted again a minute later, in the same start.
  if (precedes(first.true_interval, second.true_interval)) return true;
  return first.era == second.era &&
         (precedes(first.interval, second.interval) ||
          (first.group == second.group && precedes(first.group_interval, second.group_interval)));
}

bool Tightness::met_by(const Answer& answer) const {
  const auto& bound = interval(answer);
  // Its bounds hold for a while, but it can stamp nothing.
  if (answer.reason == Reason::revoked) return false;
  return bound && bound->half_width() <= within && (group || answer.status == Status::synchronized);
}

}  // namespace meshtime::client
