// Promises 6 and 7: neither a faulty device nor a lost one stops the service of the others for long.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "lab/check/parts.h"
#include "lab/check/promises.h"
#include "lab/check/timeline.h"

namespace meshtime::check {
namespace {

/// Beside a liar the second-best path is the third-best, so some widening is the radio's doing.
constexpr double kUsualWidths = 3;

/// Whether something other than a tolerated fault may be widening bounds at that time.
bool excused(const Index& index, Nanos at) {
  return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
    const bool once = event.action == "new_era" || (takes_away(event) && !event.to_ns);
    if (once) return event.from_ns <= at && at < event.from_ns + kMending;
    return disturbs(event) && lasts_into(event, at - kMending, at);
  });
}

/// The width that counts as served from this round on. A round with a liar in it must not set the standard,
/// so with no calm minute before it the links' own limit does.
double served_us(const Index& index, Nanos from) {
  std::vector<double> usual;
  for (const Round& round : index.rounds(from - 60 * kSecond, from + 1)) {
    const double width_us = moment_of(round).half_width_p99_us;
    if (round.faulty.empty() && std::isfinite(width_us) && !excused(index, round.true_ns))
      usual.push_back(width_us);
  }
  if (!usual.empty()) return std::max(in_micros(kTight), kUsualWidths * percentile(usual, 0.5));
  Nanos limit = 0;
  for (const Site& site : index.setup().sites) limit = std::max(limit, site.limit_ns.value_or(0));
  return kUsualWidths * in_micros(kTight + limit);
}

/// Adds up, over a stretch of rounds, how long each device went without the service that it was owed.
class Shortfall {
 public:
  Shortfall(const Index& index, const Round& before)
      : index_(index),
        from_(before.true_ns),
        to_(from_),
        tight_us_(served_us(index, from_)),
        after_blackout_(wide_since_a_blackout(index, from_)),
        time_lost_(time_was_lost(index)),
        unserved_(index.setup().sites.size()) {}

  /// While the mine slews to an anchor that has come back, or closes the margin that a blackout left, only
  /// the group interval can be tight. If the blackout took all that knew the time, that is all there is.
  [[nodiscard]] bool served(const Answer& answer) const {
    if (after_blackout_ && time_lost_ && answer.era.number == 0)
      return half_width_us(answer.group_interval) <= tight_us_;
    const bool slews = !answer.anchored && (after_blackout_ || (answer.true_interval && anchor_returned_));
    return answer.status == Status::synchronized &&
           half_width_us(slews ? answer.group_interval : answer.interval) <= tight_us_;
  }

  /// Service is owed to those of the round's sound devices that are well linked among themselves.
  void add(const Round& round) {
    anchor_returned_ = std::ranges::any_of(index_.outcome().events, [&](const Event& event) {
      return event.action == "anchor_down" && event.to_ns && *event.to_ns <= round.true_ns;
    });
    after_blackout_ = after_blackout_ && moment_of(round).tight < 0.99;
    std::vector<std::pair<Device, std::uint32_t>> shape;
    for (const Observation* seen : round.sound) shape.emplace_back(seen->device, seen->component);
    if (shape != shape_) owed_ = well_linked(index_, round);
    shape_ = std::move(shape);
    for (const Observation* seen : round.sound) {
      if (owed_[seen->device] && !served(seen->answer)) unserved_[seen->device] += round.true_ns - to_;
    }
    to_ = round.true_ns;
  }
  [[nodiscard]] bool owed(Device device) const { return owed_[device]; }

  /// Each of the onsets, and each onset of a fault, allows one hand-over from then on.
  void judge(const Breach& breach, std::set<Nanos> onsets, Violations& found) const {
    for (const FaultRow& fault : index_.outcome().faults) {
      if (fault.from_ns <= to_ && fault.to_ns.value_or(to_) + kGrace >= from_)
        onsets.insert(std::max(fault.from_ns, from_));
    }
    Nanos allowed = (to_ - from_) / 100;
    for (auto onset = onsets.begin(); onset != onsets.end(); ++onset)
      allowed +=
          std::next(onset) == onsets.end() ? kHandOver : std::min(kHandOver, *std::next(onset) - *onset);
    for (Device device = 0; device < unserved_.size(); ++device) {
      if (unserved_[device] <= allowed) continue;
      found.add(breach, {to_, device,
                         fmt::format("not synchronized within {:.0f} us for {:.0f} s of the last {:.0f}",
                                     tight_us_, in_seconds(unserved_[device]), in_seconds(to_ - from_))});
    }
  }

 private:
  const Index& index_;
  Nanos from_;
  Nanos to_;
  double tight_us_;
  bool after_blackout_;
  bool time_lost_;
  bool anchor_returned_ = false;
  std::vector<std::pair<Device, std::uint32_t>> shape_;
  std::vector<bool> owed_;
  std::vector<Nanos> unserved_;
};

/// Whether anything but the loss of devices may be widening the bounds of those that stayed.
bool excused_beside_losses(const Index& index, Nanos at) {
  return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
    if (event.action == "new_era") return event.from_ns <= at && at < event.from_ns + kMending;
    return disturbs(event) && !is_loss(event) && lasts_into(event, at - kMending, at);
  });
}

/// Follows the devices that were served in the round before a loss, for as long as they keep running, well
/// linked to a quorum of their own kind. Returns when it stopped.
Nanos follow_loss(const Index& index, const Round& before, Violations& found) {
  Shortfall shortfall(index, before);
  std::map<Device, BootId> stayed;
  for (const Observation* seen : before.sound) {
    if (shortfall.served(seen->answer)) stayed[seen->device] = seen->answer.boot;
  }
  std::set<Nanos> onsets;
  Nanos until = before.true_ns;
  for (const Event& event : index.outcome().events) {
    if (!is_loss(event) || event.from_ns < before.true_ns) continue;
    if (!onsets.empty() && event.from_ns > until) break;
    onsets.insert(event.from_ns);
    until = event.from_ns + kHandOver + kMending;
  }
  for (const Round& round : index.rounds(before.true_ns + 1, until)) {
    Round of_those{round.number, round.true_ns};
    for (const Observation* seen : round.sound) {
      const auto boot = stayed.find(seen->device);
      if (boot != stayed.end() && boot->second == seen->answer.boot) of_those.sound.push_back(seen);
    }
    if (of_those.sound.empty() || excused_beside_losses(index, round.true_ns)) {
      until = round.true_ns;
      break;
    }
    shortfall.add(of_those);
    stayed.clear();
    for (const Observation* seen : of_those.sound) {
      if (shortfall.owed(seen->device)) stayed[seen->device] = seen->answer.boot;
    }
  }
  onsets.erase(onsets.upper_bound(until), onsets.end());
  shortfall.judge(kSlowHandOver, std::move(onsets), found);
  return until;
}

}  // namespace

void check_service(const Index& index, Violations& found) {
  if (index.setup().tolerated_faults == 0 || index.outcome().faults.empty()) return;
  std::optional<Shortfall> siege;
  const Round* last = nullptr;
  bool started = false;
  for (const Round& round : index.rounds()) {
    const bool besieged = started && !round.faulty.empty() && !excused(index, round.true_ns);
    if (besieged && !siege) siege.emplace(index, *last);
    if (siege && besieged) siege->add(round);
    if (siege && (!besieged || &round == &index.rounds().back())) {
      siege->judge(kNoService, {}, found);
      siege.reset();
    }
    started = started || round.true_ns >= index.setup().start_ns + kMending || moment_of(round).tight >= 0.99;
    last = &round;
  }
}

void check_losses(const Index& index, Violations& found) {
  Nanos followed_until = 0;
  for (const Event& event : index.outcome().events) {
    const auto before = index.rounds(index.setup().start_ns, event.from_ns);
    if (is_loss(event) && event.from_ns > followed_until && !before.empty())
      followed_until = follow_loss(index, before.back(), found);
  }
}

}  // namespace meshtime::check
