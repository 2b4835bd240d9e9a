// A scenario and its decided events as bytes, for device processes, other hosts and the logbook.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "host/ipc/fields.h"
#include "lab/world/scenario.h"

namespace meshtime::lab::processes {

/// A structure that lists its fields in `static void fields(auto& io, auto& value)`.
template <class T>
concept Listed = requires(ipc::FieldWriter io, const T value) {
  T::fields(io, value);
};

template <class T>
Bytes pack(const T& value) {
  ipc::FieldWriter writer;
  writer(value);
  return writer.take();
}

/// Absent unless the bytes are exactly one such value.
template <class T>
std::optional<T> unpack(ByteView bytes) {
  ipc::FieldReader reader(bytes);
  std::optional<T> value(std::in_place);
  reader(*value);
  if (!reader.done()) value.reset();
  return value;
}

/// All that a scenario is made from, so that nothing depends on files that may change during a run.
struct Source {
  std::string name;
  ScenarioSource texts;

  static Source of(const Scenario& scenario) { return {scenario.name, scenario.source}; }
  [[nodiscard]] Scenario parse() const;
  static void fields(auto& io, auto& v) { io(v.name, v.texts.toml, v.texts.layout_csv, v.texts.overrides); }
};

/// One bit for each device.
struct DeviceSet {
  Bytes bits;

  static DeviceSet of(std::span<const DeviceNumber> devices);
  [[nodiscard]] bool has(DeviceNumber device) const {
    return device / 8 < bits.size() && ((bits[device / 8] >> (device % 8)) & 1) != 0;
  }
  [[nodiscard]] std::vector<DeviceNumber> list() const;
  static void fields(auto& io, auto& v) { io(v.bits); }
};

/// Cues from here on are the outages of `stop` events. Each is made by its device's host, and is not shared.
inline constexpr std::uint32_t kFirstOutageCue = 1U << 31U;

/// An event whose devices have been chosen. A later cue with the same number ends a `cut` or `lie` early.
struct Cue {
  std::uint32_t number = 0;  ///< Its index among the scenario's events, or past them if it was injected.
  std::string text;          ///< An injected event's TOML.
  Nanos from = 0;
  Nanos to = kForever;
  DeviceSet chosen;

  [[nodiscard]] bool injected() const { return !text.empty(); }
  /// The event, with this cue's instants. Throws BadInput.
  [[nodiscard]] Event event(const Scenario& scenario) const;
  /// The same, naming the chosen devices in place of the rule that chose them.
  [[nodiscard]] Event resolved(const Scenario& scenario) const;
  static void fields(auto& io, auto& v) { io(v.number, v.text, v.from, v.to, v.chosen); }
};

/// Reads the keys of an `[[event]]` table without `at_s`, as an event at 0 s. Throws BadInput.
Event parse_injected(const std::string& toml, const Scenario& scenario);

/// Events by the numbers of their cues.
using EventMap = std::map<std::uint32_t, Event>;

/// The scenario's events and the injected ones, for `Mine::set_cuts`.
std::vector<Event> with_injected(const Scenario& scenario, const EventMap& events);

}  // namespace meshtime::lab::processes

template <meshtime::lab::processes::Listed T>
struct meshtime::ipc::Fields<T> {
  static void list(auto& io, auto& value) { T::fields(io, value); }
};
