// Hardware timestamps on a network card.
#pragma once

#include <string>

#include "host/linux/foreign_clock.h"

namespace meshtime {

/// Has the interface stamp every frame, and opens its clock. `socket` is any socket.
/// Throws BadInput if the card cannot, and std::system_error if this process may not.
ForeignClock use_card_clock(const Descriptor& socket, const std::string& interface);

}  // namespace meshtime
