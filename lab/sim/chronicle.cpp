#include "lab/sim/chronicle.h"

#include <algorithm>
#include <set>

#include "lab/describe/describe.h"
#include "lab/sim/recovery.h"

namespace meshtime::lab {

void Chronicle::note_round(Nanos now, std::span<const DeviceAnswer> answers,
                           std::span<const std::uint32_t> components) {
  for (const auto& [device, answer, member] : answers) {
    recorder_.add(
        {rounds_,
         {(kStart + now).ns, device, components[device], world_.director.faulty(device, now), answer}});
  }
  forecasts_.note_round(rounds_, now, answers, components);
  ++rounds_;
  if (now < next_exposures_) return;
  next_exposures_ = now + kExposurePeriod;
  for (DeviceNumber device = 0; device < stations_.size(); ++device) {
    if (const auto age = stations_[device]->exposed_for(now)) journeys_.add_report(device, now, *age);
  }
}

void Chronicle::note_breakdown(Nanos now) {
  std::set<DeviceNumber> members;
  for (DeviceNumber device = 0; device < stations_.size(); ++device) {
    const std::optional<KeeperReport> report = stations_[device]->report(now);
    if (!report || !report->terms || world_.director.faulty(device, now)) continue;
    BoundTerms& sum = breakdowns_[device].sum;
    for (const auto term : {&BoundTerms::upstream, &BoundTerms::link, &BoundTerms::age, &BoundTerms::datum,
                            &BoundTerms::expiry, &BoundTerms::cover}) {
      sum.*term += (*report->terms).*term;
    }
    ++breakdowns_[device].samples;
    deepest_ = std::max(deepest_, report->depth.value_or(0));
    for (const DeviceId member : report->datum) members.insert(world_.cast.number_of(member));
  }
  std::erase_if(members, [&](DeviceNumber member) { return world_.scenario.is_vehicle(member); });
  const std::vector<std::optional<Nanos>> limits =
      physical_limits(world_.mine, std::vector(members.begin(), members.end()), now);
  for (std::size_t device = 0; device < limits.size(); ++device) {
    breakdowns_[device].limit_sum += limits[device].value_or(0);
    breakdowns_[device].limit_samples += limits[device] ? 1 : 0;
  }
}

void Chronicle::note_order(const StampOrder& order, std::uint32_t component) {
  recorder_.outcome().stamps.push_back({.seen = {(kStart + order.at).ns,
                                                 order.device,
                                                 component,
                                                 world_.director.faulty(order.device, order.at),
                                                 {}},
                                        .burst = order.burst,
                                        .urgent = order.urgent});
  tickets_.push_back(order.ticket);
  records_.emplace_back();
}

void Chronicle::collect() {
  check::Outcome& outcome = recorder_.outcome();
  for (DeviceNumber device = 0; device < stations_.size(); ++device) {
    Logbook& logbook = stations_[device]->logbook();
    for (IssuedStamp& stamp : logbook.stamps) {
      const auto index = static_cast<std::size_t>(
          std::lower_bound(tickets_.begin(), tickets_.end(), stamp.ticket) - tickets_.begin());
      check::StampRow& row = outcome.stamps.at(index);
      row.issued_ns = (kStart + stamp.at).ns;
      row.seen.answer = stamp.answer;
      row.id = std::move(stamp.id);
      row.copies = static_cast<std::uint32_t>(stamp.copies);
      records_[index] = stamp.record;
    }
    for (const FlagChange& flag : logbook.flags) {
      const DeviceNumber accused = world_.cast.number_of(flag.accused);
      if (flag.cleared) {
        outcome.cleared.push_back({(kStart + flag.at).ns, device, accused});
      } else {
        outcome.flags.push_back({(kStart + flag.at).ns, device, accused, std::string(name(flag.verdict))});
      }
    }
    for (const Custody& change : logbook.custody) journeys_.add(change);
    logbook.custody.clear();
    for (Told& told : std::exchange(logbook.told, {})) journeys_.add(std::move(told));
    logbook.stamps.clear();
    logbook.flags.clear();
  }
}

void Chronicle::add_totals() {
  check::Outcome& outcome = recorder_.outcome();
  std::uint64_t rates_seen = 0;
  for (const std::unique_ptr<Station>& station : stations_) {
    const Logbook& logbook = station->logbook();
    outcome.radio.time_frames += logbook.sent.time_frames;
    outcome.radio.time_bytes += logbook.sent.time_bytes;
    outcome.radio.all_frames += logbook.sent.all_frames;
    outcome.radio.all_bytes += logbook.sent.all_bytes;
    outcome.extra["frames_received"] += static_cast<double>(logbook.receptions);
    outcome.extra["frames_collided"] += static_cast<double>(logbook.collisions);
    outcome.extra["frames_dropped_by_queue"] += static_cast<double>(logbook.dropped);
    station->air_counts().add_to(outcome.extra);
    outcome.extra["disk_bytes"] += static_cast<double>(station->disk().stored_bytes());
    if (logbook.rates.count() > 0) recorder_.add(logbook.rates.furthest());
    rates_seen += logbook.rates.count();
  }
  outcome.rates.count = rates_seen;
  for (DeviceNumber device = 0; device < stations_.size(); ++device) {
    const Nanos running =
        world_.director.time_running(device, world_.scenario.settle, world_.scenario.duration);
    outcome.radio.device_seconds += static_cast<double>(running) / 1e9;
    if (const auto row = describe_power(world_.scenario, device, stations_[device]->spent(), running))
      outcome.power.push_back(*row);
  }
}

void Chronicle::add_breakdowns() {
  check::Outcome& outcome = recorder_.outcome();
  for (DeviceNumber device = 0; device < stations_.size(); ++device) {
    const auto& [sum, limit_sum, samples, limit_samples] = breakdowns_[device];
    check::Site& site = outcome.setup.sites[device];
    if (limit_samples > 0) site.limit_ns = limit_sum / limit_samples;
    if (samples == 0) continue;
    const auto mean = [count = static_cast<double>(samples)](Nanos total) {
      return static_cast<double>(total) / count;
    };
    site.terms = {{"upstream", mean(sum.upstream)}, {"link", mean(sum.link)},     {"age", mean(sum.age)},
                  {"datum", mean(sum.datum)},       {"expiry", mean(sum.expiry)}, {"cover", mean(sum.cover)}};
  }
  if (deepest_ > 0) outcome.extra["greatest_hops_from_datum"] = deepest_;
}

void Chronicle::close(const Surface& surface, Crew& crew) {
  check::Outcome& outcome = recorder_.outcome();
  const auto earlier = [](const auto& a, const auto& b) { return a.true_ns < b.true_ns; };
  std::stable_sort(outcome.flags.begin(), outcome.flags.end(), earlier);
  std::stable_sort(outcome.cleared.begin(), outcome.cleared.end(), earlier);
  outcome.faults = describe_faults(world_.director);
  add_totals();
  add_breakdowns();
  journeys_.describe(world_.mine, outcome);
  recover_records(outcome.stamps, records_, world_, stations_, surface, crew);
  outcome.vehicles = describe_vehicles(world_.mine, world_.scenario.duration);
  outcome.losses = journeys_.losses(world_.mine, outcome);
  outcome.seatings = describe_seatings(world_.cast, *world_.newest);
}

}  // namespace meshtime::lab
