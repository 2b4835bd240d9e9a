// What the witnesses' signed claims, in evidence of version 1, say without the issuer's baselines.
#pragma once

#include "device/evidence/evidence.h"

namespace meshtime::v1 {

/// One witness's claim, carried to a reading over the link that the issuer states, by the ratings alone.
struct WitnessClaim {
  DeviceId witness = 0;
  Answer answer;  ///< Only its intervals are set.
};

/// One for each witness of each fix. The parts must be ones from which `derive_answer` gives an answer.
std::vector<WitnessClaim> witness_claims(std::span<const PartPtr> parts, const Reading& reading);

}  // namespace meshtime::v1
