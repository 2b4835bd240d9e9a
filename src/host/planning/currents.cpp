#include "host/planning/currents.h"

#include <algorithm>

namespace meshtime::planning {
namespace {

constexpr double kIdleMa = 0.30;
constexpr double kPerNeighbourMa = 0.0474;
constexpr std::size_t kMostFollowed = 17;  ///< Further neighbours cost next to nothing.
constexpr double kPerRelayedStampMa = 0.35;
constexpr double kPerCarriedPostMa = 0.0112;
constexpr double kPerOwnEntryMa = 0.98;
constexpr double kPerNeighboursEntryMa = 0.078;

}  // namespace

std::vector<double> predict_currents(const Mesh& mesh, const Traffic& traffic) {
  std::vector<double> currents(mesh.posts.size());
  for (PostId post = 0; post < currents.size(); ++post) {
    if (mesh.posts[post].gateway || mesh.posts[post].anchor) continue;
    const auto relaying_ma = [&](PostId relay) {
      return kPerRelayedStampMa * traffic.stamps_per_s[relay] +
             kPerCarriedPostMa * traffic.posts_carried[relay];
    };
    double own_ma = kIdleMa + kPerOwnEntryMa * entries_per_s(mesh.posts[post]) +
                    kPerNeighbourMa * static_cast<double>(std::min(mesh.links[post].size(), kMostFollowed));
    // Neighbours that are equally far from a gateway can do each other's relaying.
    double shared_ma = relaying_ma(post);
    double sharers = 1;
    for (const PostId other : mesh.links[post]) {
      own_ma += kPerNeighboursEntryMa * entries_per_s(mesh.posts[other]);
      if (traffic.hops.count[other] != traffic.hops.count[post]) continue;
      shared_ma += relaying_ma(other);
      ++sharers;
    }
    currents[post] = own_ma + shared_ma / sharers;
  }
  return currents;
}

double busiest_current(double median_ma, double predicted_ma) { return predicted_ma + median_ma / 4; }

}  // namespace meshtime::planning
