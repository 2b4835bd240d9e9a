#include "lab/world/cast.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/base/error.h"
#include "device/roster/builder.h"
#include "device/roster/draw.h"
#include "lab/world/chance.h"
#include "lab/world/feed.h"
#include "lab/world/mine.h"
#include "lab/world/power.h"
#include "lab/world/radio.h"

namespace meshtime::lab {
namespace {

KeyPair key_from(Random random, const Scheme& scheme) {
  std::array<std::uint8_t, 32> seed{};
  for (std::uint8_t& byte : seed) byte = static_cast<std::uint8_t>(random.next());
  return scheme.key_from_seed(seed);
}

}  // namespace

std::string name_of(DeviceNumber device) { return "lab-" + std::to_string(device); }

Cast::Cast(const Scenario& scenario)
    : scenario_(&scenario), ids_(scenario.devices()), numbers_(scenario.devices()) {
  std::iota(numbers_.begin(), numbers_.end(), 0);
  Random random = chance(scenario.seed, Purpose::roster_order);
  shuffle(numbers_, random);
  for (DeviceId id = 0; id < numbers_.size(); ++id) ids_[numbers_[id]] = id;
}

KeyPair Cast::key_of(DeviceNumber device, const Scheme& scheme, std::size_t rotations) const {
  // The authority's key is detail 1, and the collector's 3.
  return key_from(chance(scenario_->seed, Purpose::key, device, 2 * rotations), scheme);
}

KeyPair Cast::newest_key(DeviceNumber device, const Roster& roster) const {
  return key_of(device, roster.scheme(), roster.keys(id_of(device)).size() - 1);
}

KeyPair Cast::authority(const Scheme& scheme) const {
  return key_from(chance(scenario_->seed, Purpose::key, 0, 1), scheme);
}

KeyPair Cast::collector(const Scheme& scheme) const {
  return key_from(chance(scenario_->seed, Purpose::key, 0, 3), scheme);
}

std::vector<RosterEntry> Cast::entries(const Scheme& scheme) const {
  std::vector<RosterEntry> entries;
  entries.reserve(numbers_.size());
  for (const DeviceNumber device : numbers_) {
    entries.push_back({.key = key_of(device, scheme).public_key,
                       .vehicle = scenario_->is_vehicle(device),
                       .name = name_of(device),
                       .gateway = scenario_->is_gateway(device)});
  }
  for (const DeviceNumber device : anchor_devices(*scenario_)) entries[ids_[device]].anchor = true;
  if (scenario_->mirrored)
    entries.push_back({.key = collector(scheme).public_key, .collector = true, .name = "lab-collector"});
  return entries;
}

MineRules Cast::rules() const {
  return {.ratings = ratings_of(*scenario_),
          .tolerated_faults = scenario_->tolerated_faults,
          .frames_per_ks = std::llround(scenario_->frames_per_s * 1000),
          .calendar = scenario_->oscillator.calendar,
          .calendar_tick = scenario_->oscillator.calendar_tick};
}

RosterPtr Cast::roster(const Scheme& scheme) const {
  Sites sites;
  for (DeviceNumber device = 0; scenario_->has_coordinates && device < scenario_->layout.fixed_devices();
       ++device) {
    if (const Place place = scenario_->layout.place_of(device); place.tunnel == 0)
      sites[id_of(device)].position = {std::llround(place.metres * 1000), 0, 0};
  }
  const Mine mine(*scenario_);
  std::map<DeviceId, std::set<DeviceId>> links;
  const auto surveyed =
      static_cast<DeviceNumber>(scenario_->surveyed * static_cast<double>(scenario_->layout.fixed_devices()));
  for (DeviceNumber device = 0; device < surveyed; ++device) {
    for (const Nearby& other : mine.neighbourhood(device)) {
      if (other.device != device && other.device < surveyed && links[id_of(device)].size() < kMaxLinks)
        links[id_of(device)].insert(id_of(other.device));
    }
  }
  const std::vector<RosterEntry> listed = entries(scheme);
  const auto seating = [&](std::span<const DeviceId> voters) {
    const RosterPtr founded = open_roster(build_roster(authority(scheme), rules(), listed, scheme, kSealed,
                                                       roster_format::kFirstVersion, voters, {}, sites),
                                          scheme);
    return links.empty() ? founded : RosterAuthority(authority(scheme), kSealed).survey(*founded, links);
  };
  const RosterPtr as_founded = seating({});
  return scenario_->reseated ? seating(nominees(*as_founded)) : as_founded;
}

std::vector<DeviceNumber> Cast::voters(const Roster& roster) const {
  std::vector<DeviceNumber> devices;
  for (const DeviceId voter : roster.voters()) {
    if (voter < numbers_.size()) devices.push_back(number_of(voter));
  }
  return devices;
}

RosterPtr Cast::new_era(const Roster& roster, std::span<const DeviceNumber> reached, Nanos at) const {
  std::vector<DeviceId> candidates;
  for (const DeviceNumber device : reached) candidates.push_back(id_of(device));
  const std::vector<DeviceId> drawn = draw_voters(roster, candidates);
  if (drawn.empty()) return nullptr;
  return RosterAuthority(authority(roster.scheme()), kStart + at).new_era(roster, drawn);
}

RosterPtr Cast::change_keys(const Roster& roster, const Happening& event, std::vector<DeviceNumber>& chosen,
                            Nanos at) const {
  constexpr std::size_t kMostKeys = 256;
  const bool retiring = at == event.to;
  std::erase_if(chosen, [&](DeviceNumber device) {
    const std::vector<KeyTerm> keys = roster.keys(id_of(device));
    const auto live = std::ranges::count_if(keys, [](const KeyTerm& key) { return !key.ended; });
    if (event.action == Action::revoke) return live == 0;
    return retiring ? live != 2 : live != 1 || keys.size() >= kMostKeys;
  });
  if (chosen.empty()) return nullptr;
  std::vector<DeviceId> ids;
  std::vector<NewKey> keys;
  for (const DeviceNumber device : chosen) {
    const DeviceId id = ids.emplace_back(id_of(device));
    keys.push_back({id, key_of(device, roster.scheme(), roster.keys(id).size()).public_key});
  }
  const RosterAuthority signer(authority(roster.scheme()), kStart + at + event.signer_off);
  if (event.action == Action::revoke) return signer.revoke(roster, ids);
  return retiring ? signer.retire(roster, ids) : signer.rotate(roster, keys);
}

Bytes updates_of(const Roster& roster) {
  Writer updates;
  for (std::uint32_t version = 2; version <= roster.version(); ++version) {
    Reader section(roster.section(version));
    if (roster_format::read_update(section).or_throw<BadInput>().effective != kSealed)
      updates.raw(roster.section(version));
  }
  return updates.take();
}

Identity Cast::identity(DeviceNumber device, Nanos started, const RosterPtr& roster) const {
  // During a rotation it starts on the older key.
  const std::vector<KeyTerm> keys = roster->keys(id_of(device));
  const std::size_t rotations = keys.size() - (keys.size() > 1 && !keys[1].ended ? 2 : 1);
  Identity identity{id_of(device), boot_id(*scenario_, device, started),
                    key_of(device, roster->scheme(), rotations), roster, on_battery(*scenario_, device)};
  identity.clocks.calendar.one_crystal = true;
  return identity;
}

RosterPtr last_trusting(RosterPtr roster, DeviceId device) {
  while (roster->entry(device).value_or(RosterEntry{}).revoked)
    roster = roster->at_version(roster->version() - 1);
  return roster;
}

Nanos switch_on_time(const Scenario& scenario, DeviceNumber device) {
  const Nanos within = scenario.mine.start_within;
  return within == 0 ? 0 : chance(scenario.seed, Purpose::switch_on, device).below(within);
}

BootId boot_id(const Scenario& scenario, DeviceNumber device, Nanos started) {
  return chance(scenario.seed, Purpose::boot, device, static_cast<std::uint64_t>(started)).next();
}

}  // namespace meshtime::lab
