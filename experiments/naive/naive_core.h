// The obvious ways to keep time in a mesh, each built fairly so that it can be seen to fail.
#pragma once

#include "lab/sim/core.h"

namespace meshtime::naive {

enum class Protocol : std::uint8_t {
  /// A trimmed mean of the neighbours' clocks. It states 200 us, plus its worst disagreement with one of
  /// them.
  averaging,
  /// The neighbours' clocks weighted by their variances, as if these were independent. It states four sigmas.
  fusion,
  /// Ten exchanges a second with each neighbour. It follows a master's tree by the last, and states 200 us.
  face_value,
};

/// Each gets a head start: it follows a master for two minutes, so that all begin in agreement. They need
/// `timestamps = "queued"`, issue no stamps and expect no liars.
lab::CoreFactory naive_cores(Protocol protocol);

}  // namespace meshtime::naive
