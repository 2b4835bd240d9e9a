// `meshtime mine`: the health of every device, as a gateway knows it, or a go or no-go for some of them.
#include <fmt/format.h>

#include <algorithm>

#include "command.h"
#include "common/base/error.h"
#include "device/record/label.h"
#include "far_device.h"
#include "host/monitor/batteries.h"
#include "host/monitor/mine_page.h"
#include "host/monitor/readiness.h"
#include "host/monitor/surveyed_mesh.h"
#include "host/monitor/witnesses.h"
#include "host/planning/weak_spots_text.h"
#include "host/provision/zones.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using Cells = std::vector<std::string>;

constexpr std::size_t kMostTroubled = 20;

Cells cells_of(const monitor::DeviceView& view) {
  const std::string status = fmt::format("{}{}{}", view.status(), view.silent ? ": " : "", view.fate);
  if (!view.heard) return {view.name, status, "-", "-", "never"};
  const Health& health = view.heard->health;
  return {view.name,
          status,
          health.half_width && view.health() != nullptr ? format_span(*health.half_width) : "-",
          health.group_half_width ? monitor::group_text(health.group) : "-",
          fmt::format("{} s ago", view.heard->age / kSecond),
          std::to_string(view.flagged_by.size()),
          view.current() != nullptr ? std::to_string(health.backlog) : "?",
          fmt::format("{:.1f} MB", static_cast<double>(health.disk_bytes) / 1e6),
          monitor::battery_text(health.battery),
          monitor::software_text(health.software),
          std::to_string(health.roster_version),
          view.on_the_word_of.empty() ? "-" : view.on_the_word_of,
          view.place};
}

void print_table(const std::vector<Cells>& rows) {
  const auto letters = [](const std::string& text) {
    return static_cast<std::size_t>(
        std::count_if(text.begin(), text.end(), [](char each) { return (each & 0xC0) != 0x80; }));
  };
  std::vector<std::size_t> widths;
  for (const Cells& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], letters(row[i]));
  }
  for (const Cells& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i)
      line += row[i] + std::string(widths[i] + 2 - letters(row[i]), ' ');
    print_line(line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

void print_alarms(const std::vector<ipc::Alarm>& alarms, bool all) {
  if (alarms.empty()) return;
  print_line("\nAlarms:");
  std::size_t shown = 0;
  for (const ipc::Alarm& each : alarms) {
    if (!all && shown >= kMostTroubled && each.age > monitor::kAlarmIsNews) break;
    ++shown;
    print_line(fmt::format(
        "  {} ago, from {}{}: {}{}{}", monitor::age_text(each.age), each.name,
        each.place.empty() ? "" : " (" + each.place + ")", each.label.empty() ? "no label" : each.label,
        each.delay ? ", after " + format_span(*each.delay) + " on its way" : ", and its time is not known",
        each.data ? "\n    Data: " + data_for_people(*each.data) : ""));
  }
  if (shown < alarms.size())
    print_line(fmt::format("  and {} earlier, which --attention lists", alarms.size() - shown));
}

void print_batteries(const monitor::MineView& mine) {
  std::vector<Cells> rows;
  for (const monitor::DeviceView* view : monitor::change_next(mine))
    rows.push_back({"  " + view->name, monitor::battery_text(view->battery()), view->place});
  print_line(
      fmt::format("\n{}{}", monitor::batteries_summary(mine), rows.empty() ? "" : " Change these next:"));
  print_table(rows);
}

void print_mine(const monitor::MineView& mine, const ipc::Alarms& alarms, bool only_troubled) {
  print_line(fmt::format("{}. {}\n{}", mine.verdict(), mine.summary, mine.records()));
  print_alarms(alarms.alarms, only_troubled);
  const std::size_t shown = std::min(mine.findings.size(), only_troubled ? SIZE_MAX : kMostTroubled);
  if (shown > 0) print_line("\nNeeds attention:");
  for (const monitor::Finding& each : std::span(mine.findings).first(shown)) {
    const std::string who = only_troubled ? each.who(SIZE_MAX) : each.who();
    const std::string where = only_troubled ? each.where(SIZE_MAX) : each.where();
    print_line(fmt::format("  {}{}: {}\n    To do: {}", who.empty() ? "The mine" : who,
                           where.empty() ? "" : " (" + where + ")", each.what, each.remedy));
  }
  if (shown < mine.findings.size())
    print_line(fmt::format("  and {} more, which --attention lists", mine.findings.size() - shown));
  print_batteries(mine);
  if (only_troubled) return;
  std::vector<Cells> all{{"name", "status", "half-width", "group", "last heard", "flags", "backlog", "disk",
                          "battery", "software", "roster", "on the word of", "place"}};
  for (const monitor::DeviceView& view : mine.devices) all.push_back(cells_of(view));
  print_line("");
  print_table(all);
}

/// The roster may be wrong about where they are, and only the reader can tell.
void print_left_out(const std::vector<const monitor::DeviceView*>& left_out) {
  if (left_out.empty()) return;
  print_line("These are not ready, and are left out as the roster has them elsewhere. Check that they are:");
  std::vector<Cells> rows;
  for (const monitor::DeviceView* view : std::span(left_out).first(std::min(left_out.size(), kMostTroubled)))
    rows.push_back({"  " + view->name, zones_text(view->zones), view->place,
                    view->problems.empty() ? std::string(view->status()) : view->troubles()});
  print_table(rows);
  if (rows.size() < left_out.size())
    print_line(fmt::format("  and {} more, which --json lists", left_out.size() - rows.size()));
}

int print_go(const monitor::Readiness& ready, Nanos within, bool json) {
  std::vector<Cells> rows;
  Json devices = Json::array();
  for (const auto& [view, obstacle] : ready.devices) {
    const Cells cells = cells_of(*view);
    rows.push_back({"  " + view->name, view->zones.empty() ? "(no zone)" : zones_text(view->zones),
                    view->place, cells[4], obstacle.empty() ? "go" : "NO GO: " + obstacle});
    devices.push(Json::object()
                     .set("name", view->name)
                     .set("place", view->place)
                     .set("go", obstacle.empty())
                     .set("why_not", obstacle.empty() ? Json() : Json(obstacle))
                     .set("last_heard_s", view->heard ? Json(view->heard->age / kSecond) : Json()));
  }
  Json left_out = Json::array();
  for (const monitor::DeviceView* view : ready.left_out) {
    left_out.push(Json::object().set("name", view->name).set("place", view->place));
  }
  const Nanos oldest_s = divide_up(ready.oldest_news, kSecond);
  if (json) {
    print(Json::object()
              .set("go", ready.go)
              .set("oldest_news_s", oldest_s)
              .set("devices", devices)
              .set("left_out", left_out));
  } else {
    print_line(fmt::format("{} for {} device{}, against a limit of {}. The oldest news is {} s old{}.",
                           ready.go ? "GO" : "NO GO", rows.size(), rows.size() == 1 ? "" : "s",
                           format_span(within), oldest_s,
                           ready.go ? ", so run `meshtime wait` on each just before it acts" : ""));
    print_table(rows);
    if (ready.without_zone > 0) {
      print_line(
          fmt::format("Devices with no zone count as everywhere: {} here. Give them zones with `meshtime "
                      "roster enrol --csv` or `roster move`.",
                      ready.without_zone));
    }
    print_left_out(ready.left_out);
  }
  return ready.go ? kYes : kNo;
}

int clear_blast(ipc::Connection& daemon, monitor::Sighting seen, const monitor::Demand& demand,
                const Arguments& arguments) {
  const monitor::MineView before = seen.judge(demand.within);
  const std::vector<DeviceId> devices = monitor::devices_to_ask(before, demand);
  const Nanos began = monitor::roll_clock();
  const monitor::Roll roll = monitor::call_roll(daemon, seen, devices, false, kGatewayPatience,
                                                monitor::Witnesses(before).choose(devices));
  // Flags and the roster count too, and may have changed meanwhile.
  if (monitor::roll_clock() - began > kSecond) seen = sight_mine(daemon, arguments, seen.roster);
  monitor::take_answers(seen.report, roll, monitor::roll_clock());
  const monitor::MineView view = seen.judge(demand.within);
  return print_go(monitor::judge_readiness(view, demand, roll, monitor::roll_clock()), demand.within,
                  arguments.json());
}

int print_weak_spots(const monitor::Sighting& seen, Nanos within, const Arguments& arguments) {
  constexpr std::size_t kMostFalls = 10;
  if (arguments.has("NAME") || arguments.has("--place") || arguments.has("--group"))
    throw BadInput("--weak-spots is about the whole mine, so it takes no NAME, --place or --group");
  const auto [mesh, spots] = monitor::judge_survey(seen, within);
  if (arguments.json()) {
    print_line(planning::weak_spots_json(spots, mesh));
  } else {
    for (const std::string& line : planning::weak_spots_lines(spots, kMostFalls)) print_line(line);
  }
  return mesh.posts.empty() ? kNo : kYes;
}

int mine(const Arguments& arguments) {
  const Nanos within = arguments.integer("--within-us", 1, 1'000'000'000) * kMicrosecond;
  ipc::Connection daemon(arguments.device());
  monitor::Sighting seen = sight_mine(daemon, arguments);
  if (arguments.has("--weak-spots")) return print_weak_spots(seen, within, arguments);
  if (arguments.has("NAME") || arguments.has("--place")) {
    const monitor::Demand demand{
        arguments.list("NAME"),
        arguments.has("--place") ? std::optional(arguments.text("--place")) : std::nullopt, within,
        arguments.has("--group")};
    return clear_blast(daemon, std::move(seen), demand, arguments);
  }
  if (arguments.has("--group"))
    throw BadInput("--group is for a go or no-go, so name some devices or a --place");
  const monitor::MineView view = seen.judge(within);
  const ipc::Alarms alarms = monitor::ask_alarms(daemon, kGatewayPatience);
  arguments.json() ? print_line(monitor::mine_json(view, alarms))
                   : print_mine(view, alarms, arguments.has("--attention"));
  return view.healthy ? kYes : kNo;
}

}  // namespace

void add_mine_command(Commands& commands) {
  commands.push_back(
      {"mine",
       "On a gateway: show the health of every device, or say GO or NO GO for some",
       {{"NAME", Parameter::any_number, "Devices that must all be ready"},
        {"--place", Parameter::optional,
         "So must all in these zones (with ; between), and all that have no zone"},
        {"--group", Parameter::flag, "They need only be tight within one group"},
        {"--within-us", Parameter::optional, "The widest half-width that needs no attention",
         std::to_string(monitor::kDefaultWithin / kMicrosecond)},
        {"--weak-spots", Parameter::flag, "Predict which falls and lost gateways would hurt most"},
        {"--attention", Parameter::flag, "List only the devices that need attention"}},
       mine});
}

}  // namespace meshtime::cli
