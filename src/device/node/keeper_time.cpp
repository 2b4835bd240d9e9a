#include "device/node/keeper_time.h"

#include <algorithm>

#include "device/links/links.h"

namespace meshtime {

std::optional<Answer> KeeperTime::rederive(const Answer& answer, const Evidence& evidence) const {
  std::vector<PartPtr> parts;
  for (const SharedBytes& part : evidence) {
    const auto known =
        static_cast<std::size_t>(std::find(evidence_.begin(), evidence_.end(), part) - evidence_.begin());
    parts.push_back(known < opened_.size() ? opened_[known] : read_part(*part, *roster_).value);
    if (!parts.back()) return std::nullopt;
  }
  evidence_ = evidence;
  opened_ = std::move(parts);
  const auto [derived, problem] =
      answer_from(opened_, {device_, answer.boot, answer.counter, answer.time}, *roster_);
  return problem ? std::nullopt : std::optional(derived);
}

}  // namespace meshtime
