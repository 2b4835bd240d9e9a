#include "lab/describe/journeys.h"

#include <algorithm>
#include <set>

#include "lab/check/index.h"
#include "lab/describe/fall_gauge.h"

namespace meshtime::lab {
namespace {

using Kind = Custody::Kind;
using Step = Journeys::Step;

/// Instants are absolute.
struct Journey {
  std::optional<Nanos> archived_ns;
  std::optional<Nanos> witnessed_ns;
  std::optional<Nanos> clear_ns;
};

/// Plays one entry's steps through, with the disks that the run's events destroyed.
class Follower {
 public:
  Follower(const Mine& mine, Nanos end, std::span<const check::Event> events)
      : gauge_(mine), end_(end), disk_losses_(mine.scenario().devices()) {
    for (const check::Event& event : events) {
      if (!check::loses_disks(event)) continue;
      for (const DeviceNumber device : event.devices) disk_losses_[device].push_back(&event);
    }
  }

  Journey follow(const std::vector<Step>& seen) {
    const std::vector<Step> steps = with_lost_disks(seen);
    Journey journey;
    std::vector<DeviceNumber> holders;
    std::set<std::uint32_t> witnesses;
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const auto [at, kind, who] = steps[i];
      const Nanos at_ns = (kStart + at).ns;
      if (kind == Kind::saved || kind == Kind::erased) std::erase(holders, who);
      if (kind == Kind::saved) holders.push_back(who);
      if (kind == Kind::dated) witnesses.insert(who);
      if (kind == Kind::archived && !journey.archived_ns) journey.archived_ns = at_ns;
      if (journey.archived_ns && witnesses.size() >= 2 && !journey.witnessed_ns) journey.witnessed_ns = at_ns;
      if (!journey.clear_ns) journey.clear_ns = journey.archived_ns;
      if (journey.clear_ns) continue;
      const Nanos next = i + 1 < steps.size() ? std::min(steps[i + 1].at, end_) : end_;
      if (const auto spread = gauge_.first_beyond(holders, at, next))
        journey.clear_ns = (kStart + *spread).ns;
    }
    return journey;
  }

 private:
  /// In order of time.
  [[nodiscard]] std::vector<Step> with_lost_disks(const std::vector<Step>& seen) const {
    std::vector<Step> steps = seen;
    for (const Step& step : seen) {
      if (step.kind != Kind::saved) continue;
      for (const check::Event* event : disk_losses_[step.who]) {
        const Nanos lost = event->from_ns - kStart.ns;
        const bool spared = event->to_ns && event->detail == "old" &&
                            check::in_seconds(lost - step.at) >= check::value_of(*event, "disk_age_s");
        if (lost >= step.at && !spared) steps.push_back({lost, Kind::erased, step.who});
      }
    }
    std::ranges::stable_sort(steps, {}, &Step::at);
    return steps;
  }

  FallGauge gauge_;
  Nanos end_;
  std::vector<std::vector<const check::Event*>> disk_losses_;
};

}  // namespace

void Journeys::add(const Custody& change) {
  steps_[{change.log, change.seq}].push_back(
      {change.at, change.kind, change.kind == Kind::dated ? change.witness : change.device});
}

void Journeys::describe(const Mine& mine, Nanos end, check::Outcome& outcome) const {
  std::map<std::pair<LogId, Seq>, std::vector<check::StampRow*>> entries;
  for (check::StampRow& stamp : outcome.stamps) {
    if (const std::optional<StampId> id = parse_stamp_id(stamp.id))
      entries[{id->log, id->seq}].push_back(&stamp);
  }
  Follower follower(mine, end, outcome.events);
  for (const auto& [entry, stamps] : entries) {
    const auto steps = steps_.find(entry);
    if (steps == steps_.end()) continue;
    const Journey journey = follower.follow(steps->second);
    for (check::StampRow* stamp : stamps) {
      stamp->archived_ns = journey.archived_ns;
      stamp->witnessed_ns = journey.witnessed_ns;
      stamp->clear_ns = journey.clear_ns;
    }
  }
}

}  // namespace meshtime::lab
