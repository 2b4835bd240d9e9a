#include "inquiry/judge/flag_queries.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kMostRuns = 4096;
/// A log's queries may be of a few kinds in turn.
constexpr std::size_t kOpenRuns = 4;

bool is_same_kind(const FlagQuery& one, const FlagQuery& other) {
  const auto same_scales = [](const When& a, const When& b) {
    return std::ranges::equal(a, b, {}, &When::value_type::first, &When::value_type::first);
  };
  return one.about == other.about && one.roster_version == other.roster_version &&
         same_scales(one.stated, other.stated) && same_scales(one.held, other.held);
}

}  // namespace

Occasion FlagQuery::occasion(const Course& course) const {
  if (!boot) return {stated};
  Occasion found = occasion_in(course, *boot, readings, stated);
  if (roster_version > 0 && stated.empty()) found.stated = found.carried;
  take_in(found.stated, held);
  return found;
}

std::string FlagQueries::spells_of(const FlagQuery& query) const {
  return flags_->name_spells(query.about, query.occasion(*course_));
}

std::string FlagQueries::answer_to(const FlagQuery& query) const {
  Occasion occasion = query.occasion(*course_);
  std::string answer = flags_->name_spells(query.about, occasion);
  if (answer.empty() || query.roster_version == 0) return answer;
  occasion.roster = flags_->roster().at_version(query.roster_version);
  answer += flags_->convicted(query.about, occasion) ? "convicted " : "";
  return answer + flags_->case_against(query.about, occasion).value_or(Charge{}).detail;
}

void FlagQueries::note(const FlagQuery& query) {
  if (runs_.size() == kMostRuns) return;
  std::string answer = answer_to(query);
  for (std::size_t back = 1; back <= std::min(kOpenRuns, runs_.size()); ++back) {
    Run& run = runs_[runs_.size() - back];
    if (run.answer != answer || !is_same_kind(run.hull, query)) continue;
    FlagQuery hull = run.hull;
    take_in(hull.stated, query.stated);
    take_in(hull.held, query.held);
    hull.readings = hull.readings.hull(query.readings);
    if (spells_of(hull) != run.spells) continue;
    if (query.readings.earliest < run.first.readings.earliest) run.first = query;
    if (query.readings.latest >= run.last.readings.latest) run.last = query;
    run.hull = std::move(hull);
    return;
  }
  runs_.push_back({query, query, query, spells_of(query), std::move(answer)});
}

bool FlagQueries::still_hold() const {
  return runs_.size() < kMostRuns && std::ranges::all_of(runs_, [&](const Run& run) {
           return spells_of(run.hull) == run.spells && answer_to(run.first) == run.answer &&
                  answer_to(run.last) == run.answer;
         });
}

}  // namespace meshtime::inquiry
