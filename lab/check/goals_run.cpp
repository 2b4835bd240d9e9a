// The goals of a run as a whole.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/check/parts.h"
#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

/// A stamp asked this long before its device, or the run, stopped may have been caught by the stop.
constexpr Nanos kInFlight = 2 * kSecond;
/// A move of the datum is watched for this long on each side.
constexpr Nanos kAroundMove = 60 * kSecond;
constexpr double kArchiveSeconds = 120;

/// Stamps of sound devices that were not issued, though nothing stopped or flooded the device or its disk.
double unexcused_refusals(const Index& index) {
  std::multimap<Device, std::pair<Nanos, Nanos>> stops;
  for (const Event& event : index.outcome().events) {
    if (!stops_stamps(event) && !floods(event)) continue;
    const Nanos to = floods(event) ? burst_end(event) : event.to_ns.value_or(index.end_ns());
    for (const Device device : event.devices) stops.emplace(device, std::pair(event.from_ns - kInFlight, to));
  }
  double count = 0;
  for (const StampRow& stamp : index.outcome().stamps) {
    const Nanos asked = stamp.seen.true_ns;
    if (stamp.issued_ns || stamp.seen.faulty || asked < index.settled_ns()) continue;
    if (asked >= index.end_ns() - kInFlight) continue;
    const auto [first, last] = stops.equal_range(stamp.seen.device);
    count += std::none_of(first, last, [&](const auto& stop) {
      return stop.second.first <= asked && asked <= stop.second.second;
    });
  }
  return count;
}

class RunGoals {
 public:
  RunGoals(const Index& index, const std::vector<Moment>& timeline, const Figures& figures,
           const Standard& standard)
      : index_(index), timeline_(timeline), figures_(figures), standard_(standard) {}

  Goals take() {
    add_costs();
    add_cold_start();
    add_status();
    add_widths();
    add_planned_moves();
    add_stamps();
    add_archive();
    return std::move(goals_);
  }

 private:
  void add(std::string figure, std::string unit, double value, Limit limit) {
    goals_.push_back({"whole run", std::move(figure), std::move(unit), value, limit});
  }
  void add(std::string figure, std::string unit, const char* name, Limit limit) {
    const double scale = std::string_view(name).ends_with("_share") ? 100 : 1;
    add(std::move(figure), std::move(unit), figures_.contains(name) ? scale * figures_.at(name) : kNotKnown,
        limit);
  }
  [[nodiscard]] bool any_event(bool (*counts)(const Event&)) const {
    return std::ranges::any_of(index_.outcome().events, counts);
  }

  void add_costs() {
    constexpr double kBytesPerFrame = 300;
    const double frames = index_.setup().frames_per_s;
    add("time frames of a device", "/s", "time_frames_per_s", {frames});
    add("time bytes of a device", "/s", "time_bytes_per_s", {kBytesPerFrame * frames});
    if (index_.setup().mode == "run") {
      double memory_mb = kNotKnown;
      double gateway_mb = kNotKnown;  // It also has an archive open.
      for (const ProcessCost& process : index_.outcome().processes) {
        double& most = index_.setup().sites.at(process.device).gateway ? gateway_mb : memory_mb;
        most = std::fmax(most, static_cast<double>(process.private_bytes) / 1e6);
      }
      add("private memory of a process, but for gateways", "MB", memory_mb, {8});
      if (!std::isnan(gateway_mb)) add("private memory of a gateway's process", "MB", gateway_mb, {100});
      add("CPU of the median process", "%", "cpu_p50_percent", standard_.cpu_percent);
    }
    if (index_.setup().batteries) {
      add("current of the median device", "mA", "current_p50_ma",
          standard_.everyday ? standard_.current_ma : Limit{1.5});
      add("current, p99", "mA", "current_p99_ma", standard_.everyday ? standard_.current_p99_ma : Limit{});
    }
    if (figures_.contains("health_bytes_per_s"))
      add("health bytes of a device", "/s", "health_bytes_per_s", {20});
  }

  void add_cold_start() {
    if (!standard_.reachable)
      return add("cold start: 99% synchronized after", "s", "most_synchronized_s", {});
    const bool lied_to = std::ranges::any_of(
        index_.outcome().faults, [&](const FaultRow& fault) { return index_.seconds(fault.from_ns) < 30; });
    const Limit limit = standard_.field ? Limit{180, 60} : lied_to ? Limit{120, 60} : Limit{75, 30};
    const auto early = index_.rounds(index_.setup().start_ns, index_.setup().start_ns + 60 * kSecond);
    if (early.empty() || early.back().sound.empty() ||
        Quorums(index_, early.back()).held_by_part_of(*early.back().sound.front())) {
      add("cold start: 99% tight after", "s", "most_tight_s", limit);
      add("cold start: all tight after", "s", "all_tight_s", {300});
    } else {
      add("cold start with no quorum: 99% group tight after", "s", "most_group_tight_s",
          standard_.field ? limit : Limit{60, 20});
    }
  }

  void add_status() {
    const bool divided = std::ranges::any_of(index_.outcome().events, [&](const Event& event) {
      return event.action == "cut" || event.action == "traffic" || event.action == "link" ||
             jams_much(event) || is_blackout(index_, event);
    });
    const bool accident = any_event([](const Event& e) { return e.action == "cut" && !e.to_ns; });
    Limit holdover = standard_.everyday ? standard_.holdover_percent : Limit{divided ? kInfinity : 1, 0};
    if (standard_.working && accident) holdover = {0};
    if (!std::isnan(figures_.at("holdover_share")))
      add("holdover with a quorum in reach", "%", "holdover_share", holdover);
    if (!divided && !standard_.undisturbed && standard_.reachable)
      add("answers that are group tight", "%", "group_tight_share", {.aim = 99, .least = 97});
    if (!divided && standard_.reachable &&
        any_event([](const Event& e) { return e.action == "kill" && e.to_ns; })) {
      add("the widest answer, but for restarted devices'", "ms",
          widest_settled_us(index_, index_.settled_ns(), index_.end_ns()) / 1e3, {5, 1});
    }
    const bool fed = std::ranges::any_of(index_.setup().sites, &Site::anchor) &&
                     !any_event([](const Event& event) { return event.action == "anchor_down"; });
    if (standard_.everyday && fed) add("answers that are anchored", "%", "anchored_share", {.least = 100});
    if (!std::isnan(figures_.at("drag_ppm")))
      add("faults move the mine's rate by", "ppm", "drag_ppm", {.most = 1, .least = -1});
  }

  void add_widths() {
    if (standard_.over_the_limit) {
      return add("half-width, p99, over the physical limit", "x",
                 figures_.at("half_width_p99_us") / figures_.at("limit_p99_us"),
                 standard_.everyday ? *standard_.over_the_limit : Limit{});
    }
    const bool trusting = index_.setup().tolerated_faults == 0;
    if (standard_.everyday && !standard_.slews) {
      add("half-width, p99", "us", "half_width_p99_us", standard_.half_width_us);
      add("worst device", "us", "worst_device_us", {standard_.field ? kInfinity : kTightUs});
      add("spread of all clocks, p99", "us", "spread_p99_us", {standard_.field ? kInfinity : 20});
      add("error against true time when anchored, p99", "us", "anchored_error_p99_us",
          {trusting && figures_.at("anchored_share") > 0 ? 7 : kInfinity});
    } else if (standard_.undisturbed) {
      add("half-width, p99", "us", "half_width_p99_us", {standard_.slews ? kInfinity : kTightUs});
      add("group half-width, p99", "us", "group_half_width_p99_us", {kTightUs});
    } else if (!any_event([](const Event& e) {
                 return disturbs(e) && e.action != "cut" && (e.action != "kill" || e.to_ns);
               })) {
      add("group half-width through the collapse, p99", "us", "group_half_width_p99_us",
          standard_.field ? Limit{200, 150} : Limit{160, 130});
    }
  }

  /// A move is planned if most of a synchronized mine changes its group with nothing amiss.
  void add_planned_moves() {
    const std::vector<Round>& rounds = index_.rounds();
    const auto first = static_cast<std::size_t>(
        std::ranges::find_if(timeline_, [](const Moment& m) { return m.synchronized >= 0.99; }) -
        timeline_.begin());
    const auto widths = [&](Nanos from, Nanos to) {
      std::vector<double> found;
      for (const Round& round : index_.rounds(std::max(from, rounds[first].true_ns), to))
        found.push_back(timeline_[static_cast<std::size_t>(&round - rounds.data())].half_width_p99_us);
      return found;
    };
    double worst = kNotKnown;
    for (std::size_t i = first + 1; i < rounds.size(); ++i) {
      const Nanos at = rounds[i].true_ns;
      if (largest_group(rounds[i]) == largest_group(rounds[i - 1]) ||
          amiss(at - 5 * kAroundMove, at + kAroundMove))
        continue;
      std::vector<double> before = widths(at - 2 * kAroundMove, at);
      std::vector<double> after = widths(at, at + 2 * kAroundMove);
      std::vector<double> during = widths(at - kAroundMove, at + kAroundMove);
      worst = std::fmax(worst,
                        percentile(during, 1) / std::fmax(percentile(before, 0.5), percentile(after, 0.5)));
    }
    if (!std::isnan(worst)) add("widest round of a planned move, over the usual", "x", worst, {1.5, 1.1});
  }

  [[nodiscard]] bool amiss(Nanos from, Nanos to) const {
    return std::ranges::any_of(index_.outcome().events, [&](const Event& event) {
      const bool harmless = event.action == "burst" || event.action == "shock" || event.action == "heat" ||
                            event.action == "gateway_down" || (event.action == "anchor_down" && !event.to_ns);
      return !harmless && lasts_into(event, from, to);
    });
  }

  void add_stamps() {
    if (figures_.at("stamps_asked") == 0) return;
    add("stamps not issued by a working device", "", unexcused_refusals(index_), {0});
    const bool owed = standard_.everyday && !standard_.slow;
    if (standard_.everyday) add("stamps issued with 3 copies", "%", "three_copies_share", {.least = 99});
    if (!std::isnan(figures_.at("stamp_wait_p99_ms"))) {
      add("stamp wait, p99", "ms", "stamp_wait_p99_ms", owed ? standard_.wait_ms : Limit{});
    }
    if (!std::isnan(figures_.at("burst_wait_p99_ms"))) {
      add("stamp wait in bursts, p99", "ms", "burst_wait_p99_ms", owed ? standard_.burst_wait_ms : Limit{});
    }
  }

  void add_archive() {
    if (std::ranges::none_of(index_.setup().sites, &Site::gateway) || figures_.at("stamps_asked") == 0)
      return;
    if (standard_.working) {
      const auto least = [&](double percent) {
        return Limit{.least = standard_.everyday ? percent : -kInfinity};
      };
      add("stamps in an archive within 120 s", "%", "archived_in_120s_share", least(97));
      add("stamps in an archive within 30 s", "%", "archived_in_30s_share", {.aim = 99});
      if (!std::isnan(figures_.at("burst_archived_in_600s_share")))
        add("a burst's stamps in an archive within 600 s", "%", "burst_archived_in_600s_share", least(99));
      return add("a burst's stamps in an archive by the end", "%", "burst_archived_share", {});
    }
    const auto span = static_cast<Nanos>(kArchiveSeconds) * kSecond;
    const double delay = archive_delay_p99_s(index_, span, [&](const StampRow& stamp) {
      return stamp.seen.true_ns >= index_.settled_ns() &&
             std::ranges::none_of(index_.outcome().events, [&](const Event& event) {
               const bool holds_up = event.action == "gateway_down" || event.action == "cut";
               return holds_up && lasts_into(event, stamp.seen.true_ns,
                                             std::min(stamp.archived_ns.value_or(index_.end_ns()),
                                                      stamp.seen.true_ns + span));
             });
    });
    add("stamps reach the archive, p99", "s", delay, {kArchiveSeconds, 20});
  }

  const Index& index_;
  const std::vector<Moment>& timeline_;
  const Figures& figures_;
  const Standard& standard_;
  Goals goals_;
};

}  // namespace

Goals whole_run_goals(const Index& index, const std::vector<Moment>& timeline, const Figures& figures,
                      const Standard& standard) {
  return RunGoals(index, timeline, figures, standard).take();
}

}  // namespace meshtime::check
