#include "device/log/copies/far_places.h"

#include <algorithm>

#include "device/net/walk.h"

namespace meshtime {
namespace {

using Rule = net::Heading::Rule;

constexpr std::size_t kMaxWalked = 64;
constexpr Nanos kLookEvery = 2 * kSecond;
constexpr Nanos kPatience = 30 * kSecond;
/// After each failure the rest is twice as long, up to that after a success.
constexpr Nanos kShortestRest = 4 * kSecond;
constexpr int kDoublingsOnMains = 7;
constexpr int kDoublingsOnBattery = 10;
/// After an opening, relays vouch by old lists for about this long.
constexpr Nanos kListsSpreadIn = 12 * kSecond;
/// A list may be lost too, so a proof lasts only so many times as long as the tunnels have been unchanged.
constexpr Nanos kTrustInCalm = 4;

}  // namespace

bool FarPlaces::is_surveyed(const Copy& far) const {
  return has_listened_ && !surroundings_.doubts_survey() && std::ranges::none_of(far.way, [&](DeviceId one) {
           return one >= context_.roster().size() || context_.roster().links(one).empty();
         });
}

// Two that stopped short count together, and `FarWays::whole_distance` has a device to spare for each.
bool FarPlaces::is_proven(const Copy& far) const {
  const auto found = std::ranges::find(walked_, far.device, &Walked::holder);
  return is_surveyed(far) || (found != walked_.end() && found->distance > 0 &&
                              (far.stopped_short() ? std::ranges::any_of(walked_, &Walked::ends_behind) &&
                                                         found->distance + far.short_by > kDevicesInAFall
                                                   : found->distance >= kDevicesInAFall));
}

FarPlaces::Walked& FarPlaces::walked(DeviceId holder) {
  const auto found = std::ranges::find(walked_, holder, &Walked::holder);
  if (found != walked_.end()) return *found;
  if (walked_.size() == kMaxWalked) walked_.erase(walked_.begin());
  return walked_.emplace_back(Walked{holder});
}

void FarPlaces::forget() {
  walked_.clear();
  replicator_.cancel(walking_);
  opened_at_ = context_.now;
  look_at_ = context_.now + kListsSpreadIn;
}

void FarPlaces::run() {
  const bool has_kept_up = context_.now - std::exchange(ran_at_, context_.now) < kListsSpreadIn;
  has_listened_ = (has_listened_ && has_kept_up) || surroundings_.knows_places();
  // A device that was frozen may have missed the news of an opening.
  const Nanos listened = surroundings_.listened();
  if (std::exchange(listened_, listened) > listened) forget();
  if (!look_at_.due(context_.now)) return;
  look_at_ = context_.now + kLookEvery;
  if (context_.is_vehicle(context_.self()) || replicator_.is_crowded()) return;
  for (const auto& [log, state] : store_.logs()) {
    for (const Copy& copy : state.copies) {
      if (copy.kind != Copy::Kind::far || is_surveyed(copy) || context_.now < walked(copy.device).again_at ||
          ((copy.held & state.far & state.stored) - safely_archived(state.copies)).empty())
        continue;
      if (surroundings_.is_plain(2)) return walk({Rule::away, copy.way}, copy.device, 0);
      walked(copy.device).distance = 0;
      return on_walked(nullptr, 0, copy.device, 0);
    }
  }
}

void FarPlaces::walk(net::Heading heading, DeviceId holder, std::size_t distance) {
  const net::Walk asked{context_.random.next() << 32U | (distance == 0 ? kMaxDevices : holder)};
  look_at_.clear();
  walking_ = replicator_.start(
      {.heading = std::move(heading),
       .priority = Priority::health,
       .log = {context_.self(), context_.boot()},
       .patience = kPatience,
       .later = asked.bytes()},
      [this, asked, holder, distance](const Replicator::Outcome& outcome) {
        look_at_ = context_.now;
        const Statement* said = outcome.statements.empty() ? nullptr : outcome.statements.data();
        const auto walk = said == nullptr ? std::nullopt : net::Walk::read(said->later);
        const bool is_it = walk && walk->question == asked.question && !said->way.empty() &&
                           said->way.back() == said->signer;
        on_walked(said, is_it ? walk->proven_length(said->way, context_) : 0, holder, distance);
      });
}

void FarPlaces::on_walked(const Statement* said, std::size_t length, DeviceId holder, std::size_t distance) {
  bool ends_behind = false;
  if (length == 0 || (distance == 0 && said->signer != holder)) {
    distance = 0;
  } else if (distance > 0) {
    ends_behind = said->short_by > 0;
    if (!ends_behind && length < kDevicesInAFall) distance = 0;
  } else if (const std::optional<DeviceId> back = surroundings_.behind(said->way[0])) {
    // It goes further for the sake of a holder that stopped short, as the tunnel must then be seen to end.
    return walk({Rule::away, {*back}, 0, length < kDevicesInAFall ? net::kMaxOnward : kDevicesInAFall + 2},
                holder, length);
  } else if (surroundings_.is_plain(1)) {
    distance = length;
    ends_behind = true;
  }
  Walked& known = walked(holder);
  const int most = context_.on_battery() ? kDoublingsOnBattery : kDoublingsOnMains;
  known.again_at =
      context_.now + std::min(kShortestRest << (distance > 0 ? most : std::min(known.failures, most)),
                              kTrustInCalm * (context_.now - opened_at_));
  known.failures = distance > 0 ? 0 : known.failures + 1;
  if (said == nullptr) return;  // Silence changes no tunnel.
  known.distance = distance;
  known.ends_behind = ends_behind;
}

}  // namespace meshtime
