#include "host/monitor/mine_page.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "device/record/label.h"
#include "host/monitor/batteries.h"
#include "host/monitor/falls.h"
#include "host/web/html.h"

namespace meshtime {

extern const char* const kMineBody;
extern const char* const kMineScript;

namespace monitor {
namespace {

using Json = nlohmann::ordered_json;

std::string dump(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

/// Writes one object straight into the text. A tree of values for a large mine takes five times as long.
class FlatObject {
 public:
  explicit FlatObject(std::string& text) : text_(text) { text_ += '{'; }
  ~FlatObject() { text_.back() = '}'; }
  FlatObject(const FlatObject&) = delete;
  FlatObject& operator=(const FlatObject&) = delete;

  /// It is null unless `known`.
  void set(std::string_view key, const auto& value, bool known = true) {
    text_.append("\"").append(key).append("\":");
    known ? put(value) : void(text_ += "null");
    text_ += ',';
  }

 private:
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_arithmetic_v<T>) {
      fmt::format_to(std::back_inserter(text_), FMT_COMPILE("{}"), value);
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      text_ += value.empty() ? "\"\"" : dump(value);
    } else {
      text_ += '[';
      for (const auto& item : value) {
        if (text_.back() != '[') text_ += ',';
        put(item);
      }
      text_ += ']';
    }
  }

  std::string& text_;
};

void add_site(FlatObject& out, const DeviceView& view) {
  std::array<double, 3> metres{};
  std::ranges::transform(view.position.value_or(Coordinates{}), metres.begin(),
                         [](std::int64_t millimetres) { return static_cast<double>(millimetres) / 1000; });
  out.set("device", view.device);
  out.set("name", view.name);
  out.set("role", view.role);
  out.set("place", view.place);
  out.set("zones", view.zones);
  out.set("position", metres, view.position.has_value());
  out.set("neighbours", view.heard ? std::span(view.heard->neighbours) : std::span<const DeviceId>());
}

void add_device(std::string& text, const DeviceView& view) {
  static const Health kUnheard;
  const bool heard = view.heard.has_value();
  const Health& health = view.heard ? view.heard->health : kUnheard;
  const bool fresh = view.health() != nullptr;
  const bool current = view.current() != nullptr;
  const Battery battery = view.battery();
  std::vector<std::string_view> problems;
  problems.reserve(view.problems.size());
  for (const Problem problem : view.problems)
    problems.push_back(kProblemNames.at(static_cast<std::size_t>(problem)));
  FlatObject out(text);
  add_site(out, view);
  out.set("via", health.via.value_or(0), health.via.has_value());
  out.set("status", view.status());
  out.set("half_width_ns", std::to_string(health.half_width.value_or(0)), fresh && health.half_width);
  out.set("group_half_width_ns", std::to_string(health.group_half_width.value_or(0)),
          fresh && health.group_half_width);
  out.set("group", group_text(health.group), health.group_half_width.has_value());
  out.set("anchored", health.anchored && fresh);
  out.set("last_heard_s", view.heard ? view.heard->age / kSecond : 0, heard);
  out.set("on_the_word_of", view.on_the_word_of, !view.on_the_word_of.empty());
  out.set("flagged_by", view.flagged_by);
  out.set("backlog", health.backlog, current);
  out.set("oldest_waiting_s", health.backlog_age / kSecond, current);
  out.set("oldest_exposed_s", health.exposed_for / kSecond, fresh);
  out.set("drains_in_s", health.drains_in.value_or(0) / kSecond, current && health.drains_in);
  out.set("room_lasts_s", health.room_lasts.value_or(0) / kSecond, current && health.room_lasts);
  out.set("disk_bytes", health.disk_bytes, heard);
  out.set("supply", supply_name(battery));
  out.set("battery", battery_text(battery));
  out.set("battery_percent", int{battery.percent.value_or(0)}, battery.percent.has_value());
  out.set("battery_hours_left", battery.hours_left.value_or(0), battery.hours_left.has_value());
  out.set("software", software_text(health.software), heard);
  out.set("roster_version", health.roster_version, heard);
  out.set("problems", problems);
  out.set("troubles", view.troubles());
  out.set("advice", view.advice);
}

Json to_json(const ipc::Alarms& all) {
  Json alarms = Json::array();
  for (const ipc::Alarm& each : all.alarms) {
    alarms.push_back({{"id", each.id},
                      {"device", each.device},
                      {"name", each.name},
                      {"place", each.place},
                      {"label", each.label},
                      {"data", each.data ? Json(to_base64(*each.data)) : Json()},
                      {"data_text", each.data ? Json(data_text(*each.data)) : Json()},
                      {"data_shown", each.data ? Json(data_for_people(*each.data)) : Json()},
                      {"age_s", each.age / kSecond},
                      {"delay_s", each.delay ? Json(static_cast<double>(*each.delay) / kSecond) : Json()}});
  }
  return alarms;
}

}  // namespace

std::string alarms_json(const ipc::Alarms& alarms) { return dump(to_json(alarms)); }

std::string mine_json(const MineView& mine, const ipc::Alarms& alarms) {
  Json findings = Json::array();
  for (const Finding& each : mine.findings) {
    findings.push_back({{"kind", each.kind},
                        {"alarm", each.alarm},
                        {"who", each.who()},
                        {"where", each.where()},
                        {"places", each.places},
                        {"what", each.what},
                        {"remedy", each.remedy},
                        {"devices", each.devices}});
  }
  Json cells = Json::array();
  for (const DeviceView* view : change_next(mine)) cells.push_back(view->name);
  std::string text = dump({{"healthy", mine.healthy},
                           {"verdict", mine.verdict()},
                           {"summary", mine.summary},
                           {"gateway", mine.gateway},
                           {"archiving", mine.archiving},
                           {"gateways_out_of_touch", mine.gateways_out_of_touch},
                           {"groups", mine.groups},
                           {"backlog", mine.backlog},
                           {"oldest_waiting_s", mine.oldest_waiting / kSecond},
                           {"oldest_exposed_s", mine.oldest_exposed / kSecond},
                           {"archived", mine.archived},
                           {"records", mine.records()},
                           {"batteries", batteries_summary(mine)},
                           {"change_next", std::move(cells)},
                           {"alarms", to_json(alarms)},
                           {"falls", edges_of_falls(mine)},
                           {"findings", std::move(findings)}});
  text.back() = ',';
  text += R"("devices":[)";
  for (const DeviceView& view : mine.devices) {
    if (text.back() != '[') text += ',';
    add_device(text, view);
  }
  text += "]}";
  return text;
}

std::string mine_page(const MineView& mine, const ipc::Alarms& alarms) {
  return web::html_page(kMineBody, kMineScript, mine_json(mine, alarms));
}

}  // namespace monitor
}  // namespace meshtime
