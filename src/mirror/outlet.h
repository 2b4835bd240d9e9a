// Serves a gateway's archive to mirrors. It takes no lock, so no mirror can hold the gateway up.
#pragma once

#include <filesystem>

#include "host/os/descriptor.h"

namespace meshtime::mirror {

inline constexpr std::size_t kMostMirrors = 16;
/// Past this many callers that have proved no key, the oldest of the host with the most is cut off.
inline constexpr std::size_t kMostStrangers = 32;

/// `folder` is the device's.
[[noreturn]] void run_outlet(const Descriptor& listener, const std::filesystem::path& folder,
                             const std::filesystem::path& archive);

}  // namespace meshtime::mirror
