#include "host/monitor/metrics.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <set>

#include "host/monitor/batteries.h"
#include "host/monitor/terms.h"

namespace meshtime::monitor {
namespace {

class MetricList {
 public:
  /// Starts a metric with a label. `sample` then adds to it.
  void family(const char* name, const char* label, const char* help) {
    metrics_.push_back({std::string("meshtime_") + name, help, label, {}});
  }

  template <class Number>
  void sample(std::string_view label_value, Number value) {
    metrics_.back().samples.push_back({std::string(label_value), static_cast<double>(value)});
  }

  /// A sample about one device of the mine.
  template <class Number>
  void sample(const DeviceView& view, Number value, std::string_view problem = {}) {
    sample(std::to_string(view.device), value);
    add_label("name", view.name);
    if (!problem.empty()) add_label("problem", problem);
  }

  /// Of the last sample.
  void add_label(const char* name, std::string_view value) {
    metrics_.back().samples.back().more_labels.emplace_back(name, value);
  }

  template <class Number>
  void single(const char* name, Number value, const char* help) {
    family(name, "", help);
    sample("", value);
  }

  std::vector<Metric> take() {
    std::erase_if(metrics_, [](const Metric& metric) { return metric.samples.empty(); });
    return std::move(metrics_);
  }

 private:
  std::vector<Metric> metrics_;
};

double seconds(Nanos span) { return static_cast<double>(span) / kSecond; }

/// Infinite where there is no interval, so that an alert on the width fires then too.
template <class T>
double half_width(const std::optional<Interval<T>>& interval) {
  return interval ? seconds(interval->half_width()) : std::numeric_limits<double>::infinity();
}

void add_answer(MetricList& list, const Answer& answer, bool up) {
  list.single("up", up, "1 if the daemon answered.");
  list.family("status", "status", "1 for the device's present status.");
  for (const Status status : {Status::synchronized, Status::holdover, Status::unsynchronized}) {
    list.sample(name(status), status == answer.status);
  }
  list.family("half_width_seconds", "interval", "The proven bound; +Inf where there is none.");
  list.sample("mine", half_width(answer.interval));
  list.sample("group", half_width(answer.group_interval));
  list.sample("true", half_width(answer.true_interval));
}

void add_time(MetricList& list, const KeeperReport& keeper) {
  const Answer& answer = keeper.answer;
  add_answer(list, answer, true);
  list.family("bound_term_seconds", "term", "The parts of the half-width.");
  if (keeper.terms) {
    for (const Term& term : list_terms(*keeper.terms)) list.sample(term.name, seconds(term.size));
  }
  list.family("group_info", "group", "The group that the device follows.");
  if (answer.group_interval) list.sample(to_hex(answer.group), 1);
  list.single("anchored", answer.anchored, "1 if true time is in the interval.");
  list.single("certificate_left_seconds", seconds(keeper.lease_left.value_or(0)),
              "Until the lease in force runs out.");
  list.single("supporting_voters", keeper.support, "Voters known to back the group.");
  if (keeper.votes_to_spare)
    list.single("votes_to_spare", *keeper.votes_to_spare,
                "Voters that can still be lost. Negative without a quorum.");
  list.single("era", answer.era.number, "How often mine-wide time has been started afresh.");
  list.single("line_slew_ratio", keeper.line_slew_ppm / 1e6,
              "How fast the whole mine is being slewed to true time.");
  list.single("clock_rate_offset_ratio", keeper.rate_ppm / 1e6,
              "The mesh clock's rate against the oscillator, less 1.");
  list.single("slew_left_seconds", seconds(keeper.slew_left),
              "The correction that the mesh clock still owes.");
  list.single("too_thin", keeper.too_thin, "1 if too few neighbours are in reach to outvote a liar.");
  list.single("uptime_seconds", seconds(answer.counter.ns),
              "The oscillator's count since the daemon started.");
}

void add_neighbours(MetricList& list, const std::vector<NeighbourReport>& neighbours) {
  list.family("neighbours", "verdict", "Neighbours, by verdict.");
  for (auto code = 0; code <= static_cast<int>(Verdict::bad_frame); ++code) {
    const auto verdict = static_cast<Verdict>(code);
    list.sample(name(verdict),
                std::count_if(neighbours.begin(), neighbours.end(),
                              [&](const auto& neighbour) { return neighbour.verdict == verdict; }));
  }
  list.family("neighbour_heard_ratio", "neighbour", "The share of its recent beacons that arrived.");
  for (const auto& neighbour : neighbours)
    list.sample(std::to_string(neighbour.device), neighbour.heard_share);
  list.family("neighbour_offset_seconds", "neighbour", "Its estimate of group time, less this device's.");
  for (const auto& neighbour : neighbours) {
    if (neighbour.offset) list.sample(std::to_string(neighbour.device), seconds(*neighbour.offset));
  }
}

void add_counters(MetricList& list, const ipc::Counters& counters) {
  constexpr std::array<const char*, ipc::kMessageKinds> kKinds = {
      "beacon", "certificate", "map", "roster", "record", "uplink", "greeting"};
  list.family("sent_frames_total", "kind", "Frames sent.");
  for (std::size_t i = 0; i < kKinds.size(); ++i) list.sample(kKinds[i], counters.sent[i].frames);
  list.family("sent_bytes_total", "kind", "Bytes sent.");
  for (std::size_t i = 0; i < kKinds.size(); ++i) list.sample(kKinds[i], counters.sent[i].bytes);
  list.single("received_frames_total", counters.received.frames, "Frames received.");
  list.single("received_bytes_total", counters.received.bytes, "Bytes received.");
  list.single("feed_pulses_total", counters.feed_pulses, "Pulses from this device's anchor feed.");
  list.single("feed_pulses_dropped_total", counters.feed_pulses_dropped,
              "Pulses that could not be believed.");
  list.single("other_version_frames_total", counters.other_version_frames,
              "Frames in another version of the radio protocol.");
  list.single("stamps_issued_total", counters.stamps_issued, "Stamps issued.");
  list.single("stamps_failed_total", counters.stamps_failed, "Stamps refused.");
  list.single("disk_requests_total", counters.disk_requests, "Requests to the disk.");
  list.single("disk_errors_total", counters.disk_errors, "Requests to the disk that failed.");
  list.single("flags_raised_total", counters.flags_raised, "Accusations made against neighbours.");
  list.single("clients_dropped_total", counters.clients_dropped, "Local clients that were cut off.");
}

void add_records(MetricList& list, const LogReport& log) {
  list.family("stored_bytes", "whose", "The space that records take on the disk.");
  list.sample("own", log.own_bytes);
  list.sample("copies", log.copy_bytes);
  list.family("entries_short_of_copies", "where", "Own entries that are still owed a copy.");
  list.sample("neighbours", log.short_of_copies);
  list.sample("far", log.short_of_far_copy);
  list.single("exposed_entries", log.exposed, "Own entries of stamps that one fall could still take.");
  list.single("oldest_exposed_seconds", seconds(log.exposed_for), "The age of the oldest of those.");
  list.family("room_lasts_seconds", "", "How long a cut its disk would last, at the last hour's rate.");
  if (log.room_lasts) list.sample("", seconds(*log.room_lasts));
  list.single("stamps_issued_short_total", log.issued_short, "Stamps issued with fewer than three copies.");
  list.single("stamps_in_doubt_total", log.in_doubt, "Stamps that did not reach enough disks in time.");
  list.single("full_neighbours", log.full_neighbours.size(),
              "Neighbours with no room for this device's copies.");
  list.single("copies_declined_total", log.declined, "Others' entries turned away for lack of room.");
  list.single("scrub_passes_total", log.scrub_passes,
              "Times that every record on the disk has been checked.");
  list.single("damaged_entries", log.damaged, "Entries found damaged or missing, and not yet repaired.");
  list.single("repaired_entries_total", log.repaired, "Damaged entries fetched again from neighbours.");
}

void add_uplink(MetricList& list, const UplinkReport& uplink) {
  list.family("gateway_hops", "", "Hops to the nearest gateway, if one is heard.");
  if (uplink.gateway) list.sample("", uplink.hops);
  list.single("backlog_entries", uplink.backlog, "Own entries of stamps that no gateway has signed for.");
}

void add_devices(MetricList& list, const std::vector<DeviceView>& devices) {
  list.family("mine_device_problem", "device", "1 for each reason that a device needs attention.");
  for (const DeviceView& view : devices) {
    for (const Problem problem : view.problems)
      list.sample(view, 1, kProblemNames.at(static_cast<std::size_t>(problem)));
  }
  list.family("mine_device_silent", "device", "1 if it has stopped reporting, as far as this gateway knows.");
  for (const DeviceView& view : devices) {
    if (view.health() != nullptr || view.silent) list.sample(view, view.silent);
  }
  const auto each_heard = [&](const char* name, const char* help, auto value) {
    list.family(name, "device", help);
    for (const DeviceView& view : devices) {
      if (view.heard) list.sample(view, value(view));
    }
  };
  each_heard("mine_device_last_heard_seconds", "Since its latest report.",
             [](const DeviceView& view) { return seconds(view.heard->age); });
  each_heard("mine_device_half_width_seconds",
             "Its half-width, rounded up; +Inf if it has none or is silent.", [](const DeviceView& view) {
               const std::optional<Nanos>& width = view.heard->health.half_width;
               return width && view.health() != nullptr ? seconds(*width)
                                                        : std::numeric_limits<double>::infinity();
             });
  list.family("mine_device_backlog_entries", "device",
              "Its entries that wait for an archive, if it reports.");
  for (const DeviceView& view : devices) {
    if (view.current() != nullptr) list.sample(view, view.current()->backlog);
  }
  list.family("mine_device_oldest_exposed_seconds", "device",
              "The age of its oldest stamp that one fall could take, if it reports.");
  for (const DeviceView& view : devices) {
    if (view.health() != nullptr) list.sample(view, seconds(view.health()->exposed_for));
  }
  each_heard("mine_device_disk_bytes", "The records and copies on its disk.",
             [](const DeviceView& view) { return view.heard->health.disk_bytes; });
}

void add_batteries(MetricList& list, const MineView& mine) {
  list.family("mine_device_battery_ratio", "device", "Its battery's level, from 0 to 1, if that is known.");
  std::size_t unknown = 0;
  for (const DeviceView& view : mine.devices) {
    const Battery battery = view.battery();
    if (battery.percent) list.sample(view, *battery.percent / 100.0);
    if (!view.parked && !battery.percent && battery.supply != Battery::Supply::mains) ++unknown;
  }
  list.single("mine_batteries_unknown", unknown, "Devices that give no level, and may not be on mains.");
  list.family("mine_device_battery_left_seconds", "device",
              "How long that should last, if its gauge can say.");
  for (const DeviceView& view : mine.devices) {
    if (const auto hours = view.battery().hours_left) list.sample(view, *hours * 3600);
  }
  list.family("mine_battery_to_change", "device", "The next cells to run out, ranked from 1.");
  int rank = 0;
  for (const DeviceView* view : change_next(mine)) list.sample(*view, ++rank);
}

std::string label_text(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

}  // namespace

std::vector<Metric> metrics_without_daemon() {
  MetricList list;
  add_answer(list, {}, false);
  return list.take();
}

void add_mine_metrics(std::vector<Metric>& metrics, const MineView& mine) {
  MetricList list;
  list.single("mine_healthy", mine.healthy, "1 if nothing in the mine needs attention.");
  list.single("mine_archiving", mine.archiving, "1 if this gateway can write to its archive.");
  list.single("mine_gateways_out_of_touch", mine.gateways_out_of_touch.size(),
              "Other gateways that are not heard over the cable.");
  list.single("mine_groups", mine.groups, "Groups that the reporting devices are in.");
  list.single("mine_backlog_entries", mine.backlog,
              "Entries of stamps that wait for an archive, on devices that report.");
  list.single("mine_oldest_waiting_seconds", seconds(mine.oldest_waiting),
              "The oldest of those has waited at least this long.");
  list.single("mine_oldest_exposed_seconds", seconds(mine.oldest_exposed),
              "The age of the oldest stamp that one fall could take, on devices that report.");
  list.single("mine_archived_entries_total", mine.archived,
              "Entries of stamps that this gateway has archived.");
  list.family("mine_finding", "kind", "1 while `meshtime mine` has a finding of this kind.");
  for (const char* kind : {"no_spare_voter", "no_feed", "archive_failing", "cut_off", "late", "unseen",
                           "forked_roster", "old_survey"})
    list.sample(kind, mine.has(kind));
  list.family("mine_devices", "status", "Devices, by status.");
  for (const std::string_view status :
       {"synchronized", "holdover", "unsynchronized", "silent", "unknown", "parked"}) {
    list.sample(status, std::count_if(mine.devices.begin(), mine.devices.end(),
                                      [&](const DeviceView& view) { return view.status() == status; }));
  }
  list.family("mine_problems", "problem", "Devices that need attention, by reason.");
  for (std::size_t i = 0; i < kProblemNames.size(); ++i) list.sample(kProblemNames[i], mine.with_problem[i]);
  add_devices(list, mine.devices);
  add_batteries(list, mine);
  for (Metric& metric : list.take()) metrics.push_back(std::move(metric));
}

void add_alarm_metrics(std::vector<Metric>& metrics, const ipc::Alarms& alarms) {
  MetricList list;
  list.single("mine_alarms_total", alarms.arrived, "Urgent stamps that have reached any gateway.");
  list.family("mine_alarm_age_seconds", "device",
              "Since its latest alarm with that label arrived, for a day.");
  std::set<std::pair<DeviceId, std::string_view>> listed;
  for (const ipc::Alarm& alarm : alarms.alarms) {
    if (!listed.emplace(alarm.device, alarm.label).second) continue;
    list.sample(DeviceView{.device = alarm.device, .name = alarm.name}, seconds(alarm.age));
    list.add_label("label", alarm.label);
  }
  for (Metric& metric : list.take()) metrics.push_back(std::move(metric));
}

std::vector<Metric> list_metrics(const ipc::Report& report) {
  MetricList list;
  list.family("device_info", "device", "The device's number in the roster.");
  list.sample(std::to_string(report.device), 1);
  list.single("roster_version", report.roster_version, "The version of the roster in force.");
  list.single("host_warnings", report.warnings.size(),
              "Troubles with the network, feed or host: see status.");
  list.single("disk_failing", !report.disk_error.empty(), "1 if the disk has failed in the last minute.");
  list.family("battery_ratio", "", "The battery's level, from 0 to 1, if that is known.");
  if (report.battery.percent) list.sample("", *report.battery.percent / 100.0);
  add_time(list, report.keeper);
  add_neighbours(list, report.keeper.neighbours);
  add_counters(list, report.counters);
  add_records(list, report.log);
  add_uplink(list, report.uplink);
  return list.take();
}

std::string to_prometheus(const std::vector<Metric>& metrics) {
  std::vector<std::string> lines;
  for (const Metric& metric : metrics) {
    lines.push_back(fmt::format("# HELP {} {}", metric.name, metric.help));
    lines.push_back(
        fmt::format("# TYPE {} {}", metric.name, metric.name.ends_with("_total") ? "counter" : "gauge"));
    for (const Metric::Sample& sample : metric.samples) {
      std::string labels = metric.label.empty() ? "" : label_text(metric.label, sample.label_value);
      for (const auto& [name, value] : sample.more_labels) labels.append(",").append(label_text(name, value));
      if (!labels.empty()) labels = fmt::format("{{{}}}", labels);
      lines.push_back(fmt::format("{}{} {}", metric.name, labels,
                                  std::isinf(sample.value) ? "+Inf" : fmt::to_string(sample.value)));
    }
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace meshtime::monitor
