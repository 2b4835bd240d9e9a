// Events from many devices in one list, with what is proven about their order.
#pragma once

#include "inquiry/selection.h"

namespace meshtime::inquiry {

struct TimelineRow {
  Event event;
  Comparison previous;  ///< Of the row above, against this one.
  /// The nearest row above, among the last `kLookBack`, that surely came first.
  std::optional<std::size_t> surely_after;
};

inline constexpr std::size_t kLookBack = 64;

/// Lists events in their likeliest order, with those that have no time last. A place in the list proves
/// nothing: only `previous` and `surely_after` do.
std::vector<TimelineRow> arrange(std::vector<Event> events);

/// The interval to draw: the group's if it is the narrower, else the mine's, else that of true time.
std::optional<Interval<MeshTime>> tightest_interval(const Answer& answer);
/// What is proven about a row against the one above: `after`, `before` or `cannot tell`.
std::string_view relation(const TimelineRow& row);

std::string timeline_csv(const std::vector<TimelineRow>& rows);
/// A page that needs no other file, and no script.
std::string timeline_page(const std::vector<TimelineRow>& rows,
                          const std::function<std::string(Nanos)>& format_span);

}  // namespace meshtime::inquiry
