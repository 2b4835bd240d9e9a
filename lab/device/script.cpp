#include "lab/device/script.h"

#include "common/base/error.h"

namespace meshtime::lab::processes {

Scenario Source::parse() const {
  return parse_scenario(texts.toml, texts.layout_csv, texts.overrides, name + ".toml");
}

DeviceSet DeviceSet::of(std::span<const DeviceNumber> devices) {
  DeviceSet set;
  for (const DeviceNumber device : devices) {
    if (device / 8 >= set.bits.size()) set.bits.resize(device / 8 + 1);
    set.bits[device / 8] |= static_cast<std::uint8_t>(1U << (device % 8));
  }
  return set;
}

std::vector<DeviceNumber> DeviceSet::list() const {
  std::vector<DeviceNumber> devices;
  for (DeviceNumber device = 0; device / 8 < bits.size(); ++device) {
    if (has(device)) devices.push_back(device);
  }
  return devices;
}

Event parse_injected(const std::string& toml, const Scenario& scenario) {
  return parse_event("at_s = 0\n" + toml, scenario);
}

Event Cue::event(const Scenario& scenario) const {
  if (injected() != (number >= scenario.events.size()) || chosen.bits.size() > scenario.devices() / 8 + 1) {
    throw BadInput("an event does not belong to this scenario");
  }
  Event event = injected() ? parse_injected(text, scenario) : scenario.events[number];
  event.from = from;
  event.to = to;
  event.clean = number >= kFirstOutageCue;
  return event;
}

Event Cue::resolved(const Scenario& scenario) const {
  Event named = event(scenario);
  if (named.action != Action::cut) named.choice = Choice{.devices = chosen.list()};
  return named;
}

std::vector<Event> with_injected(const Scenario& scenario, const EventMap& events) {
  std::vector<Event> all = scenario.events;
  for (const auto& [number, event] : events) {
    if (number >= scenario.events.size()) all.push_back(event);
  }
  return all;
}

}  // namespace meshtime::lab::processes
