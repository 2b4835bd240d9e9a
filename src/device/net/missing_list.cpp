#include "device/net/missing_list.h"

#include <algorithm>
#include <tuple>

#include "device/net/advert.h"

namespace meshtime::net {

std::vector<Missing> MissingList::next_round() {
  std::vector<std::tuple<int, bool, DeviceId>> due;
  for (DeviceId device = 0; device < context_.roster().size(); ++device) {
    if (!table_.is_missing(device) && !table_.has_lost_entries(device)) {
      missing_.erase(device);
    } else if (Turn& missing = missing_[device];
               (missing.rounds_left = std::max(missing.rounds_left - 1, 0)) == 0) {
      due.emplace_back(missing.gap, !table_.reported_here(device), device);
    }
  }
  std::sort(due.begin(), due.end());
  due.resize(std::min(due.size(), room_for_missing(context_.air)));
  std::vector<Missing> named;
  for (const auto& [gap, elsewhere, device] : due) {
    const int next = std::clamp(4 * gap, 1, kMostRoundsBetween);
    missing_[device] = {next, next};
    named.push_back({device, !table_.is_missing(device)});
  }
  return named;
}

}  // namespace meshtime::net
