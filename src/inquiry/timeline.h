// Events from many devices in one list, with what is proven about their order.
#pragma once

#include "common/civil/civil.h"
#include "inquiry/events.h"

namespace meshtime::inquiry {

struct TimelineRow {
  Event event;
  Comparison previous;  ///< Of the row above, against this one.
  /// One row above that surely came first: the nearest that was found. Those above it may not have.
  std::optional<std::size_t> surely_after;
  /// Each of this many rows at the top surely came first, unless it is in doubt.
  std::size_t after_all = 0;

  /// No event was shown to come before it.
  [[nodiscard]] bool could_be_first() const { return !surely_after; }
};

/// Lists events in their likeliest order, with those that have no mine-wide or true time last. A place in the
/// list proves nothing: only the fields of its row do.
std::vector<TimelineRow> arrange(std::vector<Event> events);

/// The interval to draw: the group's if it is the narrower, else the mine's, else that of true time.
std::optional<Interval<MeshTime>> tightest_interval(const Answer& answer);

/// The time to tell people.
struct ShownTime {
  Interval<Nanos> bounds;
  bool utc = false;  ///< True time is proven to be inside. If not, it is mesh time, or the issuer's claim.

  [[nodiscard]] std::string middle(const Zone& zone) const;
};
std::optional<ShownTime> shown_time(const Timing& timing);

std::string timeline_csv(const std::vector<TimelineRow>& rows, const Roster& roster, const Zone& zone);

/// What a page says before its rows.
struct Heading {
  std::vector<std::pair<std::string, std::string>> facts;
  std::vector<std::string> missing;
};

/// A page that needs no other file.
std::string timeline_page(const std::vector<TimelineRow>& rows, const Roster& roster, const Zone& zone,
                          const Heading& heading);

}  // namespace meshtime::inquiry
