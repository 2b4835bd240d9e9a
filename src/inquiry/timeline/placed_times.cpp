#include "inquiry/timeline/placed_times.h"

#include <map>

namespace meshtime::inquiry {
namespace {

using Span = Interval<Nanos>;

template <class T>
Span in_nanos(const Interval<T>& interval) {
  return {interval.earliest.ns, interval.latest.ns};
}

/// Where some rows lie on one clock. A row is after each that ends before it begins.
class Scale {
 public:
  void add(std::size_t row, Span span) {
    beginnings_.emplace_back(span.earliest, row);
    ends_.emplace_back(span.latest, row);
  }
  /// Turns the order of its rows round. Call it between the last `add` and the first `raise`.
  void mirror() {
    std::swap(beginnings_, ends_);
    for (auto* marks : {&beginnings_, &ends_}) {
      for (auto& [at, row] : *marks) at = ~at;
      std::ranges::sort(*marks);
    }
  }
  /// Raises each row's value to the greatest among those that it is after, but not past `most`. True if any
  /// rose.
  bool raise(std::vector<Nanos>& values, const std::vector<Nanos>& most) const {
    bool rose = false;
    Nanos reached = INT64_MIN;
    auto ended = ends_.begin();
    for (const auto& [at, row] : beginnings_) {
      for (; ended != ends_.end() && ended->first < at; ++ended)
        reached = std::max(reached, values[ended->second]);
      if (std::min(reached, most[row]) <= values[row]) continue;
      values[row] = std::min(reached, most[row]);
      rose = true;
    }
    return rose;
  }

 private:
  std::vector<std::pair<Nanos, std::size_t>> beginnings_;
  std::vector<std::pair<Nanos, std::size_t>> ends_;
};

/// All but the mine's clock, which no time that stays within its own interval can contradict.
std::vector<Scale> scales_of(std::span<const TimelineRow> rows) {
  std::map<std::pair<EraId, GroupId>, Scale> groups;
  std::map<Name, Scale> hindsights;
  std::map<LogId, Scale> counters;
  std::vector<Scale> scales(1);
  const auto counts = [&](std::size_t row) {
    return !rows[row].event.timing.in_doubt && rough_interval(rows[row].event.timing.answer);
  };
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!counts(row)) continue;
    const Timing& timing = rows[row].event.timing;
    const Answer& answer = timing.answer;
    if (const auto& truth = answer.true_interval; truth && in_range(truth))
      scales[0].add(row, in_nanos(*truth));
    if (const auto& group = answer.group_interval; group && in_range(group))
      groups[{answer.era, answer.group}].add(row, in_nanos(*group));
    if (timing.hindsight) hindsights[timing.hindsight->name].add(row, in_nanos(timing.hindsight->bounds));
    if (!timing.rewound && answer.reason != Reason::own_clock_fault)
      counters[rows[row].event.id.log].add(row, {answer.counter.ns, answer.counter.ns});
    // Notes, or trails, can order two rows that no one clock does.
    const std::optional<Span> gap = rows[row].with_trails ? rows[row].with_trails : rows[row].previous.gap;
    if (row == 0 || !counts(row - 1) || !gap || gap->contains(0)) continue;
    scales.emplace_back().add(row - 1, {0, 0});
    scales.back().add(row, *gap);
  }
  for (auto& [group, scale] : groups) scales.push_back(std::move(scale));
  for (auto& [name, scale] : hindsights) scales.push_back(std::move(scale));
  for (auto& [log, scale] : counters) scales.push_back(std::move(scale));
  return scales;
}

/// Each call turns the order of the rows round first.
void raise_until_in_order(std::vector<Scale>& scales, std::vector<Nanos>& values,
                          const std::vector<Nanos>& most) {
  for (Scale& scale : scales) scale.mirror();
  for (bool rose = true; std::exchange(rose, false); std::ranges::reverse(scales)) {
    for (const Scale& scale : scales) rose = scale.raise(values, most) || rose;
  }
}

struct Room {
  Span range;     ///< Its time stays inside.
  Span tightest;  ///< Its half-width reaches both edges.
};

std::optional<Room> room_of(const Timing& timing, Edition edition) {
  const auto own = timing.estimate ? timing.estimate : rough_interval(timing.answer);
  const auto shown = shown_time(timing);
  if (!own || !shown) return std::nullopt;
  const Span range = in_nanos(*own);
  // Bounds on true time that are inside the range say more than it, as while the mine is slewed to them.
  const bool is_current = edition == Edition::current;
  const Room room{range, range.holds(shown->bounds) && (shown->utc || !is_current) ? shown->bounds : range};
  if (is_current || !timing.hindsight) return room;
  const Span hindsight = in_nanos(timing.hindsight->bounds);
  if (hindsight.width() >= room.tightest.width() || !range.contains(hindsight.middle())) return room;
  return Room{{std::max(range.earliest, hindsight.earliest), std::min(range.latest, hindsight.latest)},
              hindsight};
}

Nanos reach(Nanos from, Span span) { return std::max(from - span.earliest, span.latest - from); }

}  // namespace

void place_times(std::span<TimelineRow> rows, Edition edition) {
  if (edition == Edition::of_0_5 || edition == Edition::of_0_6) {
    for (TimelineRow& row : rows) {
      if (const auto shown = shown_time(row.event.timing))
        row.time = {shown->bounds.middle(), shown->bounds.half_width(), shown->utc};
    }
    return;
  }
  std::vector<Nanos> times;
  std::vector<Nanos> latest;
  std::vector<Nanos> less_latest;  // These two are negated, so that lowering is raising.
  std::vector<Nanos> less_earliest;
  for (const TimelineRow& row : rows) {
    const auto [range, tightest] = room_of(row.event.timing, edition).value_or(Room{});
    times.push_back(tightest.middle());
    less_latest.push_back(-range.latest);
    less_earliest.push_back(-range.earliest);
  }
  // First each row leaves room for those after it, and then it follows those before it.
  std::vector<Scale> scales = scales_of(rows);
  raise_until_in_order(scales, less_latest, less_earliest);
  for (std::size_t row = 0; row < rows.size(); ++row)
    times[row] = std::min(times[row], latest.emplace_back(-less_latest[row]));
  raise_until_in_order(scales, times, latest);
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const auto room = room_of(rows[row].event.timing, edition);
    const auto shown = shown_time(rows[row].event.timing);
    if (!room || !shown) continue;
    const Nanos at = times[row];
    const Nanos own = reach(at, room->tightest);
    // It is worth a somewhat wider range to be UTC. That goes by the row alone, so that no note takes it
    // away.
    const Nanos from = edition == Edition::current ? room->tightest.middle() : at;
    const bool utc = shown->utc && reach(from, shown->bounds) / 2 <= reach(from, room->tightest);
    rows[row].time = {at, utc ? std::max(own, reach(at, shown->bounds)) : own, utc};
  }
}

bool prints_hindsight(const Timing& timing) {
  const auto room = room_of(timing, Edition::of_0_7);
  return room && timing.hindsight && room->tightest == in_nanos(timing.hindsight->bounds);
}

std::optional<UtcDoubt> utc_doubt(std::span<const TimelineRow> rows) {
  std::optional<UtcDoubt> doubt;
  for (const TimelineRow& row : rows) {
    const Timing& timing = row.event.timing;
    const auto& truth = timing.answer.true_interval;
    if (!row.time || row.time->utc || timing.in_doubt || timing.no_later_than || !truth || !in_range(truth))
      continue;
    const Span offset{truth->earliest.ns - row.time->at, truth->latest.ns - row.time->at};
    doubt = doubt ? UtcDoubt{doubt->rows + 1, doubt->offset.hull(offset)} : UtcDoubt{1, offset};
  }
  return doubt;
}

}  // namespace meshtime::inquiry
