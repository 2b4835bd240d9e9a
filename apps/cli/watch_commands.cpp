// Commands that show an operator how a device is doing.
#include <fmt/format.h>

#include "client/cpp/client.h"
#include "command.h"
#include "far_device.h"
#include "host/monitor/batteries.h"
#include "host/monitor/metrics.h"
#include "output.h"
#include "record_status.h"
#include "report_text.h"

namespace meshtime::cli {
namespace {

std::string describe_air(const AirReport& air) {
  constexpr std::array kCauses{"nothing",
                               "cryptography, or a rest after a failure or a refusal",
                               "neighbours' beacons to pass",
                               "its receiver to listen",
                               "the answer to the last",
                               "a beacon to announce it"};
  if (air.next_frame == Waiting::nothing) return "nothing waits";
  const auto& [groups, stamps, health, bulk] = air.messages;
  return fmt::format(
      "messages waiting: {} for groups, {} for stamps, {} for health, {} in bulk. The next frame waits for "
      "{}",
      groups, stamps, health, bulk,
      kCauses.at(std::min<std::size_t>(static_cast<std::size_t>(air.next_frame), kCauses.size() - 1)));
}

bool is_silent(Verdict verdict) { return verdict == Verdict::silent; }

std::vector<DeviceId> neighbours_that(bool (*matches)(Verdict), const KeeperReport& report) {
  std::vector<DeviceId> devices;
  for (const NeighbourReport& neighbour : report.neighbours) {
    if (matches(neighbour.verdict)) devices.push_back(neighbour.device);
  }
  return devices;
}

/// Each by its name, or by its number if it has none.
std::string named(const ipc::Report& report, const std::vector<DeviceId>& devices) {
  std::vector<std::string> each;
  for (const DeviceId device : devices) {
    const std::string name = report.name_of(device);
    each.push_back(name.empty() ? std::to_string(device) : name);
  }
  return each.empty() ? "none" : fmt::to_string(fmt::join(each, ", "));
}

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

template <class Item>
Json to_json(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push(item);
  return list;
}

Json terms_json(const KeeperReport& keeper) {
  Json terms;
  if (keeper.terms) {
    for (const Term& term : list_terms(*keeper.terms))
      terms.set(std::string(term.name) + "_ns", Json::nanos(term.size));
  }
  return terms;
}

Json battery_json(const Battery& battery) {
  return Json::object()
      .set("supply", monitor::supply_name(battery))
      .set("battery", monitor::battery_text(battery))
      .set("battery_percent", battery.percent)
      .set("battery_hours_left", battery.hours_left);
}

Json status_json(const ipc::Report& report) {
  const KeeperReport& keeper = report.keeper;
  Json forecasts = Json::array();
  for (const Forecast& forecast : keeper.forecast) {
    forecasts.push(Json::object()
                       .set("after_ns", Json::nanos(forecast.after))
                       .set("half_width_ns", Json::nanos(forecast.half_width))
                       .set("group_half_width_ns", Json::nanos(forecast.group_half_width)));
  }
  return cli::to_json(keeper.answer)
      .set("forecast", forecasts)
      .set("device", report.device)
      .set("name", text_or_null(report.name_of(report.device)))
      .set("roster_version", report.roster_version)
      .set("terms", terms_json(keeper))
      .take_fields(battery_json(report.battery))
      .set("datum", to_json(keeper.datum))
      .set("depth", keeper.depth)
      .set("support", keeper.support)
      .set("votes_to_spare", keeper.votes_to_spare)
      .set("voters_unheard", to_json(report.voters_unheard))
      .set("voter", keeper.voter)
      .set("certificate_left_ns", Json::nanos(keeper.lease_left))
      .set("rate_ppm", keeper.rate_ppm)
      .set("slewing", is_slewing(keeper))
      .set("line_slew_ppm", keeper.line_slew_ppm)
      .set("slew_left_ns", Json::nanos(keeper.slew_left))
      .set("beacon_period_ns", Json::nanos(keeper.beacon_period))
      .set("neighbours", keeper.neighbours.size())
      .set("flagged", to_json(neighbours_that(is_flag, keeper)))
      .set("silent", to_json(neighbours_that(is_silent, keeper)))
      .set("warnings", to_json(report.warnings))
      .set("feed_pulses", report.counters.feed_pulses)
      .set("feed_pulses_dropped", report.counters.feed_pulses_dropped)
      .set("calendars_unrated", report.calendars_unrated)
      .set("too_thin", keeper.too_thin)
      .set("advice", text_or_null(advice_on(keeper)))
      .set("reason_lasts_ns", Json::nanos(keeper.reason_lasts))
      .set("air", describe_air(report.air))
      .set("gateway", report.uplink.gateway)
      .set("backlog", report.uplink.backlog)
      .set("archived", report.uplink.archived)
      .set("unrefillable", report.uplink.unrefillable)
      .set("records", records_json(report.log))
      .set("stamps_issued", report.counters.stamps_issued)
      .set("stamps_failed", report.counters.stamps_failed)
      .set("disk_error", text_or_null(report.disk_error));
}

std::string describe_lease(const KeeperReport& report) {
  if (!report.lease_left) return "none";
  if (*report.lease_left < 0) return fmt::format("expired {} ago", format_span(-*report.lease_left));
  return fmt::format("in force for {} more", format_span(*report.lease_left));
}

std::string describe_voters(const ipc::Report& report) {
  const std::optional<std::int64_t> spare = report.keeper.votes_to_spare;
  if (!spare) return "not known";
  return fmt::format("{} heard, {} {}; unheard: {}", report.keeper.support, std::abs(*spare),
                     *spare < 0 ? "too few" : "to spare", named(report, report.voters_unheard));
}

void print_terms(const KeeperReport& keeper) {
  if (!keeper.terms) return;
  for (const Term& term : list_terms(*keeper.terms))
    print_row(fmt::format("Bound: {}", term.name),
              fmt::format("{:>9}  {}", format_span(term.size), term.meaning));
}

void print_status(const ipc::Report& report) {
  const KeeperReport& keeper = report.keeper;
  print_row("Device", fmt::format("{}{}, roster version {}", named(report, {report.device}),
                                  keeper.voter ? ", a voter" : "", report.roster_version));
  print_rows(keeper.answer);
  if (keeper.reason_lasts)
    print_row("Should pass in", fmt::format("about {} s", divide_up(*keeper.reason_lasts, kSecond)));
  const std::string advice = advice_on(keeper);
  if (!advice.empty()) print_row("Advice", advice);
  print_terms(keeper);
  std::vector<std::string> forecasts;
  for (const Forecast& forecast : keeper.forecast) {
    if (!forecast.half_width || forecast.after < 10 * kSecond) continue;
    forecasts.push_back(
        fmt::format("+- {} in {} s", format_span(*forecast.half_width), forecast.after / kSecond));
  }
  if (!forecasts.empty()) print_row("If cut off", fmt::to_string(fmt::join(forecasts, ", ")));
  if (!keeper.datum.empty()) {
    print_row("Datum",
              fmt::format("devices {}{}", named(report, keeper.datum),
                          keeper.depth ? fmt::format("; about {:.0f} hops away", *keeper.depth) : ""));
  }
  print_row("Lease", describe_lease(keeper));
  print_row("Voters", describe_voters(report));
  print_row("Clock rate", fmt::format("{:+.3f} ppm against the oscillator", keeper.rate_ppm));
  print_row("Slew", describe_slew(keeper));
  print_row("Air", describe_air(report.air));
  print_row("Beacon period", format_span(keeper.beacon_period));
  print_row("Neighbours", fmt::format("{}; flagged: {}; silent: {}", keeper.neighbours.size(),
                                      named(report, neighbours_that(is_flag, keeper)),
                                      named(report, neighbours_that(is_silent, keeper))));
  if (const ipc::Counters& counts = report.counters; counts.feed_pulses + counts.feed_pulses_dropped > 0)
    print_row("Feed",
              fmt::format("{} pulses taken and {} dropped", counts.feed_pulses, counts.feed_pulses_dropped));
  print_row("Battery", monitor::battery_text(report.battery));
  print_records(report.log);
  if (report.uplink.gateway) {
    print_row("Gateway",
              fmt::format("device {}, {} hops away; backlog {}", named(report, {*report.uplink.gateway}),
                          report.uplink.hops, report.uplink.backlog));
  }
  for (const UplinkReport::Span& gone : report.uplink.gone) {
    print_row("Unrefillable",
              fmt::format("entries {} to {} of {}-{} are no longer here, and an archive lacks them",
                          gone.first, gone.end - 1, report.device, to_hex(gone.boot)));
  }
  print_row("Stamps", fmt::format("{} issued and {} failed since the start", report.counters.stamps_issued,
                                  report.counters.stamps_failed));
  if (report.calendars_unrated) {
    print_row(
        "Caution",
        "the roster rates no calendars, so after a power cut to the whole mine, with no feed, time will not "
        "start again by itself. If every device's calendar has a battery, run `meshtime roster calendar "
        "battery`");
  }
  for (const std::string& warning : report.warnings) print_row("Warning", warning);
  if (keeper.too_thin && advice != kThinAdvice) print_row("Warning", kThinAdvice);
  if (!report.disk_error.empty())
    print_row("Warning", "the disk has failed in the last minute, and stamps are refused while it does: " +
                             report.disk_error);
}

Json list_neighbours(const ipc::Report& report, bool is_far = false) {
  Json list = Json::array();
  for (const NeighbourReport& neighbour : report.keeper.neighbours) {
    list.push(Json::object()
                  .set("device", neighbour.device)
                  .set("name", text_or_null(report.name_of(neighbour.device)))
                  .set("boot", is_far ? Json() : Json(to_hex(neighbour.boot)))
                  .set("verdict", name(neighbour.verdict))
                  .set("flagged", is_flag(neighbour.verdict))
                  .set("silent_for_ns", Json::nanos(neighbour.silent_for))
                  .set("heard_share", neighbour.heard_share)
                  .set("echoed_share", neighbour.echoed_share)
                  .set("link_half_width_ns", Json::nanos(neighbour.link_half_width))
                  .set("offset_ns", Json::nanos(neighbour.offset))
                  .set("drift_ppm", neighbour.drift_ppm));
  }
  return list;
}

Json neighbours_json(const ipc::Report& report) {
  Json flags = Json::array();
  for (const Accusation& flag : report.flags) {
    flags.push(Json::object()
                   .set("device", flag.accused)
                   .set("verdict", name(flag.verdict))
                   .set("cleared", flag.cleared)
                   .set("counter_ns", Json::nanos(flag.at.ns))
                   .set("excess_ns", Json::nanos(flag.excess))
                   .set("statement", to_hex(flag.statement)));
  }
  return Json::object()
      .set("device", report.device)
      .set("neighbours", list_neighbours(report))
      .set("flags", flags);
}

char mark(Verdict verdict) {
  if (is_flag(verdict)) return 'x';
  if (verdict == Verdict::vouches) return '*';
  if (verdict == Verdict::agrees) return '+';
  return verdict == Verdict::vehicle ? '-' : '?';
}

void print_neighbours(const ipc::Report& report) {
  constexpr const char* kColumns = "{} {}  {:<12} {:>5} {:>6} {:>10} {:>10} {:>10} {:>10}";
  std::size_t width = 6;
  for (const NeighbourReport& neighbour : report.keeper.neighbours)
    width = std::max(width, named(report, {neighbour.device}).size());
  const auto padded = [&](const std::string& text) { return fmt::format("{:<{}}", text, width); };
  const auto span = [](std::optional<Nanos> value) { return value ? format_span(*value) : "-"; };
  const auto percent = [](double share) { return fmt::format("{:.0f}%", 100 * share); };
  const std::string head = fmt::format(kColumns, ' ', padded("Device"), "Verdict", "Heard", "Echoed",
                                       "Last heard", "Offset", "Link +-", "Drift ppm");
  print_line(head);
  print_line(std::string(head.size(), '='));
  for (const NeighbourReport& neighbour : report.keeper.neighbours) {
    print_line(fmt::format(kColumns, mark(neighbour.verdict), padded(named(report, {neighbour.device})),
                           name(neighbour.verdict), percent(neighbour.heard_share),
                           percent(neighbour.echoed_share), span(neighbour.silent_for),
                           span(neighbour.offset), span(neighbour.link_half_width),
                           neighbour.drift_ppm ? fmt::format("{:+.3f}", *neighbour.drift_ppm) : "-"));
  }
  print_line(report.keeper.neighbours.empty()
                 ? "No neighbour has been heard."
                 : "* sets the bound   + agrees   - never vouches   ? silent or unconfirmed   x flagged");
  for (const Accusation& flag : report.flags) {
    print_line(fmt::format("{} ago: device {} {} {}{}", format_span(report.keeper.answer.counter - flag.at),
                           named(report, {flag.accused}), flag.cleared ? "cleared of" : "flagged for",
                           name(flag.verdict),
                           flag.excess > 0 ? ", out by " + format_span(flag.excess) : ""));
  }
  for (const std::string& warning : report.warnings) print_line("Warning: " + warning);
  if (report.keeper.too_thin) print_line(std::string("Warning: ") + kThinAdvice);
}

Json far_json(const FarDevice& far) {
  const Health& health = far.health;
  return Json::object()
      .set("device", far.view.device)
      .set("name", far.view.name)
      .set("place", far.view.place)
      .set("answer_took_ns", Json::nanos(far.answer_took))
      .set("running_for_ns", Json::nanos(far.running_for))
      .set("software", monitor::software_text(health.software))
      .set("roster_version", health.roster_version)
      .set("status", name(health.status))
      .set("reason", health.reason == Reason::none ? Json() : Json(describe(health.reason)))
      .set("anchored", health.anchored)
      .set("half_width_ns", Json::nanos(health.half_width))
      .set("group", health.group_half_width ? Json(monitor::group_text(health.group)) : Json())
      .set("group_half_width_ns", Json::nanos(health.group_half_width))
      .set("terms", terms_json(far.report.keeper))
      .take_fields(battery_json(health.battery))
      .set("backlog", health.backlog)
      .set("oldest_exposed_s", health.exposed_for / kSecond)
      .set("disk_bytes", health.disk_bytes)
      .set("advice", text_or_null(far.view.advice))
      .set("neighbours", list_neighbours(far.report, true));
}

void print_far_status(const FarDevice& far) {
  const Health& health = far.health;
  print_row("Device", fmt::format("{}{}, software {}, roster version {}", far.view.name,
                                  far.view.place.empty() ? "" : " (" + far.view.place + ")",
                                  monitor::software_text(health.software), health.roster_version));
  print_row("Answer", fmt::format("signed by it, and came in {}", format_span(far.answer_took)));
  print_row("Running for", monitor::age_text(far.running_for));
  print_row("Status", fmt::format("{}{}", name(health.status), health.anchored ? ", anchored" : ""));
  if (health.reason != Reason::none) print_row("Reason", describe(health.reason));
  if (health.half_width) print_row("Half-width", "at most " + format_span(*health.half_width));
  print_terms(far.report.keeper);
  if (health.group_half_width) {
    print_row("Group", fmt::format("{}, within {}", monitor::group_text(health.group),
                                   format_span(*health.group_half_width)));
  }
  print_row("Battery", monitor::battery_text(health.battery));
  print_row("Records", fmt::format("{:.1f} MB; backlog {}; oldest stamp exposed to a fall: {}",
                                   static_cast<double>(health.disk_bytes) / 1e6, health.backlog,
                                   health.exposed_for > 0 ? monitor::age_text(health.exposed_for) : "none"));
  if (!far.view.advice.empty()) print_row("Warning", far.view.advice);
  print_line("");
}

/// Returns its status.
Status show_far_device(const Arguments& arguments, bool with_state) {
  FarDevice far = ask_far_device(arguments);
  std::ranges::sort(far.report.keeper.neighbours, {}, &NeighbourReport::device);
  if (arguments.json()) {
    print(far_json(far));
  } else {
    if (with_state) print_far_status(far);
    print_neighbours(far.report);
  }
  return far.health.status;
}

int status(const Arguments& arguments) {
  if (arguments.has("--of")) return show_far_device(arguments, true) == Status::unsynchronized ? kNo : kYes;
  const ipc::Report report = client::Client(arguments.device()).report();
  arguments.json() ? print(status_json(report)) : print_status(report);
  return report.keeper.answer.status == Status::unsynchronized ? kNo : kYes;
}

int neighbours(const Arguments& arguments) {
  if (arguments.has("--of")) {
    show_far_device(arguments, false);
    return kYes;
  }
  ipc::Report report = client::Client(arguments.device()).report();
  std::ranges::sort(report.keeper.neighbours, {}, &NeighbourReport::device);
  arguments.json() ? print(neighbours_json(report)) : print_neighbours(report);
  return kYes;
}

Json metrics_json(const std::vector<monitor::Metric>& metrics) {
  Json all = Json::object();
  for (const monitor::Metric& metric : metrics) {
    Json by_label = Json::object();
    for (const monitor::Metric::Sample& sample : metric.samples)
      by_label.set(sample.label_value, sample.value);
    all.set(metric.name, metric.label.empty() ? Json(metric.samples.front().value) : by_label);
  }
  return all;
}

int metrics(const Arguments& arguments) {
  constexpr Nanos kUsualLimit = 200 * kMicrosecond;
  try {
    const ipc::Report report = client::Client(arguments.device()).report();
    std::vector<monitor::Metric> all = monitor::list_metrics(report);
    // The rules for alarms and findings must work from a file too. `mine --json` has those as JSON.
    if (!arguments.json()) {
      ipc::Connection daemon(arguments.device());
      if (const auto seen = monitor::ask_mine(daemon, arguments.device(), kGatewayPatience)) {
        monitor::add_mine_metrics(all, seen->judge(kUsualLimit));
        monitor::add_alarm_metrics(all, monitor::ask_alarms(daemon, kGatewayPatience));
      }
    }
    print_line(arguments.json() ? metrics_json(all).dump() : monitor::to_prometheus(all));
  } catch (const std::runtime_error& error) {
    // A file for node_exporter is put in place only on success, and must not go on saying that all is well.
    const bool to_file = std::filesystem::is_regular_file("/dev/stdout");
    if (arguments.json() || (!to_file && dynamic_cast<const ipc::Unreachable*>(&error) == nullptr)) throw;
    warn(error.what());
    print_line(monitor::to_prometheus(monitor::metrics_without_daemon()));
    return to_file ? kYes : kNo;
  }
  return kYes;
}

}  // namespace

void add_watch_commands(Commands& commands) {
  const Parameter of{"--of", Parameter::optional, "On a gateway: ask this far device instead"};
  commands.push_back({"status", "Show the device's state, and what makes up its bound", {of}, status});
  commands.push_back({"neighbours", "Show each neighbour's offset, drift and verdict", {of}, neighbours});
  commands.push_back({"metrics", "Print the device's metrics as Prometheus text", {}, metrics});
}

}  // namespace meshtime::cli
