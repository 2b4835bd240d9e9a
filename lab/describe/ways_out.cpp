#include "lab/describe/ways_out.h"

#include <algorithm>
#include <numeric>

#include "lab/check/index.h"
#include "lab/world/cast.h"

namespace meshtime::lab {

WaysOut::WaysOut(const Mine& mine, const check::Outcome& outcome)
    : mine_(&mine),
      gauge_(mine),
      end_(outcome.setup.duration_ns),
      useless_(mine.scenario().devices()),
      unplugged_(mine.scenario().devices()) {
  for (DeviceNumber device = 0; device < useless_.size(); ++device)
    add(useless_, device, kStart.ns, (kStart + switch_on_time(mine.scenario(), device)).ns);
  for (const check::FaultRow& fault : outcome.faults) add(useless_, fault.device, fault.from_ns, fault.to_ns);
  for (const check::Event& event : outcome.events) {
    for (const DeviceNumber device : event.devices) {
      if (check::stops_stamps(event) || check::drowns(event) || event.action == "cut")
        add(useless_, device, event.from_ns, event.to_ns);
      if (event.action == "gateway_down") add(unplugged_, device, event.from_ns, event.to_ns);
    }
  }
  for (Nanos at = 0; at < kForever; at = mine.next_cut_change(at)) changes_.insert(at);
}

void WaysOut::add(Spells& spells, DeviceNumber device, Nanos from_ns, std::optional<Nanos> to_ns) {
  const Spell spell{from_ns - kStart.ns, to_ns ? *to_ns - kStart.ns + check::kKnownFor : kForever};
  spells[device].push_back(spell);
  changes_.insert({spell.from, spell.to});
}

bool WaysOut::within(const Spells& spells, DeviceNumber device, Nanos at) {
  return std::ranges::any_of(spells[device], [&](Spell spell) { return spell.from <= at && at < spell.to; });
}

std::optional<Nanos> WaysOut::first(DeviceNumber device, Nanos from) {
  for (Nanos at = from; from + check::kClearAfter <= end_;) {
    const bool was_open = open(device, at);
    at = *changes_.upper_bound(at);
    if (was_open && at - from >= check::kClearAfter) return from;
    if (!was_open) from = std::min(at, end_);
  }
  return std::nullopt;
}

bool WaysOut::exist() {
  std::vector<DeviceNumber> fixed(mine_->scenario().layout.fixed_devices());
  std::iota(fixed.begin(), fixed.end(), 0);
  return !mine_->scenario().gateways.empty() || gauge_.beyond(fixed, 0);
}

bool WaysOut::open(DeviceNumber device, Nanos at) {
  if (mine_->scenario().is_vehicle(device)) return search(device, at);
  const auto [known, fresh] = known_.try_emplace({device, *changes_.upper_bound(at)});
  if (fresh) known->second = search(device, at);
  return known->second;
}

bool WaysOut::search(DeviceNumber device, Nanos at) {
  if (within(useless_, device, at)) return false;
  std::vector part{device};
  std::set seen{device};
  for (std::size_t next = 0; next < part.size(); ++next) {
    const DeviceNumber here = part[next];
    if (mine_->scenario().is_gateway(here) && !within(unplugged_, here, at)) return true;
    if (gauge_.beyond(std::array{here, device}, at)) return true;
    for (const Link& link : mine_->links_from(here, at, {})) {
      if (seen.insert(link.to).second && !within(useless_, link.to, at)) part.push_back(link.to);
    }
  }
  return gauge_.beyond(part, at);
}

}  // namespace meshtime::lab
