#include "host/planning/widths.h"

#include <algorithm>
#include <cmath>
#include <queue>

namespace meshtime::planning {
namespace {

constexpr std::size_t kMembers = 4;
constexpr double kAtTheDatumUs = 23.7;
constexpr double kPerHopUs = 2.04;
constexpr double kPerHopSquaredUs = 0.0051;  ///< Rates are known less well at each hop.

/// Of a hop from a post with so many neighbours, against one from a post with eight.
double hop_cost(std::size_t neighbours) {
  // With two on each side, no bad link can be passed over. Such mines vary threefold.
  if (neighbours <= 4) return 3;
  const double crowding = static_cast<double>(neighbours) - 8;
  return 1 + (crowding < 0 ? -0.103 : 0.021) * crowding;
}

}  // namespace

std::vector<PostId> datums_of(const Mesh& mesh) {
  std::vector<PostId> datums;
  for (const std::vector<PostId>& part : parts_of(mesh.links)) {
    std::optional<PostId> anchor;
    for (const PostId post : part) {
      if (mesh.posts[post].anchor && (!anchor || mesh.links[post].size() < mesh.links[*anchor].size()))
        anchor = post;
    }
    if (anchor || part.size() <= kMembers) {
      datums.push_back(anchor.value_or(part.front()));
      continue;
    }
    const Hops from_one_end(mesh.links, {&part.back(), 1});
    const Hops from_the_other(mesh.links, {&from_one_end.order.back(), 1});
    datums.push_back(std::ranges::min(part, {}, [&](PostId post) {
      return std::max(from_one_end.count[post], from_the_other.count[post]);
    }));
  }
  return datums;
}

// A post takes its second-best neighbour's word, so it is settled by the second that reaches it.
std::vector<double> predict_widths(const Links& links, std::span<const PostId> datums) {
  using Offer = std::pair<double, PostId>;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
  std::vector<std::uint8_t> words(links.size());
  const auto settle = [&](PostId post, double hops) {
    words[post] = 2;
    offers.emplace(hops, post);
  };
  for (const PostId datum : datums) {
    std::vector<PostId> nearest = links[datum];
    std::ranges::stable_sort(nearest, {}, [&](PostId post) { return links[post].size(); });
    nearest.resize(std::min(nearest.size(), kMembers - 1));
    settle(datum, 0);
    for (const PostId member : nearest) settle(member, 0);
  }
  std::vector<double> widths(links.size(), INFINITY);
  while (!offers.empty()) {
    const auto [hops, post] = offers.top();
    offers.pop();
    widths[post] = kAtTheDatumUs + kPerHopUs * hops + kPerHopSquaredUs * hops * hops;
    for (const PostId other : links[post]) {
      if (words[other] == 2) continue;
      if (++words[other] == 2)
        settle(other, hops + hop_cost(std::max(links[post].size(), links[other].size())));
    }
  }
  return widths;
}

}  // namespace meshtime::planning
