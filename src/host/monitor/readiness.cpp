#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "common/base/error.h"
#include "common/words/words.h"

namespace meshtime::monitor {
namespace {

using Words = std::vector<std::string>;

bool is_number(const std::string& word) { return word[0] >= '0' && word[0] <= '9'; }

/// A place, or a question about one.
struct Wording {
  explicit Wording(std::string_view text) {
    std::istringstream phrases(fold_case(text));
    for (std::string phrase; std::getline(phrases, phrase, ',');) {
      const Words more = words_of(phrase);
      words.insert(words.end(), more.begin(), more.end());
      for (std::size_t i = 1; i < more.size(); ++i) {
        if (is_number(more[i - 1]) == is_number(more[i])) continue;
        beside[more[i - 1]].insert(more[i]);
        beside[more[i]].insert(more[i - 1]);
      }
    }
  }

  Words words;
  /// The numbers on either side of each word, and the words on either side of each number, up to a comma.
  std::map<std::string, std::set<std::string>> beside;
};

/// The place has every word. It is left out for a number only if it plainly has another in that role:
/// `level 30` is not `level 39, 30 m`.
bool could_mean(const Wording& wanted, const Wording& place) {
  return std::ranges::all_of(wanted.words, [&](const std::string& each) {
    if (std::ranges::count(place.words, each) == 0) return false;
    if (!is_number(each) || !wanted.beside.contains(each)) return true;
    return std::ranges::any_of(wanted.beside.at(each), [&](const std::string& word) {
      return !place.beside.contains(word) || place.beside.at(word).contains(each);
    });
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
  const auto is_there = [wanted = Wording(demand.place)](const DeviceView& view) {
    return !wanted.words.empty() && could_mean(wanted, Wording(view.place));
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
