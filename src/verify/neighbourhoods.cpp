#include "verify/neighbourhoods.h"

#include <algorithm>
#include <map>

#include "verify/standing.h"

namespace meshtime {
namespace {

/// A roster searches its bytes for each link, to suit a small chip. An inquiry asks for the same few again
/// and again.
const std::vector<DeviceId>& links_of(DeviceId device, const Roster& roster) {
  thread_local Digest head;
  thread_local std::map<DeviceId, std::vector<DeviceId>> known;
  if (const Digest now = roster.head(); std::exchange(head, now) != now) known.clear();
  const auto [links, is_new] = known.try_emplace(device);
  if (is_new) links->second = roster.links(device);
  return links->second;
}

}  // namespace

bool Neighbourhoods::are_together(DeviceId first, DeviceId second) const {
  const std::vector<DeviceId>& around_second = links_of(second, then_);
  return std::ranges::any_of(links_of(first, then_), [&](DeviceId centre) {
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
