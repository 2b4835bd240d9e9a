#include "lab/sim/atlas.h"

#include <algorithm>
#include <functional>
#include <map>
#include <queue>

namespace meshtime::lab {
namespace {

/// The device at a junction.
DeviceNumber device_at(const Layout& layout, Place place) {
  return layout.devices_in(layout.reach(place, 0)).front().device;
}

/// Counts hops inside a region, backward from the seats whose lead is zero.
void spread_lead(Border& border, const Atlas& atlas, const Contacts& contacts, Nanos least_hop) {
  const std::vector<DeviceNumber>& seats = atlas.regions[border.from].seats;
  std::vector<std::uint32_t>& open = border.nearest_first;
  for (std::uint32_t seat = 0; seat < seats.size(); ++seat) {
    if (border.lead[seat] == 0) open.push_back(seat);
  }
  for (std::size_t next = 0; next < open.size(); ++next) {
    for (const DeviceNumber other : contacts[seats[open[next]]]) {
      const Address address = atlas.addresses[other];
      if (address.region != border.from || border.lead[address.seat] != kForever) continue;
      border.lead[address.seat] = border.lead[open[next]] + least_hop;
      open.push_back(address.seat);
    }
  }
}

/// `causes[b]` are the borders whose frames can lead to b's, across one region.
void find_threats(Atlas& atlas, std::uint32_t region, const std::vector<std::vector<Threat>>& causes) {
  using Offer = std::pair<Nanos, std::uint32_t>;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
  std::vector<bool> known(atlas.borders.size());
  for (std::uint32_t border = 0; border < atlas.borders.size(); ++border) {
    if (atlas.borders[border].to == region) offers.emplace(0, border);
  }
  while (!offers.empty()) {
    const auto [lag, border] = offers.top();
    offers.pop();
    // A region answers for the echoes of its own frames.
    if (known[border] || atlas.borders[border].from == region) continue;
    known[border] = true;
    atlas.regions[region].threats.push_back({border, lag});
    for (const Threat& cause : causes[border]) {
      if (!known[cause.border]) offers.emplace(lag + cause.lag, cause.border);
    }
  }
}

}  // namespace

std::vector<std::uint32_t> divide(const Scenario& scenario, std::size_t size) {
  // The layout is a tree if the far ends of loops are left loose, and a parent comes before its children.
  const Layout& layout = scenario.layout;
  std::vector<DeviceNumber> parents(layout.fixed_devices());
  for (const Tunnel& tunnel : layout.tunnels()) {
    for (DeviceNumber i = 0; i < tunnel.devices; ++i) {
      parents[tunnel.first_device + i] =
          i == 0 ? device_at(layout, tunnel.from) : tunnel.first_device + i - 1;
    }
  }
  std::vector<std::size_t> weights(parents.size(), 1);
  for (std::size_t device = parents.size() - 1; device > 0; --device) {
    if (weights[device] < size) weights[parents[device]] += weights[device];
  }
  std::vector<std::uint32_t> regions(parents.size());
  std::uint32_t count = 1;
  for (std::size_t device = 1; device < parents.size(); ++device) {
    regions[device] = weights[device] < size ? regions[parents[device]] : count++;
  }
  return regions;
}

Atlas draw_atlas(const std::vector<std::uint32_t>& fixed_regions, const Contacts& contacts, Nanos least_hop) {
  Atlas atlas;
  atlas.regions.resize(*std::max_element(fixed_regions.begin(), fixed_regions.end()) + 1);
  for (DeviceNumber device = 0; device < contacts.size(); ++device) {
    DeviceNumber host = device;
    if (host >= fixed_regions.size()) host = contacts[device].empty() ? 0 : contacts[device].front();
    const std::uint32_t region = fixed_regions[host < fixed_regions.size() ? host : 0];
    atlas.addresses.push_back({region, static_cast<std::uint32_t>(atlas.regions[region].seats.size())});
    atlas.regions[region].seats.push_back(device);
  }

  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> numbers;
  std::vector<std::vector<std::uint32_t>> entries;  // For each border, the seats that hear its frames.
  for (DeviceNumber device = 0; device < contacts.size(); ++device) {
    const Address here = atlas.addresses[device];
    for (const DeviceNumber other : contacts[device]) {
      const Address there = atlas.addresses[other];
      if (there.region == here.region) continue;
      const auto [entry, fresh] = numbers.try_emplace({here.region, there.region}, atlas.borders.size());
      if (fresh) {
        atlas.borders.push_back(
            {here.region, there.region, std::vector(atlas.regions[here.region].seats.size(), kForever)});
        atlas.regions[here.region].borders.push_back(entry->second);
        entries.emplace_back();
      }
      atlas.borders[entry->second].lead[here.seat] = 0;
      entries[entry->second].push_back(there.seat);
    }
  }
  for (Border& border : atlas.borders) spread_lead(border, atlas, contacts, least_hop);

  std::vector<std::vector<Threat>> causes(atlas.borders.size());
  for (std::uint32_t in = 0; in < atlas.borders.size(); ++in) {
    for (const std::uint32_t out : atlas.regions[atlas.borders[in].to].borders) {
      Nanos lead = kForever;
      for (const std::uint32_t seat : entries[in]) lead = std::min(lead, atlas.borders[out].lead[seat]);
      if (lead != kForever) causes[out].push_back({in, least_hop + lead});
    }
  }
  for (std::uint32_t region = 0; region < atlas.regions.size(); ++region) find_threats(atlas, region, causes);
  return atlas;
}

}  // namespace meshtime::lab
