#include "lab/check/flags.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// A ramp must be provable by half-way through the 60 s, which leaves the other half to notice it.
constexpr double kRampSeconds = 30;
/// A shift of more than this many half-widths cannot overlap a neighbour's interval of about the same size.
constexpr double kProvableHalfWidths = 3;

/// How far the fault moves what its device states, in microseconds; zero for one that is only tolerated.
double shift_us(const Outcome& outcome, const FaultRow& fault) {
  if (fault.kind == "garbage") return kInfinity;
  for (const Event& event : outcome.events) {
    if (!caused(event, fault)) continue;
    if (fault.kind == "clock_fault") {
      // Between two sound crystals the rate may change by a shock and some wander of each.
      const double rated_ppm = 2 * (value_of(event, "rated_shock_ppm") +
                                    value_of(event, "rated_wander_ppb_s") * kRampSeconds / 1000);
      return std::max(std::abs(value_of(event, "step_us")),
                      (std::abs(value_of(event, "rate_ppm")) - rated_ppm) * kRampSeconds);
    }
    for (const char* shifted : {"offset", "two_faced", "tight", "usurp", "anchor_lie"}) {
      if (fault.kind != shifted) continue;
      return std::abs(value_of(event, "offset_us") + value_of(event, "ramp_ppm") * kRampSeconds);
    }
  }
  return 0;
}

bool silenced(const Outcome& outcome, const FaultRow& fault, Nanos from) {
  return std::ranges::any_of(outcome.events, [&](const Event& event) {
    const bool silences = takes_away(event) || event.action == "pause" ||
                          (event.action == "jam" && drowns(event)) ||
                          (event.action == "anchor_down" && fault.kind == "anchor_lie");
    return silences && lasts_into(event, from + kSecond, from + kGrace - 1) && chose(event, fault.device);
  });
}

/// How far a clock could move unseen behind the delay that `link` events add to its own device's frames.
double hidden_us(const Outcome& outcome, const FaultRow& fault, Nanos from) {
  double hidden = 0;
  for (const Event& event : outcome.events) {
    const bool throughout = event.from_ns <= from && (!event.to_ns || *event.to_ns >= from + kGrace / 2);
    if (event.action == "link" && throughout && chose(event, fault.device))
      hidden += value_of(event, "extra_delay_us");
  }
  return hidden;
}

/// Whether the device runs in the round, in one part with three sound devices that have a group.
bool witnessed(const Round& round, Device device) {
  const auto own = std::ranges::find(round.faulty, device, &Observation::device);
  if (own == round.faulty.end()) return false;
  int witnesses = 0;
  return std::ranges::any_of(round.sound, [&](const Observation* seen) {
    return seen->component == (*own)->component && seen->answer.group_interval && ++witnesses == 3;
  });
}

/// When the fault first moves its device's statements further than its group interval can hide. A lie that
/// starts before there is such an interval waits for one. A crystal that broke so early was never seen whole.
std::optional<Nanos> provable_from(const Index& index, const FaultRow& fault) {
  const auto shows = [&](const Observation& seen, Nanos from) {
    return shift_us(index.outcome(), fault) >
           kProvableHalfWidths * half_width_us(seen.answer.group_interval) +
               hidden_us(index.outcome(), fault, from);
  };
  const auto before = index.track(fault.device, index.setup().start_ns, fault.from_ns);
  if (!before.empty() && before.back()->faulty) return std::nullopt;
  if (!before.empty() && shows(*before.back(), fault.from_ns)) return fault.from_ns;
  const bool had_group = !before.empty() && before.back()->answer.group_interval;
  if (had_group || fault.kind == "clock_fault") return std::nullopt;
  for (const Observation* seen : index.track(fault.device, fault.from_ns, index.end_ns())) {
    if (shows(*seen, seen->true_ns)) return seen->true_ns;
  }
  return std::nullopt;
}

bool flag_is_owed(const Index& index, const FaultRow& fault, Nanos from) {
  const Setup& setup = index.setup();
  if (setup.tolerated_faults == 0) return false;
  if (std::min(fault.to_ns.value_or(index.end_ns()), index.end_ns()) < from + kGrace) return false;
  if (fault.kind == "anchor_lie" && std::ranges::count(setup.sites, true, &Site::anchor) < 3) return false;
  const std::span<const Round> rounds = index.rounds(from, from + kGrace);
  return !silenced(index.outcome(), fault, from) && !rounds.empty() &&
         witnessed(rounds.front(), fault.device) && witnessed(rounds.back(), fault.device);
}

}  // namespace

std::vector<FaultResponse> responses_to_faults(const Index& index) {
  std::vector<std::vector<Nanos>> accused_at(index.setup().sites.size());
  for (const FlagRow& flag : index.outcome().flags) {
    if (!index.exempt(flag.accuser, flag.true_ns, flag.true_ns))
      accused_at[flag.accused].push_back(flag.true_ns);
  }
  for (std::vector<Nanos>& times : accused_at) std::sort(times.begin(), times.end());

  std::vector<FaultResponse> responses;
  for (const FaultRow& fault : index.outcome().faults) {
    const std::optional<Nanos> provable = provable_from(index, fault);
    FaultResponse response{&fault, provable && flag_is_owed(index, fault, *provable)};
    const std::vector<Nanos>& times = accused_at[fault.device];
    const auto first = std::lower_bound(times.begin(), times.end(), fault.from_ns);
    if (first != times.end() && (!fault.to_ns || *first <= *fault.to_ns + kGrace)) {
      response.delay = std::max<Nanos>(*first - (response.owed ? provable.value_or(0) : fault.from_ns), 0);
    }
    responses.push_back(response);
  }
  return responses;
}

void check_flags(const Index& index, Violations& found) {
  for (const FlagRow& flag : index.outcome().flags) {
    if (index.exempt(flag.accuser, flag.true_ns, flag.true_ns)) continue;
    if (index.exempt(flag.accused, flag.true_ns, flag.true_ns)) continue;
    found.add(kFalseFlag,
              {flag.true_ns, flag.accuser, fmt::format("accused device {}: {}", flag.accused, flag.reason)});
  }
  for (const auto& [fault, owed, delay] : responses_to_faults(index)) {
    if (!owed || (delay && *delay <= kGrace)) continue;
    found.add(kUnflagged,
              {fault->from_ns, fault->device,
               delay ? fmt::format("{}: flagged only after {:.1f} s", fault->kind, in_seconds(*delay))
                     : fmt::format("{}: never flagged", fault->kind)});
  }
}

StandingFlags::StandingFlags(const Outcome& outcome) {
  for (const ClearedRow& row : outcome.cleared)
    changes_.push_back({row.true_ns, {row.accuser, row.accused}, false});
  for (const FlagRow& row : outcome.flags)
    changes_.push_back({row.true_ns, {row.accuser, row.accused}, true});
  std::stable_sort(changes_.begin(), changes_.end(),
                   [](const Change& a, const Change& b) { return a.true_ns < b.true_ns; });
}

const std::map<Device, std::size_t>& StandingFlags::at(Nanos true_ns) {
  for (; next_ < changes_.size() && changes_[next_].true_ns <= true_ns; ++next_) {
    const Change& change = changes_[next_];
    if (std::exchange(raised_[change.accuser_and_accused], change.raised) == change.raised) continue;
    const Device accused = change.accuser_and_accused.second;
    if (change.raised) {
      ++accused_[accused];
    } else if (--accused_[accused] == 0) {
      accused_.erase(accused);
    }
  }
  return accused_;
}

}  // namespace meshtime::check
