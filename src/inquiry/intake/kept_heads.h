// A gateway keeps the last entry of each log of stamps apart from its segments, so that neither damage to
// those nor an older copy of them hides how far the log went.
#pragma once

#include <deque>

#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline constexpr const char* kHeadsFolder = "heads";

/// It keeps those of each device's latest logs only, as a faulty one may make up any number.
class HeadKeeper {
 public:
  /// For items that have just been added. It syncs only a log's first, and never throws.
  void keep(const Archive& archive, const archive::Items& items);

 private:
  void read_folder(const std::filesystem::path& folder);

  std::map<DeviceId, std::deque<std::string>> names_;  ///< Oldest first.
};

/// The soundly signed ones that its segments lack by now.
archive::Items lost_heads(const Archive& archive, const RosterPtr& roster);

}  // namespace meshtime::inquiry
