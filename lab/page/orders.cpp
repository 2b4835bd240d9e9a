#include "lab/page/orders.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/utc/utc.h"
#include "lab/check/index.h"
#include "lab/describe/describe.h"

namespace meshtime::page {
namespace {

using nlohmann::json;

/// A JSON string is also a TOML one, so what was typed stays one value of the event.
std::string quoted(const json& order, const char* key) {
  return json(order.at(key).get<std::string>()).dump();
}

lab::DeviceNumber device_in(const json& order, const lab::Scenario& scenario) {
  const json& device = order.at("device");
  if (!device.is_number_unsigned() || device.get<std::uint64_t>() >= scenario.devices()) {
    throw BadInput(fmt::format("the device must be a number from 0 to {}", scenario.devices() - 1));
  }
  return device;
}

std::string cut(lab::Control& mine, const json& order) {
  const std::string place = order.at("place");
  (void)mine.scenario().layout.parse_place(place);
  mine.inject(fmt::format("do = 'cut'\nwhere = {}", quoted(order, "place")));
  return fmt::format("{} has collapsed.", place);
}

std::string heal(lab::Control& mine, const json& order) {
  const lab::Layout& layout = mine.scenario().layout;
  const std::string place = text_of(layout, layout.parse_place(order.at("place").get<std::string>()));
  bool healed = false;
  for (const lab::ActiveEvent& active : mine.snapshot().events) {
    if (active.event.action != lab::Action::cut) continue;
    for (const lab::Place where : active.event.choice.where) {
      if (text_of(layout, where) != place) continue;
      if (!active.injected) throw BadInput(fmt::format("the scenario cut {}, so only it can heal it", place));
      mine.end(active.number);
      healed = true;
    }
  }
  if (!healed) throw BadInput(fmt::format("{} is not cut", place));
  return fmt::format("{} is open again.", place);
}

std::string lie(lab::Control& mine, const json& order) {
  const lab::DeviceNumber device = device_in(order, mine.scenario());
  const double for_s = order.at("for_s");
  mine.inject(fmt::format("do = 'lie'\ndevices = [{}]\nhow = {}\noffset_us = {}\nfor_s = {}", device,
                          quoted(order, "how"), order.at("offset_us").get<double>(), for_s));
  return fmt::format("Device {} lies for {} s: {}.", device, for_s, order.at("how").get<std::string>());
}

std::string stamp(lab::Control& mine, const json& order) {
  const lab::DeviceNumber device = device_in(order, mine.scenario());
  const std::string text = order.at("text");
  const ipc::Stamped stamped = mine.stamp(device, sha256(bytes_of(text)));
  if (!stamped.error.empty())
    throw BadInput(fmt::format("device {} gave no stamp: {}", device, stamped.error));
  const Answer& answer = stamped.answer;
  const std::string when = answer.time
                               ? fmt::format("at {} ± {:.0f} µs ({})", format_utc(answer.time->ns),
                                             check::half_width_us(answer.interval), name(answer.status))
                               : fmt::format("with no time ({})", describe(answer.reason));
  return fmt::format("Device {} stamped \"{}\" {}. Copies: {}. Id: {}", device, text, when, stamped.copies,
                     stamped.id);
}

}  // namespace

std::string carry_out(lab::Control& mine, const std::string& json) {
  try {
    const auto order = nlohmann::json::parse(json);
    const std::string kind = order.at("kind");
    if (kind == "cut") return cut(mine, order);
    if (kind == "heal") return heal(mine, order);
    if (kind == "lie") return lie(mine, order);
    if (kind == "stamp") return stamp(mine, order);
    throw BadInput("an order is one of cut, heal, lie and stamp");
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(fmt::format("not an order: {}", error.what()));
  }
}

}  // namespace meshtime::page
