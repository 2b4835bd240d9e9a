// Rebuilds an archive's damaged volume, so that at no instant does it lack a row that could be read.
#pragma once

#include <vector>

#include "inquiry/archive.h"

namespace meshtime {

/// A volume as it was when damage was found in it. It is kept for good.
struct SetAside {
  DeviceId device = 0;
  std::filesystem::path file;
};

/// Takes a sound log that a crash has left into its volume. Until then, each reader needs a copy of both in
/// /tmp.
void finish_commit(const inquiry::Archive& archive, DeviceId device);

// These throw as `Archive::writer` does, and may be cut short anywhere.

/// Builds a new volume from the sound rows of the old, and only then puts it in the old one's place.
SetAside mend_volume(const inquiry::Archive& archive, DeviceId device);
std::vector<SetAside> volumes_set_aside(const inquiry::Archive& archive);
/// Adds whatever can now be read of it and the archive lacks. `name` labels its damage.
void take_back(const inquiry::Archive& archive, const SetAside& old, const std::string& name);

}  // namespace meshtime
