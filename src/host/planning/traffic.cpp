#include "host/planning/traffic.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace meshtime::planning {
namespace {

std::vector<PostId> gateways_of(const Mesh& mesh, std::optional<PostId> lost) {
  std::vector<PostId> gateways;
  for (PostId post = 0; post < mesh.posts.size(); ++post) {
    if (mesh.posts[post].gateway && post != lost) gateways.push_back(post);
  }
  return gateways;
}

/// Against one channel of 802.15.4. A radio with no stated rate is a wire.
double room_on(const Ratings& ratings) {
  constexpr double kFastest = 4;
  const double speed = ratings.bit_rate == 0 ? kFastest : static_cast<double>(ratings.bit_rate) / 250'000;
  return std::min(speed, kFastest) * std::sqrt(static_cast<double>(ratings.channels));
}

}  // namespace

Traffic::Traffic(const Mesh& mesh, std::optional<PostId> lost)
    : gateways(gateways_of(mesh, lost)),
      hops(mesh.links, gateways),
      gateway_of(mesh.posts.size()),
      posts_carried(mesh.posts.size(), 1) {
  const auto is_nearer = [&](PostId post) {
    return [&, post](PostId other) { return hops.count[other] < hops.count[post]; };
  };
  for (const Post& post : mesh.posts) stamps_per_s.push_back(post.stamps_per_s);
  for (const PostId post : hops.order) {
    gateway_of[post] =
        hops.count[post] == 0 ? post : gateway_of[*std::ranges::find_if(mesh.links[post], is_nearer(post))];
  }
  for (const PostId post : std::vector(hops.order.rbegin(), hops.order.rend())) {
    const auto ways = static_cast<double>(std::ranges::count_if(mesh.links[post], is_nearer(post)));
    for (const PostId other : mesh.links[post]) {
      if (!is_nearer(post)(other)) continue;
      stamps_per_s[other] += stamps_per_s[post] / ways;
      posts_carried[other] += posts_carried[post] / ways;
    }
  }
}

PostId best_new_gateway(const Traffic& traffic, PostId gateway) {
  constexpr double kStampsInAReport = 0.005;  // What a post's health reports weigh, in stamps a second.
  return std::ranges::max(traffic.hops.order, {}, [&](PostId post) {
    const double load = traffic.stamps_per_s[post] + kStampsInAReport * traffic.posts_carried[post];
    return traffic.gateway_of[post] == gateway ? load * traffic.hops.count[post] : -1;
  });
}

double gateway_capacity(const Ratings& ratings) { return 5 * room_on(ratings); }

double local_capacity(const Ratings& ratings) { return 1.2 * room_on(ratings); }

double entries_per_s(const Post& post) { return 1 - std::exp(-post.stamps_per_s); }

std::vector<double> local_loads(const Mesh& mesh) {
  constexpr int kHopsAround = 5;
  std::vector<double> loads(mesh.posts.size());
  std::vector<std::optional<PostId>> seen_from(mesh.posts.size());
  for (PostId issuer = 0; issuer < mesh.posts.size(); ++issuer) {
    const double entries = entries_per_s(mesh.posts[issuer]);
    if (entries <= 0) continue;
    std::vector<std::pair<PostId, int>> around{{issuer, 0}};
    seen_from[issuer] = issuer;
    for (std::size_t next = 0; next < around.size(); ++next) {
      const auto [post, hop] = around[next];
      loads[post] += entries;
      if (hop == kHopsAround) continue;
      for (const PostId other : mesh.links[post]) {
        if (std::exchange(seen_from[other], issuer) != issuer) around.emplace_back(other, hop + 1);
      }
    }
  }
  return loads;
}

}  // namespace meshtime::planning
