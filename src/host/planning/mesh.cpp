#include "host/planning/mesh.h"

#include <cmath>

namespace meshtime::planning {
namespace {

void spread(const Links& links, std::vector<int>& count, std::vector<PostId>& order) {
  for (std::size_t next = 0; next < order.size(); ++next) {
    const PostId here = order[next];
    for (const PostId other : links[here]) {
      if (count[other] != kNoWay) continue;
      count[other] = count[here] + 1;
      order.push_back(other);
    }
  }
}

}  // namespace

Hops::Hops(const Links& links, std::span<const PostId> from)
    : count(links.size(), kNoWay), order(from.begin(), from.end()) {
  for (const PostId post : from) count[post] = 0;
  spread(links, count, order);
}

std::vector<std::vector<PostId>> parts_of(const Links& links) {
  std::vector<std::vector<PostId>> parts;
  std::vector<int> count(links.size(), kNoWay);
  for (PostId post = 0; post < links.size(); ++post) {
    if (count[post] != kNoWay) continue;
    count[post] = 0;
    spread(links, count, parts.emplace_back(1, post));
  }
  return parts;
}

double distance_m(const Point& from, const Point& to) {
  return std::hypot(to[0] - from[0], to[1] - from[1], to[2] - from[2]);
}

}  // namespace meshtime::planning
