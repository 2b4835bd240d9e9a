#include "host/monitor/readiness.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"

namespace meshtime::monitor {
namespace {

/// In lower case, with one space around each word, so that `level 1` is not found in `level 12`.
std::string words_of(std::string_view text) {
  std::string words = " ";
  for (const char letter : std::string(text) + " ") {
    const auto byte = static_cast<unsigned char>(letter);
    if (byte >= 0x80 || std::isalnum(byte) != 0) {
      words += static_cast<char>(std::tolower(byte));
    } else if (words.back() != ' ') {
      words += ' ';
    }
  }
  return words;
}

std::string obstacle_of(const DeviceView& view, const Demand& demand) {
  if (view.silent) return "it is silent";
  if (!view.heard || view.heard->age > kOldestGo) return "there is no fresh news of it";
  // An old roster may be of an old era, whose times compare with no others.
  for (const Problem problem :
       {Problem::cloned, Problem::flagged, Problem::disk_failing, Problem::old_roster}) {
    if (std::ranges::count(view.problems, problem) > 0) return view.advice;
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
  const auto is_there = [place = words_of(demand.place)](const DeviceView& view) {
    return place != " " && words_of(view.place).find(place) != std::string::npos;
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
    std::string obstacle = obstacle_of(view, demand);
    if (demand.group && obstacle.empty()) {
      if (first == nullptr) first = &view;
      if (view.heard->health.group != first->heard->health.group)
        obstacle = "it is not in the group of " + first->name;
    }
    if (view.heard) ready.oldest_news = std::max(ready.oldest_news, view.heard->age);
    ready.go = ready.go && obstacle.empty();
    ready.devices.emplace_back(&view, std::move(obstacle));
  }
  return ready;
}

}  // namespace meshtime::monitor
