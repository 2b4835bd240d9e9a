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

/// A shorter dead end is a bay, which the devices of its tunnel serve.
constexpr double kShortestHeadingM = 15;
constexpr double kLongestM = 5e6;
constexpr double kFurthestFromPortalM = 30;

Run turned(Run run) { return {run.to, run.from, run.path.reversed(), std::move(run.name)}; }

class Joiner {
 public:
  Joiner(const Drawing& drawing, double join_m) : drawing_(drawing), join_m_(join_m) {
    double length_m = 0;
    for (const CentreLine& line : drawing.lines) length_m += paths_.emplace_back(line.points).length_m();
    if (length_m > kLongestM || length_m < kShortestHeadingM) {
      throw BadInput(
          fmt::format("its lines are {:.1f} m long in all, and a mine has {} m to {} km: check --units",
                      length_m, kShortestHeadingM, kLongestM / 1000));
    }
  }

  Network join(std::optional<Point> portal) {
    split(portal ? std::optional(mark_near(*portal)) : std::nullopt);
    if (std::ranges::all_of(runs_at_, &std::set<std::size_t>::empty))
      throw BadInput("no line is longer than twice --join-m: check that, and --units");
    if (!portal) choose_portal();
    refuse_pieces();
    drop_bays();
    for (std::size_t junction = 0; junction < runs_at_.size(); ++junction) pass_through(junction);
    network_.junctions = runs_at_.size();
    std::vector reached{portal_};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      while (!runs_at_[reached[next]].empty()) dig(reached[next], reached);
    }
    return std::move(network_);
  }

 private:
  [[nodiscard]] Mark mark_near(const Point& portal) const {
    Mark best;
    double least_m = INFINITY;
    for (std::size_t line = 0; line < paths_.size(); ++line) {
      const Mark mark{line, nearest_on(paths_[line], portal)};
      if (const double apart_m = distance_m(paths_[line].at(mark.metres), portal); apart_m < least_m)
        std::tie(best, least_m) = std::pair(mark, apart_m);
    }
    if (least_m > kFurthestFromPortalM)
      throw BadInput(fmt::format("--portal {} is {:.0f} m from the nearest line",
                                 point_text(portal, drawing_), least_m));
    return best;
  }

  /// Cuts the lines into runs at every meeting. Marks that meet, or lie close on one line, are one junction.
  void split(std::optional<Mark> portal) {
    std::vector<std::map<double, PostId>> marks(paths_.size());
    Links same;
    const auto number = [&](Mark mark) {
      const auto [found, is_new] = marks[mark.line].emplace(mark.metres, static_cast<PostId>(same.size()));
      if (is_new) same.emplace_back();
      return found->second;
    };
    const auto unite = [&](PostId one, PostId other) {
      same[one].push_back(other);
      same[other].push_back(one);
    };
    for (std::size_t line = 0; line < paths_.size(); ++line) {
      number({line, 0});
      number({line, paths_[line].length_m()});
    }
    for (const auto& [one, other] : meetings_of(paths_, drawing_, join_m_)) unite(number(one), number(other));
    const PostId portal_mark = number(portal.value_or(Mark{}));
    for (const auto& line : marks) {
      auto first = line.begin();
      for (auto mark = std::next(first); mark != line.end(); ++mark) {
        mark->first - first->first <= 2 * join_m_ ? unite(first->second, mark->second) : void(first = mark);
      }
    }
    std::vector<std::size_t> junction_of(same.size());
    for (const std::vector<PostId>& part : parts_of(same)) {
      for (const PostId mark : part) junction_of[mark] = runs_at_.size();
      runs_at_.emplace_back();
    }
    portal_ = junction_of[portal_mark];
    for (std::size_t line = 0; line < paths_.size(); ++line) {
      const std::string name = tunnel_name(drawing_.lines[line].name);
      for (auto from = marks[line].begin(), to = std::next(from); to != marks[line].end(); from = to++)
        add_drawn({junction_of[from->second], junction_of[to->second],
                   paths_[line].between(from->first, to->first), name});
    }
  }

  /// Leaves out what is drawn twice, and halves a ring.
  void add_drawn(Run run) {
    const double length_m = run.path.length_m();
    if (run.from == run.to) {
      if (length_m < std::max(kShortestHeadingM, 4 * join_m_)) return;
      runs_at_.emplace_back();
      add({run.from, runs_at_.size() - 1, run.path.between(0, length_m / 2), run.name});
      return add({runs_at_.size() - 1, run.to, run.path.between(length_m / 2, length_m), run.name});
    }
    const auto is_twin = [&](std::size_t other) {
      const Path& path = runs_[other].path;
      return far_end(other, run.from) == run.to &&
             distance_m(path.at(path.length_m() / 2), run.path.at(length_m / 2)) <= 2 * join_m_;
    };
    if (std::ranges::none_of(runs_at_[run.from], is_twin)) add(std::move(run));
  }

  void add(Run run) {
    runs_at_[run.from].insert(runs_.size());
    runs_at_[run.to].insert(runs_.size());
    runs_.push_back(std::move(run));
  }
  /// Takes a run out, facing away from the junction.
  Run take(std::size_t number, std::size_t from) {
    Run run = std::move(runs_[number]);
    runs_at_[run.from].erase(number);
    runs_at_[run.to].erase(number);
    return run.from == from ? std::move(run) : turned(std::move(run));
  }
  [[nodiscard]] std::size_t far_end(std::size_t run, std::size_t junction) const {
    return runs_[run].from == junction ? runs_[run].to : runs_[run].from;
  }
  [[nodiscard]] const Run& any_run(std::size_t junction) const { return runs_[*runs_at_[junction].begin()]; }
  [[nodiscard]] Point point_of(std::size_t junction) const {
    const Run& run = any_run(junction);
    return run.from == junction ? run.path.points().front() : run.path.points().back();
  }

  void choose_portal() {
    std::optional<std::pair<bool, double>> best;
    for (std::size_t junction = 0; junction < runs_at_.size(); ++junction) {
      if (runs_at_[junction].empty()) continue;
      const std::pair fitness(runs_at_[junction].size() == 1, point_of(junction)[2]);
      if (!best || fitness > best) std::tie(best, portal_) = std::pair(fitness, junction);
    }
    network_.notes.push_back(
        fmt::format("The portal is taken to be at {}, on {}. If it is not, give --portal X,Y,Z.",
                    point_text(point_of(portal_), drawing_), any_run(portal_).name));
  }

  void refuse_pieces() const {
    if (runs_at_[portal_].empty()) throw BadInput("--portal is on a line that is too short to be a tunnel");
    Links links(runs_at_.size());
    for (const Run& run : runs_) {
      links[run.from].push_back(static_cast<PostId>(run.to));
      links[run.to].push_back(static_cast<PostId>(run.from));
    }
    std::vector<std::string> pieces;
    for (const std::vector<PostId>& part : parts_of(links)) {
      if (part.size() == 1 || std::ranges::count(part, portal_) > 0) continue;
      pieces.push_back(
          fmt::format("{} at {}", any_run(part[0]).name, point_text(point_of(part[0]), drawing_)));
    }
    if (pieces.empty()) return;
    throw BadInput(
        fmt::format("the lines are in {} separate pieces. Join them, or choose layers with --layer. No way "
                    "leads from the portal at {} to:\n  {}",
                    pieces.size() + 1, point_text(point_of(portal_), drawing_),
                    fmt::join(std::span(pieces).first(std::min<std::size_t>(pieces.size(), 10)), "\n  ")));
  }

  void drop_bays() {
    for (std::size_t junction = 0; junction < runs_at_.size(); ++junction) pass_through(junction);
    std::size_t bays = 0;
    for (std::size_t end = 0; end < runs_at_.size(); ++end) {
      if (end == portal_ || runs_at_[end].size() != 1) continue;
      const std::size_t run = *runs_at_[end].begin();
      if (runs_[run].path.length_m() >= kShortestHeadingM || runs_at_[far_end(run, end)].size() < 3) continue;
      take(run, end);
      ++bays;
    }
    if (bays > 0)
      network_.notes.push_back(
          fmt::format("Dead ends of under {} m get no device: {} here.", kShortestHeadingM, bays));
  }

  /// Makes one run of two that only go on from each other.
  void pass_through(std::size_t junction) {
    if (junction == portal_ || runs_at_[junction].size() != 2) return;
    const std::size_t later = *runs_at_[junction].rbegin();
    const std::size_t earlier = *runs_at_[junction].begin();
    if (runs_[earlier].name != runs_[later].name || far_end(earlier, junction) == far_end(later, junction))
      return;
    const bool later_is_longer = runs_[later].path.points().size() > runs_[earlier].path.points().size();
    const auto [kept, added] = later_is_longer ? std::pair(later, earlier) : std::pair(earlier, later);
    Run run = take(kept, far_end(kept, junction));
    const Run more = take(added, junction);
    for (const Point& point : more.path.points()) run.path.extend(point);
    run.to = more.to;
    add(std::move(run));
  }

  /// Of the runs of the same name that go on from this one, the straightest.
  [[nodiscard]] std::optional<std::size_t> next_after(const Run& last,
                                                      const std::set<std::size_t>& passed) const {
    constexpr double kLookM = 5;
    const Point behind = last.path.at(last.path.length_m() - kLookM);
    std::optional<std::pair<double, std::size_t>> best;
    for (const std::size_t number : runs_at_[last.to]) {
      const Run& run = runs_[number];
      if (run.name != last.name || passed.contains(far_end(number, last.to))) continue;
      const Point ahead = run.path.at(run.from == last.to ? kLookM : run.path.length_m() - kLookM);
      best = std::max(best, std::optional(std::pair(distance_m(behind, ahead), number)));
    }
    return best ? std::optional(best->second) : std::nullopt;
  }

  void dig(std::size_t mouth, std::vector<std::size_t>& reached) {
    Drive& drive = network_.drives.emplace_back();
    std::set passed{mouth};
    known_.insert(mouth);
    for (std::optional next = *runs_at_[mouth].begin(); next; next = next_after(drive.runs.back(), passed)) {
      const Run& run =
          drive.runs.emplace_back(take(*next, drive.runs.empty() ? mouth : drive.runs.back().to));
      network_.length_m += run.path.length_m();
      if (!known_.insert(run.to).second) break;
      passed.insert(run.to);
      reached.push_back(run.to);
    }
    // No drawn name has a tilde.
    const std::string& name = drive.runs.front().name;
    drive.name = ++uses_[name] == 1 ? name : fmt::format("{}~{}", name, uses_[name]);
  }

  const Drawing& drawing_;
  double join_m_;
  std::vector<Path> paths_;
  std::vector<Run> runs_;
  std::vector<std::set<std::size_t>> runs_at_;  ///< By junction, those that are not yet taken.
  std::size_t portal_ = 0;
  std::set<std::size_t> known_;  ///< The junctions of the drives so far.
  std::map<std::string, int> uses_;
  Network network_;
};

}  // namespace

Network join_lines(const Drawing& drawing, double join_m, std::optional<Point> portal) {
  Network network = Joiner(drawing, join_m).join(portal);
  if (is_flat(drawing))
    network.notes.emplace_back("The drawing has no heights, so lines that cross are taken to meet.");
  network.notes.insert(network.notes.end(), drawing.notes.begin(), drawing.notes.end());
  return network;
}

}  // namespace meshtime::planning
