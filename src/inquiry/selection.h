// Picks stamps out of an archive by time and device, as events for a timeline or as an excerpt.
#pragma once

#include "inquiry/archive.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {

struct Selection {
  /// A stamp is in if any of its interval is. One with no time at all is in only if this is absent.
  std::optional<Interval<MeshTime>> during;
  std::vector<DeviceId> devices;  ///< Empty for all.
};

struct Event {
  StampId id;
  Digest digest{};
  Timing timing;
  bool reconciled = false;  ///< A note was applied.
  std::string device_name;
};

struct Events {
  std::vector<Event> verified;
  std::vector<std::string> problems;  ///< One for each stamp or note that was left out as unproven.
  std::size_t timeless = 0;           ///< Stamps left out for having no time to select them by.
};

/// From the first stamp to the last, going by the ends of each log.
std::optional<Interval<MeshTime>> extent_of(const Archive& archive);

/// Verifies each stamp, and applies the archive's notes. Throws BadInput if there are more than `most`.
Events select_events(const Archive& archive, const Selection& selection, std::size_t most,
                     std::size_t threads);

/// Writes one file that opens as an archive: the stretch of each log that holds the selection, with its
/// receipts, notes and accusations, the roster, and the whole mine's trails around it. Returns how many
/// records it holds. The file appears whole or not at all.
std::uint64_t write_excerpt(const Archive& archive, const Selection& selection,
                            const std::filesystem::path& file);

}  // namespace meshtime::inquiry
