#include "device/roster/builder.h"

#include <fmt/core.h>

#include <map>
#include <numeric>
#include <set>

#include "common/base/error.h"
#include "device/roster/census.h"
#include "device/roster/draw.h"
#include "device/roster/items.h"
#include "device/roster/rules.h"

namespace meshtime {
namespace {

using roster_format::Change;

/// Refuses a key that anybody has held before: its holder would speak for two devices.
class KeyOwners {
 public:
  KeyOwners() = default;
  explicit KeyOwners(const Roster& roster) {
    for (DeviceId device = 0; device < roster.size(); ++device) {
      for (const KeyTerm& term : roster.keys(device)) owners_.emplace(term.key, term.heir.value_or(device));
    }
  }

  void add(const PublicKey& key, DeviceId device) {
    const auto [found, fresh] = owners_.emplace(key, device);
    if (!fresh) throw BadInput(fmt::format("the key {} is already device {}'s", to_hex(key), found->second));
  }

 private:
  std::map<PublicKey, DeviceId> owners_;
};

bool among(std::span<const DeviceId> devices, DeviceId device) {
  return std::find(devices.begin(), devices.end(), device) != devices.end();
}

/// The candidates that are `nominated`, and then those with the lowest tickets.
std::vector<DeviceId> fill_seats(const std::vector<DeviceId>& candidates, std::span<const DeviceId> nominated,
                                 const PublicKey& authority, const Scheme& scheme) {
  std::vector<std::tuple<bool, Digest, DeviceId>> order;
  order.reserve(candidates.size());
  for (const DeviceId device : candidates)
    order.emplace_back(!among(nominated, device), ticket_of(authority, device, scheme), device);
  std::sort(order.begin(), order.end());
  std::vector<DeviceId> voters(std::min(order.size(), kMaxVoters));
  for (std::size_t seat = 0; seat < voters.size(); ++seat) voters[seat] = std::get<DeviceId>(order[seat]);
  return voters;
}

Bytes device_list(std::span<const DeviceId> devices) {
  Writer out;
  for (const DeviceId device : devices) out.word(device);
  return out.take();
}

Bytes voters_of_era(std::span<const DeviceId> voters) {
  if (voters.empty() || voters.size() > kMaxVoters)
    throw BadInput(fmt::format("a new era needs 1 to {} voters, not {}", kMaxVoters, voters.size()));
  return device_list(voters);
}

template <class Value, class Write>
std::vector<Bytes> packed(const std::map<DeviceId, Value>& values, Write write) {
  std::vector<roster_format::Item> items;
  items.reserve(values.size());
  for (const auto& [device, value] : values) items.push_back({device, write(value)});
  return roster_format::pack(std::move(items));
}

}  // namespace

Bytes build_roster(const KeyPair& authority, const MineRules& rules, std::span<const RosterEntry> entries,
                   const Scheme& scheme, TrueTime effective, std::uint32_t version,
                   std::span<const DeviceId> first, const std::optional<PublicKey>& spare, const Sites& sites,
                   bool guard_spare) {
  check_rules(rules).raise<BadInput>();
  if (entries.size() > kMaxDevices)
    throw BadInput(fmt::format("a roster holds at most {} devices", kMaxDevices));
  const auto devices = static_cast<DeviceId>(entries.size());
  KeyOwners owners;
  std::vector<DeviceId> fixed;
  std::vector<Lot> lots(devices);
  Writer places;
  for (DeviceId device = 0; device < devices; ++device) {
    owners.add(entries[device].key, device);
    lots[device].eligible = !entries[device].vehicle && !entries[device].collector && !entries[device].parked;
    if (const auto site = sites.find(device); site != sites.end()) lots[device].zones = site->second.zones;
    if (lots[device].eligible && (first.empty() || among(first, device))) fixed.push_back(device);
    if (!entries[device].place.empty()) roster_format::write_place(places, device, entries[device].place);
  }
  Writer blocks;
  for (const Bytes& block : packed(sites, roster_format::site_value)) blocks.sized(block);
  Writer out;
  roster_format::write_header(
      out, {version, authority.public_key, effective, rules, devices,
            fill_seats(fixed, draw_evenly(lots, authority.public_key, scheme), authority.public_key, scheme),
            static_cast<std::uint32_t>(places.view().size() / roster_format::kPlaceItemBytes), spare,
            static_cast<std::uint32_t>(blocks.view().size()), spare && guard_spare});
  for (const RosterEntry& entry : entries) roster_format::write_entry(out, entry);
  out.raw(places.view());
  out.raw(blocks.view());
  out.raw(scheme.sign(authority, roster_format::founding_message(scheme.digest(out.view()))));
  return out.take();
}

std::vector<DeviceId> all_devices(const Roster& roster) {
  std::vector<DeviceId> devices(roster.size());
  std::iota(devices.begin(), devices.end(), 0);
  return devices;
}

std::size_t live_voters(const Roster& roster, std::span<const DeviceId> alive) {
  return static_cast<std::size_t>(
      std::count_if(roster.voters().begin(), roster.voters().end(),
                    [&](DeviceId voter) { return among(alive, voter) && has_a_vote(roster, voter); }));
}

std::vector<DeviceId> draw_voters(const Roster& roster, std::span<const DeviceId> candidates) {
  std::set<DeviceId> fixed;
  for (const DeviceId device : candidates) {
    if (can_vote(roster, device)) fixed.insert(device);
  }
  const std::vector<DeviceId> nominated =
      fixed.size() > kMaxVoters ? nominees(roster) : std::vector<DeviceId>();
  return fill_seats({fixed.begin(), fixed.end()}, nominated, roster.authority(), roster.scheme());
}

std::optional<std::vector<DeviceId>> next_voters(const Roster& roster, std::span<const DeviceId> alive) {
  const std::vector<DeviceId> drawn = draw_voters(roster, alive);
  const Seats& now = *roster.seats(roster.seating());
  std::vector<DeviceId> next = now.voters;
  const auto joining = std::find_if(drawn.begin(), drawn.end(), [&](DeviceId d) { return !among(next, d); });
  // A dead or revoked voter leaves before a parked one, and that before one that has only lost the draw.
  auto leaving = std::find_if(next.begin(), next.end(),
                              [&](DeviceId d) { return !among(alive, d) || !has_a_vote(roster, d); });
  if (leaving == next.end())
    leaving = std::find_if(next.begin(), next.end(), [&](DeviceId d) { return !can_vote(roster, d); });
  if (leaving == next.end()) {
    leaving = std::find_if(next.begin(), next.end(), [&](DeviceId d) { return !among(drawn, d); });
  }
  if (joining != drawn.end() && next.size() < kMaxVoters) {
    next.push_back(*joining);
    return next;
  }
  if (leaving == next.end() || drawn.empty()) return std::nullopt;
  if (joining != drawn.end()) {
    *leaving = *joining;
    if (quorums_intersect(now, seats_of(next, roster.rules()))) return next;
  }
  *leaving = next.back();
  next.pop_back();
  return next;
}

RosterPtr RosterAuthority::enrol(const Roster& roster, std::span<const RosterEntry> entries,
                                 bool even_if_held) const {
  KeyOwners owners = even_if_held ? KeyOwners() : KeyOwners(roster);
  DeviceId device = roster.size();
  Writer items;
  std::vector<NewPlace> places;
  for (const RosterEntry& entry : entries) {
    if (!entry.place.empty()) places.push_back({device, entry.place});
    owners.add(entry.key, device++);
    roster_format::write_entry(items, entry);
  }
  return place(*sign(roster, Change::enrol, items.view()), places);
}

RosterPtr RosterAuthority::rotate(const Roster& roster, std::span<const NewKey> keys) const {
  KeyOwners owners(roster);
  Writer items;
  for (const NewKey& next : keys) {
    owners.add(next.key, next.device);
    items.word(next.device);
    items.raw(next.key);
  }
  return sign(roster, Change::rotate, items.view());
}

RosterPtr RosterAuthority::retire(const Roster& roster, std::span<const DeviceId> devices) const {
  return sign(roster, Change::retire, device_list(devices));
}

RosterPtr RosterAuthority::revoke(const Roster& roster, std::span<const DeviceId> devices) const {
  return sign(roster, Change::revoke, device_list(devices));
}

RosterPtr RosterAuthority::reseat(const Roster& roster, std::span<const DeviceId> voters) const {
  return sign(roster, Change::reseat, device_list(voters));
}

RosterPtr RosterAuthority::new_era(const Roster& roster, std::span<const DeviceId> voters) const {
  return sign(roster, Change::new_era, voters_of_era(voters));
}

RosterPtr RosterAuthority::merge(const Roster& roster, const Roster& other,
                                 std::span<const DeviceId> voters) const {
  const std::uint32_t shared = last_shared_version(roster, other);
  if (shared == 0) throw BadInput("those rosters were founded apart, so they cannot be merged");
  std::vector<Bytes> carried;
  for (std::uint32_t version = shared + 1; version <= other.version(); ++version)
    carried.emplace_back(other.section(version).begin(), other.section(version).end());
  return sign(*sign_each(roster, Change::carry, carried), Change::merge, voters_of_era(voters));
}

RosterPtr RosterAuthority::cover(const Roster& roster, std::span<const LogCover> covers) const {
  std::vector<roster_format::Item> items;
  for (const LogCover& cover : covers) items.push_back({cover.device, roster_format::cover_value(cover)});
  return sign_each(roster, Change::cover, roster_format::pack(std::move(items)));
}

RosterPtr RosterAuthority::withdraw(const Roster& roster, std::span<const DeviceId> devices) const {
  return sign(roster, Change::withdraw, device_list(devices));
}

RosterPtr RosterAuthority::survey(const Roster& roster,
                                  const std::map<DeviceId, std::set<DeviceId>>& links) const {
  std::vector<roster_format::Item> items;
  items.reserve(links.size());
  for (const auto& [device, others] : links)
    items.push_back({device, roster_format::links_value(device, std::vector(others.begin(), others.end()))});
  return sign_each(roster, Change::survey, roster_format::pack(std::move(items)));
}

RosterPtr RosterAuthority::set_sites(const Roster& roster, const Sites& sites) const {
  return sign_each(roster, Change::site, packed(sites, roster_format::site_value));
}

RosterPtr RosterAuthority::rename(const Roster& roster, const std::map<DeviceId, std::string>& names) const {
  return sign_each(roster, Change::rename, packed(names, roster_format::name_value));
}

RosterPtr RosterAuthority::set_roles(const Roster& roster,
                                     const std::map<DeviceId, RosterEntry>& roles) const {
  const auto flags = [](const RosterEntry& entry) { return Bytes{roster_format::flags_of(entry)}; };
  return sign_each(roster, Change::role, packed(roles, flags));
}

Bytes RosterAuthority::call_census(const Roster& roster, std::uint64_t number) const {
  std::vector<DeviceId> named = nominees(roster);
  // The rest answer in any case.
  std::erase_if(named,
                [&](DeviceId device) { return is_voter(roster, device) || roster.size() <= kMaxVoters; });
  return census_call(key_, number, roster, named);
}

RosterPtr RosterAuthority::rate_calendar(const Roster& roster, CalendarKind kind, Nanos tick) const {
  Writer item;
  roster_format::write_calendar(item, {.calendar = kind, .calendar_tick = tick});
  return sign(roster, Change::calendar, item.view());
}

RosterPtr RosterAuthority::place(const Roster& roster, std::span<const NewPlace> places) const {
  Writer items;
  for (const NewPlace& next : places) roster_format::write_place(items, next.device, next.place);
  return sign(roster, Change::place, items.view());
}

RosterPtr RosterAuthority::set_gateways(const Roster& roster, std::span<const DeviceId> devices,
                                        bool gateway) const {
  Writer items;
  for (const DeviceId device : devices) {
    items.word(device);
    items.byte(gateway ? 1 : 0);
  }
  return sign(roster, Change::gateway, items.view());
}

RosterPtr RosterAuthority::name_spare(const Roster& roster, const PublicKey& spare) const {
  return sign(roster, key_.public_key == roster.spare() ? Change::guarded_spare : Change::spare, spare);
}

RosterPtr RosterAuthority::name_successor(const Roster& roster, const PublicKey& successor) const {
  return sign(roster, Change::successor, successor);
}

RosterPtr RosterAuthority::sign(const Roster& roster, Change change, ByteView items) const {
  const std::size_t each = roster_format::item_bytes(change);
  const std::size_t most = roster_format::kMaxPayloadBytes / each * each;
  std::vector<Bytes> blocks;
  for (Reader in(items); !in.rest().empty();) {
    const ByteView block = in.raw(std::min(in.rest().size(), most));
    blocks.emplace_back(block.begin(), block.end());
  }
  return sign_each(roster, change, blocks);
}

RosterPtr RosterAuthority::sign_each(const Roster& roster, Change change,
                                     const std::vector<Bytes>& blocks) const {
  const bool by_spare = is_signed_by_spare(change);
  if (key_.public_key != (by_spare ? roster.spare() : roster.signer()))
    throw BadInput(by_spare ? "that key is not this roster's spare"
                            : "that key is not this roster's authority");
  roster_format::Update update{roster.version(), roster.head(), effective_, change, {}, now_};
  Writer all;
  for (const Bytes& block : blocks) {
    ++update.version;
    update.items = block;
    Writer one;
    roster_format::write_update(one, update);
    one.raw(roster.scheme().sign(key_, one.view()));
    update.previous = roster.scheme().digest(one.view());
    all.raw(one.view());
  }
  return roster.extended(all.view()).or_throw<BadInput>();
}

}  // namespace meshtime
