#include "lab/check/goals.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

constexpr std::size_t kMostRepeatsShown = 4;

void add_goals_of_event(EventGoals& goals, const std::vector<FaultResponse>& responses) {
  const std::string& action = goals.event.action;
  if (action == "cut") return add_cut_goals(goals);
  if (action == "kill") return add_kill_goals(goals);
  if (action == "stop") return add_stop_goals(goals);
  if (action == "lie" || action == "clock_fault" || action == "anchor_lie")
    return add_fault_goals(goals, responses);
  add_event_goals(goals);
}

/// A miss is worse than a pass, and either is worse than no value.
bool milder(const Goal& a, const Goal& b) {
  const auto rank = [](const Goal& goal) {
    const double signed_value = goal.limit.least > -kInfinity ? -goal.value : goal.value;
    return std::pair(goal.missed(), std::isnan(goal.value) ? -kInfinity : signed_value);
  };
  return rank(a) < rank(b);
}

Goals fold_repeats(const Goals& all) {
  const auto key = [](const Goal& goal) {
    return std::pair(goal.about.substr(0, goal.about.find(' ')), goal.figure);
  };
  std::map<std::pair<std::string, std::string>, Goals> repeats;
  for (const Goal& goal : all) repeats[key(goal)].push_back(goal);
  Goals kept;
  for (const Goal& goal : all) {
    const Goals& same = repeats[key(goal)];
    // Each kind of lie has a name of its own, so these are repeats of one kind of event.
    if (same.size() <= kMostRepeatsShown) {
      kept.push_back(goal);
    } else if (goal.about == same.front().about) {
      Goal& worst = kept.emplace_back(std::ranges::max(same, milder));
      const auto open = std::ranges::count_if(same, &Goal::open);
      worst.remark = fmt::format("the worst of {} such events{}", same.size(),
                                 open > 0 ? fmt::format(", of which {} give nothing to measure", open) : "");
    }
  }
  return kept;
}

}  // namespace

Goals goals_of(const Index& index, const std::vector<Moment>& timeline, const Figures& figures) {
  const Standard standard(index, figures);
  Goals goals = whole_run_goals(index, timeline, figures, standard);
  const std::vector<FaultResponse> responses = responses_to_faults(index);
  for (const Event& event : index.outcome().events) {
    EventGoals of_event(index, timeline, standard, event, goals);
    add_goals_of_event(of_event, responses);
  }
  std::erase_if(goals, [](const Goal& goal) { return std::isnan(goal.value) && !goal.judged(); });
  return fold_repeats(goals);
}

std::string tightness_of(const Index& index, const Figures& figures) {
  const double width_us = figures.at("half_width_p99_us");
  if (std::isnan(width_us)) return "not measured, as the run ended before settle_s";
  if (width_us <= kTightUs) return "met";
  const Standard standard(index, figures);
  if (!standard.reachable)
    return fmt::format("not owed, as the links allow only {:.0f} µs", figures.at("limit_p99_us"));
  if (standard.undisturbed && !standard.slews) return "missed";
  return fmt::format("not owed throughout, as events disturb the mine; on the group interval it is {}",
                     figures.at("group_half_width_p99_us") <= kTightUs ? "met" : "missed");
}

}  // namespace meshtime::check
