#include "lab/plan/meetings.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <tuple>
#include <utility>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/provision/sheet.h"

namespace meshtime::planning {
namespace {

constexpr std::size_t kMostPairs = 200'000'000;
constexpr std::size_t kMostApproaches = 2'000'000;
constexpr std::size_t kMostSteps = 30'000'000;
constexpr std::size_t kMoreStepsForEachApproach = 100;

[[noreturn]] void refuse_crowd() {
  throw BadInput(
      "too many lines lie close together to be centre lines: check --units, and choose layers with --layer");
}

/// Places that are so far apart, and at most this far by the lines, are near only because they are joined
/// already. That allows for a fork of four degrees, but never for more than a walk round a small pillar.
double short_walk_m(double apart_m) {
  return kSamePointM + std::min(32 * apart_m, 4 * std::max(kNearlyM, apart_m));
}

double dot(const Point& from, const Point& to, const Point& other_from, const Point& other_to) {
  double sum = 0;
  for (std::size_t axis = 0; axis < 3; ++axis)
    sum += (to.at(axis) - from.at(axis)) * (other_to.at(axis) - other_from.at(axis));
  return sum;
}

struct Segment {
  Segment(const Path& whole, std::size_t of_path, std::size_t to_point)
      : path(of_path),
        end(to_point),
        from(whole.points()[end - 1]),
        to(whole.points()[end]),
        from_m(whole.metres_to(end - 1)),
        length_m(whole.metres_to(end) - from_m) {}

  [[nodiscard]] double share_beside(const Point& point) const {
    return dot(from, to, from, point) / dot(from, to, from, to);
  }
  [[nodiscard]] double share_nearest(const Point& point) const {
    return std::clamp(share_beside(point), 0.0, 1.0);
  }
  [[nodiscard]] Point at(double share) const { return part_way(from, to, share); }
  [[nodiscard]] Mark mark(double share) const { return {path, from_m + share * length_m}; }
  [[nodiscard]] double low(std::size_t axis) const { return std::min(from.at(axis), to.at(axis)); }
  [[nodiscard]] double high(std::size_t axis) const { return std::max(from.at(axis), to.at(axis)); }
  /// Along a slant that few tunnels are square to.
  [[nodiscard]] std::pair<double, double> swept() const {
    constexpr Point kSlant{0.8, 0.48, 0.36};
    return std::minmax({dot({}, kSlant, {}, from), dot({}, kSlant, {}, to)});
  }

  std::size_t path;
  std::size_t end;
  Point from;
  Point to;
  double from_m;
  double length_m;
};

/// Finds every approach that may be a join or a miss.
class Search {
 public:
  Search(const std::vector<Path>& paths, double join_m) : paths_(paths), join_m_(join_m) {}

  /// Looks at the segments whose boxes come near each other.
  std::vector<Approach> sweep() {
    std::vector<Segment> segments;
    for (std::size_t path = 0; path < paths_.size(); ++path) {
      for (std::size_t end = 1; end < paths_[path].points().size(); ++end)
        segments.emplace_back(paths_[path], path, end);
    }
    std::ranges::stable_sort(segments, {}, &Segment::swept);
    const double near_m = std::max(kNearlyM, join_m_);
    std::size_t pairs = 0;
    for (auto one = segments.begin(); one != segments.end(); ++one) {
      const double last = one->swept().second + near_m;
      for (auto other = one + 1; other != segments.end() && other->swept().first <= last; ++other) {
        const auto apart = [&](std::size_t axis) {
          return std::max(one->low(axis) - other->high(axis), other->low(axis) - one->high(axis)) > near_m;
        };
        if (!apart(0) && !apart(1) && !apart(2)) compare(*one, *other);
        if (++pairs > kMostPairs || found_.size() > kMostApproaches) refuse_crowd();
      }
    }
    return std::move(found_);
  }

 private:
  void compare(const Segment& one, const Segment& other) {
    try_points(one, other);
    try_points(other, one);
    const double along = dot(one.from, one.to, other.from, other.to);
    const double square = other.length_m * other.length_m;
    const double skew = one.length_m * one.length_m * square - along * along;
    if (skew < 1e-6 * along * along) return;
    const double share = (dot(one.from, one.to, one.from, other.from) * square -
                          dot(other.from, other.to, one.from, other.from) * along) /
                         skew;
    const double other_share = other.share_beside(one.at(share));
    const auto is_on = [](double each) { return each > -1e-6 && each < 1 + 1e-6; };
    if (is_on(share) && is_on(other_share))
      try_shares(one, std::clamp(share, 0.0, 1.0), other, std::clamp(other_share, 0.0, 1.0), true);
  }

  /// Tries each point of a path once, and only against places that are nearer than those next to them.
  void try_points(const Segment& one, const Segment& other) {
    const Path& others = paths_[other.path];
    for (const double share : {0.0, 1.0}) {
      if (share == 0 && one.end > 1) continue;
      const Point point = one.at(share);
      const double other_share = other.share_nearest(point);
      if (other_share == 0 && other.end > 1) continue;
      if (other_share == 1 && other.end + 1 < others.points().size() &&
          Segment(others, other.path, other.end + 1).share_nearest(point) > 0)
        continue;
      try_shares(one, share, other, other_share, false);
    }
  }

  void try_shares(const Segment& one, double share, const Segment& other, double other_share, bool crosses) {
    const Approach approach{one.mark(share), other.mark(other_share),
                            distance_m(one.at(share), other.at(other_share)), crosses};
    const double metres = approach.from.metres;
    if (one.path == other.path && std::abs(metres - approach.to.metres) <= short_walk_m(approach.apart_m))
      return;
    const bool is_end = metres < kSamePointM || metres > paths_[one.path].length_m() - kSamePointM;
    if (approach.apart_m <= join_m_ ||
        (approach.apart_m <= kNearlyM && (is_end || crosses || turns_from(one, other.at(other_share)))))
      found_.push_back(approach);
  }

  /// Whether the bend at the segment's end is where its path comes nearest to the point.
  [[nodiscard]] bool turns_from(const Segment& one, const Point& point) const {
    const Segment next(paths_[one.path], one.path, one.end + 1);
    const double short_by_m = (one.share_beside(point) - 1) * one.length_m;
    const double behind_m = -next.share_beside(point) * next.length_m;
    // Where both are nought, it only runs beside the point.
    return std::min(short_by_m, behind_m) > -kSamePointM && std::max(short_by_m, behind_m) > kSamePointM;
  }

  const std::vector<Path>& paths_;
  double join_m_;
  std::vector<Approach> found_;
};

/// The ways between the marks of some approaches: along the paths, and over the joins so far.
class Walks {
 public:
  Walks(const std::vector<Path>& paths, const std::vector<Approach>& approaches)
      : numbers_(paths.size()), steps_left_(kMostSteps + kMoreStepsForEachApproach * approaches.size()) {
    for (const Approach& approach : approaches) {
      for (const Mark& mark : {approach.from, approach.to}) numbers_[mark.path].emplace(mark.metres, 0);
    }
    for (std::size_t path = 0; path < paths.size(); ++path) {
      std::optional<double> last_m;
      for (auto& [metres, number] : numbers_[path]) {
        number = ways_.size();
        ways_.emplace_back();
        points_.push_back(paths[path].at(metres));
        if (last_m) link(number - 1, number, metres - *last_m);
        last_m = metres;
      }
    }
    seen_in_.resize(ways_.size());
  }

  void join(const Approach& approach) {
    link(number_of(approach.from), number_of(approach.to), approach.apart_m);
  }

  /// An A* search.
  [[nodiscard]] bool is_short(const Approach& approach) {
    using Step = std::tuple<double, double, std::size_t>;
    std::priority_queue<Step, std::vector<Step>, std::greater<>> open;
    const std::size_t goal = number_of(approach.to);
    const double most_m = short_walk_m(approach.apart_m);
    ++walks_;
    for (open.emplace(0, 0, number_of(approach.from)); !open.empty();) {
      const auto [whole_m, walked_m, here] = open.top();
      open.pop();
      if (here == goal) return true;
      if (std::exchange(seen_in_[here], walks_) == walks_) continue;
      for (const auto& [length_m, next] : ways_[here]) {
        if (--steps_left_ == 0) refuse_crowd();
        const double least_m = walked_m + length_m + distance_m(points_[next], points_[goal]);
        if (least_m <= most_m && seen_in_[next] != walks_) open.emplace(least_m, walked_m + length_m, next);
      }
    }
    return false;
  }

 private:
  [[nodiscard]] std::size_t number_of(const Mark& mark) const { return numbers_[mark.path].at(mark.metres); }
  void link(std::size_t one, std::size_t other, double length_m) {
    ways_[one].emplace_back(length_m, other);
    ways_[other].emplace_back(length_m, one);
  }

  std::vector<std::map<double, std::size_t>> numbers_;
  std::vector<std::vector<std::pair<double, std::size_t>>> ways_;
  std::vector<Point> points_;
  std::vector<std::size_t> seen_in_;  ///< The last walk that came to each mark.
  std::size_t walks_ = 0;
  std::size_t steps_left_;
};

}  // namespace

Meetings meetings_of(const std::vector<Path>& paths, double join_m) {
  std::vector<Approach> approaches = Search(paths, join_m).sweep();
  std::ranges::stable_sort(approaches, {}, &Approach::apart_m);
  Walks walks(paths, approaches);
  Meetings meetings;
  for (const Approach& approach : approaches) {
    if (walks.is_short(approach)) continue;
    (approach.apart_m <= join_m ? meetings.joins : meetings.misses).push_back(approach);
    if (approach.apart_m <= join_m) walks.join(approach);
  }
  return meetings;
}

double nearest_on(const Path& path, const Point& point) {
  std::pair<double, double> best(INFINITY, 0);
  for (std::size_t end = 1; end < path.points().size(); ++end) {
    const Segment segment(path, 0, end);
    const double share = segment.share_nearest(point);
    best = std::min(best, std::pair(distance_m(segment.at(share), point), segment.mark(share).metres));
  }
  return best.second;
}

std::string tunnel_name(std::string_view drawn) {
  constexpr std::size_t kMostBytes = 36;
  std::string name(trimmed(drawn.substr(0, kMostBytes)));
  const auto is_plain = [](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 ||
           std::string_view(" _-+./#").find(letter) != std::string_view::npos;
  };
  for (int cut = 0; cut < 3 && drawn.size() > kMostBytes && !is_utf8(name); ++cut) name.pop_back();
  const bool letters = is_utf8(name) && printable(name) == name;
  for (char& letter : name) {
    if (!is_plain(letter) && !(letters && static_cast<unsigned char>(letter) >= 0x80)) letter = '_';
  }
  // A spreadsheet would take a sign for the start of a formula.
  return name.empty() || name == "portal" || name[0] == '-' || name[0] == '+' ? "_" + name : name;
}

}  // namespace meshtime::planning
