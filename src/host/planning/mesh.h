// A mine's fixed devices and their links, whether surveyed or only planned. See docs/planning.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/ratings.h"

namespace meshtime::planning {

/// A post's index in its mesh.
using PostId = std::uint32_t;
/// Each post's neighbours. Both ends list each other.
using Links = std::vector<std::vector<PostId>>;
/// Metres on the mine's own grid.
using Point = std::array<double, 3>;

/// A fixed device.
struct Post {
  std::uint32_t device = 0;  ///< Its number in the roster or the layout.
  std::string name;
  std::string place;
  std::optional<Point> position;
  bool gateway = false;
  bool anchor = false;
  double seats = 0;  ///< 1 for a voter. Until the voters are drawn, its chance of being one.
  double stamps_per_s = 0;
  std::optional<double> measured_us;  ///< The half-width that it reports.
};

struct Mesh {
  std::vector<Post> posts;
  Links links;
  double quorum = 0;
  double unplaced_seats = 0;  ///< Of live voters that are not among the posts.
  Ratings ratings;
  double within_us = 200;
};

inline constexpr int kNoWay = -1;

/// The fewest hops from any of some posts.
struct Hops {
  Hops(const Links& links, std::span<const PostId> from);

  std::vector<int> count;     ///< Or `kNoWay`.
  std::vector<PostId> order;  ///< Those in reach, the nearest first.
};

/// The posts that can reach each other, each part with its nearest to the first of them first.
std::vector<std::vector<PostId>> parts_of(const Links& links);

double distance_m(const Point& from, const Point& to);

}  // namespace meshtime::planning
