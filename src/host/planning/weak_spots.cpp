#include "host/planning/weak_spots.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "host/planning/falls.h"
#include "host/planning/traffic.h"
#include "host/planning/widths.h"

namespace meshtime::planning {
namespace {

constexpr std::size_t kMostFalls = 30;
constexpr std::size_t kMostOfOtherKinds = 10;
/// In a larger mesh, a fall is tried once in each hop and not at each post.
constexpr std::size_t kMostTriedAtEachPost = 2'000;
/// With fewer neighbours on the way to the datum, one bad link or liar widens all that lies beyond.
constexpr std::size_t kFewestVouching = 3;
constexpr std::size_t kMostNeighbours = 20;

std::string devices_text(std::size_t count) {
  return fmt::format("{} device{}", count, count == 1 ? "" : "s");
}

/// What the radio and ratings of a running mine make of the predicted widths.
double measured_scale(const Mesh& mesh, const std::vector<double>& widths) {
  double measured = 0;
  double predicted = 0;
  for (PostId post = 0; post < widths.size(); ++post) {
    const std::optional<double> width = mesh.posts[post].measured_us;
    if (!width || !std::isfinite(widths[post])) continue;
    measured += std::min(*width, mesh.within_us);
    predicted += widths[post];
  }
  return predicted > 0 ? measured / predicted : 1;
}

class Finder {
 public:
  explicit Finder(const Mesh& mesh)
      : mesh_(mesh),
        links_(mesh.links),
        datums_(datums_of(mesh)),
        widths_(predict_widths(links_, datums_)),
        scale_(measured_scale(mesh, widths_)),
        sections_(sections_of(links_, datums_, links_.size() > kMostTriedAtEachPost)),
        traffic_(mesh) {}

  WeakSpots find() {
    add(falls(), kMostFalls);
    add(lost_gateways(), kMostOfOtherKinds);
    std::ranges::stable_sort(found_.rows, std::greater(),
                             [](const WeakSpot& row) { return row.harm.size(); });
    add(thin_places(), kMostOfOtherKinds);
    add(busy_places(), kMostOfOtherKinds);
    if (found_.rows.empty()) found_.notes.emplace_back("None was found.");
    if (const std::size_t parts = datums_.size(); parts > 1)
      found_.notes.push_back(fmt::format("The links already leave {} separate parts.", parts));
    return std::move(found_);
  }

 private:
  /// How many would lose each thing. Along a stretch, each count is greatest at a place of its own.
  struct Toll {
    std::size_t quorum = 0;
    std::size_t tightness = 0;
    std::size_t archive = 0;
  };
  /// Sections in a row along one tunnel.
  struct Stretch {
    std::size_t first = 0;
    std::size_t last = 0;
    std::size_t worst = 0;
    Harm::Size harm;
    Toll toll;
  };
  /// What one fall does, in brief.
  struct Outcome {
    std::size_t cut_off = 0;  ///< 0 where there is a way round.
    bool no_quorum_left = false;
    Harm::Size harm;
    Toll toll;
  };

  void add(std::vector<WeakSpot> rows, std::size_t most) {
    const std::size_t kept = std::min(rows.size(), most);
    found_.left_out += rows.size() - kept;
    std::ranges::move(std::span(rows).first(kept), std::back_inserter(found_.rows));
  }
  [[nodiscard]] std::string text(PostId post) const { return post_text(mesh_.posts[post]); }
  [[nodiscard]] std::string between(PostId from, PostId to) const {
    return from == to ? "at " + text(from) : fmt::format("between {} and {}", text(from), text(to));
  }

  /// The posts on each side of a fall: beyond it, and before it. Both are empty if there is a way round.
  [[nodiscard]] std::array<std::vector<PostId>, 2> sides_of(const Section& section) const {
    Hops beyond(links_, {&section.beyond, 1});
    if (beyond.count[section.before] != kNoWay) return {};
    return {std::move(beyond.order), Hops(links_, {&section.before, 1}).order};
  }

  std::pair<Harm, Outcome> try_fall(const Section& section) {
    const Fall fall(links_, section);
    const auto sides = sides_of(section);
    Harm harm;
    if (sides[0].empty()) {
      const std::vector<double> after = predict_widths(links_, datums_);
      const double limit = mesh_.within_us / scale_;
      for (PostId post = 0; post < after.size(); ++post) {
        if (widths_[post] <= limit && after[post] > limit) harm.tightness.push_back(post);
      }
    }
    std::array<double, 2> seats{};
    std::array<bool, 2> archives{};
    for (const std::size_t side : {0U, 1U}) {
      for (const PostId post : sides.at(side)) {
        seats.at(side) += mesh_.posts[post].seats;
        archives.at(side) = archives.at(side) || mesh_.posts[post].gateway;
      }
    }
    seats.at(sides[0].size() > sides[1].size() ? 0 : 1) += mesh_.unplaced_seats;
    const auto is_quorum = [&](double voters) { return std::round(voters) >= mesh_.quorum; };
    for (const std::size_t side : {0U, 1U}) {
      if (is_quorum(seats[0] + seats[1]) && !is_quorum(seats.at(side)))
        std::ranges::copy(sides.at(side), std::back_inserter(harm.quorum));
      if (archives.at(1 - side) && !archives.at(side)) harm.archive = sides.at(side);
    }
    const bool all = !sides[0].empty() && harm.quorum.size() == sides[0].size() + sides[1].size();
    const Outcome outcome{
        sides[0].size(), all, harm.size(), {harm.quorum.size(), harm.tightness.size(), harm.archive.size()}};
    return {std::move(harm), outcome};
  }

  std::vector<Stretch> harmful_stretches() {
    std::vector<Outcome> outcomes;
    std::vector<std::optional<std::size_t>> stretch_of(sections_.size());
    std::vector<Stretch> stretches;
    for (std::size_t at = 0; at < sections_.size(); ++at) {
      const Section& section = sections_[at];
      const Outcome here = outcomes.emplace_back(try_fall(section).second);
      if (here.harm.first == 0) continue;
      if (const auto previous = section.previous; previous && stretch_of[*previous]) {
        // A junction with more than a hop's posts in its other tunnel ends a stretch.
        const Outcome& last = outcomes[*previous];
        if (last.no_quorum_left == here.no_quorum_left && (last.cut_off == 0) == (here.cut_off == 0) &&
            last.cut_off <= here.cut_off + 2 * section.inner.size() &&
            stretches[*stretch_of[*previous]].last == *previous)
          stretch_of[at] = stretch_of[*previous];
      }
      if (!stretch_of[at]) {
        stretch_of[at] = stretches.size();
        stretches.push_back({.first = at});
      }
      Stretch& stretch = stretches[*stretch_of[at]];
      stretch.last = at;
      for (const auto count : {&Toll::quorum, &Toll::tightness, &Toll::archive})
        stretch.toll.*count = std::max(stretch.toll.*count, here.toll.*count);
      if (here.harm > stretch.harm) std::tie(stretch.worst, stretch.harm) = std::pair(at, here.harm);
    }
    std::ranges::stable_sort(stretches, std::greater(), &Stretch::harm);
    return stretches;
  }

  /// Where to bring a second way from, to the stretch's far end.
  std::string way_round(const Stretch& stretch) {
    const Section& first = sections_[stretch.first];
    const PostId end = sections_[stretch.last].inner.back();
    const Fall fall(links_, first);
    PostId start = first.before;
    double shortest = INFINITY;
    const auto sides = sides_of(first);
    for (const PostId post : sides[1]) {
      const auto& [from, to] = std::tie(mesh_.posts[post].position, mesh_.posts[end].position);
      if (from && to && distance_m(*from, *to) < shortest)
        std::tie(start, shortest) = std::pair(post, distance_m(*from, *to));
    }
    return fmt::format("add a second way for the radio, such as a raise with relays, from {} to {}{}",
                       text(start), text(end),
                       std::isfinite(shortest) ? fmt::format(", {:.0f} m apart", shortest) : "");
  }

  WeakSpot describe(const Stretch& stretch) {
    auto [harm, outcome] = try_fall(sections_[stretch.worst]);
    const PostId from = sections_[stretch.first].before;
    const PostId to = sections_[stretch.last].beyond;
    const std::string_view up_to = stretch.first == stretch.last ? "" : "up to ";
    const Toll& toll = stretch.toll;
    std::vector<std::string> losses;
    std::string remedy = way_round(stretch);
    if (outcome.no_quorum_left) {
      losses.push_back(fmt::format("neither side would keep a quorum, so all {} would go into holdover",
                                   devices_text(harm.quorum.size())));
    } else if (toll.quorum > 0) {
      losses.push_back(fmt::format("{}{} would lose the quorum", up_to, devices_text(toll.quorum)));
    }
    if (toll.tightness > 0) {
      losses.push_back(fmt::format("the way round is so long that {}{} would be wider than {} us", up_to,
                                   devices_text(toll.tightness), mesh_.within_us));
    }
    if (toll.archive > 0)
      losses.push_back(
          fmt::format("{}{} would have no way to an archive", up_to, devices_text(toll.archive)));
    if (!harm.archive.empty()) {
      remedy += fmt::format("; for the records, a gateway at {} will do, if its cable takes another way",
                            text(harm.archive.back()));
    }
    return {"fall", from, to, std::move(harm), between(from, to), fmt::format("{}", fmt::join(losses, "; ")),
            remedy};
  }

  std::vector<WeakSpot> falls() {
    const std::vector<Stretch> stretches = harmful_stretches();
    std::vector<WeakSpot> rows(stretches.size());
    for (std::size_t i = 0; i < std::min(rows.size(), kMostFalls); ++i) rows[i] = describe(stretches[i]);
    return rows;
  }

  /// Where a further gateway would save most hops.
  [[nodiscard]] std::string gateway_remedy(const Traffic& traffic, PostId gateway) const {
    return fmt::format("add a gateway at {}", text(best_new_gateway(traffic, gateway)));
  }

  [[nodiscard]] std::optional<WeakSpot> try_without(PostId gateway) const {
    const Traffic after(mesh_, gateway);
    WeakSpot row{"gateway", gateway, gateway, {}, "at " + text(gateway)};
    std::array<int, 2> longest{};
    std::size_t served = 0;
    PostId heir = gateway;
    for (const PostId post : traffic_.hops.order) {
      if (traffic_.gateway_of[post] != gateway) continue;
      ++served;
      if (after.hops.count[post] == kNoWay) {
        row.harm.archive.push_back(post);
        continue;
      }
      longest = {std::max(longest[0], traffic_.hops.count[post]),
                 std::max(longest[1], after.hops.count[post])};
      const PostId next = after.gateway_of[post];
      if (heir == gateway || after.stamps_per_s[next] > after.stamps_per_s[heir]) heir = next;
    }
    const double capacity = gateway_capacity(mesh_.ratings);
    if (!row.harm.archive.empty()) {
      row.what = fmt::format("{} would have no way to an archive", devices_text(served));
    } else if (after.stamps_per_s[heir] > capacity) {
      row.what = fmt::format("{} would get {:.1f} stamps a second, and can take about {:.0f}", text(heir),
                             after.stamps_per_s[heir], capacity);
    } else if (constexpr int kLongWay = 10; longest[1] > std::max(kLongWay, longest[0] * 3 / 2)) {
      row.what = fmt::format("the way to an archive of {} would grow from at most {} hops to {}",
                             devices_text(served), longest[0], longest[1]);
    } else {
      return std::nullopt;
    }
    row.remedy = gateway_remedy(traffic_, gateway);
    return row;
  }

  [[nodiscard]] std::vector<WeakSpot> lost_gateways() const {
    std::vector<PostId> gateways = traffic_.gateways;
    std::ranges::stable_sort(gateways, std::greater(),
                             [&](PostId post) { return traffic_.posts_carried[post]; });
    std::vector<WeakSpot> rows;
    for (const PostId gateway : gateways) {
      if (std::optional<WeakSpot> row = try_without(gateway)) rows.push_back(std::move(*row));
    }
    return rows;
  }

  /// The chosen posts, in groups that hear each other, the largest first. Each is in order from the datum.
  [[nodiscard]] std::vector<std::vector<PostId>> groups_where(const auto& is_chosen) const {
    Links among(links_.size());
    for (PostId post = 0; post < links_.size(); ++post) {
      if (is_chosen(post)) std::ranges::copy_if(links_[post], std::back_inserter(among[post]), is_chosen);
    }
    std::vector<std::vector<PostId>> groups = parts_of(among);
    std::erase_if(groups, [&](const auto& group) { return !is_chosen(group.front()); });
    const Hops hops(links_, datums_);
    for (auto& group : groups)
      std::ranges::stable_sort(group, {}, [&](PostId post) { return hops.count[post]; });
    std::ranges::stable_sort(groups, std::greater(), [](const auto& group) { return group.size(); });
    return groups;
  }

  [[nodiscard]] std::vector<WeakSpot> thin_places() const {
    std::vector<bool> thin(links_.size());
    for (PostId post = 0; post < links_.size(); ++post) thin[post] = links_[post].size() < kFewestVouching;
    for (const Section& section : sections_) {
      // The first few from a datum at a tunnel's end have no more behind them.
      const bool at_an_end = std::ranges::all_of(section.outer, [&](PostId post) {
        return links_[post].size() < section.outer.size() + section.inner.size();
      });
      const bool at_the_datum =
          at_an_end && std::ranges::find_first_of(section.outer, datums_) != section.outer.end();
      if (section.outer.size() < kFewestVouching && !at_the_datum) thin[section.beyond] = true;
    }
    if (links_.size() > kMostTriedAtEachPost) {
      for (const Section& section : sections_) {
        for (const PostId post : section.outer) thin[post] = thin[post] || thin[section.beyond];
      }
    }
    std::vector<WeakSpot> rows;
    for (const auto& group : groups_where([&](PostId post) -> bool { return thin[post]; })) {
      const bool single = std::ranges::any_of(group, [&](PostId post) { return std::isinf(widths_[post]); });
      rows.push_back({"thin",
                      group.front(),
                      group.back(),
                      {},
                      between(group.front(), group.back()),
                      fmt::format("{} heard by fewer than three on the way to the datum, so {}",
                                  devices_text(group.size()) + (group.size() == 1 ? " is" : " are"),
                                  single ? "some have no proof against one liar, and cannot be tight"
                                         : "one bad link widens all that lies beyond"),
                      "add relays there, until each device hears three on each side"});
    }
    return rows;
  }

  [[nodiscard]] std::vector<WeakSpot> busy_places() const {
    std::vector<WeakSpot> rows;
    const auto add_row = [&](PostId post, std::string what, std::string remedy) {
      rows.push_back({"busy", post, post, {}, "at " + text(post), std::move(what), std::move(remedy)});
    };
    const double capacity = gateway_capacity(mesh_.ratings);
    for (const PostId gateway : traffic_.gateways) {
      if (const double load = traffic_.stamps_per_s[gateway]; load > kNearCapacity * capacity) {
        add_row(gateway,
                fmt::format("this gateway gets {:.1f} stamps a second, and can take about {:.0f}", load,
                            capacity),
                gateway_remedy(traffic_, gateway));
      }
    }
    const std::vector<double> loads = local_loads(mesh_);
    const double local = local_capacity(mesh_.ratings);
    for (const auto& group : groups_where([&](PostId post) { return loads[post] > kNearCapacity * local; })) {
      const PostId post = std::ranges::max(group, {}, [&](PostId each) { return loads[each]; });
      add_row(post,
              fmt::format("{:.1f} entries a second are made within five hops, and beyond {:.1f} they are not "
                          "promised to get clear of a fall in 60 s",
                          loads[post], local),
              mesh_.posts[post].gateway
                  ? "put several readings in one stamp"
                  : fmt::format("add a gateway at {}, or put several readings in one stamp", text(post)));
    }
    const bool on_air = mesh_.ratings.timed_frames;
    for (const auto& group :
         groups_where([&](PostId post) { return on_air && links_[post].size() > kMostNeighbours; })) {
      const PostId post = std::ranges::max(group, {}, [&](PostId each) { return links_[each].size(); });
      add_row(post,
              fmt::format("{} hear more than {} others, and up to {}, which crowds the air",
                          devices_text(group.size()), kMostNeighbours, links_[post].size()),
              "take relays out there, or cable several sensors to one device");
    }
    return rows;
  }

  const Mesh& mesh_;
  Links links_;  ///< A copy, for falls to break.
  std::vector<PostId> datums_;
  std::vector<double> widths_;
  double scale_;
  std::vector<Section> sections_;
  Traffic traffic_;
  WeakSpots found_;
};

}  // namespace

WeakSpots find_weak_spots(const Mesh& mesh) { return Finder(mesh).find(); }

std::string post_text(const Post& post) {
  return post.place.empty() ? post.name : fmt::format("{} ({})", post.name, post.place);
}

}  // namespace meshtime::planning
