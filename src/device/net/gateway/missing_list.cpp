#include "device/net/gateway/missing_list.h"

#include <algorithm>
#include <tuple>

#include "common/base/sorting.h"
#include "device/net/advert.h"

namespace meshtime::net {
namespace {

constexpr int kFarHops = 16;

struct Rank {
  bool long_gone = false;
  std::uint64_t named_in = 0;
  int hops = 0;

  friend auto operator<=>(const Rank&, const Rank&) = default;
};

struct RankedRun {
  Missing run;
  Rank rank;  ///< The best of its devices'.
};

/// As many of the first as fit, in rising order.
std::vector<Missing> fit(std::span<const RankedRun> ranked, std::size_t usual_bytes) {
  std::vector<Missing> runs;
  for (const auto& [run, rank] : ranked) {
    const auto added = runs.insert(std::ranges::lower_bound(runs, run.first, {}, &Missing::first), run);
    Writer out;
    write_missing(out, runs);
    if (out.view().size() <= (rank.named_in == 0 && !rank.long_gone ? kMostBytesForMissing : usual_bytes))
      continue;
    runs.erase(added);
    break;
  }
  return runs;
}

}  // namespace

std::vector<DeviceId> MissingList::take_due(bool anew) {
  const auto is_back = [&](const auto& each) { return each.second.silent && !table_.is_missing(each.first); };
  if (anew || std::ranges::any_of(missing_, is_back)) {
    for (auto& [device, turn] : missing_) turn = {.named_in = turn.named_in};
  }
  std::vector<DeviceId> due;
  for (DeviceId device = 0; device < context_.roster().size(); ++device) {
    if (!table_.is_missing(device) && !table_.has_lost_entries(device)) {
      missing_.erase(device);
      continue;
    }
    Turn& turn = missing_[device];
    turn.silent = table_.is_missing(device);
    turn.rounds_left = std::max(turn.rounds_left - 1, 0);
    if (turn.rounds_left == 0) due.push_back(device);
  }
  return due;
}

std::map<DeviceId, int> MissingList::distances() const {
  std::multimap<DeviceId, DeviceId> missing_beside;
  std::map<DeviceId, int> hops;
  std::vector<DeviceId> reached;
  const auto reach = [&](DeviceId device, int distance) {
    if (hops.emplace(device, distance).second && distance + 1 < kFarHops) reached.push_back(device);
  };
  for (const auto& [device, turn] : missing_) {
    for (const auto& neighbours : {table_.neighbours_of(device), context_.roster().links(device), {device}}) {
      for (const DeviceId neighbour : neighbours) {
        missing_beside.emplace(neighbour, device);
        if (table_.reported_here(neighbour)) reach(neighbour, 0);
      }
    }
  }
  // NOLINTNEXTLINE(modernize-loop-convert): it grows.
  for (std::size_t next = 0; next < reached.size(); ++next) {
    const int distance = hops.at(reached[next]) + 1;
    for (auto [each, end] = missing_beside.equal_range(reached[next]); each != end; ++each)
      reach(each->second, distance);
  }
  return hops;
}

std::vector<Missing> MissingList::next_round(std::uint16_t edition) {
  ++rounds_;
  const std::vector<DeviceId> due = take_due(std::exchange(edition_, edition) != edition);
  if (due.empty()) return {};
  const std::map<DeviceId, int> hops = distances();
  std::vector<RankedRun> ranked;
  for (const DeviceId device : due) {
    const Turn& turn = missing_.at(device);
    const Rank rank{!table_.was_heard(device) && context_.live_keys(device).empty(), turn.named_in,
                    hops.contains(device) ? hops.at(device) : kFarHops};
    if (ranked.empty() || ranked.back().run.end != device || ranked.back().run.alive == turn.silent ||
        ranked.back().rank.long_gone != rank.long_gone)
      ranked.push_back({{device, device, !turn.silent}, rank});
    ++ranked.back().run.end;
    ranked.back().rank = std::min(ranked.back().rank, rank);
  }
  // Each gateway starts from its own number, so that they share out those whose place none of them knows.
  sort_all(ranked, {},
           [&](const RankedRun& each) { return std::pair(each.rank, each.run.first - context_.self()); });
  std::vector<Missing> named = fit(ranked, usual_bytes_for_missing(context_.air));
  for (const Missing& run : named) {
    for (DeviceId device = run.first; device < run.end; ++device) {
      Turn& turn = missing_.at(device);
      turn.rounds_left = turn.gap = std::clamp(4 * turn.gap, 1, kMostRoundsBetween);
      turn.named_in = rounds_;
    }
  }
  return named;
}

}  // namespace meshtime::net
