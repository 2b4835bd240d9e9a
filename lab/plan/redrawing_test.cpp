// One mine gives one plan, however it is drawn.
#include <gmock/gmock.h>

#include <random>

#include "lab/plan/design.h"
#include "lab/plan/test_drawings.h"

namespace meshtime::planning {
namespace {

using Lines = std::vector<std::vector<Point>>;

class Dice {
 public:
  explicit Dice(unsigned seed) : random_(seed) {}
  double between(double low, double high) {
    return low + (high - low) * static_cast<double>(random_()) / 0x1p32;
  }
  std::size_t below(std::size_t count) { return random_() % count; }
  bool flip() { return below(2) == 0; }

 private:
  std::mt19937 random_;
};

/// A spiral ramp with levels, which have cross-cuts, bays, forks and rings, and are linked by raises. Some
/// lines stop just short of their junctions, or overshoot them.
Lines draw_mine(Dice& dice) {
  const double radius = dice.between(35, 70);
  const std::size_t levels = 2 + dice.below(3);
  const auto round = [](double angle, double out, double z) {
    return Point{out * std::cos(angle), out * std::sin(angle), z};
  };
  const auto slip = [&] { return dice.flip() ? 0 : dice.between(-0.4, 0.4); };
  Lines lines{{{radius, -dice.between(50, 200), 5}}};
  std::optional<Point> above;
  for (std::size_t leg = 0; leg <= 20 * levels + 3; ++leg) {
    const double z = -2.0 * static_cast<double>(leg);
    const double angle = 0.3 * static_cast<double>(leg);
    lines[0].push_back(round(angle, radius, z));
    if (leg == 0 || leg % 20 != 0) continue;
    const double length = dice.between(200, 400);
    const auto on_level = [&](double along, double aside) {
      const Point on = round(angle, radius + along, z);
      return Point{on[0] - aside * std::sin(angle), on[1] + aside * std::cos(angle), z};
    };
    lines.push_back({on_level(slip(), 0), on_level(length, 0)});
    for (double along = dice.between(20, 40); along < length - 60;) {
      const double aside = dice.flip() ? dice.between(3, 12) : dice.between(20, 90);
      lines.push_back(
          {on_level(along, dice.flip() ? slip() : -dice.between(20, 60)), on_level(along, aside)});
      along += dice.between(12, 70);
    }
    if (dice.flip())
      lines.push_back({on_level(length - 45, 0), on_level(length + 30, dice.between(-40, -15))});
    if (dice.flip())
      lines.push_back(
          {on_level(length, 0), on_level(length + 70, 10), on_level(length + 9, 50), on_level(length, 0)});
    if (above && dice.flip()) lines.push_back({*above, on_level(length - 52, 0)});
    above = on_level(length - 20, 0);
  }
  return lines;
}

struct Style {
  double leg_m = 0;  ///< 0 for polylines.
  bool reversed = false;
  bool shuffled = false;
  bool doubled = false;
  std::size_t layers = 1;
  double mirror = 1;
  Point origin{};
  std::pair<int, double> unit{6, 1};
};

Lines cut_up(const Lines& lines, double leg_m, Dice& dice) {
  Lines legs;
  for (const std::vector<Point>& line : lines) {
    for (std::size_t to = 1; to < line.size(); ++to) {
      Point from = line[to - 1];
      for (double share = 0; share < 1;) {
        share += leg_m * dice.between(0.5, 1.5) / distance_m(line[to - 1], line[to]);
        const Point next = share < 1 ? part_way(line[to - 1], line[to], share) : line[to];
        legs.push_back({std::exchange(from, next), next});
      }
    }
  }
  return legs;
}

std::string as_dxf(Lines lines, const Style& style, Dice& dice) {
  if (style.doubled) lines.push_back(lines[1 + dice.below(lines.size() - 1)]);
  if (style.leg_m > 0) lines = cut_up(lines, style.leg_m, dice);
  for (std::size_t left = lines.size(); style.shuffled && left > 1; --left)
    std::swap(lines[left - 1], lines[dice.below(left)]);
  const auto groups = [&](const Point& point, int code) {
    const auto drawn = [&](double metres, std::size_t axis) {
      return (metres + style.origin.at(axis)) / style.unit.second;
    };
    return fmt::format("{} {:.7f} {} {:.7f} {} {:.7f} ", code, drawn(style.mirror * point[0], 0), code + 10,
                       drawn(point[1], 1), code + 20, drawn(point[2], 2));
  };
  std::string text;
  for (std::vector<Point>& line : lines) {
    if (style.reversed && dice.flip()) std::ranges::reverse(line);
    const std::size_t layer = dice.below(style.layers);
    if (style.leg_m > 0) {
      text += fmt::format("0 LINE 8 L{} {}{}", layer, groups(line[0], 10), groups(line[1], 11));
      continue;
    }
    text += fmt::format("0 POLYLINE 8 L{} 70 8 ", layer);
    for (const Point& point : line) text += "0 VERTEX " + groups(point, 10);
    text += "0 SEQEND ";
  }
  return dxf(text, style.unit.first);
}

Style draw_style(Dice& dice) {
  return {.leg_m = std::array{0.0, 0.3, 0.9, 7.0, 500.0}.at(dice.below(5)),
          .reversed = dice.flip(),
          .shuffled = dice.flip(),
          .doubled = dice.below(4) == 0,
          .layers = dice.flip() ? 1U : 5U,
          .mirror = dice.flip() ? 1.0 : -1.0,
          .origin = dice.flip() ? Point{} : Point{512'345.678, 7'123'456.789, 900},
          .unit = std::array<std::pair<int, double>, 3>{{{6, 1}, {4, 0.001}, {2, 0.3048}}}.at(dice.below(3))};
}

/// The number in `one` of each device of `other`, which must be at the same places.
std::vector<PostId> match(const Mesh& one, const Mesh& other, const Style& style) {
  std::vector<PostId> numbers;
  for (const Post& post : other.posts) {
    const auto [x, y, z] = post.position.value();
    const Point at{(x - style.origin[0]) * style.mirror, y - style.origin[1], z - style.origin[2]};
    const auto apart_m = [&](const Post& each) { return distance_m(each.position.value(), at); };
    const Post& same = *std::ranges::min_element(one.posts, {}, apart_m);
    EXPECT_LT(apart_m(same), 0.01) << post.place;
    numbers.push_back(same.device);
  }
  return numbers;
}

void check_redrawn(unsigned seed) {
  Dice dice(seed);
  const Lines mine = draw_mine(dice);
  const auto plan = [&](const Style& style) {
    const Network network = join_lines(read_dxf(as_dxf(mine, style, dice), {}, {}), 0.5, {});
    return std::pair(network.length_m, design_mine(network, {}, {}));
  };
  const auto [plain_m, plain] = plan({});
  for (int trial = 0; trial < 6; ++trial) {
    SCOPED_TRACE(fmt::format("seed {}, style {}", seed, trial));
    const Style style = draw_style(dice);
    SCOPED_TRACE(
        fmt::format("legs of {} m, doubled: {}, layers: {}", style.leg_m, style.doubled, style.layers));
    const auto [length_m, design] = plan(style);
    EXPECT_NEAR(length_m, plain_m, 0.01);
    ASSERT_EQ(design.mesh.posts.size(), plain.mesh.posts.size());
    const std::vector<PostId> numbers = match(plain.mesh, design.mesh, style);
    for (const Post& post : design.mesh.posts) {
      std::vector<PostId> links;
      for (const PostId other : design.mesh.links[post.device]) links.push_back(numbers[other]);
      ASSERT_THAT(links, testing::UnorderedElementsAreArray(plain.mesh.links[numbers[post.device]]));
      ASSERT_EQ(post.gateway, plain.mesh.posts[numbers[post.device]].gateway);
    }
    // Devices are numbered along each name.
    if (style.layers == 1) {
      EXPECT_TRUE(std::ranges::is_sorted(numbers));
    }
  }
}

TEST(Redrawing, GivesTheSamePlan) {
  for (unsigned seed = 1; seed <= 40 && !HasFailure(); ++seed) check_redrawn(seed);
}

}  // namespace
}  // namespace meshtime::planning
