// Works out the links for the authority to sign, from those that devices have logged in their trails.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

using LinkLists = std::map<DeviceId, std::set<DeviceId>>;

bool is_fixed_and_in_service(const Roster& roster, DeviceId device);

/// For each fixed device in service with trails in the archive, the fixed ones that it heard in its last ten
/// minutes of them.
LinkLists reported_links(const Archive& archive, std::size_t threads);

struct AgreedLinks {
  LinkLists lists;  ///< Symmetric, with one for each device that reported.
  std::vector<std::pair<DeviceId, DeviceId>> unconfirmed;  ///< Not in those lists.
};

/// The links that both ends report. Two liars can report a link across the mine. But nobody else is near
/// both, so at each end the devices that hear it fall into parts with no link between them. Such a link is
/// unconfirmed, as is one along a single file of devices, which looks the same.
AgreedLinks agree_links(const LinkLists& reported);

}  // namespace meshtime::inquiry
