// `meshtime mine`: the health of every device, as a gateway knows it, or a go or no-go for some of them.
#include <fmt/format.h>

#include <algorithm>

#include "command.h"
#include "common/base/error.h"
#include "host/monitor/ask_mine.h"
#include "host/monitor/mine_page.h"
#include "host/monitor/readiness.h"
#include "host/provision/zones.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using Cells = std::vector<std::string>;

constexpr std::size_t kMostTroubled = 20;
constexpr Nanos kPatience = 10 * kSecond;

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
          monitor::software_text(health.software),
          std::to_string(health.roster_version),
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

void print_mine(const monitor::MineView& mine, bool only_troubled) {
  print_line(fmt::format("{}. {}\n{}", mine.verdict(), mine.summary, mine.records()));
  const std::size_t shown = std::min(mine.findings.size(), only_troubled ? SIZE_MAX : kMostTroubled);
  if (shown > 0) print_line("\nNeeds attention:");
  for (const monitor::Finding& each : std::span(mine.findings).first(shown)) {
    const std::string who = only_troubled ? each.who(SIZE_MAX) : each.who();
    print_line(fmt::format("  {}{}: {}\n    To do: {}", who.empty() ? "The mine" : who,
                           each.where.empty() ? "" : " (" + each.where + ")", each.what, each.remedy));
  }
  if (shown < mine.findings.size())
    print_line(fmt::format("  and {} more, which --attention lists", mine.findings.size() - shown));
  if (only_troubled) return;
  std::vector<Cells> all{{"name", "status", "half-width", "group", "last heard", "flags", "backlog", "disk",
                          "software", "roster", "place"}};
  for (const monitor::DeviceView& view : mine.devices) all.push_back(cells_of(view));
  print_line("");
  print_table(all);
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
  }
  return ready.go ? kYes : kNo;
}

int mine(const Arguments& arguments) {
  const Nanos within = arguments.integer("--within-us", 1, 1'000'000'000) * kMicrosecond;
  const auto judged = monitor::ask_mine(arguments.device(), within, kPatience);
  if (!judged) throw BadInput("this device is not a gateway, and only a gateway hears from the whole mine");
  const monitor::MineView& view = *judged;
  if (arguments.has("NAME") || arguments.has("--place")) {
    const monitor::Demand demand{
        arguments.list("NAME"),
        arguments.has("--place") ? std::optional(arguments.text("--place")) : std::nullopt, within,
        arguments.has("--group")};
    return print_go(monitor::judge_readiness(view, demand), within, arguments.json());
  }
  if (arguments.has("--group"))
    throw BadInput("--group is for a go or no-go, so name some devices or a --place");
  arguments.json() ? print_line(monitor::mine_json(view)) : print_mine(view, arguments.has("--attention"));
  return view.healthy ? kYes : kNo;
}

}  // namespace

void add_mine_command(Commands& commands) {
  commands.push_back(
      {"mine",
       "On a gateway: show the health of every device, or say GO or NO GO for some",
       {{"NAME", Parameter::any_number, "Devices that must all be ready"},
        {"--place", Parameter::optional, "So must all in this zone, and all that have no zone"},
        {"--group", Parameter::flag, "They need only be tight within one group"},
        {"--within-us", Parameter::optional, "The widest half-width that needs no attention",
         std::to_string(monitor::kDefaultWithin / kMicrosecond)},
        {"--attention", Parameter::flag, "List only the devices that need attention"}},
       mine});
}

}  // namespace meshtime::cli
