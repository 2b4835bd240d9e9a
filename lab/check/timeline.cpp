#include "lab/check/timeline.h"

#include <algorithm>
#include <array>
#include <set>

#include "lab/check/flags.h"

namespace meshtime::check {

std::span<const MomentColumn> moment_columns() {
  static constexpr auto kColumns = std::to_array<MomentColumn>({
      {"round", &Moment::round},
      {"t_s", &Moment::t_s},
      {"sound", &Moment::sound},
      {"faulty", &Moment::faulty},
      {"half_width_p50_us", &Moment::half_width_p50_us},
      {"half_width_p99_us", &Moment::half_width_p99_us},
      {"half_width_max_us", &Moment::half_width_max_us},
      {"group_half_width_p50_us", &Moment::group_half_width_p50_us},
      {"group_half_width_p99_us", &Moment::group_half_width_p99_us},
      {"group_half_width_max_us", &Moment::group_half_width_max_us},
      {"true_half_width_p50_us", &Moment::true_half_width_p50_us},
      {"synchronized", &Moment::synchronized},
      {"holdover", &Moment::holdover},
      {"anchored", &Moment::anchored},
      {"tight", &Moment::tight},
      {"group_tight", &Moment::group_tight},
      {"groups", &Moment::groups},
      {"components", &Moment::components},
      {"spread_us", &Moment::spread_us},
      {"offset_us", &Moment::offset_us},
      {"rate_ppm", &Moment::rate_ppm},
      {"flagged", &Moment::flagged},
  });
  return kColumns;
}

Moment moment_of(const Round& round) {
  Moment moment{.round = static_cast<double>(round.number),
                .sound = static_cast<double>(round.sound.size()),
                .faulty = static_cast<double>(round.faulty.size())};
  std::vector<double> widths;
  std::vector<double> group_widths;
  std::vector<double> true_widths;
  std::vector<double> offsets;
  std::set<GroupId> groups;
  std::set<std::uint32_t> components;
  for (const Observation* seen : round.sound) {
    const Answer& answer = seen->answer;
    widths.push_back(half_width_us(answer.interval));
    group_widths.push_back(half_width_us(answer.group_interval));
    true_widths.push_back(half_width_us(answer.true_interval));
    if (answer.status == Status::synchronized && answer.time) {
      offsets.push_back(offset_us(*seen));
    }
    if (answer.group_interval) groups.insert(answer.group);
    components.insert(seen->component);
    moment.synchronized += answer.status == Status::synchronized ? 1 : 0;
    moment.holdover += answer.status == Status::holdover ? 1 : 0;
    moment.anchored += answer.anchored ? 1 : 0;
    moment.tight += is_tight(answer) ? 1 : 0;
    moment.group_tight += is_group_tight(answer) ? 1 : 0;
  }
  for (double* count :
       {&moment.synchronized, &moment.holdover, &moment.anchored, &moment.tight, &moment.group_tight}) {
    *count /= std::max(moment.sound, 1.0);
  }
  moment.half_width_p50_us = percentile(widths, 0.5);
  moment.half_width_p99_us = percentile(widths, 0.99);
  moment.half_width_max_us = percentile(widths, 1);
  moment.group_half_width_p50_us = percentile(group_widths, 0.5);
  moment.group_half_width_p99_us = percentile(group_widths, 0.99);
  moment.group_half_width_max_us = percentile(group_widths, 1);
  moment.true_half_width_p50_us = percentile(true_widths, 0.5);
  moment.groups = static_cast<double>(groups.size());
  moment.components = static_cast<double>(components.size());
  moment.spread_us = percentile(offsets, 1) - percentile(offsets, 0);
  moment.offset_us = percentile(offsets, 0.5);
  return moment;
}

std::vector<Moment> timeline_of(const Index& index) {
  std::vector<Moment> timeline;
  StandingFlags flags(index.outcome());
  for (const Round& round : index.rounds()) {
    Moment moment = moment_of(round);
    moment.t_s = index.seconds(round.true_ns);
    moment.flagged = static_cast<double>(flags.at(round.true_ns).size());
    const auto base = std::find_if(timeline.rbegin(), timeline.rend(),
                                   [&](const Moment& before) { return before.t_s <= moment.t_s - 1; });
    moment.rate_ppm =
        base == timeline.rend() ? kNotKnown : (moment.offset_us - base->offset_us) / (moment.t_s - base->t_s);
    timeline.push_back(moment);
  }
  return timeline;
}

}  // namespace meshtime::check
