// Which neighbour's beacon a device passes on with its own, to those that may have lost it.
#pragma once

#include "device/links/neighbourhood.h"

namespace meshtime {

/// Of the beacons from nearer the datum that fit in `room` bytes, the one with the latest news, and then with
/// echoes for the most neighbours further out. Empty if none is of use.
ByteView choose_enclosure(const Neighbourhood& neighbourhood, std::int64_t depth, std::size_t room,
                          const Pace& pace, Counter now);

}  // namespace meshtime
