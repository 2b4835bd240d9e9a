#include "lab/world/director.h"

#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>

#include "lab/world/cast.h"
#include "lab/world/chance.h"
#include "lab/world/feed.h"
#include "lab/world/traffic.h"

namespace meshtime::lab {
namespace {

std::vector<DeviceNumber> most_relied_on(std::size_t count, std::span<const DeviceAnswer> answers) {
  std::map<GroupId, std::vector<std::pair<Nanos, DeviceNumber>>> groups;
  for (const auto& [device, answer, member] : answers) {
    if (answer.group_interval) groups[answer.group].emplace_back(answer.group_interval->width(), device);
  }
  if (groups.empty()) return {};
  auto& largest = std::max_element(groups.begin(), groups.end(), [](auto& a, auto& b) {
                    return a.second.size() < b.second.size();
                  })->second;
  std::sort(largest.begin(), largest.end());
  std::vector<DeviceNumber> chosen;
  for (std::size_t i = 0; i < largest.size() && i < count; ++i) chosen.push_back(largest[i].second);
  return chosen;
}

/// The members of the largest group's datum; where they cannot be seen, the four with its narrowest
/// intervals.
std::vector<DeviceNumber> members(std::span<const DeviceAnswer> answers) {
  std::vector<DeviceNumber> found = most_relied_on(answers.size(), answers);
  std::set<DeviceNumber> seen;
  for (const DeviceAnswer& each : answers) {
    if (each.member) seen.insert(each.device);
  }
  if (seen.empty()) found.resize(std::min<std::size_t>(found.size(), 4));
  std::erase_if(found, [&](DeviceNumber device) { return !seen.empty() && !seen.contains(device); });
  return found;
}

/// Disjoint sets, each named by its least member.
DeviceNumber root(std::vector<DeviceNumber>& parents, DeviceNumber device) {
  while (parents[device] != device) device = parents[device] = parents[parents[device]];
  return device;
}

void join(std::vector<DeviceNumber>& parents, DeviceNumber a, DeviceNumber b) {
  const DeviceNumber first = root(parents, a);
  const DeviceNumber second = root(parents, b);
  parents[std::max(first, second)] = std::min(first, second);
}

}  // namespace

Director::Director(const Mine& mine) : mine_(&mine), histories_(mine.scenario().devices()) {
  for (DeviceNumber device = 0; device < histories_.size(); ++device) {
    const Nanos on = switch_on_time(mine.scenario(), device);
    if (on > 0) histories_[device].off.push_back({0, on});
  }
}

std::vector<DeviceNumber> Director::candidates(const Event& event,
                                               std::span<const DeviceAnswer> answers) const {
  const Scenario& scenario = mine_->scenario();
  const Choice& choice = event.choice;
  if (choice.devices) return *choice.devices;
  if (choice.most_relied_on > 0) return most_relied_on(choice.most_relied_on, answers);
  if (choice.role) return *choice.role == Role::voter ? voters_ : members(answers);
  std::vector<DeviceNumber> found;
  for (const Place place : choice.where) {
    const Reach reach = scenario.layout.reach(place, choice.radius_m);
    for (const Nearby& near : scenario.layout.devices_in(reach)) found.push_back(near.device);
    for (const Nearby& near : mine_->vehicles_in(reach, event.from)) found.push_back(near.device);
  }
  if (!choice.where.empty()) return found;
  for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
    const std::string& tunnel = scenario.layout.tunnels()[mine_->place_of(device, event.from).tunnel].name;
    // The portal is in no tunnel.
    if (!choice.tunnels || (device != 0 && fnmatch(choice.tunnels->c_str(), tunnel.c_str(), 0) == 0))
      found.push_back(device);
  }
  return found;
}

std::vector<DeviceNumber> Director::one_per_neighbourhood(const std::vector<DeviceNumber>& shuffled,
                                                          Nanos at) const {
  const DeviceNumber fixed = mine_->scenario().layout.fixed_devices();
  std::vector<bool> beside_fault(fixed);
  const auto mark = [&](DeviceNumber device) {
    for (const Nearby& near : mine_->neighbourhood(device)) beside_fault[near.device] = true;
  };
  for (DeviceNumber device = 0; device < fixed; ++device) {
    if (faulty(device, at)) mark(device);
  }
  std::vector<DeviceNumber> kept;
  for (const DeviceNumber device : shuffled) {
    if (device >= fixed) continue;
    const std::vector<Nearby> around = mine_->neighbourhood(device);
    if (std::any_of(around.begin(), around.end(), [&](auto& n) { return beside_fault[n.device]; })) continue;
    mark(device);
    kept.push_back(device);
  }
  return kept;
}

std::vector<DeviceNumber> Director::choose(const Event& event, std::span<const DeviceAnswer> answers) {
  Random random = chance(mine_->scenario().seed, Purpose::event_choice, events_chosen_++);
  if (event.action == Action::cut) return {};
  std::vector<DeviceNumber> chosen = candidates(event, answers);
  std::sort(chosen.begin(), chosen.end());
  chosen.erase(std::unique(chosen.begin(), chosen.end()), chosen.end());
  if (event.action == Action::anchor_down || event.action == Action::anchor_lie) {
    const std::vector<DeviceNumber> fed = anchor_devices(mine_->scenario());
    std::erase_if(chosen, [&](DeviceNumber d) { return !std::binary_search(fed.begin(), fed.end(), d); });
  }
  if (event.action == Action::gateway_down)
    std::erase_if(chosen, [&](DeviceNumber d) { return !mine_->scenario().is_gateway(d); });
  shuffle(chosen, random);
  chosen.resize(
      static_cast<std::size_t>(std::llround(event.choice.share * static_cast<double>(chosen.size()))));
  if (event.choice.one_per_neighbourhood) chosen = one_per_neighbourhood(chosen, event.from);
  chosen.resize(std::min(chosen.size(), event.choice.count));
  std::sort(chosen.begin(), chosen.end());
  if (event.action == Action::new_era && !chosen.empty()) {
    const std::vector<DeviceNumber> listed = event.choice.devices.value_or(chosen);
    chosen = {*std::find_first_of(listed.begin(), listed.end(), chosen.begin(), chosen.end())};
  }

  note(event, chosen);
  return chosen;
}

void Director::note(const Happening& event, std::span<const DeviceNumber> chosen) {
  for (const DeviceNumber device : chosen) {
    History& history = histories_[device];
    if (event.action == Action::kill) history.off.push_back({event.from, event.to});
    if (event.action == Action::pause) history.paused.push_back({event.from, event.to});
    const bool everywhere =
        event.action == Action::link || event.channels.count() == mine_->scenario().radio.channels;
    if ((everywhere && event.loss == 1.0) || event.action == Action::revoke)
      history.unheard.push_back({event.from, event.to});
    if (event.action == Action::lie || event.action == Action::clock_fault ||
        event.action == Action::anchor_lie) {
      history.faulty.push_back({event.from, event.to + kFaultAftermath});
      spells_.push_back(
          {device, event.from, event.to, event.action == Action::lie ? name(event.how) : name(event.action)});
    }
  }
}

std::vector<DeviceNumber> Director::couriers(std::span<const DeviceNumber> chosen, Nanos at) const {
  const Scenario& scenario = mine_->scenario();
  std::set<DeviceNumber> found;
  for (const DeviceNumber device : chosen) {
    for (const double radius_m : {scenario.mine.range_m, std::numeric_limits<double>::infinity()}) {
      std::vector<Nearby> near = scenario.layout.devices_in(
          scenario.layout.reach(mine_->place_of(device, at), radius_m, mine_->blockages(at)));
      std::erase_if(near, [&](Nearby other) { return other.device == device || !linked(other.device, at); });
      if (near.empty()) continue;
      found.insert(std::ranges::min(near, {}, &Nearby::distance_m).device);
      break;
    }
  }
  return {found.begin(), found.end()};
}

std::vector<DeviceNumber> Director::reachable(DeviceNumber device, Nanos at) {
  const std::vector<std::uint32_t>& parts = components(at);
  std::vector<DeviceNumber> found;
  for (DeviceNumber other = 0; other < parts.size(); ++other) {
    if (parts[other] == parts[device] && running(other, at)) found.push_back(other);
  }
  return found;
}

bool Director::within(const std::vector<Span>& spans, Nanos at) {
  return std::any_of(spans.begin(), spans.end(), [&](Span span) { return span.from <= at && at < span.to; });
}

bool Director::faulty(DeviceNumber device, Nanos at) const { return within(histories_[device].faulty, at); }

bool Director::running(DeviceNumber device, Nanos at) const { return !within(histories_[device].off, at); }

Nanos Director::time_running(DeviceNumber device, Nanos from, Nanos to) const {
  Nanos total = 0;
  for (const Span off : histories_[device].off) {
    total += std::max<Nanos>(0, std::min(off.from, to) - from);
    from = std::max(from, off.to);
  }
  return total + std::max<Nanos>(0, to - from);
}

bool Director::linked(DeviceNumber device, Nanos at) const {
  return running(device, at) && !within(histories_[device].unheard, at);
}

void Director::find_fixed_neighbours(Nanos at) {
  const std::vector<Place> blockages = mine_->blockages(at);
  const auto same = [](Place a, Place b) { return a.tunnel == b.tunnel && a.metres == b.metres; };
  if (!fixed_neighbours_.empty() &&
      std::equal(blockages.begin(), blockages.end(), blockages_.begin(), blockages_.end(), same))
    return;
  blockages_ = blockages;
  fixed_neighbours_.assign(mine_->scenario().layout.fixed_devices(), {});
  for (DeviceNumber device = 0; device < fixed_neighbours_.size(); ++device) {
    for (const Link& link : mine_->links_from(device, at, {})) {
      if (link.to < device) fixed_neighbours_[device].push_back(link.to);
    }
  }
}

const std::vector<std::uint32_t>& Director::components(Nanos at, const Parted& parted) {
  find_fixed_neighbours(at);
  const Scenario& scenario = mine_->scenario();
  const Traffic traffic(*mine_, at);
  std::vector<DeviceNumber> parents(histories_.size());
  std::iota(parents.begin(), parents.end(), 0);
  std::vector<bool> working(parents.size());
  for (DeviceNumber device = 0; device < parents.size(); ++device) working[device] = linked(device, at);
  for (DeviceNumber device = 0; device < parents.size(); ++device) {
    if (!working[device]) continue;
    const auto join_with = [&](DeviceNumber other) {
      if (working[other] && !(parted && parted(device, other))) join(parents, device, other);
    };
    if (device < fixed_neighbours_.size()) {
      for (const DeviceNumber other : fixed_neighbours_[device]) join_with(other);
    } else {
      const Reach reach = scenario.layout.reach(traffic.place_of(device), scenario.mine.range_m, blockages_);
      for (const Nearby& near : scenario.layout.devices_in(reach)) join_with(near.device);
      for (const DeviceNumber vehicle : traffic.vehicles_in(reach)) join_with(vehicle);
    }
  }
  components_.resize(parents.size());
  std::uint32_t parts = 0;
  for (const bool on : {true, false}) {
    for (DeviceNumber device = 0; device < parents.size(); ++device) {
      if (running(device, at) != on) continue;
      const DeviceNumber first = root(parents, device);
      components_[device] = first == device ? parts++ : components_[first];
    }
  }
  return components_;
}

}  // namespace meshtime::lab
