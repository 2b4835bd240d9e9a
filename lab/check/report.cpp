#include "lab/check/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/check/flags.h"
#include "lab/check/pictures.h"
#include "lab/check/tables.h"
#include "lab/draw/page.h"

namespace meshtime {
extern const char* const kReportBody;
extern const char* const kReportScript;
}  // namespace meshtime

namespace meshtime::check {
namespace {

/// The map's slider steps through about this many devices' states in all.
constexpr std::size_t kMapStates = 200'000;
constexpr std::size_t kMostPlotted = 2'000;

Json broken_promises(const Analysis& analysis) {
  Json kinds = Json::array();
  for (const auto& [breach, tally] : analysis.violations.by_kind()) {
    Json first = Json::array();
    for (const Violation& one : tally.first) {
      first.push_back(
          {{"t_s", analysis.index.seconds(one.true_ns)}, {"device", one.device}, {"detail", one.detail}});
    }
    kinds.push_back({{"promise", breach.promise},
                     {"kind", breach.name},
                     {"meaning", breach.meaning},
                     {"count", tally.count},
                     {"worst_us", in_micros(tally.worst_ns)},
                     {"devices", tally.devices},
                     {"first", first}});
  }
  return kinds;
}

Json report_of(const Analysis& analysis) {
  const Setup& setup = analysis.index.setup();
  Json report{{"version", 1},
              {"scenario", setup.scenario},
              {"mode", setup.mode},
              {"seed", setup.seed},
              {"devices", setup.sites.size()},
              {"start_ns", std::to_string(setup.start_ns)},
              {"duration_s", figure_json(in_seconds(setup.duration_ns))},
              {"settle_s", figure_json(in_seconds(setup.settle_ns))},
              {"violations", analysis.violations.total()},
              {"tightness", tightness_of(analysis.index, analysis.figures)},
              {"broken", broken_promises(analysis)},
              {"notes", analysis.index.outcome().notes}};
  for (const auto& [name, value] : analysis.figures) report[name] = figure_json(value);
  Json& goals = report["goals"] = Json::array();
  for (const Goal& goal : analysis.goals) {
    goals.push_back({{"about", goal.about},
                     {"figure", goal.figure},
                     {"value", figure_json(goal.value)},
                     {"unit", goal.unit},
                     {"limit", limit_of(goal)},
                     {"remark", goal.remark},
                     {"judged", goal.judged()},
                     {"open", goal.open()},
                     {"missed", goal.missed()}});
  }
  return report;
}

Json vehicles_at(const Outcome& outcome, Nanos true_ns) {
  std::map<Device, const Sighting*> latest;
  for (const Sighting& seen : outcome.vehicles) {
    if (seen.true_ns <= true_ns) latest[seen.device] = &seen;
  }
  Json vehicles = Json::array();
  for (const auto& [device, seen] : latest) vehicles.push_back({device, seen->tunnel, seen->metres});
  return vehicles;
}

bool all_gone_by_the_end(const Index& index, const Round& round) {
  const auto gone = [&](const Observation* seen) {
    return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
      return event.action == "kill" && lasts_into(event, index.end_ns(), index.end_ns()) &&
             chose(event, seen->device);
    });
  };
  return std::ranges::all_of(round.sound, gone) && std::ranges::all_of(round.faulty, gone);
}

Json frames_of(const Index& index) {
  const std::vector<Round>& rounds = index.rounds();
  const std::size_t count = std::min(
      rounds.size(), std::clamp<std::size_t>(kMapStates / (index.setup().sites.size() + 1), 10, 200));
  StandingFlags flags(index.outcome());
  Json frames = Json::array();
  for (std::size_t i = 1; i <= count; ++i) {
    const Round& round = rounds[i * rounds.size() / count - 1];
    std::vector<Device> flagged;
    for (const auto& [device, accusers] : flags.at(round.true_ns)) flagged.push_back(device);
    std::vector<std::string> cuts;
    for (const Event& event : index.outcome().events) {
      if (event.action != "cut" || event.from_ns > round.true_ns ||
          (event.to_ns && *event.to_ns <= round.true_ns))
        continue;
      for (std::string& place : places_of(event)) cuts.push_back(std::move(place));
    }
    frames.push_back(frame_json(index.setup(), round, flagged, cuts));
    frames.back()["vehicles"] = vehicles_at(index.outcome(), round.true_ns);
  }
  // Once no device runs there are no rounds, and the last one with answers is not how the run ended.
  if (!rounds.empty() && all_gone_by_the_end(index, rounds.back())) {
    frames.push_back(frame_json(index.setup(), {rounds.back().number + 1, index.end_ns()}, {}, {}));
    frames.back()["vehicles"] = vehicles_at(index.outcome(), index.end_ns());
  }
  return frames;
}

/// Of each stretch of rounds the widest, so that thinning a long run hides no peak of the half-width.
Json plotted(const std::vector<Moment>& timeline) {
  const std::size_t stretch = timeline.size() / kMostPlotted + 1;
  Json moments = Json::array();
  for (std::size_t i = 0; i < timeline.size(); i += stretch) {
    const auto some = std::span(timeline).subspan(i, std::min(stretch, timeline.size() - i));
    moments.push_back(
        moment_json(*std::max_element(some.begin(), some.end(), [](const Moment& a, const Moment& b) {
          return a.half_width_p99_us < b.half_width_p99_us;
        })));
  }
  return moments;
}

/// Such as `lab-3, lab-17`, `40 devices` or the places of a cut.
std::string targets_of(const Event& event) {
  constexpr std::size_t kMostNamed = 6;
  if (event.action == "cut") return event.detail;
  if (event.devices.empty() || event.devices.size() > kMostNamed)
    return fmt::format("{} devices", event.devices.size());
  return fmt::format("lab-{}", fmt::join(event.devices, ", lab-"));
}

Json bands_of(const Index& index) {
  Json bands = Json::array();
  for (const Event& event : index.outcome().events) {
    const bool sudden =
        event.action == "shock" || event.action == "burst" || takes_away(event) || event.action == "new_era";
    bands.push_back({{"from", index.seconds(event.from_ns)},
                     {"to", index.seconds(event.to_ns.value_or(sudden ? event.from_ns : index.end_ns()))},
                     {"name", event.action == "lie" ? "lie: " + event.detail : event.action},
                     {"what", targets_of(event)}});
  }
  return bands;
}

Json devices_of(const Analysis& analysis) {
  const std::vector<Site>& sites = analysis.index.setup().sites;
  Json devices{{"terms_us", Json::object()}};
  for (std::size_t i = 0; i < sites.size(); ++i) {
    const Site& site = sites[i];
    devices["p90_us"].push_back(figure_json(analysis.devices[i].p90_us));
    devices["limit_us"].push_back(figure_json(site.limit_ns ? in_micros(*site.limit_ns) : kNotKnown));
    for (const auto& [term, nanos] : site.terms) {
      Json& column = devices["terms_us"][term];
      if (column.is_null()) column = Json::array_t(sites.size());
      column[i] = figure_json(std::round(nanos / 10) / 100);
    }
  }
  return devices;
}

}  // namespace

void write_report(const Analysis& analysis, const std::filesystem::path& folder) {
  write_tables(analysis, folder);
  const Json report = report_of(analysis);
  write_file(folder / "report.json", text_of(report, 2) + "\n");
  const Json data{{"report", report},
                  {"mine", mine_json(analysis.index.setup())},
                  {"frames", frames_of(analysis.index)},
                  {"timeline", plotted(analysis.timeline)},
                  {"bands", bands_of(analysis.index)},
                  {"devices", devices_of(analysis)}};
  write_file(folder / "report.html", draw::html_page(kReportBody, kReportScript, text_of(data)));
}

}  // namespace meshtime::check
