// Pivotal sampling on a tree of clusters. journal/hosts/an-even-draw.md has the rivals and the odds.
#include "device/roster/draw.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/base/invariant.h"
#include "device/roster/format.h"
#include "device/roster/rules.h"

namespace meshtime {
namespace {

/// Joins devices into ever larger clusters, each named after one of its devices.
class Draw {
 public:
  Draw(std::span<const Lot> lots, std::int64_t eligible, ByteView salt, const Scheme& scheme)
      : lots_(lots), whole_seat_(eligible), salt_(salt), scheme_(scheme) {
    for (DeviceId device = 0; device < lots.size(); ++device) {
      Cluster& cluster = clusters_[device];
      cluster.holder = device;
      cluster.share = lots[device].eligible ? std::int64_t{kMaxVoters} : 0;
      for (const DeviceId other : lots[device].links) cluster.links[other] = 1;
      cluster.links.erase(device);
    }
  }

  /// The smallest goes first, to the neighbour that has the most links with it for its size. So tunnels are
  /// whole before districts are, and the last joins are where few links hold the mine together.
  void join_along_links() {
    std::set<std::pair<std::int64_t, DeviceId>> by_size;
    for (const auto& [name, cluster] : clusters_) by_size.emplace(cluster.size, name);
    while (!by_size.empty()) {
      const DeviceId small = by_size.extract(by_size.begin()).value().second;
      const auto& links = clusters_.at(small).links;
      const auto closest = std::ranges::max_element(links, [&](const auto& a, const auto& b) {
        return a.second * clusters_.at(b.first).size < b.second * clusters_.at(a.first).size;
      });
      if (closest == links.end()) continue;
      const DeviceId large = closest->first;
      by_size.erase({clusters_.at(large).size, large});
      join(large, small);
      by_size.emplace(clusters_.at(large).size, large);
    }
  }

  /// With no survey, devices lie together if they share a zone, or were enrolled together.
  void join_the_rest() {
    std::vector<DeviceId> names;
    names.reserve(clusters_.size());
    for (const auto& [name, cluster] : clusters_) names.push_back(name);
    std::ranges::stable_sort(names, [&](DeviceId a, DeviceId b) { return lots_[a].zones < lots_[b].zones; });
    for (const DeviceId name : std::span(names).subspan(1)) join(names.front(), name);
  }

  [[nodiscard]] const std::vector<DeviceId>& seated() const { return seated_; }

 private:
  /// It has filled its whole seats. One of its devices holds the share of a seat that is left.
  struct Cluster {
    std::int64_t size = 1;
    DeviceId holder = 0;
    std::int64_t share = 0;
    std::map<DeviceId, std::int64_t> links;  ///< How many, to each other cluster.
  };

  /// Each name has one toss, which small changes of the odds seldom turn. So few seats move as a mine grows.
  [[nodiscard]] bool toss(DeviceId name, std::int64_t chances, std::int64_t out_of) const {
    Writer out;
    out.raw(salt_);
    out.word(name);
    const Digest digest = scheme_.digest(out.view());
    return (std::int64_t{Reader(digest).word<std::uint32_t>()} * out_of >> 32U) < chances;
  }

  /// The two holders toss for their shares, at odds that leave each with what it had, on average.
  void join(DeviceId name, DeviceId ending) {
    Cluster& joined = clusters_.at(name);
    Cluster other = std::move(clusters_.extract(ending).mapped());
    joined.size += other.size;
    joined.share += other.share;
    if (joined.share >= whole_seat_) {
      if (toss(ending, whole_seat_ - other.share, 2 * whole_seat_ - joined.share))
        std::swap(joined.holder, other.holder);
      seated_.push_back(other.holder);
      joined.share -= whole_seat_;
    } else if (toss(ending, other.share, joined.share)) {
      joined.holder = other.holder;
    }
    for (const auto& [third, count] : other.links) {
      clusters_.at(third).links.erase(ending);
      if (third != name) clusters_.at(third).links[name] = joined.links[third] += count;
    }
  }

  std::span<const Lot> lots_;
  std::int64_t whole_seat_;  ///< In the units of a share.
  ByteView salt_;
  const Scheme& scheme_;
  std::map<DeviceId, Cluster> clusters_;
  std::vector<DeviceId> seated_;
};

}  // namespace

std::vector<DeviceId> draw_evenly(std::span<const Lot> lots, ByteView salt, const Scheme& scheme) {
  std::vector<DeviceId> eligible;
  for (DeviceId device = 0; device < lots.size(); ++device) {
    if (lots[device].eligible) eligible.push_back(device);
  }
  if (eligible.size() <= kMaxVoters) return eligible;
  Draw draw(lots, std::ssize(eligible), salt, scheme);
  draw.join_along_links();
  draw.join_the_rest();
  invariant(draw.seated().size() == kMaxVoters, "the shares add up to the seats");
  return draw.seated();
}

std::uint32_t last_survey(const Roster& roster) {
  for (std::uint32_t version = roster.version(); version > roster_format::kFirstVersion; --version) {
    Reader in(roster.section(version));
    if (roster_format::read_update(in).value.change == roster_format::Change::survey) return version;
  }
  return 0;
}

// Devices have a say in the survey, by the links that they report. Its signature comes after that.
std::vector<DeviceId> nominees(const Roster& roster) {
  std::vector<Lot> lots;
  lots.reserve(roster.size());
  for (DeviceId device = 0; device < roster.size(); ++device)
    lots.push_back({can_vote(roster, device), roster.site(device).zones, roster.links(device)});
  Writer salt;
  salt.raw(roster.authority());
  const std::uint32_t surveyed = last_survey(roster);
  if (surveyed > 0) salt.raw(roster.at_version(surveyed)->head());
  return draw_evenly(lots, salt.view(), roster.scheme());
}

}  // namespace meshtime
