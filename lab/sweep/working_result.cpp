#include "lab/sweep/working_result.h"

#include <algorithm>
#include <cmath>

#include "lab/check/promises.h"

namespace meshtime::lab {
namespace {

/// A stamp that is asked for this soon before the calm ends may still be waiting.
constexpr Nanos kLongestWait = 20 * kSecond;

check::Figures figures_in(const check::Index& index) {
  return check::figures_of(index, check::timeline_of(index), check::device_figures(index));
}

void judge_calm(const check::Index& index, WorkingResult& result) {
  result.calm = figures_in(index);
  const double allowed_us = std::fmax(check::in_micros(check::kTight), 3 * result.calm.at("limit_p99_us"));
  double answers = 0;
  double tight = 0;
  for (const check::AnswerRow& row : index.outcome().answers) {
    if (!check::counts(index, row.seen)) continue;
    answers += 1;
    tight += check::half_width_us(row.seen.answer.interval) <= allowed_us ? 1 : 0;
  }
  result.tight_share = check::ratio(tight, answers);
  for (const check::StampRow& stamp : index.outcome().stamps) {
    if (check::counts(index, stamp.seen) && !stamp.issued_ns) ++result.not_issued;
  }
}

}  // namespace

WorkingResult judge_working_mine(check::Outcome outcome, Nanos calm_until) {
  WorkingResult result;
  {
    const check::Index index(outcome);
    result.whole = figures_in(index);
    const check::Violations violations = check::check_promises(index);
    for (const auto& [breach, tally] : violations.by_kind()) result.broken.emplace_back(breach.name);
  }
  std::vector<double> neighbours;
  for (const check::Site& site : outcome.setup.sites) {
    if (!site.vehicle) neighbours.push_back(static_cast<double>(site.neighbours.size()));
  }
  result.neighbours_p50 = check::percentile(neighbours, 0.5);
  result.neighbours_max = check::percentile(neighbours, 1);

  outcome.setup.duration_ns = std::min(outcome.setup.duration_ns, calm_until);
  const Nanos end = outcome.setup.start_ns + outcome.setup.duration_ns;
  std::erase_if(outcome.answers, [&](const auto& row) { return row.seen.true_ns >= end; });
  std::erase_if(outcome.stamps, [&](const auto& row) { return row.seen.true_ns >= end - kLongestWait; });
  judge_calm(check::Index(outcome), result);
  return result;
}

}  // namespace meshtime::lab
