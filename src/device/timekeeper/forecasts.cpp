#include "device/timekeeper/forecasts.h"

namespace meshtime {
namespace {

constexpr std::array<Nanos, 7> kForecastSeconds{1, 2, 5, 10, 20, 30, 60};
constexpr std::size_t kMixtures = 17;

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

// A width may jump when a lease ends, and then fall until the next is exact.
std::vector<Counter> lease_changes(const Footing& footing, Interval<Counter> span) {
  std::vector<Counter> ends;
  const auto time = footing ? footing.time(span.earliest) : std::nullopt;
  for (std::size_t m = 0; time && m < kMaxMembers; ++m) {
    const auto& line = footing.datum->lines[m];
    if (!line) continue;
    const Grant grant = line->grant.value_or(Grant{});
    for (const MeshTime end : {line->exact_until.value_or(MeshTime{}), grant.until, grant.exact_from}) {
      const bool near = end > time->earliest && end < time->latest + span.width() + kSecond;
      const auto instant = near ? footing.instant_of(end, span.earliest) : std::nullopt;
      if (instant && span.contains(instant->latest)) ends.push_back(instant->latest);
    }
  }
  return ends;
}

bool is_wider(std::optional<Nanos> width, std::optional<Nanos> than) {
  return than && (!width || *width > *than);
}

bool margin_closes(const Footing& footing) {
  return footing && std::ranges::any_of(footing.datum->lines, [](const auto& line) {
           return line && line->grant && line->grant->exact_from != MeshTime::never();
         });
}

// Between those changes, a width grows with a cone until a closing margin meets it.
template <class Width>
Counter peak_of(Width width, Interval<Counter> span) {
  while (span.width() > 5 * kMillisecond) {
    const Counter middle = span.middle();
    (width(middle) < width(middle + 2 * kMillisecond) ? span.earliest : span.latest) = middle;
  }
  return span.middle();
}

// Ways to go back to `older`, in whole or in part.
std::vector<Grounds> mixtures(const Grounds& renewed, const Grounds& older) {
  std::vector<Grounds> found{older};
  found.reserve(kMixtures);
  for (const Footing* footing : {&older.group, &older.other}) {
    if (!*footing) continue;
    for (const Grounds* rest : {&renewed, &older}) {
      for (const Footing* newer : {&renewed.group, &renewed.other}) {
        Grounds& mixed = found.emplace_back(*rest);
        mixed.group = *footing;
        mixed.other = *newer;
        Grounds& swapped = found.emplace_back(Grounds(mixed));
        std::swap(swapped.group, swapped.other);
      }
    }
  }
  return found;
}

}  // namespace

std::vector<Forecast> Forecasts::give(const Grounds& grounds, const MeshClock& clock,
                                      const std::function<Answer(Counter)>& answer, Counter now) {
  std::vector<Forecast> figures;
  const Answer present = answer(now);
  Forecast most{0, half_width_of(present.interval), half_width_of(present.group_interval)};
  for (const Nanos seconds : kForecastSeconds) {
    const Counter end = now + seconds * kSecond + longest_round_;
    const Forecast proven = widest(grounds, clock, now, {now + most.after, end});
    const Answer then = answer(end);
    most = {seconds * kSecond, then.interval ? wider(most.half_width, proven.half_width) : std::nullopt,
            then.group_interval ? wider(most.group_half_width, proven.group_half_width) : std::nullopt};
    figures.push_back({most.after, with_slack(most.half_width), with_slack(most.group_half_width)});
  }
  if (std::exchange(renewed_, false) || given_.empty()) given_.push_back({grounds, now, figures});
  given_.back().last = now;
  return figures;
}

Forecast Forecasts::widest(const Grounds& grounds, const MeshClock& clock, Counter now,
                           Interval<Counter> span) const {
  // The clock is steered into the interval, but how soon it gets there depends on what is heard.
  const auto stretch = [&](Counter reading) {
    const auto mine = mine_wide(grounds, reading, ratings_);
    const auto time = clock.at(reading);
    return mine && time ? mine->interval.hull({*time, *time}).width() - mine->interval.width() : 0;
  };
  const Nanos stretched = std::max(stretch(now), stretch(now + longest_round_));
  const auto at = [&](Counter reading) {
    const auto mine = mine_wide(grounds, reading, ratings_);
    return mine ? std::optional(mine->interval.half_width() + stretched) : std::nullopt;
  };
  const auto in_group = [&](Counter reading) {
    return half_width_of(grounds.group ? grounds.group.time(reading) : std::nullopt);
  };
  Forecast found{span.width(), wider(at(span.earliest), at(span.latest)),
                 wider(in_group(span.earliest), in_group(span.latest))};
  std::vector<Counter> corners = lease_changes(grounds.group, span);
  std::ranges::copy(lease_changes(grounds.other, span), std::back_inserter(corners));
  corners.push_back(span.latest);
  std::ranges::sort(corners);
  const bool closes = margin_closes(grounds.group) || margin_closes(grounds.other);
  Counter from = span.earliest;
  for (const Counter corner : corners) {
    found.half_width = wider(found.half_width, at(corner));
    if (closes) found.half_width = wider(found.half_width, at(peak_of(at, {from, corner})));
    from = corner;
  }
  return found;
}

const Forecast& Forecasts::Given::figure(Counter now) const {
  return *std::find_if(figures.begin(), figures.end() - 1,
                       [&](const Forecast& each) { return now - last <= each.after; });
}

std::pair<int, int> Forecasts::broken_by(const Forecast& widths, GroupId group, Counter now) const {
  std::pair<int, int> broken;
  for (const Given& given : given_) {
    const Forecast& figure = given.figure(now);
    const bool in_group = !widths.group_half_width || given.grounds.group.group() == group;
    broken.first += is_wider(widths.half_width, figure.half_width) ? 1 : 0;
    broken.second += in_group && is_wider(widths.group_half_width, figure.group_half_width) ? 1 : 0;
  }
  return broken;
}

Grounds Forecasts::keep(const Grounds& renewed, const MeshClock& clock, Counter now) {
  renewed_ = true;
  while (!given_.empty() && now - given_.front().last > kForecastSeconds.back() * kSecond) given_.pop_front();
  if (given_.empty()) return renewed;
  const auto flaws_of = [&](const Grounds& grounds) {
    const auto broken =
        broken_by(widest(grounds, clock, now, {now, now + longest_round_}), grounds.group.group(), now);
    return std::tuple(broken.first, broken.second, grounds.group.group() != renewed.group.group());
  };
  Grounds best = renewed;
  auto least = flaws_of(best);
  for (auto given = given_.rbegin(); given != given_.rend() && least > std::tuple(0, 0, true); ++given) {
    for (const Grounds& mixed : mixtures(best, given->grounds)) {
      if (const auto flaws = flaws_of(mixed); flaws < least) std::tie(best, least) = std::pair(mixed, flaws);
    }
  }
  return best;
}

}  // namespace meshtime
