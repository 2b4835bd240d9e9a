// Commands that ask a device the time.
#include <fmt/core.h>

#include <cmath>
#include <thread>

#include "client/cpp/client.h"
#include "command.h"
#include "host/provision/folder.h"
#include "output.h"
#include "report_text.h"

namespace meshtime::cli {
namespace {

constexpr const char* kNotJoined = "it has not joined its mine yet: see `meshtime join`";

int now(const Arguments& arguments) {
  const Answer answer = client::Client(arguments.device()).now();
  if (arguments.json()) {
    print(to_json(answer));
  } else {
    print_rows(answer);
    if (awaits_roster(arguments.device())) print_row("Advice", kNotJoined);
  }
  return answer.status == Status::unsynchronized ? kNo : kYes;
}

std::string verdict(const client::Tightness& demand, const Answer& answer) {
  if (answer.reason == Reason::revoked) return fmt::format("NO GO: {}", describe(answer.reason));
  const auto& interval = demand.interval(answer);
  const char* scope = demand.group ? "within its group" : "mine-wide";
  if (interval && (demand.group || answer.status == Status::synchronized)) {
    return fmt::format("{}: +- {} {}, against a limit of {}", demand.met_by(answer) ? "GO" : "NO GO",
                       format_span(interval->half_width()), scope, format_span(demand.within));
  }
  if (answer.reason == Reason::none) return "NO GO: the device is in no group";
  return fmt::format("NO GO: {}: {}", name(answer.status), describe(answer.reason));
}

/// How long the demand would still be met if every radio link failed now. Rounded down to a forecast.
Nanos assured_for(const client::Tightness& demand, const KeeperReport& report) {
  Nanos assured = 0;
  for (const Forecast& forecast : report.forecast) {
    const std::optional<Nanos>& half_width = demand.group ? forecast.group_half_width : forecast.half_width;
    if (!half_width || *half_width > demand.within) break;
    assured = forecast.after;
  }
  return assured;
}

void print_cautions(const client::Tightness& demand, const KeeperReport& report) {
  const Nanos assured = assured_for(demand, report);
  print_row("Assured", assured > 0 ? fmt::format("for at least {} s{}, even if every radio link fails now",
                                                 assured / kSecond,
                                                 demand.group ? " or until it joins another group" : "")
                                   : "only while the radio and the daemon work");
  print_row("Slew", describe_slew(report));
}

/// What the daemon has not published for its clients is not assured.
KeeperReport with_assurance(client::Client& device, const client::Tightness& demand, KeeperReport report) {
  try {
    if (const Nanos assured = assured_for(demand, report); assured > 0)
      device.assure(report.answer.counter + assured);
  } catch (const std::runtime_error& error) {
    warn(fmt::format("nothing is assured: {}", error.what()));
    report.forecast.clear();
  }
  return report;
}

/// The last answer, and for a GO the report that it is part of, so that the two are about one instant.
std::pair<Answer, std::optional<KeeperReport>> await_go(client::Client& device,
                                                        const client::Tightness& demand, HostTime deadline) {
  for (;;) {
    Answer answer = device.wait(demand, std::max<Nanos>(deadline - host_now(), 0));
    if (!demand.met_by(answer)) return {answer, std::nullopt};
    try {
      const KeeperReport report = device.report().keeper;
      answer = report.answer;
      if (demand.met_by(answer)) return {answer, with_assurance(device, demand, report)};
    } catch (const ipc::Unreachable&) {
      // The page outlives its daemon by a moment, but nobody should fire on it.
      answer = {.reason = Reason::daemon_silent};
    }
    if (host_now() >= deadline) return {answer, std::nullopt};
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

int wait(const Arguments& arguments) {
  const client::Tightness demand{std::llround(arguments.number("--within-us", 0.001, 1e12) * kMicrosecond),
                                 arguments.has("--group")};
  const Nanos timeout = arguments.seconds("--timeout-s");
  client::Client device(arguments.device());
  std::error_code ignored;
  if (timeout > 0 && !arguments.json() && !std::filesystem::is_directory(arguments.device(), ignored)) {
    warn(fmt::format("waiting for the folder {} to appear", arguments.device()));
  }
  const auto [answer, report] = await_go(device, demand, host_now() + timeout);

  if (arguments.json()) {
    const auto& interval = demand.interval(answer);
    print(to_json(answer)
              .set("go", report.has_value())
              .set("half_width_ns", interval ? Json::nanos(interval->half_width()) : Json())
              .set("slewing", report ? Json(is_slewing(*report)) : Json())
              .set("line_slew_ppm", report ? Json(report->line_slew_ppm) : Json())
              .set("slew_left_ns", report ? Json::nanos(report->slew_left) : Json())
              .set("assured_ns", report ? Json::nanos(assured_for(demand, *report)) : Json())
              .set("assured_unless", Json()));
  } else {
    print_line(verdict(demand, answer));
    if (report) print_cautions(demand, *report);
    if (!report && !advice(answer.reason).empty())
      print_row("Advice", awaits_roster(arguments.device()) ? kNotJoined : advice(answer.reason));
  }
  return report ? kYes : kNo;
}

}  // namespace

void add_time_commands(Commands& commands) {
  commands.push_back({"now", "Print the time and its proven bounds", {}, now});
  commands.push_back(
      {"wait",
       "Wait until the bound is tight enough, and say GO or NO GO",
       {{"--within-us", Parameter::optional, "The greatest half-width, in microseconds", "200"},
        {"--timeout-s", Parameter::optional, "How long to wait; 0 asks once", "600"},
        {"--group", Parameter::flag, "Judge the group interval, which stays tight through a split"}},
       wait});
}

}  // namespace meshtime::cli
