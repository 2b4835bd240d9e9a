#include "lab/plan/network.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "common/base/error.h"
#include "lab/plan/meetings.h"

namespace meshtime::planning {
namespace {

constexpr double kLongestM = 5e6;
constexpr double kFurthestFromPortalM = 30;

std::string first_of(const std::vector<std::string>& places, std::string_view between) {
  const std::size_t shown = std::min<std::size_t>(places.size(), 10);
  return fmt::format(
      "{}{}", fmt::join(std::span(places).first(shown), between),
      shown < places.size() ? fmt::format("{}and {} more", between, places.size() - shown) : "");
}

/// A mine in degrees is a fraction of one across, whatever its heights. A lone shaft has no width at all.
void refuse_degrees(const Drawing& drawing) {
  const Point first = drawing.lines.at(0).points.at(0);
  double across_m = 0;
  for (const CentreLine& line : drawing.lines) {
    for (const Point& point : line.points)
      across_m = std::max(across_m, std::hypot(point[0] - first[0], point[1] - first[1]));
  }
  const auto [less, more] = std::minmax({std::abs(first[0]), std::abs(first[1])});
  if (across_m == 0 || across_m >= std::min(1.0, drawing.unit_m)) return;
  if (less > 90 * drawing.unit_m || more > 360 * drawing.unit_m) return;
  throw BadInput(fmt::format(
      "x and y look like degrees, as all points lie within {:.2g} of {} on the map. Save them on a grid in "
      "metres, such as UTM or the mine's own",
      across_m / drawing.unit_m, point_text(first, drawing)));
}

class Joiner {
 public:
  Joiner(const Drawing& drawing, double join_m)
      : drawing_(drawing), join_m_(join_m), paths_(paths_of(drawing)), runs_(drawing, join_m) {
    for (const CentreLine& line : drawing.lines) {
      read_m_ += Path(line.points).length_m();
      network_.names.push_back(tunnel_name(line.name));
    }
    if (read_m_ > kLongestM || read_m_ < kShortestHeadingM) {
      throw BadInput(
          fmt::format("its lines are {:.1f} m long in all, and a mine has {} m to {} km: check --units",
                      read_m_, kShortestHeadingM, kLongestM / 1000));
    }
  }

  Network join(std::optional<Point> portal) {
    const Meetings meetings = meetings_of(paths_, join_m_);
    split(meetings.joins, portal ? std::optional(mark_near(*portal)) : std::nullopt);
    runs_.drop_twins();
    runs_.pass_through_all();
    judge_misses(meetings.misses);
    if (!portal) choose_portal();
    refuse_pieces();
    runs_.drop_bays();
    runs_.close_gaps();
    account();
    runs_.settle_junctions();
    refuse_a_portal_on_no_tunnel();
    network_.junctions = runs_.junctions();
    std::vector reached{*runs_.portal};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      while (!runs_.at(reached[next]).empty()) dig(reached[next], reached);
    }
    return std::move(network_);
  }

 private:
  [[nodiscard]] Point point_of(Mark mark) const { return paths_[mark.path].at(mark.metres); }
  [[nodiscard]] const std::string& name_of(Mark mark) const {
    return network_.names[paths_[mark.path].between(mark.metres, mark.metres).first_line()];
  }
  [[nodiscard]] Point point_of(std::size_t junction) const {
    return runs_.end_of(*runs_.at(junction).begin(), junction);
  }
  [[nodiscard]] const std::string& name_of(std::size_t junction) const {
    return network_.names[runs_.line_at(*runs_.at(junction).begin(), junction)];
  }

  [[nodiscard]] Mark mark_near(const Point& portal) const {
    Mark best;
    double least_m = INFINITY;
    for (std::size_t path = 0; path < paths_.size(); ++path) {
      const Mark mark{path, nearest_on(paths_[path], portal)};
      if (const double apart_m = distance_m(point_of(mark), portal); apart_m < least_m)
        std::tie(best, least_m) = std::pair(mark, apart_m);
    }
    if (least_m > kFurthestFromPortalM)
      throw BadInput(fmt::format("--portal {} is {:.0f} m from the nearest line",
                                 point_text(portal, drawing_), least_m));
    return best;
  }

  /// Cuts the paths into runs at every join. Only marks that are joined are one junction, never those that
  /// lie along a line.
  void split(const std::vector<Approach>& joins, std::optional<Mark> portal) {
    std::vector<std::map<double, PostId>> marks(paths_.size());
    Links same;
    const auto number = [&](Mark mark) {
      const auto next = marks[mark.path].upper_bound(mark.metres - kSamePointM);
      if (next != marks[mark.path].end() && next->first < mark.metres + kSamePointM) return next->second;
      same.emplace_back();
      return marks[mark.path][mark.metres] = static_cast<PostId>(same.size() - 1);
    };
    for (std::size_t path = 0; path < paths_.size(); ++path) {
      number({path, 0});
      number({path, paths_[path].length_m()});
    }
    for (const Approach& join : joins) {
      const std::array pair{number(join.from), number(join.to)};
      same[pair[0]].push_back(pair[1]);
      same[pair[1]].push_back(pair[0]);
    }
    const PostId portal_mark = number(portal.value_or(Mark{}));
    std::vector<std::size_t> junction_of(same.size());
    for (const std::vector<PostId>& part : parts_of(same)) {
      const std::size_t junction = runs_.add_junction();
      for (const PostId mark : part) junction_of[mark] = junction;
    }
    if (portal) runs_.portal = junction_of[portal_mark];
    for (std::size_t path = 0; path < paths_.size(); ++path) {
      const auto& cuts = marks[path];
      ends_.push_back({junction_of[cuts.begin()->second], junction_of[cuts.rbegin()->second]});
      for (auto from = cuts.begin(), to = std::next(from); to != cuts.end(); from = to++) {
        runs_.add_drawn({junction_of[from->second], junction_of[to->second],
                         paths_[path].between(from->first, to->first)});
      }
    }
    rounding_m_ = 4 * kSamePointM * static_cast<double>(same.size() + drawing_.lines.size());
  }

  [[nodiscard]] std::optional<std::size_t> junction_at_end(Mark mark) const {
    const double length_m = paths_[mark.path].length_m();
    if (std::min(mark.metres, length_m - mark.metres) >= kSamePointM) return std::nullopt;
    return ends_[mark.path].at(mark.metres < length_m / 2 ? 0 : 1);
  }

  /// An end that was left free beside another line is refused. Every other miss is named, as lines may well
  /// pass over each other.
  void judge_misses(const std::vector<Approach>& misses) {
    std::set<std::size_t> free_ends;
    std::set<std::string> passed;
    std::vector<std::string> passes;
    std::vector<std::string> ends;
    double widest_m = 0;
    for (const auto& [from, to, apart_m, crosses] : misses) {
      const std::string place = point_text(point_of(from), drawing_);
      const auto end = crosses ? std::nullopt : junction_at_end(from);
      if (!end || runs_.ways_at(*end) != 1) {
        if (!passed.insert(place).second) continue;
        passes.push_back(
            fmt::format("{} at {}, {:.2f} m from {}", name_of(from), place, apart_m, name_of(to)));
      } else if (free_ends.insert(*end).second) {
        ends.push_back(
            fmt::format("{} ends at {}, {:.2f} m from {}", name_of(from), place, apart_m, name_of(to)));
        widest_m = apart_m;
      }
    }
    if (!ends.empty()) {
      throw BadInput(fmt::format(
          "lines nearly meet, at {} end{}. Mend the drawing, or join them all with --join-m {}:\n  {}",
          ends.size(), ends.size() == 1 ? "" : "s", std::floor(widest_m * 10 + 1) / 10,
          first_of(ends, "\n  ")));
    }
    if (!passes.empty()) {
      network_.notes.push_back(
          fmt::format("Lines that cross or pass further apart than --join-m are taken not to meet: {}.",
                      first_of(passes, "; ")));
    }
  }

  void choose_portal() {
    std::optional<std::pair<bool, double>> best;
    for (std::size_t junction = 0; junction < runs_.junctions(); ++junction) {
      if (runs_.at(junction).empty()) continue;
      // A line that only overshoots its junction leads nowhere.
      const bool is_dead_end =
          runs_.ways_at(junction) == 1 && runs_[*runs_.at(junction).begin()].path.length_m() > kSameJunctionM;
      const std::pair fitness(is_dead_end, point_of(junction)[2]);
      if (!best || fitness > best) std::tie(best, runs_.portal) = std::pair(fitness, junction);
    }
    if (!best) throw BadInput("its lines are all small loops, and no tunnels: check --units");
    network_.notes.push_back(
        fmt::format("The portal is taken to be at {}, on {}. If it is not, give --portal X,Y,Z.",
                    point_text(point_of(*runs_.portal), drawing_), name_of(*runs_.portal)));
  }

  void refuse_a_portal_on_no_tunnel() const {
    if (runs_.at(*runs_.portal).empty())
      throw BadInput("the portal is on a line that is too short to be a tunnel: check --portal and --units");
  }

  void refuse_pieces() {
    refuse_a_portal_on_no_tunnel();
    Links links(runs_.junctions());
    for (std::size_t junction = 0; junction < links.size(); ++junction) {
      for (const std::size_t run : runs_.at(junction))
        links[junction].push_back(static_cast<PostId>(runs_.far_end(run, junction)));
    }
    std::vector<std::string> pieces;
    for (const std::vector<PostId>& part : parts_of(links)) {
      if (links[part[0]].empty() || std::ranges::count(part, *runs_.portal) > 0) continue;
      if (runs_.drop_speck(part[0])) continue;
      pieces.push_back(fmt::format("{} at {}", name_of(part[0]), point_text(point_of(part[0]), drawing_)));
    }
    if (pieces.empty()) return;
    throw BadInput(fmt::format(
        "the lines are in {} separate pieces. Join them, or choose layers with --layer. No way "
        "leads from the portal at {} to:\n  {}",
        pieces.size() + 1, point_text(point_of(*runs_.portal), drawing_), first_of(pieces, "\n  ")));
  }

  void account() {
    network_.length_m = runs_.length_m();
    const double left_out_m = runs_.left_out.total();
    ensure(std::abs(read_m_ + runs_.gaps_m - left_out_m - network_.length_m) <= rounding_m_,
           "every metre that was read is planned or left out");
    std::vector<std::string> notes = runs_.left_out.notes();
    notes.insert(
        notes.begin(),
        fmt::format("The tunnels are {:.0f} m long in all: {:.0f} m of lines were read, {:.0f} m were "
                    "left out, and joining added {:.0f} m.",
                    network_.length_m, read_m_, left_out_m, std::abs(runs_.gaps_m)));
    network_.notes.insert(network_.notes.begin(), notes.begin(), notes.end());
  }

  /// Of the runs of the same name that go on from this one, the straightest.
  [[nodiscard]] std::optional<std::size_t> next_after(const Run& last,
                                                      const std::set<std::size_t>& passed) const {
    constexpr double kLookM = 5;
    const Point behind = last.path.at(last.path.length_m() - kLookM);
    std::optional<std::tuple<double, double, std::size_t>> best;
    for (const std::size_t number : runs_.at(last.to)) {
      const Run& run = runs_[number];
      if (network_.names[runs_.line_at(number, last.to)] != network_.names[last.path.last_line()] ||
          passed.contains(runs_.far_end(number, last.to)))
        continue;
      const Point ahead = run.path.at(run.from == last.to ? kLookM : run.path.length_m() - kLookM);
      const double straightness = std::round(distance_m(behind, ahead) * 100);
      best = std::max(best, std::optional(std::tuple(straightness, run.path.length_m(), number)));
    }
    return best ? std::optional(std::get<2>(*best)) : std::nullopt;
  }

  /// The longest run goes first, so that the order of the file's lines does not number the devices.
  void dig(std::size_t mouth, std::vector<std::size_t>& reached) {
    Drive& drive = network_.drives.emplace_back();
    std::set passed{mouth};
    known_.insert(mouth);
    const auto length_m = [&](std::size_t run) { return runs_[run].path.length_m(); };
    for (std::optional next = std::ranges::max(runs_.at(mouth), {}, length_m); next;
         next = next_after(drive.back(), passed)) {
      const Run& run = drive.emplace_back(runs_.take(*next, drive.empty() ? mouth : drive.back().to));
      if (!known_.insert(run.to).second) break;
      passed.insert(run.to);
      reached.push_back(run.to);
    }
  }

  const Drawing& drawing_;
  double join_m_;
  std::vector<Path> paths_;
  std::vector<std::array<std::size_t, 2>> ends_;  ///< The junctions at each path's ends.
  Runs runs_;
  double read_m_ = 0;
  double rounding_m_ = 0;        ///< What taking close points for one can have lost.
  std::set<std::size_t> known_;  ///< The junctions of the drives so far.
  Network network_;
};

}  // namespace

Network join_lines(const Drawing& drawing, double join_m, std::optional<Point> portal) {
  refuse_degrees(drawing);
  Network network;
  try {
    network = Joiner(drawing, join_m).join(portal);
  } catch (const BadInput& error) {
    // What was not read may be the cause.
    if (drawing.notes.empty()) throw;
    throw BadInput(fmt::format("{}\n{}", error.what(), fmt::join(drawing.notes, "\n")));
  }
  if (is_flat(drawing))
    network.notes.emplace_back("The drawing has no heights, so lines that cross are taken to meet.");
  network.notes.insert(network.notes.end(), drawing.notes.begin(), drawing.notes.end());
  return network;
}

}  // namespace meshtime::planning
