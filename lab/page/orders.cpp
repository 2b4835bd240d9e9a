#include "lab/page/orders.h"

#include <fmt/format.h>

#include <algorithm>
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
  return fmt::format("{} lies for {} s: {}.", lab::name_of(device), for_s,
                     order.at("how").get<std::string>());
}

std::string stop_lie(lab::Control& mine, const json& order) {
  const lab::DeviceNumber device = device_in(order, mine.scenario());
  bool stopped = false;
  for (const lab::ActiveEvent& active : mine.snapshot().events) {
    if (!active.injected || active.event.action != lab::Action::lie ||
        std::ranges::count(active.devices, device) == 0)
      continue;
    mine.end(active.number);
    stopped = true;
  }
  if (!stopped) throw BadInput(fmt::format("{} tells no lie that was started here", lab::name_of(device)));
  return fmt::format("{} has stopped lying. It counts as faulty for 60 s more.", lab::name_of(device));
}

std::string shell_word(const std::string& text) {
  std::string word = "'";
  for (const char letter : text) letter == '\'' ? word += R"('\'')" : word += letter;
  return word + "'";
}

/// Mesh time is called UTC only while an anchor proves it.
std::string interval_text(const Answer& answer) {
  if (!answer.interval) return fmt::format("with no time ({})", describe(answer.reason));
  const auto edge = [&](MeshTime time) {
    std::string text = format_utc(time.ns);
    if (!answer.anchored) text.pop_back();
    return text;
  };
  return fmt::format("between {} and {} (± {:.1f} µs, {}{})", edge(answer.interval->earliest),
                     edge(answer.interval->latest), check::half_width_us(answer.interval),
                     name(answer.status), answer.anchored ? "" : "; mesh time, not UTC");
}

std::string stamp(lab::Control& mine, const std::filesystem::path& folder, const json& order) {
  const lab::DeviceNumber device = device_in(order, mine.scenario());
  const ipc::Stamped stamped = mine.stamp(device, sha256(bytes_of(order.at("text").get<std::string>())));
  if (stamped.in_doubt) {
    throw lab::UnknownOutcome(
        fmt::format("{} may yet issue the stamp: {}", lab::name_of(device), stamped.error));
  }
  if (!stamped.error.empty())
    throw BadInput(fmt::format("{} gave no stamp: {}", lab::name_of(device), stamped.error));
  return fmt::format(
      "{0} stamped {1} {2}. Copies: {3}. Id: {4}\n"
      "meshtime --device {5} get {4} --out {4}.record\n"
      "meshtime verify {4}.record --roster {6}",
      lab::name_of(device), quoted(order, "text"), interval_text(stamped.answer), stamped.copies, stamped.id,
      shell_word(folder / "devices" / std::to_string(device)), shell_word(folder / "roster"));
}

}  // namespace

std::string carry_out(lab::Control& mine, const std::filesystem::path& folder, const std::string& json) {
  try {
    const auto order = nlohmann::json::parse(json);
    const std::string kind = order.at("kind");
    if (kind == "cut") return cut(mine, order);
    if (kind == "heal") return heal(mine, order);
    if (kind == "lie") return lie(mine, order);
    if (kind == "stop_lie") return stop_lie(mine, order);
    if (kind == "stamp") return stamp(mine, folder, order);
    throw BadInput("an order is one of cut, heal, lie, stop_lie and stamp");
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(fmt::format("not an order: {}", error.what()));
  }
}

}  // namespace meshtime::page
