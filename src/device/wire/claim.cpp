#include "device/wire/claim.h"

#include "common/base/random.h"

namespace meshtime {

std::uint8_t source_tag(DeviceId claimant, DeviceId source) {
  return static_cast<std::uint8_t>(mix(std::uint64_t{claimant} << 32U | source) % (1U << kSourceTagBits));
}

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
