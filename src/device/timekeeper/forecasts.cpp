#include "device/timekeeper/forecasts.h"

namespace meshtime {
namespace {

constexpr std::array<Nanos, 7> kForecastSeconds{1, 2, 5, 10, 20, 30, 60};

// The slack spares most rounds the return to older grounds.
std::optional<Nanos> with_slack(std::optional<Nanos> width) {
  return width ? std::optional(*width * 9 / 8 + 5 * kMicrosecond) : std::nullopt;
}

std::optional<Nanos> half_width_of(const std::optional<Interval<MeshTime>>& interval) {
  return interval ? std::optional(interval->half_width()) : std::nullopt;
}

std::optional<Nanos> wider(std::optional<Nanos> a, std::optional<Nanos> b) {
  return a && b ? std::max(a, b) : std::nullopt;
}

// A width may jump when a lease ends, and then fall as the next one's margin closes.
std::vector<Counter> lease_ends(const Footing& footing, Interval<Counter> span) {
  std::vector<Counter> ends;
  const auto time = footing ? footing.time(span.earliest) : std::nullopt;
  for (std::size_t m = 0; time && m < kMaxMembers; ++m) {
    const auto& line = footing.datum->lines[m];
    if (!line) continue;
    for (const auto& end :
         {line->exact_until, line->grant ? std::optional(line->grant->until) : std::nullopt}) {
      const bool near = end && *end > time->earliest && *end - time->latest < span.width() + kSecond;
      const auto instant = near ? footing.instant_of(*end, span.earliest) : std::nullopt;
      if (instant && span.contains(instant->latest)) ends.push_back(instant->latest);
    }
  }
  return ends;
}

bool is_wider(std::optional<Nanos> width, std::optional<Nanos> than) {
  return than && (!width || *width > *than);
}

}  // namespace

std::vector<Forecast> Forecasts::give(const Grounds& grounds, const std::function<Answer(Counter)>& answer,
                                      Counter now) {
  const Answer present = answer(now);
  std::vector<Forecast> figures;
  Forecast most{0, present.time ? half_width_of(present.interval) : std::nullopt,
                half_width_of(present.group_interval)};
  for (const Nanos seconds : kForecastSeconds) {
    const Counter end = now + seconds * kSecond;
    const Forecast proven = widest(grounds, {now + most.after, end});
    most = {end - now, wider(most.half_width, wider(proven.half_width, half_width_of(answer(end).interval))),
            wider(most.group_half_width, proven.group_half_width)};
    figures.push_back({most.after, with_slack(most.half_width), with_slack(most.group_half_width)});
  }
  if (std::exchange(renewed_, false) || given_.empty()) given_.push_back({grounds, now, figures});
  given_.back().last = now;
  return figures;
}

Forecast Forecasts::widest(const Grounds& grounds, Interval<Counter> span) const {
  const auto at = [&](Counter reading) {
    const auto mine = mine_wide(grounds, reading, ratings_);
    return mine ? std::optional(mine->interval.half_width()) : std::nullopt;
  };
  Forecast found{span.width(), wider(at(span.earliest), at(span.latest)),
                 half_width_of(grounds.group ? grounds.group.time(span.latest) : std::nullopt)};
  for (const Footing* footing : {&grounds.group, &grounds.other}) {
    for (const Counter end : lease_ends(*footing, span)) found.half_width = wider(found.half_width, at(end));
  }
  return found;
}

Grounds Forecasts::keep(Grounds renewed, Interval<Counter> span) {
  renewed_ = true;
  while (!given_.empty() && span.earliest - given_.front().last > kForecastSeconds.back() * kSecond)
    given_.pop_front();
  if (given_.empty()) return renewed;
  Forecast best = widest(renewed, span);
  for (const Given& given : given_) {
    const auto figure = std::find_if(given.figures.begin(), given.figures.end(), [&](const Forecast& each) {
      return span.earliest - given.last <= each.after;
    });
    const bool same_group = given.grounds.group.group() == renewed.group.group();
    const bool mine_broken = is_wider(best.half_width, figure->half_width);
    if (!mine_broken && !(same_group && is_wider(best.group_half_width, figure->group_half_width))) continue;
    const Forecast older = widest(given.grounds, span);
    if (mine_broken && is_wider(best.half_width, older.half_width)) {
      renewed = given.grounds;
    } else if (same_group && is_wider(best.group_half_width, older.group_half_width)) {
      renewed.group = given.grounds.group;
    }
    best = widest(renewed, span);
  }
  return renewed;
}

}  // namespace meshtime
