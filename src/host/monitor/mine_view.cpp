#include "host/monitor/mine_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

namespace meshtime::monitor {
namespace {

/// How each problem reads after a count, as in "3 silent".
constexpr std::array<std::string_view, kProblemNames.size()> kCounted{"silent",
                                                                      "flagged",
                                                                      "unsynchronized",
                                                                      "with a failing disk",
                                                                      "in holdover",
                                                                      "with a wide bound",
                                                                      "short of copies",
                                                                      "with a long backlog",
                                                                      "with too few neighbours",
                                                                      "on an old roster"};

class Judge {
 public:
  Judge(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within)
      : report_(report), roster_(roster), gateway_(gateway), within_(within) {}

  MineView run() {
    list_devices();
    MineView mine{
        .gateway = name_of(gateway_), .archiving = report_.archiving, .other_gateways = other_gateways_};
    for (const DeviceId each : out_of_touch_) mine.gateways_out_of_touch.push_back(name_of(each));
    std::set<std::uint16_t> groups;
    for (auto& [device, view] : views_) {
      find_problems(view);
      for (const Problem problem : view.problems) ++mine.with_problem.at(static_cast<std::size_t>(problem));
      if (view.heard) mine.backlog += view.heard->health.backlog;
      if (view.heard && !view.silent && view.heard->health.group_half_width)
        groups.insert(view.heard->health.group);
      mine.devices.push_back(std::move(view));
    }
    mine.groups = groups.size();
    std::stable_sort(mine.devices.begin(), mine.devices.end(), [](const DeviceView& a, const DeviceView& b) {
      const auto gravest = [](const DeviceView& view) {
        return view.problems.empty() ? kCounted.size() : static_cast<std::size_t>(view.problems[0]);
      };
      return gravest(a) != gravest(b) ? gravest(a) < gravest(b)
                                      : strverscmp(a.name.c_str(), b.name.c_str()) < 0;
    });
    summarise(mine);
    return mine;
  }

 private:
  [[nodiscard]] std::string name_of(DeviceId device) const {
    const std::string name = roster_.entry(device).value_or(RosterEntry{}).name;
    return name.empty() ? std::to_string(device) : name;
  }

  void list_devices() {
    for (DeviceId device = 0; device < roster_.size(); ++device) {
      const RosterEntry entry = roster_.entry(device).value_or(RosterEntry{});
      if (entry.revoked || entry.collector) continue;
      views_[device] = {.device = device,
                        .name = name_of(device),
                        .place = entry.place,
                        .silent = report_.listening_for > kSilentAfter};
      if (!entry.gateway || device == gateway_) continue;
      ++other_gateways_;
      if (std::count(report_.gateways_in_touch.begin(), report_.gateways_in_touch.end(), device) == 0)
        out_of_touch_.insert(device);
    }
    for (const HeardDevice& heard : report_.devices) {
      const auto view = views_.find(heard.device);
      if (view == views_.end()) continue;
      view->second.heard = heard;
      view->second.silent = heard.age > kSilentAfter;
      for (const DeviceId accused : view->second.silent ? std::vector<DeviceId>() : heard.health.accuses) {
        if (views_.contains(accused)) views_[accused].flagged_by.push_back(view->second.name);
      }
    }
  }

  [[nodiscard]] std::string explain_silence(const DeviceView& view) const {
    if (!view.heard) return "not heard since this gateway started";
    const std::string silence = fmt::format("silent for {} s", view.heard->age / kSecond);
    if (!out_of_touch_.contains(view.heard->gateway) || view.heard->gateway == view.device)
      return silence + ": dead, or cut off";
    return fmt::format("{}, but its gateway {} is out of touch too", silence, name_of(view.heard->gateway));
  }

  void find_problems(DeviceView& view) const {
    std::vector<std::string> advice;
    const auto note = [&](bool holds, Problem problem, const std::string& words) {
      if (!holds) return;
      view.problems.push_back(problem);
      advice.push_back(words);
    };
    if (view.silent) note(true, Problem::silent, explain_silence(view));
    note(!view.flagged_by.empty(), Problem::flagged,
         fmt::format("flagged, on the word of {}", fmt::join(view.flagged_by, ", ")));
    if (view.heard && !view.silent) {
      const Health& health = view.heard->health;
      note(health.status == Status::unsynchronized, Problem::unsynchronized,
           fmt::format("unsynchronized: {}", describe(health.reason)));
      note(health.disk_failing, Problem::disk_failing, "its disk is full or failing, so it refuses stamps");
      note(health.status == Status::holdover, Problem::holdover,
           fmt::format("in holdover: {}", describe(health.reason)));
      // The half-width was rounded up on its way, so only one that is past the limit without that counts.
      note(health.status == Status::synchronized && health.half_width > within_ + within_ / 8, Problem::wide,
           fmt::format("its half-width is beyond {} us", within_ / kMicrosecond));
      note(health.short_of_copies, Problem::short_of_copies,
           "it holds damaged records, or has no room for its neighbours' copies");
      note(health.backlog > kLongBacklog, Problem::backlog,
           fmt::format("{} entries wait for a gateway", health.backlog));
      note(health.too_thin, Problem::too_thin, "too few neighbours to keep a tight bound beside one liar");
      note(health.roster_version < roster_.version(), Problem::old_roster,
           fmt::format("it has version {} of the roster, not {}", health.roster_version, roster_.version()));
    }
    view.advice = fmt::to_string(fmt::join(advice, "; "));
  }

  static void summarise(MineView& mine) {
    const auto count = [&](auto holds) {
      return std::count_if(mine.devices.begin(), mine.devices.end(), holds);
    };
    const auto troubled = count([](const DeviceView& view) { return !view.problems.empty(); });
    const auto unknown = count([](const DeviceView& view) { return !view.heard && !view.silent; });
    std::vector<std::string> kinds;
    for (std::size_t i = 0; i < kCounted.size(); ++i) {
      if (mine.with_problem[i] > 0) kinds.push_back(fmt::format("{} {}", mine.with_problem[i], kCounted[i]));
    }
    std::vector<std::string> clauses;
    if (troubled > 0) {
      clauses.push_back(fmt::format("{} of {} devices need{} attention ({})", troubled, mine.devices.size(),
                                    troubled == 1 ? "s" : "", fmt::join(kinds, ", ")));
    }
    if (unknown > 0)
      clauses.push_back(
          fmt::format("{} of {} devices are yet to report to this gateway, which has just started", unknown,
                      mine.devices.size()));
    if (mine.groups > 1) clauses.push_back(fmt::format("the mine is in {} groups", mine.groups));
    if (!mine.archiving) clauses.emplace_back("this gateway cannot write to its archive");
    if (!mine.gateways_out_of_touch.empty())
      clauses.push_back(fmt::format("{} of {} other gateways are out of touch",
                                    mine.gateways_out_of_touch.size(), mine.other_gateways));
    mine.healthy = clauses.empty();
    if (mine.healthy)
      clauses.push_back(fmt::format("all {} devices are synchronized and reporting", mine.devices.size()));
    mine.summary = fmt::format("{}.", fmt::join(clauses, "; "));
    mine.summary[0] = static_cast<char>(std::toupper(mine.summary[0]));
  }

  const MineReport& report_;
  const Roster& roster_;
  DeviceId gateway_;
  Nanos within_;
  std::map<DeviceId, DeviceView> views_;
  std::set<DeviceId> out_of_touch_;
  std::size_t other_gateways_ = 0;
};

}  // namespace

std::string_view DeviceView::status() const {
  return silent ? "silent" : heard ? meshtime::name(heard->health.status) : "unknown";
}

MineView judge_mine(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within) {
  return Judge(report, roster, gateway, within).run();
}

std::string software_text(std::uint32_t number) {
  constexpr std::uint32_t kMajor = software_number(1, 0, 0);
  constexpr std::uint32_t kMinor = software_number(0, 1, 0);
  return fmt::format("{}.{}.{}", number / kMajor, number % kMajor / kMinor, number % kMinor);
}

}  // namespace meshtime::monitor
