#include "inquiry/judge/when.h"

#include "common/base/wide.h"
#include "device/bounds/windows.h"
#include "device/wire/claim.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

using Points = std::map<Counter, Interval<Nanos>>;

constexpr Nanos kPointGap = 60 * kSecond;
constexpr Nanos kGroupReach = 300 * kSecond;
constexpr Nanos kMilestoneGap = 3600 * kSecond;
/// No scale runs faster or slower than a sound counter by this much.
constexpr std::int64_t kScalePpb = 1'000 * kPpm;

Counter bounded(Counter reading) { return {std::clamp(reading.ns, -kMaxCounter, kMaxCounter)}; }

Interval<Nanos> carried(const Points::value_type& point, Counter reading) {
  const Nanos step = reading - point.first;
  return {point.second.earliest + step - drift(step, kScalePpb),
          point.second.latest + step + drift(step, kScalePpb)};
}

/// If the points on either side disagree, the counter jumped between them, and either may be the right one.
/// But however far it leapt ahead, the reading came between the two.
Interval<Nanos> at(const Points& points, Counter reading) {
  const auto next = points.lower_bound(reading);
  if (next == points.end()) return carried(*points.rbegin(), reading);
  const Interval<Nanos> back = carried(*next, reading);
  if (next == points.begin() || next->first == reading) return back;
  std::optional<Interval<Nanos>> on = carried(*std::prev(next), reading);
  if (narrow(on, back)) return on.value_or(back);
  on = back.hull(on.value_or(back));
  narrow(on, {std::prev(next)->second.earliest, next->second.latest});
  return on.value_or(back);
}

}  // namespace

When when_of(const Answer& answer) {
  When when;
  const auto add = [&](Timescale scale, const auto& bounds) {
    if (bounds && in_range(bounds)) when[scale] = {bounds->earliest.ns, bounds->latest.ns};
  };
  add({Timescale::mine, answer.era.number, answer.era.name}, answer.interval);
  add({Timescale::true_time}, answer.true_interval);
  add({Timescale::group, 0, answer.group}, answer.group_interval);
  return when;
}

void take_in(When& when, const When& more) {
  for (const auto& [scale, bounds] : more) {
    Interval<Nanos>& held = when.try_emplace(scale, bounds).first->second;
    held = held.hull(bounds);
  }
}

bool is_dated(const When& when) { return !when.empty() && when.begin()->first.kind != Timescale::group; }

std::optional<bool> meet(const When& first, const When& second, Nanos margin) {
  for (const auto& [scale, bounds] : first) {
    if (const auto other = second.find(scale); other != second.end())
      return other->second.overlaps({bounds.earliest - margin, bounds.latest + margin});
  }
  return std::nullopt;
}

void Course::add(Counter reading, const When& when, bool exact) {
  reading = bounded(reading);
  extent_ = extent_.value_or(Interval<Counter>{reading, reading}).hull({reading, reading});
  for (const auto& [scale, bounds] : when) {
    Points& points = points_[scale];
    const auto near = points.upper_bound(reading - kPointGap);
    if (exact || near == points.end() || near->first > reading) points[reading] = bounds;
  }
}

void Course::thin_outside(const std::vector<Interval<Counter>>& spans) {
  for (auto& [scale, points] : points_) {
    Points left{*points.begin(), *points.rbegin()};
    for (const Interval<Counter>& span : spans) {
      const auto first = points.lower_bound(span.earliest);
      const auto last = points.upper_bound(span.latest);
      left.insert(first == points.begin() ? first : std::prev(first),
                  last == points.end() ? last : std::next(last));
    }
    points = std::move(left);
  }
}

When Course::over(Interval<Counter> span) const {
  span = {bounded(span.earliest), bounded(span.latest)};
  When when;
  for (const auto& [scale, points] : points_) {
    const Interval<Counter> known{points.begin()->first - kGroupReach, points.rbegin()->first + kGroupReach};
    if (scale.kind != Timescale::group || known.overlaps(span))
      when[scale] = at(points, span.earliest).hull(at(points, span.latest));
  }
  return when;
}

void Milestones::take(Counter reading, When when) {
  reading = bounded(reading);
  const auto runs_on = [&](const When::value_type& from, const When::value_type& to) {
    const Wide slip = Wide{to.second.middle()} - from.second.middle() - (reading - answers_.back().first);
    return from.first == to.first && -kSecond < slip && slip < kSecond;
  };
  const bool goes_on = !answers_.empty() && std::ranges::equal(answers_.back().second, when, runs_on);
  // A stamp may be about an earlier reading than the one before it.
  if (goes_on && reading < answers_.back().first && answers_.size() > 1 && reading > answers_.end()[-2].first)
    return;
  const bool follows = goes_on && reading >= answers_.back().first;
  if (follows && !is_last_needed_) answers_.pop_back();
  is_last_needed_ = !follows || reading - answers_.back().first >= kMilestoneGap;
  answers_.emplace_back(reading, std::move(when));
}

void Milestones::add_to(Course& course) const {
  for (const auto& [reading, when] : answers_) course.add(reading, when, true);
}

}  // namespace meshtime::inquiry
