// What a device says each round: its beacon, and now and then a trail for its log.
#pragma once

#include "device/timekeeper/answers.h"

namespace meshtime {

/// The beacon that claims the surveys at the counter value `at`.
Speech make_speech(const KeeperState& state, const Choice& choice, Nanos at, Counter now);
/// A trail, if the instant for one falls in (`after`, `until`].
std::optional<Bytes> make_trail(const KeeperState& state, Nanos after, Nanos until);

}  // namespace meshtime
