#include <fmt/format.h>

#include <algorithm>

#include "lab/check/promises.h"

#include "common/base/wide.h"

namespace meshtime::check {
namespace {

constexpr Nanos kSlewDivisor = 2'000;  // 500 ppm
/// A stamp between two rounds this close, both anchored, is taken to be made while anchored.
constexpr Nanos kAnchoredGap = 5 * kSecond;

/// Decides in one pass whether some line with a rate of 1 +- 500 ppm runs through every interval. Looking
/// forward, only one lower and one upper edge can still bind: each is kept with the row that stated it.
class TimeLine {
 public:
  /// Intervals come in order of true time. Returns the earlier row that this one contradicts, and by how
  /// much.
  std::pair<const Observation*, Nanos> fit(const Observation& seen, const Interval<MeshTime>& interval) {
    const Edge low{&seen, interval.earliest.ns - seen.true_ns};
    const Edge high{&seen, seen.true_ns - interval.latest.ns};
    if (low_.by == nullptr) {
      low_ = low;
      high_ = high;
    }
    const Wide below = low_.at(seen.true_ns) + high.at(seen.true_ns);
    const Wide above = high_.at(seen.true_ns) + low.at(seen.true_ns);
    if (below > 0 || above > 0) {
      const Observation* other = below > 0 ? low_.by : high_.by;
      // Start afresh, so that one wrong answer is not counted against every later one.
      low_ = low;
      high_ = high;
      return {other, static_cast<Nanos>(std::max(below, above) / kSlewDivisor)};
    }
    if (low.at(seen.true_ns) >= low_.at(seen.true_ns)) low_ = low;
    if (high.at(seen.true_ns) >= high_.at(seen.true_ns)) high_ = high;
    return {nullptr, 0};
  }

 private:
  /// A lower bound on the line's offset from true time, or on the negative of that offset.
  struct Edge {
    const Observation* by = nullptr;
    Nanos offset = 0;

    /// Scaled by `kSlewDivisor`, so that it is exact.
    [[nodiscard]] Wide at(Nanos true_ns) const {
      return Wide{offset} * kSlewDivisor - (true_ns - by->true_ns);
    }
  };

  Edge low_;
  Edge high_;
};

template <class T>
Nanos miss(const Interval<T>& interval, Nanos true_ns) {
  return std::max(interval.earliest.ns - true_ns, true_ns - interval.latest.ns);
}

template <class T>
bool inverted(const std::optional<Interval<T>>& interval) {
  return interval && interval->earliest.ns > interval->latest.ns;
}

const char* flaw(const Answer& answer) {
  if (inverted(answer.interval) || inverted(answer.group_interval) || inverted(answer.true_interval)) {
    return "an interval ends before it begins";
  }
  if (answer.status == Status::unsynchronized) {
    return answer.interval ? "unsynchronized, yet with an interval" : nullptr;
  }
  return answer.interval && answer.time ? nullptr : "no time or no interval, yet not unsynchronized";
}

/// The time lines of a run: one for each era, and one for each group within it.
class TimeLines {
 public:
  TimeLines(const Index& index, Violations& found) : index_(index), found_(found) {}

  /// Rows come in order of true time.
  void check(const Observation& seen) { judge(seen, std::nullopt); }
  /// An old page's answer must fit what devices say, but they are not blamed for missing it.
  void check_outlook(const Observation& seen) { judge(seen, kOutlook); }

 private:
  void judge(const Observation& seen, const std::optional<Breach>& stale) {
    const Answer& answer = seen.answer;
    if (seen.faulty) return;
    if (const char* what = flaw(answer))
      return found_.add(stale.value_or(kMalformed), {seen.true_ns, seen.device, what});
    const auto fit = [&](TimeLine& line, const Interval<MeshTime>& interval, const Breach& at_once,
                         const Breach& over_time) {
      const auto [other, gap] = stale ? TimeLine(line).fit(seen, interval) : line.fit(seen, interval);
      if (other == nullptr) return;
      found_.add(stale.value_or(other->true_ns == seen.true_ns ? at_once : over_time),
                 {seen.true_ns, seen.device,
                  fmt::format("{}, +-{:.1f} us, misses device {} ({}, at {:.3f} s) by {:.3f} us",
                              name(answer.status), in_micros(interval.width()) / 2, other->device,
                              name(other->answer.status), index_.seconds(other->true_ns), in_micros(gap)),
                  gap});
    };
    if (answer.interval) fit(eras_[answer.era], *answer.interval, kOverlap, kTimeLine);
    if (answer.group_interval)
      fit(groups_[{answer.era, answer.group}], *answer.group_interval, kGroupOverlap, kGroupTimeLine);
    if (const Nanos by = answer.true_interval ? miss(*answer.true_interval, seen.true_ns) : 0; by > 0) {
      found_.add(stale.value_or(kTrueBounds),
                 {seen.true_ns, seen.device,
                  fmt::format("bounds on true time of +-{:.1f} us miss it by {:.3f} us",
                              half_width_us(answer.true_interval), in_micros(by)),
                  by});
    }
  }

  const Index& index_;
  Violations& found_;
  std::map<EraId, TimeLine> eras_;
  std::map<std::pair<EraId, GroupId>, TimeLine> groups_;
};

/// A device of each era that says `anchored` in one round.
using Witnesses = std::map<EraId, const Observation*>;

void require_true_time(const Observation& seen, const Witnesses& anchored, const Breach& breach,
                       Violations& found) {
  const auto witness = anchored.find(seen.answer.era);
  if (seen.faulty || !seen.answer.interval || (witness == anchored.end() && !seen.answer.anchored)) return;
  const Nanos by = miss(*seen.answer.interval, seen.true_ns);
  if (by <= 0) return;
  found.add(breach, {seen.true_ns, seen.device,
                     fmt::format("{}, misses true time by {:.3f} us while device {} says anchored",
                                 name(seen.answer.status), in_micros(by),
                                 seen.answer.anchored ? seen.device : witness->second->device),
                     by});
}

/// A heal can come at any instant, so an anchored device binds its whole era, not only its own part.
void check_anchored(const Index& index, Violations& found) {
  std::map<Nanos, Witnesses> rounds;
  for (const Round& round : index.rounds()) {
    Witnesses& witnesses = rounds[round.true_ns];
    for (const Observation* seen : round.sound) {
      if (seen->answer.anchored) witnesses.try_emplace(seen->answer.era, seen);
    }
    for (const Observation* seen : round.sound) require_true_time(*seen, witnesses, kAnchored, found);
  }
  const Witnesses none;
  const auto around = [&](const Observation& seen) -> const Witnesses& {
    const auto after = rounds.lower_bound(seen.true_ns);
    if (after != rounds.end() && after->first == seen.true_ns) return after->second;
    if (after == rounds.begin() || after == rounds.end() || !after->second.contains(seen.answer.era))
      return none;
    return after->first - std::prev(after)->first <= kAnchoredGap ? std::prev(after)->second : none;
  };
  for (const StampRow& stamp : index.outcome().stamps) {
    if (stamp.issued_ns) require_true_time(stamp.seen, around(stamp.seen), kAnchored, found);
  }
  for (const AnswerRow& row : index.outcome().outlooks)
    require_true_time(row.seen, around(row.seen), kOutlook, found);
}

}  // namespace

void check_intervals(const Index& index, Violations& found) {
  Observations outlooks;
  for (const AnswerRow& row : index.outcome().outlooks) outlooks.push_back(&row.seen);
  std::ranges::stable_sort(outlooks, {}, &Observation::true_ns);
  auto outlook = outlooks.begin();
  TimeLines lines(index, found);
  for (const Observation* seen : index.history()) {
    for (; outlook != outlooks.end() && (*outlook)->true_ns < seen->true_ns; ++outlook)
      lines.check_outlook(**outlook);
    lines.check(*seen);
  }
  for (; outlook != outlooks.end(); ++outlook) lines.check_outlook(**outlook);
  check_anchored(index, found);
}

void check_forecasts(const Index& index, Violations& found) {
  for (const BrokenForecast& broken : index.outcome().broken_forecasts) {
    const std::string stated =
        broken.half_width_ns ? fmt::format("+-{:.1f} us", in_micros(*broken.half_width_ns)) : "none";
    found.add(kForecast, {broken.true_ns, broken.device,
                          fmt::format("{:.1f} s earlier it forecast {} of +-{:.1f} us, and now states {}",
                                      in_seconds(broken.true_ns - broken.made_ns),
                                      broken.of_group ? "a group interval" : "an interval",
                                      in_micros(broken.forecast_ns), stated)});
  }
}

}  // namespace meshtime::check
