#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"
#include "common/words/words.h"

namespace meshtime::monitor {
namespace {

using Words = std::vector<std::string>;

bool is_number(const std::string& word) { return word[0] >= '0' && word[0] <= '9'; }

Words numbers_after(const std::string& word, const Words& words) {
  Words numbers;
  for (std::size_t i = 1; i < words.size(); ++i) {
    if (words[i - 1] == word && !is_number(word) && is_number(words[i])) numbers.push_back(words[i]);
  }
  return numbers;
}

/// The place has every word, and gives none of them another number: `level 30` is not `level 39, 30 m`.
bool could_mean(const Words& wanted, const Words& place) {
  return std::ranges::all_of(wanted, [&](const std::string& word) {
    const Words asked = numbers_after(word, wanted);
    const Words given = numbers_after(word, place);
    return std::ranges::count(place, word) > 0 &&
           (asked.empty() || given.empty() || std::ranges::find_first_of(asked, given) != asked.end());
  });
}

std::string obstacle_of(const DeviceView& view, const MineView& mine, const Demand& demand) {
  if (view.silent) return "it is silent";
  if (!view.heard || view.heard->news_age() > kOldestGo) return "there is no fresh news of it";
  if (view.has(Problem::flagged) && !view.flagged_from_afar) return view.advice;
  // Any roster but the gateway's may be of another era, whose times compare with no others.
  for (const Problem problem : {Problem::cloned, Problem::disk_failing, Problem::forked_roster,
                                Problem::old_roster, Problem::newer_roster}) {
    if (view.has(problem)) return view.advice;
  }
  if (mine.roster_in_doubt) {
    return "others hold roster updates that this gateway lacks, which may move, add or revoke devices: see "
           "`meshtime mine --attention`";
  }
  const Health& health = view.heard->health;
  const std::optional<Nanos>& half_width = demand.group ? health.group_half_width : health.half_width;
  if (!half_width || (!demand.group && health.status != Status::synchronized))
    return fmt::format("{}: {}", name(health.status), describe(health.reason));
  return *half_width > demand.within
             ? fmt::format("its half-width is up to {} us", *half_width / kMicrosecond)
             : "";
}

}  // namespace

Readiness judge_readiness(const MineView& mine, const Demand& demand) {
  const auto is_there = [wanted = words_of(demand.place)](const DeviceView& view) {
    return !wanted.empty() && could_mean(wanted, words_of(view.place));
  };
  for (const std::string& name : demand.names) {
    if (std::ranges::count(mine.devices, name, &DeviceView::name) == 0)
      throw BadInput(fmt::format("the roster has no device '{}' in service", name));
  }
  if ((!demand.place.empty() || demand.names.empty()) && std::ranges::none_of(mine.devices, is_there))
    throw BadInput(fmt::format("no device has '{}' in its place", demand.place));

  Readiness ready;
  const DeviceView* first = nullptr;
  for (const DeviceView& view : mine.devices) {
    if (!is_there(view) && std::ranges::count(demand.names, view.name) == 0) continue;
    std::string obstacle = obstacle_of(view, mine, demand);
    if (demand.group && obstacle.empty()) {
      if (first == nullptr) first = &view;
      if (view.heard->health.group != first->heard->health.group)
        obstacle = "it is not in the group of " + first->name;
    }
    if (view.heard) ready.oldest_news = std::max(ready.oldest_news, view.heard->news_age());
    ready.go = ready.go && obstacle.empty();
    ready.devices.emplace_back(&view, std::move(obstacle));
  }
  return ready;
}

}  // namespace meshtime::monitor
