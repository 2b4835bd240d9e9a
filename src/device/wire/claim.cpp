#include "device/wire/claim.h"

namespace meshtime {

const RulerClaim* Claim::find(Subject subject, std::size_t ruler) const {
  const std::optional<RulerClaim>* found = nullptr;
  if (subject == kTrueTime) {
    found = &truth;
  } else if (followed && followed->group == subject) {
    found = &followed->rulers[ruler];
  } else if (former && former->group == subject) {
    found = &former->rulers[ruler];
  }
  return found != nullptr && *found ? &**found : nullptr;
}

}  // namespace meshtime
