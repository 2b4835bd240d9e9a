#include "device/timekeeper/renew_grounds.h"

#include "device/groups/lease/lease_of_three.h"
#include "device/groups/passed_marks.h"

namespace meshtime {
namespace {

constexpr Nanos kOldestKeptBearing = 20 * kSecond;

const Footing* earlier_footing(const Grounds& last, GroupId group) {
  for (const Footing* footing : {&last.group, &last.other}) {
    if (*footing && footing->group() == group) return footing;
  }
  return nullptr;
}

// Lines arrive one by one, seconds before they matter. Taking them all at the knee gives neighbours the same
// evidence, so that a record need not carry it to them.
bool still_serves(const Footing& footing, const GroupView& view, const Situation& situation, Counter until) {
  const Datum& datum = *footing.datum;
  const MeshTime end = view.time() + (until - situation.now);
  for (std::size_t m = 0; m < datum.size(); ++m) {
    const auto& held = datum.lines[m];
    if (held != view.datum().lines[m] && (!held || held->until() < end)) return false;
  }
  return footing.lease({view.time(), end + kSegment / 2}).exact;
}

Footing renewed(const Grounds& last, const GroupView& view, const Situation& situation) {
  Footing footing{with_lease_of_three(view.footing, situation.now, situation.rules()), view.footing.bearing};
  const Footing* earlier = earlier_footing(last, footing.group());
  if (earlier == nullptr) return footing;
  const Counter next = situation.now + Pace(situation.rules()).period;
  if (*earlier->datum == *footing.datum ||
      still_serves({earlier->datum, footing.bearing}, view, situation, next + 3 * kSecond / 2))
    footing.datum = earlier->datum;
  if (earlier->bearing == footing.bearing || situation.now.ns - earlier->bearing->at > kOldestKeptBearing)
    return footing;
  const Footing kept{footing.datum, earlier->bearing};
  const auto old_time = kept.time(next);
  const auto new_time = footing.time(next);
  return old_time && (!new_time || new_time->width() > old_time->width()) ? kept : footing;
}

// Through a planned hand-over everybody keeps to the parent, and all change group at one instant.
bool former_leads(const Grounds& grounds, const Situation& situation) {
  const auto time = grounds.other ? grounds.other.time(situation.now) : std::nullopt;
  if (!time || !situation.former || !grounds.group) return time.has_value();
  if (const auto change = situation.changes_at()) return situation.now < *change;
  const Charter& charter = grounds.group.datum->charter;
  if (charter.parent != grounds.other.group() || !grounds.other.lease(time->widened(kSecond)).exact)
    return false;
  const auto followed = grounds.group.time(situation.now);
  return !followed || followed->width() > time->width();
}

// Until it has seen a group, a device that has come through a power cut cannot tell that the mine ran on.
Seam seam_now(const Grounds& last, const Situation& situation) {
  const auto& view = situation.followed;
  if (view && (view->leased() || !last.mark)) return view->summary.seam;
  if (last.mark) return last.seam;
  return Seam{static_cast<std::int64_t>(situation.seam) + (situation.by_calendars ? 1 : 0)};
}

}  // namespace

Grounds renew_grounds(const Grounds& last, const Situation& situation, std::shared_ptr<const Bearing> truth,
                      Slip slip) {
  const Ratings& ratings = situation.rules().ratings;
  const Counter now = situation.now;
  Grounds grounds{.mark = last.mark, .truth = std::move(truth), .seam = seam_now(last, situation)};
  if (situation.followed) grounds.group = renewed(last, *situation.followed, situation);
  if (situation.former) grounds.other = renewed(last, *situation.former, situation);

  const auto mine = mine_wide(grounds, now, ratings);
  // A mark outlasts the bearings that it comes of, so it allows for what the counter did since their frames.
  // One that nothing has bettered stays as it is.
  if (mine) {
    const Interval<MeshTime> bounds = slip.widen(mine->time_line);
    const auto cone =
        grounds.mark && mine->uses_mark ? std::optional(grounds.mark->cone(now, ratings)) : std::nullopt;
    const Interval<MeshTime> kept = cone ? cone->hull(mine->time_line) : bounds;
    const Interval<MeshTime> best{std::max(bounds.earliest, kept.earliest),
                                  std::min(bounds.latest, kept.latest)};
    if (best != cone) grounds.mark = {now, best};
  }
  std::optional<Interval<MeshTime>> told;
  if (grounds.group && (!mine || mine->uses_mark))
    told = grounds.group.members_mine_wide(now, situation.rules().calendar);
  if (!told && !mine) told = neighbours_mine_wide(situation);
  if (told &&
      (!mine || !told->overlaps(mine->time_line) || slip.widen(*told).width() < mine->time_line.width()))
    grounds.mark = {now, slip.widen(*told)};
  if (former_leads(grounds, situation)) std::swap(grounds.group, grounds.other);
  return grounds;
}

}  // namespace meshtime
