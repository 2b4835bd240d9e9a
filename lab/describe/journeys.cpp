#include "lab/describe/journeys.h"

#include <algorithm>
#include <set>

#include "lab/check/index.h"
#include "lab/describe/fall_gauge.h"
#include "lab/describe/ways_out.h"
#include "lab/world/cast.h"

namespace meshtime::lab {
namespace {

using Kind = Custody::Kind;
using Step = Journeys::Step;

/// Instants are absolute.
struct Journey {
  std::optional<Nanos> archived_ns;
  std::optional<Nanos> witnessed_ns;
  std::optional<Nanos> clear_ns;
  std::optional<Nanos> left_issuer_ns;  ///< When its issuer first had it no more.
  std::optional<Nanos> gone_ns;         ///< Since when no disk has had it.
};

/// A device asks nobody for a report, so it may count a lost copy for this long. A vehicle hears of a loss
/// from its holders, or by their silence.
constexpr Nanos kLossIsKnownIn = 200 * kSecond;
constexpr Nanos kLossReachesAVehicleIn = 600 * kSecond + kLossIsKnownIn;

/// Where an entry was during a span.
struct Whereabouts {
  std::uint32_t most_disks = 0;
  bool was_ever_clear = false;
  bool was_always_at_its_issuer = true;
  /// In two archives, or on fixed disks a fall apart: what a device can know to be clear.
  bool was_always_safe = true;
};

/// Plays one entry's steps through, with the disks that the run's events destroyed.
class Follower {
 public:
  Follower(const Mine& mine, Nanos end, std::span<const check::Event> events)
      : scenario_(mine.scenario()), gauge_(mine), end_(end), disk_losses_(mine.scenario().devices()) {
    for (const check::Event& event : events) {
      if (!check::loses_disks(event)) continue;
      for (const DeviceNumber device : event.devices) disk_losses_[device].push_back(&event);
    }
  }

  Journey follow(const std::vector<Step>& seen, DeviceNumber issuer) {
    const std::vector<Step> steps = with_lost_disks(seen);
    Journey journey;
    std::vector<DeviceNumber> holders;
    std::set<std::uint32_t> witnesses;
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const auto [at, kind, who] = steps[i];
      const Nanos at_ns = (kStart + at).ns;
      if (kind == Kind::saved || kind == Kind::erased) std::erase(holders, who);
      if (kind == Kind::saved) holders.push_back(who);
      if (kind == Kind::erased && who == issuer && !journey.left_issuer_ns) journey.left_issuer_ns = at_ns;
      journey.gone_ns = holders.empty() ? std::optional(journey.gone_ns.value_or(at_ns)) : std::nullopt;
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

  Whereabouts during(const std::vector<Step>& seen, DeviceNumber issuer, Nanos from, Nanos to) {
    Whereabouts found;
    std::vector<DeviceNumber> holders;
    std::set<std::uint32_t> archives;
    const auto look = [&](Nanos at, Nanos until) {
      found.most_disks = std::max(found.most_disks, static_cast<std::uint32_t>(holders.size()));
      found.was_ever_clear =
          found.was_ever_clear || !archives.empty() || gauge_.first_beyond(holders, at, until + 1);
      found.was_always_at_its_issuer =
          found.was_always_at_its_issuer && std::ranges::count(holders, issuer) > 0;
      std::vector<DeviceNumber> fixed = holders;
      std::erase_if(fixed, [&](DeviceNumber one) { return scenario_.is_vehicle(one); });
      found.was_always_safe = found.was_always_safe && (archives.size() > 1 || gauge_.beyond(fixed, at));
    };
    for (const auto [at, kind, who] : with_lost_disks(seen)) {
      if (at > to) break;
      if (at > from) look(std::exchange(from, at), at);
      if (kind == Kind::saved || kind == Kind::erased) std::erase(holders, who);
      if (kind == Kind::saved) holders.push_back(who);
      if (kind == Kind::archived) archives.insert(who);
    }
    look(from, to);
    return found;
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

  const Scenario& scenario_;
  FallGauge gauge_;
  Nanos end_;
  std::vector<std::vector<const check::Event*>> disk_losses_;
};

std::vector<DeviceNumber> devices_that(Kind kind, const std::vector<Step>& steps, Nanos until = kForever) {
  std::set<DeviceNumber> devices;
  for (const Step& step : steps) {
    if (step.kind == kind && step.at <= until) devices.insert(step.who);
  }
  return {devices.begin(), devices.end()};
}

/// The fixed devices that were switched on, and in range of the device, all through [from, to].
std::vector<DeviceNumber> in_range_throughout(const Mine& mine, DeviceNumber device, Nanos from, Nanos to) {
  std::vector<DeviceNumber> stayed;
  for (const Link& link : mine.links_from(device, to, {})) {
    if (switch_on_time(mine.scenario(), link.to) <= from) stayed.push_back(link.to);
  }
  for (Nanos at = std::max<Nanos>(from, 0); at < to; at = mine.next_cut_change(at)) {
    const std::vector<Link> links = mine.links_from(device, at, {});
    std::erase_if(stayed,
                  [&](DeviceNumber other) { return std::ranges::count(links, other, &Link::to) == 0; });
  }
  return stayed;
}

}  // namespace

void Journeys::add(const Custody& change) {
  steps_[{change.log, change.seq}].push_back(
      {change.at, change.kind, change.kind == Kind::dated ? change.witness : change.device});
}

void Journeys::add_report(DeviceNumber device, Nanos at, Nanos exposed_for) {
  reports_[device][(kStart + at).ns] = exposed_for;
}

const std::vector<Step>& Journeys::steps_of(const std::string& stamp_id) const {
  static const std::vector<Step> kNone;
  const std::optional<StampId> id = parse_stamp_id(stamp_id);
  const auto steps = id ? steps_.find({id->log, id->seq}) : steps_.end();
  return steps == steps_.end() ? kNone : steps->second;
}

void Journeys::describe(const Mine& mine, check::Outcome& outcome) const {
  const Nanos end_ns = kStart.ns + outcome.setup.duration_ns;
  Follower follower(mine, outcome.setup.duration_ns, outcome.events);
  WaysOut ways(mine, outcome);
  const bool can_get_clear = ways.exist();
  std::map<const std::vector<Step>*, Journey> followed;
  std::map<std::pair<Nanos, DeviceNumber>, check::Exposure> exposures;
  for (check::StampRow& stamp : outcome.stamps) {
    if (!stamp.issued_ns) continue;
    const Nanos issued_ns = *stamp.issued_ns;
    const DeviceNumber issuer = stamp.seen.device;
    const std::vector<Step>& steps = steps_of(stamp.id);
    const auto [known, fresh] = followed.try_emplace(&steps);
    if (fresh) known->second = follower.follow(steps, issuer);
    const Journey& journey = known->second;
    stamp.archived_ns = journey.archived_ns;
    stamp.witnessed_ns = journey.witnessed_ns;
    stamp.clear_ns = journey.clear_ns;
    // A process can be killed between a write and its news.
    if (outcome.setup.mode == "sim")
      stamp.disks = devices_that(Kind::saved, steps, issued_ns - kStart.ns).size();
    const Nanos clear_ns = journey.clear_ns.value_or(end_ns);
    if (clear_ns - issued_ns > check::kClearAfter) {
      const std::optional<Nanos> way = ways.first(issuer, issued_ns - kStart.ns);
      if (way && (kStart + *way).ns < journey.gone_ns.value_or(kForever))
        stamp.way_out_ns = (kStart + *way).ns;
    }

    const auto reports = reports_.find(issuer);
    if (!can_get_clear || reports == reports_.end()) continue;
    const Nanos until_ns = std::min({clear_ns, journey.left_issuer_ns.value_or(end_ns), end_ns});
    for (auto said = reports->second.upper_bound(issued_ns);
         said != reports->second.end() && said->first < until_ns; ++said) {
      check::Exposure& exposure = exposures[{said->first, issuer}];
      exposure = {said->first, issuer, std::max(exposure.oldest_ns, said->first - issued_ns), said->second};
    }
  }
  for (const auto& [when, exposure] : exposures) outcome.exposures.push_back(exposure);
  if (mine.scenario().audit_every > 0) audit(mine, outcome);
}

void Journeys::audit(const Mine& mine, check::Outcome& outcome) const {
  Follower follower(mine, outcome.setup.duration_ns, outcome.events);
  for (const auto& [device, asked, answered, id, copies, clear] : told_) {
    const Whereabouts truth = follower.during(steps_of(id), device, asked, answered);
    outcome.claims.push_back({(kStart + answered).ns, device, id, static_cast<std::uint32_t>(copies), clear,
                              truth.most_disks, truth.was_ever_clear});
  }
  const auto before = [&](const check::StampRow& stamp, Nanos true_ns, Nanos span) {
    const Nanos at = true_ns - kStart.ns;
    return follower.during(steps_of(stamp.id), stamp.seen.device, at - span, at);
  };
  std::map<Nanos, bool> has_a_cause;
  for (const auto& [device, reports] : reports_) {
    const Nanos grace = mine.scenario().is_vehicle(device) ? kLossReachesAVehicleIn : kLossIsKnownIn;
    for (const auto& [true_ns, said_ns] : reports) {
      const auto is_in_danger = [&, at = true_ns](const check::StampRow& stamp) {
        return stamp.issued_ns && *stamp.issued_ns < at - check::kClearAfter &&
               !before(stamp, at, check::kClearAfter).was_always_safe;
      };
      const auto has_relapsed = [&, at = true_ns, issuer = device](const check::StampRow& stamp) {
        if (stamp.seen.device != issuer || !stamp.clear_ns || *stamp.clear_ns > at - grace) return false;
        const Whereabouts truth = before(stamp, at, grace);
        return !truth.was_ever_clear && truth.was_always_at_its_issuer;
      };
      if (said_ns > 2 * check::kClearAfter) {
        const auto [cause, is_new] = has_a_cause.try_emplace(true_ns);
        if (is_new) cause->second = std::ranges::any_of(outcome.stamps, is_in_danger);
        if (!cause->second) outcome.worries.push_back({true_ns, device, said_ns});
      } else if (const auto one = std::ranges::find_if(outcome.stamps, has_relapsed);
                 one != outcome.stamps.end()) {
        outcome.exposures.push_back({true_ns, device, true_ns - *one->issued_ns, said_ns});
      }
    }
  }
}

std::vector<DeviceNumber> Journeys::keepers(const check::StampRow& stamp) const {
  std::vector<DeviceNumber> devices = devices_that(Kind::saved, steps_of(stamp.id));
  std::ranges::copy(devices_that(Kind::archived, steps_of(stamp.id)), std::back_inserter(devices));
  return devices;
}

std::vector<check::Loss> Journeys::losses(const Mine& mine, const check::Outcome& outcome) const {
  std::vector<check::Loss> losses;
  for (const check::StampRow& stamp : outcome.stamps) {
    if (!stamp.lost()) continue;
    const Nanos issued = *stamp.issued_ns - kStart.ns;
    losses.push_back(
        {stamp.id, in_range_throughout(mine, stamp.seen.device, issued - check::kKnownFor, issued),
         devices_that(Kind::saved, steps_of(stamp.id)), devices_that(Kind::erased, steps_of(stamp.id))});
    std::erase(losses.back().holders, stamp.seen.device);
  }
  return losses;
}

}  // namespace meshtime::lab
