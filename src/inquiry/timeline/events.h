// The selected stamps of an archive, each verified and judged.
#pragma once

#include "inquiry/judge/judge.h"
#include "inquiry/order.h"
#include "inquiry/selection.h"

namespace meshtime::inquiry {

struct Event {
  StampId id;
  Digest digest{};
  Timing timing;
  bool reconciled = false;  ///< A note was applied.
  std::string label;
  std::string caution;              ///< From its judgement, as is `timing.in_doubt`.
  std::string place;                ///< See `Whereabouts`.
  DeviceId issuer = id.log.device;  ///< See `issuer_now`.
  std::string name;                 ///< See `issuer_name`.
  std::vector<StampId> other_tries;
  std::optional<Bytes> data;
  bool urgent = false;
};

struct EventQuery {
  Selection selection;
  std::optional<Digest> digest;  ///< Only stamps of this event.
  std::string label;             ///< Only stamps whose label holds this text, in any letter case.
  std::size_t most = ~std::size_t{0};
  std::size_t threads = 1;
  bool ended_keys_vouch = false;  ///< Only to check a bundle of 0.5, in which they did.
  bool heeds_damage = true;       ///< False only to check a bundle of 0.7 or earlier.
};

struct Events {
  std::vector<Event> verified;
  /// The losses and blind spots that may hide a selected stamp, and each stamp that did not verify. In order.
  std::vector<Finding> missing;
  std::uint64_t timeless = 0;    ///< Stamps left out that are not `is_dated`.
  std::uint64_t overlooked = 0;  ///< Those of them in an excerpt that its manifest does not count.
  std::set<DeviceId> doubted;    ///< Selected devices with stamps in doubt, inside the span or outside it.
  /// Possible retries from after the span, whose first tries may have been in it. An excerpt knows of none.
  std::set<StampId> later_retries;
  bool flags_checked = false;
};

/// Throws BadInput if there are more than `query.most`.
Events select_events(const Judge& judge, const EventQuery& query);
inline Events select_events(const Archive& archive, const EventQuery& query) {
  return select_events(Judge(archive, query.threads), query);
}

/// From the first stamp to the last, going by the ends of each log.
std::optional<Interval<MeshTime>> extent_of(const Archive& archive);

}  // namespace meshtime::inquiry
