#include "verify/neighbourhoods.h"

#include <algorithm>

#include "verify/standing.h"

namespace meshtime {

bool Neighbourhoods::are_together(DeviceId first, DeviceId second) const {
  const std::vector<DeviceId> around_second = then_.links(second);
  return std::ranges::any_of(then_.links(first), [&](DeviceId centre) {
    return centre == second || std::ranges::binary_search(around_second, centre);
  });
}

bool Neighbourhoods::one_is_sound(DeviceId first, DeviceId second) const {
  // A thief can sign for any day, so two stolen keys count as faulty at once.
  if (first == second || (is_revoked(newest_, then_, first) && is_revoked(newest_, then_, second)))
    return false;
  return then_.rules().tolerated_faults == 0 || are_together(first, second);
}

bool Neighbourhoods::are_apart(DeviceId first, DeviceId second) const {
  return is_surveyed(first) && is_surveyed(second) && !are_together(first, second);
}

}  // namespace meshtime
