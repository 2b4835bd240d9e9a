#include "device/node/keeper_time.h"

#include <algorithm>

#include "common/base/error.h"
#include "device/links/links.h"

namespace meshtime {

std::vector<std::pair<DeviceId, Counter>> KeeperTime::overheard() const {
  return keeper_.links().overheard();
}

Counter KeeperTime::send_time(Counter now, Nanos air, bool awake) const {
  return keeper_.links().send_time(now, air, awake ? Way::to_those_awake : Way::late_in_window).value_or(now);
}

std::optional<Counter> KeeperTime::call_time(DeviceId neighbour, Counter now, Nanos air) const {
  return keeper_.links().call_time(neighbour, now, air);
}

// It goes the verifier's way, so the result is exactly what a record with this evidence will be held to.
std::optional<Answer> KeeperTime::rederive(const Answer& answer, const Evidence& evidence) const {
  try {
    std::vector<PartPtr> parts;
    for (const SharedBytes& part : evidence) {
      const auto known =
          static_cast<std::size_t>(std::find(evidence_.begin(), evidence_.end(), part) - evidence_.begin());
      parts.push_back(known < opened_.size() ? opened_[known] : open_part(*part, *roster_));
    }
    evidence_ = evidence;
    opened_ = std::move(parts);
    return derive_answer(opened_, {device_, answer.boot, answer.counter, answer.time}, *roster_);
  } catch (const NotProven&) {
    return std::nullopt;
  }
}

}  // namespace meshtime
