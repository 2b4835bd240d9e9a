// Serves a gateway's archive to mirrors. It takes no lock, so no mirror can hold the gateway up.
#pragma once

#include <filesystem>

#include "host/os/briefing.h"
#include "inquiry/intake/retention.h"

namespace meshtime::mirror {

inline constexpr std::size_t kMostMirrors = 16;
/// Past this many callers that have proved no key, the oldest of the host with the most is cut off.
inline constexpr std::size_t kMostStrangers = 32;

struct Outlet {
  std::filesystem::path folder;  ///< The device's.
  std::filesystem::path archive;
  std::optional<inquiry::Retention> retention;
};

/// Each briefing has the daemon's `KnownRosters`. Nobody is served before the first.
[[noreturn]] void run_outlet(const Descriptor& listener, const Outlet& outlet, Briefings& briefings);

}  // namespace meshtime::mirror
