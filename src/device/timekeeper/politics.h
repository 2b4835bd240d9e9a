// A device's part in certificates: taking them in, proposing and endorsing them, and voting.
#pragma once

#include "device/timekeeper/state.h"

namespace meshtime {

/// Takes an untrusted message of the kind `certificate`. True if the device then joined another group.
bool on_gossip(KeeperState& state, ByteView body, Counter now);
/// Call each round. True if the device then joined another group.
bool deliberate(KeeperState& state, Counter now);
/// Call each round.
void vote(KeeperState& state, Counter now);
/// Lets a held vote go, once its pledge is on disk.
void release_vote(KeeperState& state, Counter now);

}  // namespace meshtime
