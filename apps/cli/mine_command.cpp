// `meshtime mine`: the health of every device, as a gateway knows it.
#include <fmt/format.h>

#include <algorithm>

#include "client/cpp/client.h"
#include "command.h"
#include "common/base/error.h"
#include "host/monitor/mine_page.h"
#include "host/provision/folder.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using Cells = std::vector<std::string>;

constexpr std::size_t kMostTroubled = 20;

Cells cells_of(const monitor::DeviceView& view) {
  if (!view.heard) return {view.name, std::string(view.status()), "-", "-", "never"};
  const Health& health = view.heard->health;
  return {view.name,
          std::string(view.status()),
          health.half_width && !view.silent ? format_span(*health.half_width) : "-",
          health.group_half_width ? fmt::format("{:04x}", health.group) : "-",
          fmt::format("{} s ago", view.heard->age / kSecond),
          std::to_string(view.flagged_by.size()),
          std::to_string(health.backlog),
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
  print_line(fmt::format("{}. {}", mine.healthy ? "Healthy" : "Not healthy", mine.summary));
  if (!mine.gateways_out_of_touch.empty())
    print_line(fmt::format("Gateways out of touch: {}", fmt::join(mine.gateways_out_of_touch, ", ")));
  std::vector<Cells> troubled;
  std::vector<Cells> all{{"name", "status", "half-width", "group", "last heard", "flags", "backlog", "disk",
                          "software", "roster", "place"}};
  for (const monitor::DeviceView& view : mine.devices) {
    if (!view.problems.empty()) troubled.push_back({"  " + view.name, view.place, view.advice});
    all.push_back(cells_of(view));
  }
  const std::size_t left_out = only_troubled ? 0 : troubled.size() - std::min(troubled.size(), kMostTroubled);
  troubled.resize(troubled.size() - left_out);
  if (!troubled.empty()) print_line("\nNeeds attention:");
  print_table(troubled);
  if (left_out > 0) print_line(fmt::format("  and {} more, which --attention lists", left_out));
  if (only_troubled) return;
  print_line("");
  print_table(all);
}

int mine(const Arguments& arguments) {
  const std::filesystem::path folder = arguments.device();
  const Nanos within = arguments.integer("--within-us", 1, 1'000'000'000) * kMicrosecond;
  const ipc::Mine known = client::Client(folder).mine();
  if (!known.report)
    throw BadInput("this device is not a gateway, and only a gateway hears from the whole mine");
  const monitor::MineView view =
      monitor::judge_mine(*known.report, *load_roster(folder / kRosterFile), known.device, within);
  arguments.json() ? print_line(monitor::mine_json(view)) : print_mine(view, arguments.has("--attention"));
  return view.healthy ? kYes : kNo;
}

}  // namespace

void add_mine_command(Commands& commands) {
  commands.push_back({"mine",
                      "On a gateway: show the health of every device",
                      {{"--within-us", Parameter::optional, "The widest half-width that needs no attention",
                        std::to_string(monitor::kDefaultWithin / kMicrosecond)},
                       {"--attention", Parameter::flag, "List only the devices that need attention"}},
                      mine});
}

}  // namespace meshtime::cli
