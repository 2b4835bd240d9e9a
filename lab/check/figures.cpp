#include "lab/check/figures.h"

#include <algorithm>
#include <cmath>

#include "lab/check/flags.h"
#include "lab/check/parts.h"
#include "lab/check/tolerance.h"

namespace meshtime::check {
namespace {

void add_widths(const Index& index, Figures& figures) {
  for (const auto& [name, interval] : {std::pair{std::string("half_width"), &Answer::interval},
                                       {std::string("group_half_width"), &Answer::group_interval}}) {
    std::vector<double> answers;
    std::vector<double> stamps;
    for (const AnswerRow& row : index.outcome().answers) {
      if (counts(index, row.seen)) answers.push_back(half_width_us(row.seen.answer.*interval));
    }
    for (const StampRow& row : index.outcome().stamps) {
      if (!counts(index, row.seen)) continue;
      stamps.push_back(row.issued_ns ? half_width_us(row.seen.answer.*interval) : kInfinity);
    }
    const double of_answers = figures[name + "_answers_p99_us"] = percentile(answers, 0.99);
    const double of_stamps = figures[name + "_stamps_p99_us"] = percentile(stamps, 0.99);
    figures[name + "_p99_us"] = std::fmax(of_answers, of_stamps);
    figures[name + "_p50_us"] = percentile(answers, 0.5);
    figures[name + "_max_us"] = percentile(answers, 1);
  }
}

void add_errors(const Index& index, Figures& figures) {
  std::vector<double> errors;
  for (const AnswerRow& row : index.outcome().answers) {
    const Answer& answer = row.seen.answer;
    if (counts(index, row.seen) && answer.anchored && answer.time) {
      errors.push_back(std::abs(offset_us(row.seen)));
    }
  }
  figures["anchored_error_p99_us"] = percentile(errors, 0.99);
  figures["anchored_error_max_us"] = percentile(errors, 1);
}

void add_rounds(const Index& index, const std::vector<Moment>& timeline, Figures& figures) {
  const auto first_time = [&](double Moment::*which, double share) {
    const auto first = std::ranges::find_if(timeline, [&](const Moment& m) { return m.*which >= share; });
    return first == timeline.end() ? kInfinity : first->t_s;
  };
  figures["all_tight_s"] = first_time(&Moment::tight, 1);
  figures["most_tight_s"] = first_time(&Moment::tight, 0.99);
  figures["most_group_tight_s"] = first_time(&Moment::group_tight, 0.99);
  figures["most_synchronized_s"] = first_time(&Moment::synchronized, 0.99);

  std::vector<double> spreads;
  Moment sum;
  double rounds = 0;
  double matched = 0;
  for (const Moment& moment : timeline) {
    if (moment.t_s < in_seconds(index.setup().settle_ns)) continue;
    if (!std::isnan(moment.spread_us)) spreads.push_back(moment.spread_us);
    rounds += 1;
    matched += moment.groups == moment.components ? 1 : 0;
    sum.sound += moment.sound;
    for (const auto share :
         {&Moment::synchronized, &Moment::anchored, &Moment::tight, &Moment::group_tight}) {
      sum.*share += moment.*share * moment.sound;
    }
    sum.groups = std::max(sum.groups, moment.groups);
    sum.components = std::max(sum.components, moment.components);
  }
  figures["spread_p99_us"] = percentile(spreads, 0.99);
  figures["synchronized_share"] = ratio(sum.synchronized, sum.sound);
  figures["holdover_share"] = holdover_share(index, index.settled_ns(), index.end_ns());
  figures["group_tight_share"] = ratio(sum.group_tight, sum.sound);
  figures["anchored_share"] = ratio(sum.anchored, sum.sound);
  figures["tight_share"] = ratio(sum.tight, sum.sound);
  figures["groups_max"] = sum.groups;
  figures["components_max"] = sum.components;
  figures["groups_match_components_share"] = ratio(matched, rounds);
}

void add_stamps(const Index& index, Figures& figures) {
  std::vector<double> waits;
  std::vector<double> burst_waits;
  std::vector<double> archive_delays;
  double issued = 0;
  double with_three = 0;
  double lost = 0;
  for (const StampRow& stamp : index.outcome().stamps) {
    lost += stamp.lost() && !stamp.seen.faulty ? 1 : 0;
    if (!counts(index, stamp.seen)) continue;
    (stamp.burst ? burst_waits : waits).push_back(wait_ms(stamp));
    if (stamp.archived_ns) archive_delays.push_back(archive_delay_s(stamp));
    issued += stamp.issued_ns ? 1 : 0;
    with_three += stamp.issued_ns && stamp.copies >= 3 ? 1 : 0;
  }
  const auto asked = static_cast<double>(waits.size() + burst_waits.size());
  figures["stamps_asked"] = asked;
  figures["stamps_not_issued"] = asked - issued;
  figures["issued_share"] = ratio(issued, asked);
  figures["stamps_issued_per_s"] = ratio(issued, in_seconds(index.end_ns() - index.settled_ns()));
  figures["three_copies_share"] = ratio(with_three, asked);
  figures["stamps_not_recovered"] = lost;
  figures["stamps_on_unread_disks"] =
      static_cast<double>(std::ranges::count_if(index.outcome().stamps, &StampRow::unread));
  figures["archived_share"] =
      archive_delays.empty() ? kNotKnown : ratio(static_cast<double>(archive_delays.size()), issued);
  figures["archive_delay_p50_s"] = percentile(archive_delays, 0.5);
  figures["archive_delay_p99_s"] = percentile(archive_delays, 0.99);
  figures["stamp_wait_p10_ms"] = percentile(waits, 0.1);
  figures["stamp_wait_p50_ms"] = percentile(waits, 0.5);
  figures["stamp_wait_p99_ms"] = percentile(waits, 0.99);
  figures["burst_wait_p99_ms"] = percentile(burst_waits, 0.99);
}

/// For how long over 1% of those with a quorum in reach were in holdover. A round stands for the time to the
/// next.
double holdover_seconds(const Index& index) {
  const std::span<const Round> rounds = index.rounds(index.settled_ns(), index.end_ns());
  Nanos total = 0;
  for (std::size_t i = 0; i < rounds.size(); ++i) {
    const Nanos next = i + 1 < rounds.size() ? rounds[i + 1].true_ns : index.end_ns();
    if (holdover_share(index, rounds[i].true_ns, next) > 0.01) total += next - rounds[i].true_ns;
  }
  return in_seconds(total);
}

void add_costs(const Outcome& outcome, Figures& figures) {
  const RadioTotals& radio = outcome.radio;
  figures["time_frames_per_s"] = ratio(static_cast<double>(radio.time_frames), radio.device_seconds);
  figures["time_bytes_per_s"] = ratio(static_cast<double>(radio.time_bytes), radio.device_seconds);
  figures["all_frames_per_s"] = ratio(static_cast<double>(radio.all_frames), radio.device_seconds);
  figures["all_bytes_per_s"] = ratio(static_cast<double>(radio.all_bytes), radio.device_seconds);
  std::vector<double> cpu;
  std::vector<double> memory;
  for (const ProcessCost& process : outcome.processes) {
    if (process.true_s > 0) cpu.push_back(100 * process.cpu_s / process.true_s);
    memory.push_back(static_cast<double>(process.private_bytes) / 1e6);
  }
  figures["cpu_p50_percent"] = percentile(cpu, 0.5);
  figures["cpu_max_percent"] = percentile(cpu, 1);
  figures["private_memory_p50_mb"] = percentile(memory, 0.5);
  figures["private_memory_max_mb"] = percentile(memory, 1);
}

void add_faults(const Index& index, Figures& figures) {
  std::vector<double> delays;
  double flagged = 0;
  for (const FaultResponse& response : responses_to_faults(index)) {
    flagged += response.delay ? 1 : 0;
    if (response.owed) delays.push_back(response.delay ? in_seconds(*response.delay) : kInfinity);
  }
  figures["faults"] = static_cast<double>(index.outcome().faults.size());
  figures["faults_provable"] = static_cast<double>(delays.size());
  figures["faults_flagged"] = flagged;
  figures["flag_delay_max_s"] = percentile(delays, 1);
  figures["drag_ppm"] = greatest_drag(index).value_or(Drag{.ppm = kNotKnown}).ppm;
  figures["accusations"] = static_cast<double>(index.outcome().flags.size());
}

}  // namespace

double wait_ms(const StampRow& stamp) {
  return stamp.issued_ns ? in_micros(*stamp.issued_ns - stamp.seen.true_ns) / 1e3 : kInfinity;
}

double archive_delay_s(const StampRow& stamp) {
  return stamp.archived_ns ? in_seconds(*stamp.archived_ns - stamp.seen.true_ns) : kInfinity;
}

double holdover_share(const Index& index, Nanos from, Nanos to) {
  double with_quorum = 0;
  double in_holdover = 0;
  for (const Round& round : index.rounds(from, to)) {
    const Quorums quorums(index, round);
    for (const Observation* seen : round.sound) {
      if (!quorums.held_by_part_of(*seen)) continue;
      with_quorum += 1;
      in_holdover += seen->answer.status == Status::holdover ? 1 : 0;
    }
  }
  return ratio(in_holdover, with_quorum);
}

std::vector<DeviceFigures> device_figures(const Index& index) {
  const std::size_t size = index.setup().sites.size();
  std::vector<std::vector<double>> widths(size);
  std::vector<std::vector<double>> group_widths(size);
  for (const AnswerRow& row : index.outcome().answers) {
    if (!counts(index, row.seen)) continue;
    widths[row.seen.device].push_back(half_width_us(row.seen.answer.interval));
    group_widths[row.seen.device].push_back(half_width_us(row.seen.answer.group_interval));
  }
  std::vector<DeviceFigures> devices(size);
  for (std::size_t i = 0; i < size; ++i) {
    devices[i] = {percentile(widths[i], 0.5), percentile(widths[i], 0.9), percentile(group_widths[i], 0.9)};
  }
  return devices;
}

Figures figures_of(const Index& index, const std::vector<Moment>& timeline,
                   const std::vector<DeviceFigures>& devices) {
  const Outcome& outcome = index.outcome();
  Figures figures = outcome.extra;
  figures["answers_checked"] = static_cast<double>(outcome.answers.size());
  figures["stamps_checked"] = static_cast<double>(index.history().size() - outcome.answers.size());
  figures["outlooks_checked"] = static_cast<double>(outcome.outlooks.size());
  figures.try_emplace("forecasts_checked", 0);
  figures["rate_changes_checked"] = static_cast<double>(outcome.rates.count);
  double& worst = figures["worst_device_us"] = kNotKnown;
  double& which = figures["worst_device"] = kNotKnown;
  std::vector<double> limits;
  for (std::size_t i = 0; i < devices.size(); ++i) {
    if (const auto& limit = outcome.setup.sites[i].limit_ns) limits.push_back(in_micros(*limit));
    if (std::isnan(devices[i].p90_us) || devices[i].p90_us <= worst) continue;
    worst = devices[i].p90_us;
    which = static_cast<double>(i);
  }
  figures["limit_p99_us"] = percentile(limits, 0.99);
  add_widths(index, figures);
  add_errors(index, figures);
  add_rounds(index, timeline, figures);
  add_stamps(index, figures);
  add_journeys(index, figures);
  add_accident(index, timeline, figures);
  figures["holdover_s"] = holdover_seconds(index);
  add_costs(outcome, figures);
  add_power(outcome, figures);
  add_kinds(index, figures);
  add_faults(index, figures);
  return figures;
}

}  // namespace meshtime::check
