#include "inquiry/timeline/timeline.h"

#include "common/utc/utc.h"
#include "inquiry/timeline/placed_times.h"
#include "inquiry/timeline/row_ends.h"

namespace meshtime::inquiry {
namespace {

/// How far a row is moved, or a search goes on, where going further would seldom help.
constexpr std::size_t kNearby = 64;
/// What a row may spend on the rows that it is not yet known to follow. Stopping early only claims less.
constexpr std::size_t kMostSteps = 256;
constexpr std::size_t kMostRuns = 16;

/// The group's if it is the narrower, else the mine's, else that of true time.
std::optional<Interval<MeshTime>> tightest_interval(const Answer& answer) {
  const auto outer = rough_interval(answer);
  const auto& group = answer.group_interval;
  return outer && group && in_range(group) && group->width() < outer->width() ? group : outer;
}

/// Hindsight time comes first, as both sides of a split share it. That or a group's time may be offset from
/// the mine's, so its middle is kept inside the mine-wide interval.
MeshTime likeliest(const Timing& timing) {
  const Answer& answer = timing.answer;
  const auto tightest = timing.hindsight ? timing.hindsight->bounds : tightest_interval(answer);
  const auto outer = rough_interval(answer);
  return tightest && outer ? std::clamp(tightest->middle(), outer->earliest, outer->latest)
                           : MeshTime::never();
}

Order order_of(const Event& first, const Event& second, PairBook* pairs) {
  return pairs != nullptr ? pairs->order(first.timing, second.timing)
                          : compare(first.timing, second.timing).order;
}

void sort_events(std::vector<Event>& events, PairBook* pairs) {
  // A group that never had mine-wide time compares with nothing else, and would stand between all that do.
  std::set<GroupId> placed;
  for (const Event& event : events) {
    const Answer& answer = event.timing.answer;
    if (answer.group_interval && (answer.interval || answer.true_interval)) placed.insert(answer.group);
  }
  const auto key = [&](const Event& event) {
    const Answer& answer = event.timing.answer;
    const bool apart = !answer.interval && !answer.true_interval && !placed.contains(answer.group);
    return std::tuple(apart, likeliest(event.timing), event.id.log, answer.counter, event.id);
  };
  std::sort(events.begin(), events.end(), [&](const Event& a, const Event& b) { return key(a) < key(b); });
  // A counter, a note or a trail can prove an order that the middles do not show.
  for (std::size_t next = 1; next < events.size(); ++next) {
    for (std::size_t at = next; at > 0 && next - at < kNearby; --at) {
      if (order_of(events[at - 1], events[at], pairs) != Order::after) break;
      std::swap(events[at - 1], events[at]);
    }
  }
}

bool is_same_instant(const Timing& first, const Timing& second) {
  return first.device == second.device && first.answer == second.answer &&
         first.no_later_than == second.no_later_than;
}

/// Works out each row's claims. Inside it, a row is known by its place among those that are not in doubt.
/// verifier/arrange.py must find the same.
class Orderer {
 public:
  Orderer(std::vector<TimelineRow>& rows, PairBook* pairs, Edition edition) : rows_(rows), pairs_(pairs) {
    std::vector<const Timing*> timings;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const Timing& timing = rows[index].event.timing;
      if (index > 0) {
        const Timing& above = rows[index - 1].event.timing;
        rows[index].previous = pairs != nullptr ? pairs->compare(above, timing) : compare(above, timing);
      }
      if (timing.in_doubt) continue;
      const bool same = !trusted_.empty() && is_same_instant(rows[trusted_.back()].event.timing, timing);
      if (!same) instants_.push_back({trusted_.size()});
      instants_.back().last = trusted_.size();
      trusted_.push_back(index);
      timings.push_back(&timing);
      reached_.push_back(std::max(likeliest(timing), reached_.empty() ? MeshTime{} : reached_.back()));
    }
    if (edition == Edition::current) ends_.emplace(timings);
  }

  void run() {
    for (std::size_t at = 0; at < trusted_.size(); ++at) {
      row(at).unordered = unordered_above(at);
      summarize(at);
      find_witnessed(at);
    }
    order_within_devices();
    for (TimelineRow& each : rows_) {
      for (RowRun& run : each.unordered) run = {trusted_[run.first], trusted_[run.last], run.exact};
    }
  }

 private:
  [[nodiscard]] TimelineRow& row(std::size_t at) const { return rows_[trusted_[at]]; }
  [[nodiscard]] const RowRun& instant_of(std::size_t at) const {
    return *std::ranges::lower_bound(instants_, at, {}, &RowRun::last);
  }
  [[nodiscard]] bool timed(std::size_t at) const {
    return rough_interval(row(at).event.timing.answer).has_value();
  }
  [[nodiscard]] bool follows_none(std::size_t at) const { return row(at).event.timing.no_later_than; }
  [[nodiscard]] Order between(std::size_t first, std::size_t second) const {
    return order_of(row(first).event, row(second).event, pairs_);
  }
  [[nodiscard]] bool before(std::size_t first, std::size_t second) const {
    return between(first, second) == Order::before;
  }

  /// From the top, until one is not shown to have come before that row.
  void drop_first_proven(std::vector<RowRun>& open, std::size_t at) const {
    for (std::size_t step = 0; step < kMostSteps && !open.empty(); ++step) {
      const std::size_t block = ends_ ? ends_->proven_from(open[0].first, open[0].last + 1, at) : 0;
      if (block == 0 && !before(open[0].first, at)) break;
      open[0].first += std::max<std::size_t>(block, 1);
      if (open[0].first > open[0].last) open.erase(open.begin());
    }
  }

  /// A row is left out only if it is compared with this one, alone or in a block. A chain through a third row
  /// would rest on that one's issuer.
  [[nodiscard]] std::vector<RowRun> unordered_above(std::size_t at) const {
    if (follows_none(at) && at > 0) return {{0, at - 1}};
    std::vector<RowRun> found;  // Nearest first.
    const auto add = [&](const RowRun& run) {
      const bool joins =
          !found.empty() && found.back().first == run.last + 1 && found.back().exact == run.exact;
      if (!joins && found.size() < kMostRuns) return found.push_back(run);
      found.back() = {run.first, found.back().last, joins && run.exact};
    };
    // `first` is a row of the same instant as `above`.
    const auto came_first = [&](std::size_t above, std::size_t first) {
      const Order order = between(above, at);
      if (order != Order::before) add({first, above, order == Order::cannot_tell});
      return order == Order::before;
    };
    std::size_t next = at;
    bool met = false;
    while (!met && next > 0 && (timed(at) || at - next < kNearby)) {
      --next;
      const std::size_t first = timed(at) ? instant_of(next).first : next;
      met = came_first(next, first) && !follows_none(next);
      if (!met || ends_) next = first;
    }
    const bool chains = met && !ends_;
    std::vector<RowRun> open = chains ? row(next).unordered : std::vector<RowRun>();
    if (!chains && next > 0) open.push_back({0, next - 1});
    drop_first_proven(open, at);
    for (std::size_t steps = 0; !open.empty(); open.pop_back()) {
      std::size_t end = open.back().last + 1;
      for (; end > open.back().first && steps < kMostSteps; ++steps) {
        const std::size_t block = ends_ ? ends_->proven_until(open.back().first, end, at) : 0;
        if (block == 0) came_first(end - 1, end - 1);
        end -= std::max<std::size_t>(block, 1);
      }
      if (end > open.back().first) add({open.back().first, end - 1, false});
    }
    std::reverse(found.begin(), found.end());
    return found;
  }

  /// A device's rows may lie far apart, or out of order where they share no scale but its counter.
  void order_within_devices() const {
    std::map<DeviceId, std::vector<std::size_t>> devices;
    for (std::size_t at = 0; at < trusted_.size(); ++at) {
      if (timed(at)) devices[row(at).event.issuer].push_back(at);
    }
    const auto link = [&](const std::vector<std::size_t>& own) {
      for (std::size_t each = 1; each < own.size(); ++each) {
        if (before(own[each - 1], own[each])) row(own[each]).after_own = trusted_[own[each - 1]];
      }
    };
    for (auto& [device, own] : devices) {
      link(own);
      std::ranges::stable_sort(own, {}, [&](std::size_t at) {
        return std::pair(row(at).event.id.log, row(at).event.timing.answer.counter);
      });
      link(own);
    }
  }

  void summarize(std::size_t at) const {
    TimelineRow& own = row(at);
    const std::size_t all = own.unordered.empty() ? at : own.unordered.front().first;
    if (all > 0) own.after_all = trusted_[all - 1] + 1;
    std::size_t end = at;
    for (auto run = own.unordered.rbegin(); run != own.unordered.rend() && run->last + 1 == end; ++run)
      end = run->first;
    if (end > 0) own.surely_after = trusted_[end - 1];
    for (std::size_t below = at + 1;
         !own.surely_after && !follows_none(at) && below < trusted_.size() && timed(below);
         below = instant_of(below).last + 1) {
      if (before(below, at)) own.surely_after = trusted_[below];
    }
  }

  void find_witnessed(std::size_t at) const {
    const Timing& timing = row(at).event.timing;
    if (!timed(at) || !rough_interval(timing.witnessing.span)) return;
    const MeshTime held = likeliest(timing) + timing.witnessing.within.value_or(0);
    const std::size_t from = std::max(
        at + 1, static_cast<std::size_t>(std::ranges::lower_bound(reached_, held) - reached_.begin()));
    for (std::size_t below = from; below < std::min(from + kNearby, trusted_.size()); ++below) {
      const Comparison found = compare(timing, row(below).event.timing);
      if (found.order != Order::before || !found.witnessed) continue;
      row(at).witnessed_before = trusted_[below];
      return;
    }
  }

  std::vector<TimelineRow>& rows_;
  PairBook* pairs_;
  std::vector<std::size_t> trusted_;  ///< The rows that are not in doubt.
  std::vector<RowRun> instants_;      ///< Runs of those that are stamps of one reading, and so compare alike.
  std::vector<MeshTime> reached_;     ///< For each of those, the greatest likeliest time up to it.
  std::optional<RowEnds> ends_;       ///< Absent for an earlier edition, which chained its orders.
};

}  // namespace

std::vector<TimelineRow> arrange(std::vector<Event> events, PairBook* pairs, Edition edition) {
  sort_events(events, pairs);
  std::vector<TimelineRow> rows;
  rows.reserve(events.size());
  for (Event& event : events) rows.push_back({std::move(event)});
  Orderer(rows, edition == Edition::of_0_5 ? pairs : nullptr, edition).run();
  for (std::size_t index = 1; pairs != nullptr && index < rows.size(); ++index) {
    const Comparison tightest = pairs->compare(rows[index - 1].event.timing, rows[index].event.timing);
    if (tightest.tied) rows[index].with_trails = tightest.gap;
  }
  place_times(rows, edition);
  return rows;
}

std::size_t count_overclaims(std::span<const TimelineRow> earlier, std::span<const TimelineRow> today) {
  std::vector<std::size_t> sound{0};  // How many rows before each are not in doubt.
  for (const TimelineRow& row : today) sound.push_back(sound.back() + (row.event.timing.in_doubt ? 0 : 1));
  const auto shared = [&](const std::vector<RowRun>& some, const std::vector<RowRun>& others) {
    std::size_t rows = 0;
    for (const RowRun& one : some) {
      for (const RowRun& other : others) {
        const std::size_t first = std::max(one.first, other.first);
        rows += sound[std::max(first, std::min(one.last, other.last) + 1)] - sound[first];
      }
    }
    return rows;
  };
  std::size_t count = 0;
  for (std::size_t each = 0; each < today.size(); ++each) {
    const auto& [then, now] = std::tie(earlier[each], today[each]);
    if (prints_hindsight(then.event.timing) ||
        shared(now.unordered, then.unordered) < shared(now.unordered, now.unordered))
      ++count;
  }
  return count;
}

std::string_view clock_of(const TimelineRow& row) {
  const Answer& answer = row.event.timing.answer;
  if (!row.time) return "";
  if (row.time->utc) return "UTC";
  if (row.event.timing.estimate) return "estimate";
  return in_range(answer.interval) ? "mesh" : in_range(answer.true_interval) ? "true" : "group";
}

std::string ShownTime::middle(const Zone& zone) const {
  return utc ? zone.format(bounds.middle()) : zone.format_unproven(bounds.middle());
}

std::optional<ShownTime> shown_time(const Timing& timing) {
  const Answer& answer = timing.answer;
  const bool is_proven = !timing.in_doubt && !timing.no_later_than;
  const auto& truth = answer.true_interval;
  if (!answer.anchored && truth && in_range(truth))
    return ShownTime{{truth->earliest.ns, truth->latest.ns}, is_proven && utc_is_known(truth->latest.ns)};
  const auto mesh = timing.estimate ? timing.estimate : rough_interval(answer);
  if (!mesh) return std::nullopt;
  return ShownTime{{mesh->earliest.ns, mesh->latest.ns},
                   answer.anchored && is_proven && utc_is_known(mesh->latest.ns)};
}

}  // namespace meshtime::inquiry
