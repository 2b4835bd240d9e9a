#include "inquiry/timeline.h"

#include "common/utc/utc.h"

namespace meshtime::inquiry {
namespace {

/// How many rows above each one are compared with it in any case.
constexpr std::size_t kLookBack = 64;
/// How many more comparisons a row may spend to extend `after_all`. Stopping early only claims less.
constexpr std::size_t kMostSteps = 512;

/// A group's time may be offset from the mine's, so its middle is kept inside the mine-wide interval.
MeshTime likeliest(const Answer& answer) {
  const auto tightest = tightest_interval(answer);
  const auto outer = rough_interval(answer);
  return tightest && outer ? std::clamp(tightest->middle(), outer->earliest, outer->latest)
                           : MeshTime::never();
}

void sort_events(std::vector<Event>& events) {
  // A group that never had mine-wide time compares with nothing else, and would stand between all that do.
  std::set<GroupId> placed;
  for (const Event& event : events) {
    const Answer& answer = event.timing.answer;
    if (answer.group_interval && (answer.interval || answer.true_interval)) placed.insert(answer.group);
  }
  const auto key = [&](const Event& event) {
    const Answer& answer = event.timing.answer;
    const bool apart = !answer.interval && !answer.true_interval && !placed.contains(answer.group);
    return std::tuple(apart, likeliest(answer), event.id.log, answer.counter, event.id);
  };
  std::sort(events.begin(), events.end(), [&](const Event& a, const Event& b) { return key(a) < key(b); });
  // A counter or a note can prove an order that the middles do not show.
  for (std::size_t next = 1; next < events.size(); ++next) {
    for (std::size_t at = next; at > 0 && next - at < kLookBack; --at) {
      if (compare(events[at - 1].timing, events[at].timing).order != Order::after) break;
      std::swap(events[at - 1], events[at]);
    }
  }
}

/// Works out each row's claims from the rows above it.
class Orderer {
 public:
  void add(Event event) {
    TimelineRow row{std::move(event)};
    if (!rows_.empty()) row.previous = compare(rows_.back().event.timing, row.event.timing);
    if (!row.event.timing.in_doubt) {
      look_back(row);
      extend(row);
      note(row.event.timing.answer);
    }
    rows_.push_back(std::move(row));
  }

  std::vector<TimelineRow> take() { return std::move(rows_); }

 private:
  [[nodiscard]] bool before(std::size_t above, const TimelineRow& row) const {
    return compare(rows_[above].event.timing, row.event.timing).order == Order::before;
  }

  void look_back(TimelineRow& row) const {
    for (std::size_t back = 1; back <= std::min(kLookBack, trusted_.size()) && !row.surely_after; ++back) {
      if (before(trusted_[trusted_.size() - back], row)) row.surely_after = trusted_[trusted_.size() - back];
    }
    if (!row.surely_after && leader_ && before(leader_->second, row)) row.surely_after = leader_->second;
  }

  /// Starts from what an earlier event was after, and from what mine-wide time shows at a glance.
  void extend(TimelineRow& row) const {
    const std::size_t inherited = row.surely_after ? rows_[*row.surely_after].after_all : 0;
    auto next = std::lower_bound(trusted_.begin(), trusted_.end(), inherited);
    const Answer& answer = row.event.timing.answer;
    if (answer.interval && in_range(answer.interval) && answer.era == era_) {
      const auto ended =
          std::lower_bound(all_over_by_.begin(), all_over_by_.end(), answer.interval->earliest - 2);
      next = std::max(next, trusted_.begin() + (ended - all_over_by_.begin()));
    }
    for (std::size_t step = 0; step < kMostSteps && next != trusted_.end() && before(*next, row); ++step)
      ++next;
    if (next == trusted_.begin()) return;
    row.after_all = *(next - 1) + 1;
    row.surely_after = std::max(row.surely_after.value_or(0), row.after_all - 1);
  }

  void note(const Answer& answer) {
    if (trusted_.empty()) era_ = answer.era;
    const bool comparable = answer.era == era_ && in_range(answer.interval);
    const MeshTime over_by = comparable ? answer.interval.value_or(kAllTime).latest : MeshTime::never();
    all_over_by_.push_back(all_over_by_.empty() ? over_by : std::max(all_over_by_.back(), over_by));
    trusted_.push_back(rows_.size());
    const auto tightest = tightest_interval(answer);
    if (tightest && (!leader_ || tightest->latest < leader_->first))
      leader_ = {tightest->latest, rows_.size()};
  }

  std::vector<TimelineRow> rows_;
  std::vector<std::size_t> trusted_;   ///< The rows that are not in doubt.
  std::vector<MeshTime> all_over_by_;  ///< For each of those, the latest that any up to it can have been,
  std::uint32_t era_ = 0;              ///< in this era's time.
  std::optional<std::pair<MeshTime, std::size_t>> leader_;  ///< The row that was surely over soonest.
};

}  // namespace

std::optional<Interval<MeshTime>> tightest_interval(const Answer& answer) {
  const auto outer = rough_interval(answer);
  const auto& group = answer.group_interval;
  return outer && group && in_range(group) && group->width() < outer->width() ? group : outer;
}

std::vector<TimelineRow> arrange(std::vector<Event> events) {
  sort_events(events);
  Orderer orderer;
  for (Event& event : events) orderer.add(std::move(event));
  return orderer.take();
}

std::string ShownTime::middle(const Zone& zone) const {
  return utc ? zone.format(bounds.middle()) : zone.format_unproven(bounds.middle());
}

std::optional<ShownTime> shown_time(const Timing& timing) {
  const Answer& answer = timing.answer;
  const auto& truth = answer.true_interval;
  if (!answer.anchored && truth && in_range(truth))
    return ShownTime{{truth->earliest.ns, truth->latest.ns},
                     !timing.in_doubt && utc_is_known(truth->latest.ns)};
  const auto mesh = rough_interval(answer);
  if (!mesh) return std::nullopt;
  return ShownTime{{mesh->earliest.ns, mesh->latest.ns},
                   answer.anchored && !timing.in_doubt && utc_is_known(mesh->latest.ns)};
}

}  // namespace meshtime::inquiry
