#include "lab/plan/meetings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/provision/sheet.h"

namespace meshtime::planning {
namespace {

/// Two tunnels' centre lines are further apart than this, or there is no rock between them.
constexpr double kNearlyM = 4;
constexpr std::size_t kMostPairs = 200'000'000;
constexpr std::size_t kMostMeetings = 500'000;

double dot(const Point& from, const Point& to, const Point& other_from, const Point& other_to) {
  double sum = 0;
  for (std::size_t axis = 0; axis < 3; ++axis)
    sum += (to.at(axis) - from.at(axis)) * (other_to.at(axis) - other_from.at(axis));
  return sum;
}

struct Segment {
  Segment(const Path& path, std::size_t of_line, std::size_t end)
      : line(of_line),
        from(path.points()[end - 1]),
        to(path.points()[end]),
        from_m(path.metres_to(end - 1)),
        length_m(path.metres_to(end) - from_m) {}

  [[nodiscard]] double share_nearest(const Point& point) const {
    return std::clamp(dot(from, to, from, point) / (length_m * length_m), 0.0, 1.0);
  }
  [[nodiscard]] Point at(double share) const { return part_way(from, to, share); }
  [[nodiscard]] Mark mark(double share) const { return {line, from_m + share * length_m}; }
  [[nodiscard]] double low(std::size_t axis) const { return std::min(from.at(axis), to.at(axis)); }
  [[nodiscard]] double high(std::size_t axis) const { return std::max(from.at(axis), to.at(axis)); }

  std::size_t line;
  Point from;
  Point to;
  double from_m;
  double length_m;
};

class Search {
 public:
  Search(const std::vector<Path>& paths, double join_m) : paths_(paths), join_m_(join_m) {}

  /// Sweeps along x, and looks at the segments whose boxes come near each other.
  void sweep() {
    std::vector<Segment> segments;
    for (std::size_t line = 0; line < paths_.size(); ++line) {
      for (std::size_t end = 1; end < paths_[line].points().size(); ++end)
        segments.emplace_back(paths_[line], line, end);
    }
    std::ranges::stable_sort(segments, {}, [](const Segment& each) { return each.low(0); });
    const double near_m = std::max(kNearlyM, join_m_);
    std::size_t pairs = 0;
    for (auto one = segments.begin(); one != segments.end(); ++one) {
      for (auto other = one + 1; other != segments.end() && other->low(0) <= one->high(0) + near_m; ++other) {
        const auto apart = [&](std::size_t axis) {
          return std::max(one->low(axis) - other->high(axis), other->low(axis) - one->high(axis)) > near_m;
        };
        if (!apart(1) && !apart(2)) compare(*one, *other);
        if (++pairs > kMostPairs || meetings.size() > kMostMeetings)
          throw BadInput(
              "too many lines lie close together to be centre lines: check --units, and choose layers with "
              "--layer");
      }
    }
  }

  struct Miss {
    double apart_m = 0;
    std::size_t line = 0;
    Point end{};
  };
  std::vector<std::array<Mark, 2>> meetings;
  /// The nearest line to each end that has one near, by the end's line and whether it is the last.
  std::map<std::pair<std::size_t, bool>, Miss> nearest;

 private:
  void compare(const Segment& one, const Segment& other) {
    for (const double share : {0.0, 1.0}) {
      try_shares(one, share, other, other.share_nearest(one.at(share)));
      try_shares(other, share, one, one.share_nearest(other.at(share)));
    }
    const double along = dot(one.from, one.to, other.from, other.to);
    const double square = other.length_m * other.length_m;
    const double skew = one.length_m * one.length_m * square - along * along;
    if (skew < 1e-6 * along * along) return;
    const double share = (dot(one.from, one.to, one.from, other.from) * square -
                          dot(other.from, other.to, one.from, other.from) * along) /
                         skew;
    if (share > 0 && share < 1) try_shares(one, share, other, other.share_nearest(one.at(share)));
  }

  void try_shares(const Segment& one, double share, const Segment& other, double other_share) {
    const double apart_m = distance_m(one.at(share), other.at(other_share));
    const std::array marks{one.mark(share), other.mark(other_share)};
    // A line is always near itself.
    if (one.line == other.line &&
        std::abs(marks[0].metres - marks[1].metres) < 4 * std::max(kNearlyM, join_m_))
      return;
    if (apart_m <= join_m_) meetings.push_back(marks);
    const bool last = marks[0].metres > paths_[one.line].length_m() - 1e-6;
    if (apart_m > std::max(kNearlyM, join_m_) || (!last && marks[0].metres > 0)) return;
    const Miss miss{apart_m, other.line, one.at(share)};
    Miss& known = nearest.emplace(std::pair(one.line, last), miss).first->second;
    if (apart_m < known.apart_m) known = miss;
  }

  const std::vector<Path>& paths_;
  double join_m_;
};

}  // namespace

std::vector<std::array<Mark, 2>> meetings_of(const std::vector<Path>& paths, const Drawing& drawing,
                                             double join_m) {
  Search search(paths, join_m);
  search.sweep();
  std::vector<std::string> misses;
  for (const auto& [end, miss] : search.nearest) {
    // The free end of a short line is near the line that its other end joins.
    if (miss.apart_m <= join_m || paths[end.first].length_m() <= 2 * kNearlyM) continue;
    misses.push_back(fmt::format("{} ends at {}, {:.2f} m from {}",
                                 tunnel_name(drawing.lines[end.first].name), point_text(miss.end, drawing),
                                 miss.apart_m, tunnel_name(drawing.lines[miss.line].name)));
  }
  if (misses.empty()) return std::move(search.meetings);
  const std::size_t shown = std::min<std::size_t>(misses.size(), 10);
  throw BadInput(fmt::format(
      "lines nearly meet, at {} end{}. Mend the drawing, or join them all with --join-m {}:\n  {}",
      misses.size(), misses.size() == 1 ? "" : "s", kNearlyM,
      fmt::join(std::span(misses).first(shown), "\n  ")));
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
