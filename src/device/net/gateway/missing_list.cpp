#include "device/net/gateway/missing_list.h"

#include <algorithm>
#include <tuple>

#include "device/net/advert.h"

namespace meshtime::net {

std::vector<Missing> MissingList::next_round() {
  ++rounds_;
  const auto is_back = [&](const auto& each) { return each.second.silent && !table_.is_missing(each.first); };
  if (std::ranges::any_of(missing_, is_back)) {
    for (auto& [device, turn] : missing_) turn = {.named_in = turn.named_in};
  }
  std::vector<std::tuple<bool, std::uint64_t, bool, DeviceId>> due;
  for (DeviceId device = 0; device < context_.roster().size(); ++device) {
    if (!table_.is_missing(device) && !table_.has_lost_entries(device)) {
      missing_.erase(device);
      continue;
    }
    Turn& turn = missing_[device];
    turn.silent = table_.is_missing(device);
    turn.rounds_left = std::max(turn.rounds_left - 1, 0);
    if (turn.rounds_left > 0) continue;
    const bool long_gone = !table_.was_heard(device) && context_.live_keys(device).empty();
    due.emplace_back(long_gone, turn.named_in, !table_.reported_here(device), device);
  }
  std::sort(due.begin(), due.end());
  due.resize(std::min(due.size(), room_for_missing(context_.air)));
  std::vector<Missing> named;
  for (const auto& [long_gone, named_in, elsewhere, device] : due) {
    Turn& turn = missing_[device];
    turn.rounds_left = turn.gap = std::clamp(4 * turn.gap, 1, kMostRoundsBetween);
    turn.named_in = rounds_;
    named.push_back({device, !turn.silent});
  }
  return named;
}

}  // namespace meshtime::net
