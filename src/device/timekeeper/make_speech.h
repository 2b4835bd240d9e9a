// The claims in a device's beacon, and whose sweep it speaks in.
#pragma once

#include "device/groups/lease/surveyor.h"
#include "device/groups/situation.h"
#include "device/links/links.h"

namespace meshtime {

/// All but the payload. It claims the surveys at the counter value `at`.
Speech make_speech(const Situation& situation, const Surveyor& surveyor, bool vehicle, Nanos at, Nanos ahead);

}  // namespace meshtime
