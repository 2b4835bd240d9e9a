#include "inquiry/order.h"

#include <fmt/core.h>

#include <cstdlib>

#include <set>

#include "common/base/wide.h"
#include "device/bounds/windows.h"
#include "device/evidence/part.h"
#include "device/record/tries.h"
#include "device/wire/claim.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

using Gap = Interval<Nanos>;

/// True time against mesh time: 1 / (1 - r) is less than 1 + r + 1 ppm.
constexpr std::int64_t kAgainstTimeline = kTimelinePpb + kPpm;

/// The true time between two readings of one counter.
Gap counted(Counter from, Counter to, Ratings ratings, std::int64_t excess_ppb = 0) {
  ratings.offset_ppb += excess_ppb;
  return stretched({to - from - ratings.tick_ns, to - from + ratings.tick_ns},
                   against_true_time(ratings, false).slope_ppb);
}

/// The overlap of every bound on one gap.
class Tally {
 public:
  void add(Gap gap, Basis basis) {
    if (result_.basis == Basis::none || Wide{gap.latest} - gap.earliest < narrowest_) {
      result_.basis = basis;
      narrowest_ = Wide{gap.latest} - gap.earliest;
    }
    result_.conflict = !narrow(result_.gap, gap) || result_.conflict;
  }

  void add_if_narrowest(const TiedGap& tied) {
    if (!empty() && tied.gap.width() >= narrowest_) return;
    add(tied.gap, tied.hops > 0 ? Basis::links : Basis::trails);
    result_.tied = tied;
  }

  /// Adds each scale that the answers share. The gap that is wanted is theirs plus `shift`.
  void add_scales(const Answer& first, const Answer& second, std::optional<Gap> shift) {
    const auto add_scale = [&](const auto& from, const auto& to, std::int64_t ppb, Basis basis) {
      if (!in_range(from) || !in_range(to)) return;
      const Gap gap = stretched({to->earliest - from->latest, to->latest - from->earliest}, ppb);
      const Gap by = shift.value_or(Gap{});
      add({gap.earliest + by.earliest, gap.latest + by.latest}, shift ? Basis::landmarks : basis);
    };
    if (first.era == second.era) add_scale(first.interval, second.interval, kAgainstTimeline, Basis::mine);
    if (first.era == second.era && first.group == second.group)
      add_scale(first.group_interval, second.group_interval, kAgainstTimeline, Basis::group);
    add_scale(first.true_interval, second.true_interval, 0, Basis::true_time);
  }

  [[nodiscard]] bool empty() const { return !result_.gap; }

  [[nodiscard]] Comparison result() const {
    if (result_.conflict || !result_.gap) return {.conflict = result_.conflict};
    Comparison result = result_;
    if (result.gap->earliest > 0) result.order = Order::before;
    if (result.gap->latest < 0) result.order = Order::after;
    return result;
  }

 private:
  Comparison result_;
  Wide narrowest_ = 0;
};

/// Goes from the first event to a landmark by its counter, across by a shared scale, and on to the second.
void add_landmarks(Tally& tally, const Timing& first, const Timing& second) {
  for (const Answer& from : first.landmarks) {
    const Gap out = counted(first.answer.counter, from.counter, first.ratings, first.excess_ppb);
    tally.add_scales(from, second.answer, out);
    for (const Answer& to : second.landmarks) {
      const Gap back = counted(to.counter, second.answer.counter, second.ratings, second.excess_ppb);
      tally.add_scales(from, to, Gap{out.earliest + back.earliest, out.latest + back.latest});
    }
  }
  for (const Answer& to : second.landmarks)
    tally.add_scales(first.answer, to,
                     counted(to.counter, second.answer.counter, second.ratings, second.excess_ppb));
}

std::set<GroupId> groups_of(const Timing& timing) {
  std::set<GroupId> groups{timing.answer.group};
  for (const Answer& landmark : timing.landmarks) groups.insert(landmark.group);
  groups.erase(0);
  return groups;
}

/// No counter or group outlasts a blackout, and true time owes nothing to calendars.
bool rests_on_calendars(const Timing& first, const Timing& second, const Comparison& found) {
  const bool same_seam = first.seam == second.seam && first.knows_its_seam && second.knows_its_seam;
  if (same_seam || !found.gap || first.answer.era != second.answer.era ||
      first.answer.boot == second.answer.boot)
    return false;
  Tally by_truth;
  by_truth.add_scales({.true_interval = first.answer.true_interval},
                      {.true_interval = second.answer.true_interval}, std::nullopt);
  const std::set<GroupId> groups = groups_of(first);
  return by_truth.result().gap != found.gap &&
         std::ranges::none_of(groups_of(second), [&](GroupId group) { return groups.contains(group); });
}

bool witnessed_before(const Timing& earlier, const Timing& later) {
  Tally tally;
  tally.add_scales(earlier.witnessing.span, later.witnessing.span, std::nullopt);
  return tally.result().order == Order::before;
}

}  // namespace

Witnessing witnessing_of(const Answer& stated, const Corroboration& heard) {
  if (!heard.vouched) return {heard.vouching.size(), heard.most_backdated};
  return {heard.vouching.size(),
          heard.most_backdated,
          {.era = stated.era,
           .interval = heard.bounds.interval,
           .group = stated.group,
           .group_interval = heard.bounds.group_interval,
           .true_interval = heard.bounds.true_interval},
          true};
}

Answer Timing::likely() const {
  Answer likely = answer;
  if (estimate) likely.interval = estimate;
  return likely;
}

Timing timing_of(const Entry& entry, std::size_t index, const Stretches& counter) {
  const Answer& answer = entry.stamps.at(index).answer;
  Seam seam{};
  for (const std::uint8_t part : entry.stamps[index].parts)
    seam = std::max(seam, seam_in(*entry.parts.at(part)));
  const bool is_known = seam != Seam{} || answer.interval ||
                        entry.terms.binding.value_or(RosterBinding{}).calendar != CalendarKind::battery;
  return {.device = entry.log.device,
          .answer = answer,
          .ratings = entry.terms.ratings,
          .unbroken = counter.around(answer.counter),
          .rewound = counter.is_rewound(answer.counter) || answer.reason == Reason::earlier_capture,
          .seam = seam,
          .knows_its_seam = is_known,
          .no_later_than = may_be_a_retry(entry, index)};
}

std::optional<Interval<MeshTime>> rough_interval(const Answer& answer) {
  if (in_range(answer.interval)) return answer.interval;
  const auto& truth = answer.true_interval;
  if (!truth || !in_range(truth))
    return in_range(answer.group_interval) ? answer.group_interval : std::nullopt;
  return Interval<MeshTime>{{truth->earliest.ns}, {truth->latest.ns}};
}

std::optional<Interval<MeshTime>> stated_span(const Entry& entry) {
  std::optional<Interval<MeshTime>> span;
  const auto add = [&](const Answer& answer) {
    if (const auto interval = rough_interval(answer)) span = interval->hull(span.value_or(*interval));
  };
  for (const Stamp& stamp : entry.stamps) add(stamp.answer);
  for (const Trail& trail : trails_in(entry)) add(trail.answer);
  return span;
}

Comparison compare(const Timing& first, const Timing& second, const std::optional<TiedGap>& tied) {
  if (first.in_doubt || second.in_doubt) return {};
  const Answer& a = first.answer;
  const Answer& b = second.answer;
  Tally tally;
  tally.add_scales(a, b, std::nullopt);
  add_landmarks(tally, first, second);
  if (first.hindsight && second.hindsight && first.hindsight->name == second.hindsight->name) {
    const auto& [from, to] = std::tie(first.hindsight->bounds, second.hindsight->bounds);
    tally.add(stretched({to.earliest - from.latest, to.latest - from.earliest}, kAgainstTimeline),
              Basis::landmarks);
  }
  const bool one_counter = first.device == second.device && a.boot == b.boot && !first.rewound &&
                           !second.rewound && a.reason != Reason::own_clock_fault &&
                           b.reason != Reason::own_clock_fault;
  // Had it jumped between two stamps that are closer than a fault's aftermath, the later would not be sound.
  if (one_counter && (std::abs(b.counter - a.counter) <= kMemory ||
                      (tally.empty() && first.unbroken && first.unbroken->contains(b.counter))))
    tally.add(counted(a.counter, b.counter, first.ratings), Basis::counter);
  if (tied) tally.add_if_narrowest(*tied);
  Comparison found = tally.result();
  if (!found.tied && rests_on_calendars(first, second, found)) found.basis = Basis::calendars;
  found.witnessed = found.order == Order::before
                        ? witnessed_before(first, second)
                        : found.order == Order::after && witnessed_before(second, first);
  // Such an event may be any time before its stamp, so it can only be shown to have come first.
  if ((found.order == Order::before ? second : first).no_later_than && found.order != Order::cannot_tell)
    return {};
  if (first.no_later_than || second.no_later_than)
    return {.order = found.order, .conflict = found.conflict, .witnessed = found.witnessed};
  return found;
}

std::string format_gap(Interval<Nanos> gap) {
  const bool small = gap.earliest > -10 * kMillisecond && gap.latest < 10 * kMillisecond;
  const Nanos step = small ? 100 : kMicrosecond;
  const Nanos steps_in_unit = (small ? kMicrosecond : kSecond) / step;
  const auto decimal = [&](Nanos steps) {
    return fmt::format("{}{}.{:0{}}", steps < 0 ? "-" : "", std::abs(steps) / steps_in_unit,
                       std::abs(steps) % steps_in_unit, small ? 1 : 6);
  };
  return fmt::format("{} to {} {}", decimal(divide_down(gap.earliest, step)),
                     decimal(divide_up(gap.latest, step)), small ? "us" : "s");
}

std::string_view name(Order order) {
  constexpr std::array<std::string_view, 3> kNames{"before", "after", "cannot tell"};
  return kNames.at(static_cast<std::size_t>(order));
}

std::string_view name(Basis basis) {
  constexpr std::array<std::string_view, 9> kNames{"none",  "counter",   "group", "mine-wide", "true time",
                                                   "notes", "calendars", "links", "trails"};
  return kNames.at(static_cast<std::size_t>(basis));
}

}  // namespace meshtime::inquiry
