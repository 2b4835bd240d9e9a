#include "lab/check/pictures.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace meshtime::check {
namespace {

constexpr int kAnchoredBit = 4;
constexpr int kFaultyBit = 8;
constexpr int kFlaggedBit = 16;

Nanos whole_micros(const std::optional<Interval<MeshTime>>& interval) {
  return interval ? divide_up(interval->half_width(), kMicrosecond) : -1;
}

/// Numbers the groups by falling size, so that the main one keeps its colour.
std::map<GroupId, int> rank_groups(const Observations& all) {
  std::map<GroupId, int> sizes;
  for (const Observation* seen : all) {
    if (seen->answer.group_interval) ++sizes[seen->answer.group];
  }
  std::vector<std::pair<GroupId, int>> order(sizes.begin(), sizes.end());
  std::stable_sort(order.begin(), order.end(),
                   [](const auto& a, const auto& b) { return a.second > b.second; });
  std::map<GroupId, int> ranks;
  for (const auto& [group, size] : order) ranks.emplace(group, static_cast<int>(ranks.size()));
  return ranks;
}

}  // namespace

Json figure_json(double value) {
  if (std::isinf(value)) return "inf";
  if (std::abs(value) < 1e15 && value == std::floor(value)) return static_cast<std::int64_t>(value);
  return std::round(value * 1e6) / 1e6;
}

Json mine_json(const Setup& setup) {
  Json mine{{"tunnels", Json::array()}, {"anchors", Json::array()}};
  std::map<std::string, int> numbers;
  for (const Tunnel& tunnel : setup.tunnels) {
    numbers.emplace(tunnel.name, static_cast<int>(mine["tunnels"].size()));
    mine["tunnels"].push_back(
        {{"name", tunnel.name}, {"from", tunnel.from}, {"to", tunnel.to}, {"length_m", tunnel.length_m}});
  }
  for (const Site& site : setup.sites) {
    if (site.anchor) mine["anchors"].push_back(&site - setup.sites.data());
    const auto number = numbers.find(site.tunnel);
    mine["tunnel"].push_back(number == numbers.end() ? -1 : number->second);
    mine["metres"].push_back(figure_json(site.metres));
    mine["depth"].push_back(site.depth);
  }
  return mine;
}

Json moment_json(const Moment& moment) {
  Json row;
  for (const MomentColumn& column : moment_columns())
    row[std::string(column.name)] = figure_json(moment.*column.field);
  return row;
}

Json frame_json(const Setup& setup, const Round& round, const std::vector<Device>& flagged,
                const std::vector<std::string>& cuts) {
  Observations all = round.sound;
  all.insert(all.end(), round.faulty.begin(), round.faulty.end());
  const std::map<GroupId, int> ranks = rank_groups(all);
  std::vector<Nanos> half(setup.sites.size(), -1);
  std::vector<Nanos> group_half = half;
  std::vector<int> group(half.size(), -1);
  std::vector<int> state(half.size());
  for (const Observation* seen : all) {
    const Answer& answer = seen->answer;
    half.at(seen->device) = whole_micros(answer.interval);
    group_half[seen->device] = whole_micros(answer.group_interval);
    if (answer.group_interval) group[seen->device] = ranks.at(answer.group);
    state[seen->device] = 1 + static_cast<int>(answer.status) + (answer.anchored ? kAnchoredBit : 0) +
                          (seen->faulty ? kFaultyBit : 0);
  }
  for (const Device device : flagged) state.at(device) |= kFlaggedBit;
  return {{"t_s", figure_json(in_seconds(round.true_ns - setup.start_ns))},
          {"half", half},
          {"group_half", group_half},
          {"group", group},
          {"state", state},
          {"cuts", cuts}};
}

std::vector<std::string> places_of(const Event& cut) {
  std::vector<std::string> places;
  for (std::size_t from = 0; from < cut.detail.size();) {
    const std::size_t to = std::min(cut.detail.find(", ", from), cut.detail.size());
    places.push_back(cut.detail.substr(from, to - from));
    from = to + 2;
  }
  return places;
}

std::string text_of(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace meshtime::check
