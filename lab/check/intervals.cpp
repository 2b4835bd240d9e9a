#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "lab/check/promises.h"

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

void fit(const Index& index, TimeLine& line, const Observation& seen, const Interval<MeshTime>& interval,
         const std::pair<Breach, Breach>& breaches, Violations& found) {
  const auto [other, gap] = line.fit(seen, interval);
  if (other == nullptr) return;
  found.add(other->true_ns == seen.true_ns ? breaches.first : breaches.second,
            {seen.true_ns, seen.device,
             fmt::format("{}, +-{:.1f} us, misses device {} ({}, at {:.3f} s) by {:.3f} us",
                         name(seen.answer.status), in_micros(interval.width()) / 2, other->device,
                         name(other->answer.status), index.seconds(other->true_ns), in_micros(gap))});
}

void require_true_time(const Observation& seen, const Observation& anchored, Violations& found) {
  if (!seen.answer.interval) return;
  const Nanos by = miss(*seen.answer.interval, seen.true_ns);
  if (by <= 0) return;
  found.add(kAnchored, {seen.true_ns, seen.device,
                        fmt::format("{}, misses true time by {:.3f} us while device {} says anchored",
                                    name(seen.answer.status), in_micros(by), anchored.device)});
}

/// A heal can come at any instant, so an anchored device binds the whole mine, not only its own part.
void check_anchored(const Index& index, Violations& found) {
  std::map<Nanos, const Observation*> witnesses;
  for (const Round& round : index.rounds()) {
    const auto anchored = std::find_if(round.sound.begin(), round.sound.end(),
                                       [](const Observation* seen) { return seen->answer.anchored; });
    witnesses[round.true_ns] = anchored == round.sound.end() ? nullptr : *anchored;
    if (anchored == round.sound.end()) continue;
    for (const Observation* seen : round.sound) require_true_time(*seen, **anchored, found);
  }
  for (const StampRow& stamp : index.outcome().stamps) {
    if (stamp.seen.faulty || !stamp.issued_ns) continue;
    const auto after = witnesses.lower_bound(stamp.seen.true_ns);
    if (stamp.seen.answer.anchored) {
      require_true_time(stamp.seen, stamp.seen, found);
    } else if (after != witnesses.begin() && after != witnesses.end() && after->second != nullptr) {
      const auto before = std::prev(after);
      if (before->second != nullptr && after->first - before->first <= kAnchoredGap) {
        require_true_time(stamp.seen, *before->second, found);
      }
    }
  }
}

}  // namespace

void check_intervals(const Index& index, Violations& found) {
  TimeLine mine;
  std::unordered_map<GroupId, TimeLine> groups;
  for (const Observation* seen : index.history()) {
    if (seen->faulty) continue;
    const Answer& answer = seen->answer;
    if (const char* what = flaw(answer)) {
      found.add(kMalformed, {seen->true_ns, seen->device, what});
      continue;
    }
    if (answer.interval) fit(index, mine, *seen, *answer.interval, {kOverlap, kTimeLine}, found);
    if (answer.group_interval) {
      fit(index, groups[answer.group], *seen, *answer.group_interval, {kGroupOverlap, kGroupTimeLine}, found);
    }
    if (const Nanos by = answer.true_interval ? miss(*answer.true_interval, seen->true_ns) : 0; by > 0) {
      found.add(kTrueBounds, {seen->true_ns, seen->device,
                              fmt::format("+-{:.1f} us, missed by {:.3f} us",
                                          half_width_us(answer.true_interval), in_micros(by))});
    }
  }
  check_anchored(index, found);
}

}  // namespace meshtime::check
