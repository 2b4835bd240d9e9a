// Asking a gateway about the mine, or about one device in it.
#pragma once

#include "command.h"
#include "host/monitor/ask_mine.h"

namespace meshtime::cli {

inline constexpr Nanos kGatewayPatience = 10 * kSecond;

/// As `monitor::ask_mine`, but throws BadInput on a device that is no gateway.
monitor::Sighting sight_mine(ipc::Connection& daemon, const Arguments& arguments,
                             RosterPtr earlier = nullptr);

struct FarDevice {
  monitor::DeviceView view;  ///< Judged by its answer.
  Health health;
  Nanos running_for = 0;
  Nanos answer_took = 0;
  ipc::Report report;  ///< Only its terms, its neighbours and their names.
};

/// Asks the device that `--of` names. Throws BadInput if there is none, and std::runtime_error, with the
/// last that is known of it, if it gives no answer.
FarDevice ask_far_device(const Arguments& arguments);

}  // namespace meshtime::cli
