#include "lab/plan/runs.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/plan/meetings.h"

namespace meshtime::planning {
namespace {

constexpr double kCopyM = 2 * kSamePointM;

}  // namespace

Runs::Runs(const Drawing& drawing, double join_m)
    : drawing_(drawing), twin_m_(std::min(2 * join_m, kNearlyM)) {}

std::size_t Runs::add_junction() {
  at_.emplace_back();
  return at_.size() - 1;
}

void Runs::add_drawn(Run run) { add_unless_spare(std::move(run), kCopyM); }

void Runs::add_unless_spare(Run run, double within_m) {
  if (run.from == run.to && run.path.length_m() < kShortestHeadingM)
    return leave_out(run, fmt::format("as loops of under {} m", kShortestHeadingM));
  if (is_twin(run, within_m)) return leave_out(run, "as drawn twice");
  add(std::move(run));
}

void Runs::add(Run run) {
  at_[run.from].insert(runs_.size());
  at_[run.to].insert(runs_.size());
  runs_.push_back(std::move(run));
}

Run Runs::take(std::size_t number, std::size_t from) {
  Run run = std::move(runs_[number]);
  at_[run.from].erase(number);
  at_[run.to].erase(number);
  return run.from == from ? std::move(run) : Run{run.to, run.from, run.path.reversed()};
}

void Runs::leave_out(const Run& run, const std::string& reason) {
  const Path& path = run.path;
  for (std::size_t point = 1; point < path.points().size(); ++point) {
    left_out.add(reason, drawing_.lines[path.line_to(point)].name,
                 path.metres_to(point) - path.metres_to(point - 1));
  }
}

bool Runs::is_twin(const Run& run, double within_m) const {
  const auto keeps_beside = [&](std::size_t other, std::size_t junction, double from_m) {
    const Path& path = runs_[other].path;
    const int steps = 2 * static_cast<int>(path.length_m() / kNearlyM + 1);
    for (int step = 1; step <= steps; ++step) {
      const double along_m = path.length_m() * step / steps;
      const Point point = path.at(runs_[other].from == junction ? along_m : path.length_m() - along_m);
      if (distance_m(point, run.path.at(from_m + along_m)) > within_m) return false;
    }
    return true;
  };
  std::set seen{run.from};
  for (std::vector open{std::pair(run.from, 0.0)}; !open.empty();) {
    const auto [junction, from_m] = open.back();
    open.pop_back();
    for (const std::size_t other : at_[junction]) {
      const double to_m = from_m + runs_[other].path.length_m();
      if (&runs_[other] == &run || to_m > run.path.length_m() + within_m ||
          !keeps_beside(other, junction, from_m))
        continue;
      const std::size_t next = far_end(other, junction);
      if (next == run.to && to_m >= run.path.length_m() - within_m) return true;
      if (seen.insert(next).second) open.emplace_back(next, to_m);
    }
  }
  return false;
}

void Runs::drop_twins() {
  // Exact copies go first, or a short run could be dropped for a detour over one.
  for (const double within_m : {kCopyM, twin_m_}) {
    for (std::size_t number = runs_.size(); number-- > 0;) {
      const std::size_t from = runs_[number].from;
      if (at_[from].contains(number) && is_twin(runs_[number], within_m))
        leave_out(take(number, from), "as drawn twice");
    }
  }
}

void Runs::pass_through(std::size_t first) {
  for (std::vector open{first}; !open.empty();) {
    const std::size_t junction = open.back();
    open.pop_back();
    if (junction == portal || at_[junction].size() != 2 || ways_at(junction) != 2) continue;
    std::size_t kept = *at_[junction].begin();
    std::size_t added = *at_[junction].rbegin();
    if (runs_[added].path.points().size() > runs_[kept].path.points().size()) std::swap(kept, added);
    Run run = take(kept, far_end(kept, junction));
    const Run more = take(added, junction);
    gaps_m += run.path.append(more.path);
    run.to = more.to;
    const std::array ends{run.from, run.to};
    const std::size_t before = runs_.size();
    add_unless_spare(std::move(run), twin_m_);
    if (runs_.size() == before) open.insert(open.end(), ends.begin(), ends.end());
  }
}

void Runs::pass_through_all() {
  for (std::size_t junction = 0; junction < at_.size(); ++junction) pass_through(junction);
}

void Runs::drop_bays() {
  std::set<std::pair<double, std::size_t>> shortest;
  for (std::size_t listed = 0;;) {
    for (; listed < runs_.size(); ++listed) {
      const Run& run = runs_[listed];
      if (at_[run.from].contains(listed)) shortest.emplace(run.path.length_m(), listed);
    }
    if (shortest.empty() || shortest.begin()->first >= kShortestHeadingM) return;
    const std::size_t run = shortest.extract(shortest.begin()).value().second;
    for (const std::size_t end : {runs_[run].from, runs_[run].to}) {
      if (end == portal || !at_[end].contains(run) || ways_at(end) != 1 || ways_at(far_end(run, end)) < 3)
        continue;
      const Run bay = take(run, end);
      leave_out(bay, fmt::format("as dead ends of under {} m", kShortestHeadingM));
      pass_through(bay.to);
    }
  }
}

bool Runs::drop_speck(std::size_t end) {
  const std::size_t run = *at_[end].begin();
  if (ways_at(end) != 1 || ways_at(far_end(run, end)) != 1 || runs_[run].path.length_m() > kSameJunctionM)
    return false;
  leave_out(take(run, end), fmt::format("as stray lines of up to {} m", kSameJunctionM));
  return true;
}

double Runs::lead_on(std::size_t junction, const Path& path, std::size_t to) {
  double added_m = 0;
  for (const std::size_t number : std::set(at_[junction])) {
    Run run = take(number, far_end(number, junction));
    added_m -= run.path.length_m();
    const auto lead = [&] {
      for (const Point& point : path.points()) run.path.extend(point, run.path.last_line());
    };
    lead();
    run.to = to;
    if (run.from == junction) {
      run = {to, to, run.path.reversed()};
      lead();
    }
    added_m += run.path.length_m();
    add(std::move(run));
  }
  return added_m;
}

void Runs::close_gaps() {
  for (std::size_t junction = 0; junction < at_.size(); ++junction) {
    std::vector<Point> ends;
    for (const std::size_t run : at_[junction]) {
      if (runs_[run].from == junction) ends.push_back(runs_[run].path.points().front());
      if (runs_[run].to == junction) ends.push_back(runs_[run].path.points().back());
    }
    // They meet where most of them are already, so that a tunnel that passes by is not bent.
    Point middle{};
    std::ptrdiff_t most = 0;
    double ties = 0;
    for (const Point& end : ends) {
      const auto together = std::ranges::count_if(
          ends, [&](const Point& other) { return distance_m(end, other) < kSamePointM; });
      if (together > most) std::tie(most, ties) = std::pair(together, 0);
      if (together == most) middle = part_way(middle, end, 1 / ++ties);
    }
    if (most < std::ssize(ends)) gaps_m += lead_on(junction, Path({middle}), junction);
  }
}

void Runs::settle_junctions() {
  // Runs that change are added again, so the loop comes to them.
  for (std::size_t number = 0; number < runs_.size(); ++number) {
    const std::size_t from = runs_[number].to == portal ? *portal : runs_[number].from;
    if (!at_[from].contains(number) || runs_[number].path.length_m() > kSameJunctionM) continue;
    const Run run = take(number, from);
    if (run.from == run.to) continue;
    const double meet_m = run.from == portal ? 0 : run.path.length_m() / 2;
    if (meet_m > 0) lead_on(run.from, run.path.between(0, meet_m), run.from);
    lead_on(run.to, run.path.between(meet_m, run.path.length_m()).reversed(), run.from);
  }
  for (std::size_t number = 0, end = runs_.size(); number < end; ++number) {
    const std::size_t junction = runs_[number].from;
    if (junction != runs_[number].to || !at_[junction].contains(number)) continue;
    const Path ring = take(number, junction).path;
    const std::size_t middle = add_junction();
    add({junction, middle, ring.between(0, ring.length_m() / 2)});
    add({middle, junction, ring.between(ring.length_m() / 2, ring.length_m())});
  }
}

std::size_t Runs::far_end(std::size_t run, std::size_t junction) const {
  return runs_[run].from == junction ? runs_[run].to : runs_[run].from;
}

Point Runs::end_of(std::size_t run, std::size_t junction) const {
  const std::vector<Point>& points = runs_[run].path.points();
  return runs_[run].from == junction ? points.front() : points.back();
}

std::size_t Runs::line_at(std::size_t run, std::size_t junction) const {
  return runs_[run].from == junction ? runs_[run].path.first_line() : runs_[run].path.last_line();
}

std::size_t Runs::ways_at(std::size_t junction) const {
  const auto is_ring = [&](std::size_t run) { return runs_[run].from == runs_[run].to; };
  return at_[junction].size() + static_cast<std::size_t>(std::ranges::count_if(at_[junction], is_ring));
}

double Runs::length_m() const {
  double sum = 0;
  for (std::size_t number = 0; number < runs_.size(); ++number) {
    if (at_[runs_[number].from].contains(number)) sum += runs_[number].path.length_m();
  }
  return sum;
}

}  // namespace meshtime::planning
