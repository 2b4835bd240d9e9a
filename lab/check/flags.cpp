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

bool silenced(const Outcome& outcome, const FaultRow& fault) {
  return std::any_of(outcome.events.begin(), outcome.events.end(), [&](const Event& event) {
    const bool silences = event.action == "kill" || event.action == "pause" ||
                          (event.action == "anchor_down" && fault.kind == "anchor_lie");
    return silences && event.from_ns < fault.from_ns + kGrace &&
           (!event.to_ns || *event.to_ns > fault.from_ns + kSecond) && chose(event, fault.device);
  });
}

/// How far a clock could move unseen behind the delay that `link` events add in the fault's first 60 s. The
/// checker does not know who is whose neighbour, so it counts only what is added to the faulty device's own
/// frames.
double hidden_us(const Outcome& outcome, const FaultRow& fault) {
  double hidden = 0;
  for (const Event& event : outcome.events) {
    const bool throughout =
        event.from_ns <= fault.from_ns && (!event.to_ns || *event.to_ns >= fault.from_ns + kGrace / 2);
    if (event.action == "link" && throughout && chose(event, fault.device))
      hidden += value_of(event, "extra_delay_us");
  }
  return hidden;
}

/// Whether the device ran beside at least three sound ones in a round of the fault's first 60 s, and the
/// last.
bool witnessed(const Index& index, const FaultRow& fault) {
  const std::span<const Round> rounds = index.rounds(fault.from_ns, fault.from_ns + kGrace);
  const auto heard_in = [&](const Round& round) {
    const auto own = std::find_if(round.faulty.begin(), round.faulty.end(),
                                  [&](const Observation* seen) { return seen->device == fault.device; });
    if (own == round.faulty.end()) return false;
    int witnesses = 0;
    return std::any_of(round.sound.begin(), round.sound.end(), [&](const Observation* seen) {
      return seen->component == (*own)->component && seen->answer.group_interval && ++witnesses == 3;
    });
  };
  return !rounds.empty() && heard_in(rounds.front()) && heard_in(rounds.back());
}

bool flag_is_owed(const Index& index, const FaultRow& fault) {
  const Setup& setup = index.setup();
  if (setup.tolerated_faults == 0) return false;
  if (std::min(fault.to_ns.value_or(index.end_ns()), index.end_ns()) < fault.from_ns + kGrace) return false;
  const auto feeds =
      std::count_if(setup.sites.begin(), setup.sites.end(), [](const Site& s) { return s.anchor; });
  if (fault.kind == "anchor_lie" && feeds < 3) return false;
  const auto before = index.track(fault.device, setup.start_ns, fault.from_ns);
  if (before.empty() || before.back()->faulty) return false;
  const double half_width = half_width_us(before.back()->answer.group_interval);
  return shift_us(index.outcome(), fault) >
             kProvableHalfWidths * half_width + hidden_us(index.outcome(), fault) &&
         !silenced(index.outcome(), fault) && witnessed(index, fault);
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
    FaultResponse response{&fault, flag_is_owed(index, fault)};
    const std::vector<Nanos>& times = accused_at[fault.device];
    const auto first = std::lower_bound(times.begin(), times.end(), fault.from_ns);
    if (first != times.end() && (!fault.to_ns || *first <= *fault.to_ns + kGrace)) {
      response.delay = *first - fault.from_ns;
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
