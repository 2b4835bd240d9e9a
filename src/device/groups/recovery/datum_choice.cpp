#include "device/groups/recovery/datum_choice.h"

#include <bit>
#include <limits>
#include "common/base/sorting.h"
#include "device/roster/roles.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxCandidates = 10;
constexpr double kRateDoubtPpb = 5'000;

using Clique = std::vector<const Neighbour*>;

// The first of the largest cliques, in the candidates' order.
Clique largest_clique(const Clique& candidates, std::size_t wanted) {
  std::vector<unsigned> mutual(candidates.size());
  for (std::size_t a = 0; a < candidates.size(); ++a) {
    mutual[a] |= 1U << a;
    for (std::size_t b = 0; b < a; ++b) {
      if (!candidates[a]->hears(*candidates[b]) || !candidates[b]->hears(*candidates[a])) continue;
      mutual[a] |= 1U << b;
      mutual[b] |= 1U << a;
    }
  }
  Clique best;
  for (unsigned set = 1; set < 1U << candidates.size() && best.size() < wanted; ++set) {
    if (static_cast<std::size_t>(std::popcount(set)) != best.size() + 1) continue;
    Clique clique;
    for (std::size_t c = 0; c < candidates.size(); ++c) {
      if ((set >> c & 1U) != 0 && (set & ~mutual[c]) == 0) clique.push_back(candidates[c]);
    }
    if (clique.size() > best.size()) best = clique;
  }
  return best;
}

struct Leaver {
  DeviceId device = 0;
  Nanos ran_for = 0;
};

std::optional<Leaver> leaver_of(const Situation& situation) {
  for (std::size_t m = 0; situation.followed && m < kMaxMembers; ++m) {
    const auto& line = situation.followed->datum().lines[m];
    if (line && line->leaving)
      return Leaver{situation.followed->datum().charter.members[m].device, line->counter};
  }
  return std::nullopt;
}

}  // namespace

bool fit_for_datum(const Neighbour& neighbour, const Situation& situation) {
  return situation.neighbourhood->sound(neighbour, situation.now) && !neighbour.suspicion &&
         neighbour.link_width && neighbour.estimator.trend() &&
         (neighbour.estimator.rate_doubt_ppb() < kRateDoubtPpb || situation.uptime > 60 * kSecond);
}

std::vector<Member> choose_datum(const Situation& situation, bool failed_before, Random& random) {
  std::vector<std::pair<double, const Neighbour*>> ranked;
  const std::optional<Leaver> leaver = leaver_of(situation);
  for (const auto& neighbour : situation.neighbourhood->all()) {
    const Peer* peer = situation.peers->find(neighbour->member().device);
    if (peer == nullptr || !fit_for_datum(*neighbour, situation) ||
        (situation.adrift() && !peer->position.orphan))
      continue;
    if (situation.shuns(peer->member.device) || (failed_before && random.below(4) == 0)) continue;
    // Members that stay have rulers whose rates everybody knows, and whose claims serve both groups.
    const bool stays = situation.followed && situation.followed->datum().charter.index_of(peer->member);
    // Where devices are restarted in turn, one that has been already will not ask to leave too.
    const bool restarted = leaver && neighbour->claim().at + kSegment < leaver->ran_for;
    // And with members that the leaver cannot rejoin, the datum would walk along its tunnel.
    const bool astray = leaver && !neighbour->hears(leaver->device);
    const auto width = static_cast<double>(astray      ? kSecond
                                           : restarted ? 1
                                                       : neighbour->link_width.value_or(0) + 1);
    // In a burst a gateway's radio is so busy that the others could take it for lost.
    const bool gateway = is_listed_as(&RosterEntry::gateway, peer->member.device, *situation.roster);
    ranked.emplace_back(stays                       ? 0
                        : gateway                   ? std::numeric_limits<double>::max()
                        : peer->position.reach == 0 ? 1
                                                    : width * (1 + 3 * random.unit()),
                        neighbour.get());
  }
  stable_sort_all(ranked, [](const auto& a, const auto& b) { return a.first < b.first; });
  Clique candidates;
  for (std::size_t c = 0; c < std::min(ranked.size(), kMaxCandidates); ++c)
    candidates.push_back(ranked[c].second);

  std::vector<Member> members{situation.self};
  for (const Neighbour* neighbour : largest_clique(candidates, full_datum(situation.rules()) - 1))
    members.push_back(neighbour->member());
  sort_all(members, [](const Member& a, const Member& b) { return a.device < b.device; });
  return members;
}

}  // namespace meshtime
