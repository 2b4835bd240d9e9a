#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/check/analysis.h"

namespace meshtime::check {
namespace {

constexpr std::size_t kTimelineRows = 15;
constexpr std::size_t kExamplesShown = 3;

std::string journey_lines(const Figures& figures) {
  const auto line = [&](const char* title, const char* share, const std::string& what,
                        const std::string& delay) {
    if (std::isnan(figures.at(share))) return std::string();
    return fmt::format("  {:<17}{}% of stamps {}, after p50 {} s, p99 {} s\n", title,
                       show(100 * figures.at(share)), what, show(figures.at(delay + "_delay_p50_s")),
                       show(figures.at(delay + "_delay_p99_s")));
  };
  return line("archive", "archived_share", "reached it", "archive") +
         line("witnessed", "witnessed_in_120s_share",
              fmt::format("in 120 s, {} a second", show(figures.at("witnessed_per_s"))), "witness") +
         line("clear of a fall", "clear_in_60s_share", "in 60 s", "clear");
}

std::string kind_line(const Figures& figures, const char* title, const std::string& kind) {
  if (!figures.contains(kind + "_tight_share")) return {};
  const auto f = [&](const char* name, double scale = 1) { return show(scale * figures.at(kind + name)); };
  return fmt::format(
      "  {:<17}p99 {} us, tight {}%; stamps tight {}%, issued {}%, clear in 60 s {}%, wait p99 {} ms; {} "
      "mA\n",
      title, f("_half_width_p99_us"), f("_tight_share", 100), f("_stamps_tight_share", 100),
      f("_issued_share", 100), f("_clear_in_60s_share", 100), f("_stamp_wait_p99_ms"), f("_current_mean_ma"));
}

std::string figure_lines(const Figures& figures) {
  const auto f = [&](const char* name) { return show(figures.at(name)); };
  const auto percent = [&](const char* name) { return show(100 * figures.at(name)) + "%"; };
  std::string text;
  const auto line = [&](const char* title, const std::string& body) {
    text += fmt::format("  {:<17}{}\n", title, body);
  };
  line("half-width",
       fmt::format("p99 {} us (answers {}, stamps {}), p50 {}, max {}; limit {}", f("half_width_p99_us"),
                   f("half_width_answers_p99_us"), f("half_width_stamps_p99_us"), f("half_width_p50_us"),
                   f("half_width_max_us"), f("limit_p99_us")));
  line("worst device", fmt::format("{} us (device {})", f("worst_device_us"), f("worst_device")));
  line("group half-width",
       fmt::format("p99 {} us, p50 {}; up to {} groups in {} parts", f("group_half_width_p99_us"),
                   f("group_half_width_p50_us"), f("groups_max"), f("components_max")));
  line("clocks", fmt::format("spread p99 {} us; error when anchored p99 {} us", f("spread_p99_us"),
                             f("anchored_error_p99_us")));
  line("status", fmt::format("tight {}, synchronized {}, holdover with a quorum {}, anchored {}",
                             percent("tight_share"), percent("synchronized_share"), percent("holdover_share"),
                             percent("anchored_share")));
  line("cold start", fmt::format("99% tight at {} s, all at {} s", f("most_tight_s"), f("all_tight_s")));
  if (figures.at("stamps_asked") > 0) {
    line("stamps",
         fmt::format("{} asked, {} not issued, {} with 3 copies, {} not recovered", f("stamps_asked"),
                     f("stamps_not_issued"), percent("three_copies_share"), f("stamps_not_recovered")));
    line("stamp wait", fmt::format("p99 {} ms, p50 {}; in bursts p99 {}", f("stamp_wait_p99_ms"),
                                   f("stamp_wait_p50_ms"), f("burst_wait_p99_ms")));
  }
  line("radio", fmt::format("{} time frames and {} time bytes a second; {} bytes in all",
                            f("time_frames_per_s"), f("time_bytes_per_s"), f("all_bytes_per_s")));
  for (const std::string at : {"p50", "p99"}) {
    if (!figures.contains("current_" + at + "_ma")) continue;
    const auto ma = [&](const char* part) { return figures.at("current_" + at + part + "_ma"); };
    line(("current " + at).c_str(),
         fmt::format("{:.3f} mA, {:.2f} years: listening {:.3f}, sending {:.3f}, cryptography {:.3f}, calls "
                     "{:.3f}, flash {:.3f}, base {:.3f}; busy {:.1f}%",
                     ma(""), figures.at("battery_" + at + "_years"), ma("_listening"), ma("_sending"),
                     ma("_cryptography"), ma("_calls"), ma("_flash"), ma("_base"),
                     100 * figures.at("busy_" + at + "_share")));
  }
  text += journey_lines(figures);
  text += kind_line(figures, "fixed devices", "fixed") + kind_line(figures, "vehicles", "vehicle");
  if (!std::isnan(figures.at("cpu_p50_percent"))) {
    line("process",
         fmt::format("CPU p50 {}%, max {}%; private memory p50 {} MB, max {} MB", f("cpu_p50_percent"),
                     f("cpu_max_percent"), f("private_memory_p50_mb"), f("private_memory_max_mb")));
  }
  if (figures.at("faults") > 0) {
    line("faults",
         fmt::format("{}, of which {} flagged; {} provable, the slowest flagged after {} s", f("faults"),
                     f("faults_flagged"), f("faults_provable"), f("flag_delay_max_s")));
  }
  return text;
}

/// The commonest reason why devices were not synchronized.
std::string_view main_reason(const Round& round) {
  std::map<Reason, std::size_t> counts;
  for (const Observation* seen : round.sound) {
    if (seen->answer.status != Status::synchronized) ++counts[seen->answer.reason];
  }
  const auto most = std::max_element(counts.begin(), counts.end(),
                                     [](const auto& a, const auto& b) { return a.second < b.second; });
  return most == counts.end() ? "" : describe(most->first);
}

std::string timeline_lines(const Analysis& analysis) {
  const auto row = [](const auto&... cells) {
    return fmt::format("  {:>7} {:>8} {:>8} {:>9} {:>6} {:>6} {:>6} {:>7} {:>8} {:>7}  {}\n", cells...);
  };
  std::string text =
      row("s", "p50 us", "p99 us", "group p99", "sync%", "anch%", "groups", "spread", "ppm", "flagged", "");
  const std::size_t size = analysis.timeline.size();
  const std::size_t rows = std::min(size, kTimelineRows);
  for (std::size_t i = 1; i <= rows; ++i) {
    const std::size_t at = i * size / rows - 1;
    const Moment& m = analysis.timeline[at];
    text += row(show(std::round(m.t_s)), show(m.half_width_p50_us), show(m.half_width_p99_us),
                show(m.group_half_width_p99_us), show(100 * m.synchronized), show(100 * m.anchored),
                fmt::format("{}/{}", m.groups, m.components), show(m.spread_us), show(m.rate_ppm), m.flagged,
                main_reason(analysis.index.rounds()[at]));
  }
  return text;
}

std::string violation_lines(const Analysis& analysis) {
  std::string text = fmt::format(
      "promises broken: {} (checked {} answers, {} stamps, {} changes of rate, {} forecasts, {} old pages)\n",
      analysis.violations.total(), show(analysis.figures.at("answers_checked")),
      show(analysis.figures.at("stamps_checked")), show(analysis.figures.at("rate_changes_checked")),
      show(analysis.figures.at("forecasts_checked")), show(analysis.figures.at("outlooks_checked")));
  if (const double unread = analysis.figures.at("stamps_on_unread_disks"); unread > 0) {
    text +=
        fmt::format("  NOT CHECKED: whether {} records survived, as disks that may hold them were not read\n",
                    show(unread));
  }
  if (const std::string& why = analysis.index.outcome().untimed; !why.empty())
    text += fmt::format(
        "  NOT CHECKED: whether stamps got clear in time, or were reported as exposed, as {}\n", why);
  if (const double excused = analysis.figures.at("late_over_capacity"); excused > 0)
    text += fmt::format("  excused: {} stamps got clear late where the load was over the capacity\n",
                        show(excused));
  for (const auto& [breach, tally] : analysis.violations.by_kind()) {
    text += fmt::format("  promise {}, {} times until {:.1f} s: {} [{}]\n", breach.promise, tally.count,
                        analysis.index.seconds(tally.last_ns), breach.meaning, breach.name);
    for (const Violation& one : std::span(tally.first).first(std::min(tally.first.size(), kExamplesShown))) {
      text += fmt::format("    {:.6f} s, device {}: {}\n", analysis.index.seconds(one.true_ns), one.device,
                          one.detail);
    }
  }
  return text;
}

std::string title_line(const Setup& setup) {
  return fmt::format("{} ({}, seed {}): {} devices for {} s, figures from {} s\n", setup.scenario, setup.mode,
                     setup.seed, setup.sites.size(), show(in_seconds(setup.duration_ns)),
                     show(in_seconds(setup.settle_ns)));
}

std::string goal_line(const Goal& goal) {
  std::string_view verdict = goal.judged() ? "pass" : "";
  if (goal.missed()) verdict = "MISS";
  if (goal.open()) verdict = "OPEN";
  return fmt::format("  {:<4}  {:<25}{:<52}{:>9} {:<4}{}{}{}\n", verdict, goal.about, goal.figure,
                     show(goal.value), goal.unit, limit_of(goal), goal.remark.empty() ? "" : "; ",
                     goal.remark);
}

/// `name=value` pairs under their names in report.json, for scripts.
std::string figure_block(const Analysis& analysis) {
  const auto line = [&](std::initializer_list<const char*> names) {
    std::string pairs;
    for (const char* name : names) {
      const auto figure = analysis.figures.find(name);
      if (figure != analysis.figures.end() && !std::isnan(figure->second))
        pairs += fmt::format(" {}={}", name, show(figure->second));
    }
    return pairs.empty() ? "" : "figures:" + pairs + "\n";
  };
  return line({"half_width_p99_us", "group_half_width_p99_us", "limit_p99_us", "holdover_share", "holdover_s",
               "most_tight_s"}) +
         line({"time_frames_per_s", "stamp_wait_p99_ms", "burst_wait_p99_ms", "stamps_not_recovered"}) +
         line({"current_p50_ma", "current_p99_ma", "drag_ppm"}) +
         line({"archived_in_30s_share", "archived_in_120s_share", "burst_archived_in_600s_share",
               "burst_archived_share", "archive_delay_p99_s"}) +
         line({"witnessed_in_120s_share", "witnessed_per_s", "clear_in_60s_share", "clear_delay_max_s",
               "urgent_archive_delay_p99_s"}) +
         line({"before_accident_p99_us", "group_tight_after_fall_s", "tight_after_heal_s", "issued_share",
               "witnessed_by_end_share"}) +
         line({"not_clear", "exposure_unsaid"}) +
         fmt::format("figures: violations={}\n", analysis.violations.total());
}

}  // namespace

std::string show(double value) {
  if (std::isnan(value)) return "-";
  return std::abs(value) >= 1'000 ? fmt::format("{:.0f}", value)
                                  : fmt::format("{:.4g}", std::round(value * 1e4) / 1e4);
}

std::string summary_of(const Analysis& analysis) {
  std::string text = title_line(analysis.index.setup());
  text += timeline_lines(analysis) + "\n" + figure_lines(analysis.figures);
  text += fmt::format("  {:<17}{}\n", "200 us", tightness_of(analysis.index, analysis.figures));
  for (const std::string& note : analysis.index.outcome().notes)
    text += fmt::format("  {:<17}{}\n", "note", note);
  return text + violation_lines(analysis) + figure_block(analysis);
}

std::string limit_of(const Goal& goal) {
  const auto [most, aim, least] = goal.limit;
  std::string text;
  if (goal.judged()) text = std::isinf(least) ? "at most " + show(most) : "at least " + show(least);
  if (std::isfinite(most) && std::isfinite(least)) text = show(least) + " to " + show(most);
  if (!std::isnan(aim)) text += (text.empty() ? "aim " : ", aim ") + show(aim);
  return text;
}

std::string acceptance_of(const Analysis& analysis) {
  std::string text = title_line(analysis.index.setup());
  for (const Goal& goal : analysis.goals) text += goal_line(goal);
  return text + violation_lines(analysis);
}

}  // namespace meshtime::check
