// The stamps that each post carries towards a gateway, and what the air can take.
#pragma once

#include "host/planning/mesh.h"

namespace meshtime::planning {

/// A load beyond this share of a capacity leaves too little for a blast or a backlog.
inline constexpr double kNearCapacity = 0.7;

/// Each post shares its load evenly among its neighbours that are nearer a gateway.
struct Traffic {
  /// `lost` is a gateway that has no cable.
  explicit Traffic(const Mesh& mesh, std::optional<PostId> lost = std::nullopt);

  std::vector<PostId> gateways;
  Hops hops;                          ///< From the gateways.
  std::vector<PostId> gateway_of;     ///< One of the nearest, for those in reach.
  std::vector<double> stamps_per_s;   ///< Its own and those that it relays or archives.
  std::vector<double> posts_carried;  ///< Whose health reports it carries, itself included.
};

/// The post, of those that use a gateway, at which a further one would save most hops.
PostId best_new_gateway(const Traffic& traffic, PostId gateway);

/// Stamps a second, as docs/performance.md measures them.
double gateway_capacity(const Ratings& ratings);
/// Of the posts within five hops of each other, as promise 4 states it.
double local_capacity(const Ratings& ratings);
/// A post's stamps of one second share an entry.
double entries_per_s(const Post& post);
/// The entries that are made in a second within five hops of each post.
std::vector<double> local_loads(const Mesh& mesh);

}  // namespace meshtime::planning
