#include "host/monitor/mine_page.h"

#include <nlohmann/json.hpp>

#include "host/web/html.h"

namespace meshtime {

extern const char* const kMineBody;
extern const char* const kMineScript;

namespace monitor {
namespace {

using Json = nlohmann::ordered_json;

Json nanos(const std::optional<Nanos>& span) { return span ? Json(std::to_string(*span)) : Json(); }

Json to_json(const DeviceView& view) {
  const Health health = view.heard ? view.heard->health : Health{};
  const bool fresh = view.health() != nullptr;
  const bool current = view.current() != nullptr;
  const auto if_heard = [&](const Json& value) { return view.heard ? value : Json(); };
  Json problems = Json::array();
  for (const Problem problem : view.problems)
    problems.push_back(kProblemNames.at(static_cast<std::size_t>(problem)));
  return {{"device", view.device},
          {"name", view.name},
          {"place", view.place},
          {"zones", view.zones},
          {"status", view.status()},
          {"half_width_ns", nanos(fresh ? health.half_width : std::nullopt)},
          {"group_half_width_ns", nanos(fresh ? health.group_half_width : std::nullopt)},
          {"group", health.group_half_width ? Json(group_text(health.group)) : Json()},
          {"anchored", health.anchored && fresh},
          {"last_heard_s", view.heard ? Json(view.heard->age / kSecond) : Json()},
          {"flagged_by", view.flagged_by},
          {"backlog", current ? Json(health.backlog) : Json()},
          {"oldest_waiting_s", current ? Json(health.backlog_age / kSecond) : Json()},
          {"oldest_exposed_s", fresh ? Json(health.exposed_for / kSecond) : Json()},
          {"disk_bytes", if_heard(health.disk_bytes)},
          {"software", if_heard(software_text(health.software))},
          {"roster_version", if_heard(health.roster_version)},
          {"problems", problems},
          {"troubles", view.troubles()},
          {"advice", view.advice}};
}

}  // namespace

std::string mine_json(const MineView& mine) {
  Json devices = Json::array();
  for (const DeviceView& view : mine.devices) devices.push_back(to_json(view));
  Json findings = Json::array();
  for (const Finding& each : mine.findings) {
    findings.push_back({{"kind", each.kind},
                        {"alarm", each.alarm},
                        {"who", each.who()},
                        {"where", each.where},
                        {"what", each.what},
                        {"remedy", each.remedy},
                        {"devices", each.devices}});
  }
  const Json all{{"healthy", mine.healthy},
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
                 {"findings", std::move(findings)},
                 {"devices", std::move(devices)}};
  return all.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string mine_page(const MineView& mine) {
  return web::html_page(kMineBody, kMineScript, mine_json(mine));
}

}  // namespace monitor
}  // namespace meshtime
