// The figures of records on their way out of the rock.
#include <algorithm>

#include "lab/check/figures.h"
#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

using Milestone = std::optional<Nanos> StampRow::*;

/// Of the issued stamps that are at least `within` old when the run ends, those that were archived that soon.
double archived_share(const Index& index, bool burst, std::optional<Nanos> within) {
  double due = 0;
  double archived = 0;
  for (const StampRow& stamp : index.outcome().stamps) {
    if (!stamp.issued_ns || stamp.burst != burst || !counts(index, stamp.seen)) continue;
    const Nanos by = within ? stamp.seen.true_ns + *within : index.end_ns();
    if (by > index.end_ns()) continue;
    due += 1;
    archived += stamp.archived_ns && *stamp.archived_ns <= by ? 1 : 0;
  }
  return std::ranges::any_of(index.setup().sites, &Site::gateway) ? ratio(archived, due) : kNotKnown;
}

void add_archive(const Index& index, Figures& figures) {
  figures["archived_in_30s_share"] = archived_share(index, false, 30 * kSecond);
  figures["archived_in_120s_share"] = archived_share(index, false, 120 * kSecond);
  figures["burst_archived_in_600s_share"] = archived_share(index, true, 600 * kSecond);
  figures["burst_archived_share"] = archived_share(index, true, std::nullopt);
}

/// Seconds to the milestone, for the stamps that had `allowed` to reach it before the run ended. Getting
/// clear is timed from the issue, and the rest from the event.
std::vector<double> delays_to(const Index& index, Milestone milestone, Nanos allowed,
                              bool urgent_only = false) {
  std::vector<double> delays;
  for (const StampRow& stamp : index.outcome().stamps) {
    const Nanos event = stamp.seen.true_ns;
    const Nanos from = milestone == &StampRow::clear_ns ? stamp.issued_ns.value_or(event) : event;
    if (!counts(index, stamp.seen) || from + allowed > index.end_ns() || (urgent_only && !stamp.urgent))
      continue;
    const std::optional<Nanos> reached = stamp.*milestone;
    delays.push_back(reached ? in_seconds(std::max<Nanos>(*reached - from, 0)) : kInfinity);
  }
  return delays;
}

double share_within(const Index& index, Milestone milestone, Nanos allowed) {
  const std::vector<double> delays = delays_to(index, milestone, allowed);
  const auto prompt =
      std::ranges::count_if(delays, [&](double delay) { return delay <= in_seconds(allowed); });
  return ratio(static_cast<double>(prompt), static_cast<double>(delays.size()));
}

/// Whenever they were stamped, so that it is still the rate of service while a backlog grows.
double witnessed_per_s(const Index& index) {
  const auto witnessed = std::ranges::count_if(index.outcome().stamps, [&](const StampRow& stamp) {
    return !stamp.seen.faulty && stamp.witnessed_ns >= index.settled_ns() &&
           stamp.witnessed_ns < index.end_ns();
  });
  return ratio(static_cast<double>(witnessed), in_seconds(index.end_ns() - index.settled_ns()));
}

void add_witnesses(const Index& index, Figures& figures) {
  constexpr Nanos kAllowed = 120 * kSecond;
  const bool gateways = std::ranges::any_of(index.setup().sites, &Site::gateway);
  const auto add = [&](const char* name, double value) { figures[name] = gateways ? value : kNotKnown; };
  std::vector<double> delays = delays_to(index, &StampRow::witnessed_ns, kAllowed);
  std::vector<double> alarms = delays_to(index, &StampRow::archived_ns, kAllowed, true);
  add("witnessed_in_30s_share", share_within(index, &StampRow::witnessed_ns, 30 * kSecond));
  add("witnessed_in_120s_share", share_within(index, &StampRow::witnessed_ns, kAllowed));
  const auto never = static_cast<double>(std::ranges::count(delays, kInfinity));
  add("witnessed_by_end_share", 1 - ratio(never, static_cast<double>(delays.size())));
  add("witnessed_per_s", witnessed_per_s(index));
  add("witness_delay_p50_s", percentile(delays, 0.5));
  add("witness_delay_p99_s", percentile(delays, 0.99));
  add("urgent_archive_delay_p99_s", percentile(alarms, 0.99));
}

void add_exposure(const Index& index, Figures& figures) {
  Violations found;
  figures["late_over_capacity"] = static_cast<double>(check_deadlines(index, found));
  check_exposure_is_said(index, found);
  figures["deadlines_checked"] = index.outcome().untimed.empty() ? 1 : 0;
  for (const Breach& breach : {kNotClear, kExposureUnsaid}) {
    const auto tally = found.by_kind().find(breach);
    figures[std::string(breach.name)] =
        tally == found.by_kind().end() ? 0 : static_cast<double>(tally->second.count);
  }
}

}  // namespace

void add_journeys(const Index& index, Figures& figures) {
  add_archive(index, figures);
  add_witnesses(index, figures);
  add_exposure(index, figures);
  std::vector<double> delays = delays_to(index, &StampRow::clear_ns, kClearAfter);
  figures["clear_in_60s_share"] = share_within(index, &StampRow::clear_ns, kClearAfter);
  figures["clear_delay_p50_s"] = percentile(delays, 0.5);
  figures["clear_delay_p99_s"] = percentile(delays, 0.99);
  figures["clear_delay_max_s"] = percentile(delays, 1);
}

}  // namespace meshtime::check
