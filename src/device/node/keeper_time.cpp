#include "device/node/keeper_time.h"

#include <algorithm>

#include "common/base/error.h"
#include "device/links/links.h"

namespace meshtime {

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
