// The links in a journal's trails of every kind, in one form.
#pragma once

#include "device/evidence/dense_trail.h"
#include "device/record/entry.h"
#include "device/wire/datum.h"

namespace meshtime::inquiry {

/// A start of a device, as dense trails name it.
using StartTag = std::pair<DeviceId, BootTag>;
inline StartTag tag_of(const Member& start) { return {start.device, boot_tag(start.boot)}; }

/// One device's links at an instant that those around it logged too.
struct LoggedLinks {
  Member member;
  bool dense = false;
  Nanos time = 0;  ///< Its group's. That only says which trails belong together: no bound rests on it.
  Nanos counter = 0;
  std::vector<DenseLink> links;  ///< At most one to each other device.
  Answer answer;                 ///< At that reading. A dense trail has none.

  /// That start's counter.
  [[nodiscard]] std::optional<Interval<Nanos>> link_to(StartTag start) const;
  /// The same, if that is about where the other trail has it.
  [[nodiscard]] std::optional<Interval<Nanos>> link_to(const LoggedLinks& other) const;
};

/// From an entry's trails and dense trails, of its own start or an earlier. Its signature is not checked.
std::vector<LoggedLinks> logged_links(const Entry& entry, const Roster& roster);
/// The group times of all those, with a span for each note.
std::vector<Interval<Nanos>> trailed_spans(const Entry& entry);

}  // namespace meshtime::inquiry
