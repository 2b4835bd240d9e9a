// Events from many devices in one list, with what is proven about their order.
#pragma once

#include "common/civil/civil.h"
#include "inquiry/pairs/pair_book.h"
#include "inquiry/timeline/events.h"

namespace meshtime::inquiry {

/// Of the data in a page, and so of a bundle.
inline constexpr int kPageVersion = 8;

/// Rows `first` to `last`, counted from 0, less any that are in doubt.
struct RowRun {
  std::size_t first = 0;
  std::size_t last = 0;
  bool exact = true;  ///< If not, `compare` may order some of them after all.
};

/// The one time that a row prints. The event was within `half_width` of it, on the clock that it is by.
struct PlacedTime {
  Nanos at = 0;
  Nanos half_width = 0;
  bool utc = false;  ///< So is true time proven to have been.
};

struct TimelineRow {
  Event event;
  Comparison previous;  ///< Of the row above, against this one.
  /// That gap where trails narrow it. They may have been forged since, so nothing else rests on them.
  std::optional<Interval<Nanos>> with_trails;
  /// The rows above that are not shown to have come first, in order. All others did, unless they are in
  /// doubt.
  std::vector<RowRun> unordered;
  /// The nearest row above that came first; or, if there is none, one below.
  std::optional<std::size_t> surely_after;
  /// Each of this many rows at the top came first, unless it is in doubt.
  std::size_t after_all = 0;
  /// A row of the same device, with a time, that came first.
  std::optional<std::size_t> after_own;
  /// A row below whose instant came after neighbours held this one's record: the nearest that was found.
  std::optional<std::size_t> witnessed_before;
  /// See `place_times`.
  std::optional<PlacedTime> time;

  /// No event was shown to come before it.
  [[nodiscard]] bool could_be_first() const { return !surely_after; }
};

/// A bundle of 0.5 is checked by that release's rules, in which gaps and orders rested on trails. Up to 0.6,
/// a row's time was the middle of its `shown_time`. Pages of version 6 lack only hindsight time. Up to 0.7,
/// orders were chained through other rows, and that release printed hindsight time where it was the narrower.
enum class Edition { of_0_5, of_0_6, before_hindsight, of_0_7, current };

/// Lists events in their likeliest order, with those that have no mine-wide or true time last. A place in the
/// list proves nothing: only the fields of its row do.
std::vector<TimelineRow> arrange(std::vector<Event> events, PairBook* pairs = nullptr,
                                 Edition edition = Edition::current);

/// How many of the rows that an earlier edition gave claim an order, or a hindsight time, that today's do
/// not.
std::size_t count_overclaims(std::span<const TimelineRow> earlier, std::span<const TimelineRow> today);

/// The time to tell people.
struct ShownTime {
  Interval<Nanos> bounds;
  bool utc = false;  ///< True time is proven to be inside. If not, it is mesh time, or the issuer's claim.

  [[nodiscard]] std::string middle(const Zone& zone) const;
};
std::optional<ShownTime> shown_time(const Timing& timing);

/// The clock that a row's time is by, as its column names it. Empty if it has none.
std::string_view clock_of(const TimelineRow& row);

/// A row's cells, each with the name of its column. docs/formats-inquiry.md lists them.
using Cells = std::vector<std::pair<std::string_view, std::string>>;
Cells cells_of(const TimelineRow& row, std::size_t index, const Zone& zone,
               Edition edition = Edition::current);

std::string timeline_csv(const std::vector<TimelineRow>& rows, const Zone& zone,
                         Edition edition = Edition::current);

/// What a page says before its rows.
struct Heading {
  std::vector<std::pair<std::string, std::string>> facts;
  std::vector<std::string> missing;
};

/// A page that needs no other file.
std::string timeline_page(const std::vector<TimelineRow>& rows, const Zone& zone, const Heading& heading,
                          Edition edition = Edition::current);

}  // namespace meshtime::inquiry
