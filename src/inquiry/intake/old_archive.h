// Reads archives of format 1, which releases up to 0.4 wrote, and moves what they hold into segments. They
// had a store for each device.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline constexpr const char* kOldLogsFolder = "logs";
/// Version 0.4 kept a file in it for each volume.
inline constexpr const char* kOldContentsFolder = "contents";

/// Those whose volumes the folder has, or has lost.
std::set<DeviceId> old_devices(const std::filesystem::path& archive);
/// Null if there is none. It waits for any writer of the same device, and keeps those out while it lives.
std::unique_ptr<StoredRows> old_volume(const std::filesystem::path& archive, DeviceId device,
                                       StoreReader::Check check);
/// Rows of `kHadTable` for the logs of stamps that end before version 0.4's list of the volume says.
archive::Items lost_ends(const std::filesystem::path& archive, DeviceId device, Rows& volume);
bool has_lost_old_volume(const std::filesystem::path& archive, DeviceId device);

/// Each volume is removed only once all of it is durable in the new form, and readers see both, so this may
/// be cut short anywhere. It needs room for one volume. A damaged one is kept. `step` is called often.
void migrate(const Archive& archive, const std::function<void()>& step);

}  // namespace meshtime::inquiry
