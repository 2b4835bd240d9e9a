#include "device/net/routes.h"

#include <algorithm>
#include <tuple>
#include "common/base/sorting.h"

namespace meshtime::net {
namespace {

constexpr Nanos kForgetAfter = 3 * kHealthPeriod + 8 * kSecond;
// A sound gateway begins three rounds in 100 s at most, and one more at each start.
constexpr Nanos kCostOfRound = kHealthPeriod / 2;
constexpr Nanos kRoundCredit = 4 * kCostOfRound;
constexpr int kMostTellings = 5;       // Of an advert, until a device further out is heard to pass it on.
constexpr int kMostFirstTellings = 8;  // No other device can stand in for the gateway.
constexpr int kMostCorrections = 3;
/// At a start new neighbours come one after another, and share a telling.
constexpr Nanos kTellAgainWithin = 3 * kSecond;

}  // namespace

bool Lane::avoids(DeviceId device) const {
  return number != 0 && (mix(device + 1) >> ((number - 1U) / 2)) % 2 == number % 2U;
}

Route* Routes::hear(DeviceId sender, const Advert& advert, bool is_sought, bool is_stale) {
  // Packets go only to peers, so no other's count of hops is a way. A vehicle chooses its first step afresh.
  if (context_.peer(sender) == nullptr && !context_.is_vehicle(context_.self())) return nullptr;
  std::erase_if(routes_, [&](const Route& route) { return context_.now - route.heard > kForgetAfter; });
  for (Route& route : routes_) {
    if (route.advert.gateway != advert.gateway || advert.round > route.advert.round) continue;
    if (advert.round == route.advert.round) note_neighbour(route, sender, advert);
    return nullptr;
  }
  return advert.gateway == context_.self() ? nullptr : begin_round(sender, advert, is_sought, is_stale);
}

Route* Routes::begin_round(DeviceId sender, const Advert& advert, bool is_sought, bool is_stale) {
  if (!context_.is_gateway(advert.gateway) || context_.is_vehicle(sender)) return nullptr;
  Route fresh{.advert = advert, .heard = context_.now, .neighbours = {{sender, advert.hops, advert.parents}}};
  ++fresh.advert.hops;
  fresh.stale = is_stale;
  const Route* replaced = find(advert.gateway);
  fresh.retracts =
      replaced != nullptr && !replaced->withheld && replaced->advert.archiving && !advert.archiving;
  fresh.paid_at = std::max(context_.now, replaced != nullptr ? replaced->paid_at : Uptime{}) + kCostOfRound;
  if (fresh.paid_at - context_.now > kRoundCredit) return nullptr;
  if (replaced == nullptr && routes_.size() >= kMaxRoutes) {
    const auto stays = [&](const Route& route) {
      return route.advert.gateway == kept ? 2 : is_passed_on(route) ? 1 : 0;
    };
    replaced = &*std::max_element(routes_.begin(), routes_.end(), [&](const Route& a, const Route& b) {
      const int lead = stays(a) - stays(b);
      return lead != 0 ? lead > 0 : is_better(a, b);
    });
    is_sought = is_sought || is_better(fresh, *replaced);
    const bool is_needed = stays(*replaced) > 0;
    const bool has_room = routes_.size() < kMaxRoutesToSides;
    if (!is_sought && !(is_passed_on(fresh) && (has_room || !is_needed))) return nullptr;
    if (is_needed && has_room) replaced = nullptr;
  }
  const std::optional<PublicKey> key = signer_of(advert, context_);
  if (!key) return nullptr;
  fresh.key = *key;
  fresh.advert.link = advance(advert.link, 1, context_.scheme());
  pass_on(fresh);
  if (replaced != nullptr) routes_.erase(routes_.begin() + (replaced - routes_.data()));
  return &routes_.emplace_back(std::move(fresh));
}

void Routes::pass_on(Route& route) {
  if (!context_.is_vehicle(context_.self()) && route.advert.hops < kMaxHops)
    route.passing_on.reset(route.advert.turn() / 3, kMostTellings, context_.now, context_.random);
}

void Routes::correct(Route& route) {
  // Among sleepers on one channel, further messages for all cost the far end its health reports.
  if (context_.on_battery() && context_.roster().rules().ratings.channels <= 1) return;
  if (!context_.is_vehicle(context_.self()) && route.corrections++ < kMostCorrections)
    route.passing_on.reset(route.advert.turn(), 1, context_.now, context_.random);
}

void Routes::tell_again() {
  for (Route& route : routes_) {
    if (context_.now - route.heard < kHealthPeriod && !route.passing_on.next_timer().is_set() &&
        !context_.is_vehicle(context_.self()) && route.advert.hops < kMaxHops)
      route.passing_on.reset(kTellAgainWithin, 2, context_.now, context_.random);
  }
}

void Routes::note_neighbour(Route& route, DeviceId sender, const Advert& advert) {
  Advert& own = route.advert;
  const Scheme& scheme = context_.roster().scheme();
  const bool known = std::any_of(route.neighbours.begin(), route.neighbours.end(),
                                 [&](const Route::Neighbour& each) { return each.device == sender; });
  // Somebody further out has heard.
  if (advert.hops > own.hops) route.passing_on.satisfy();
  // But not from here, if it takes itself for further out than it is. Its records would go a hop too many.
  if (advert.hops > own.hops + 1) correct(route);
  if (known || advert.hops > own.hops || context_.is_vehicle(sender)) return;
  if (advance(advert.link, own.hops - advert.hops, scheme) != own.link) return;
  if (advert.hops + 1 < own.hops) {
    own.hops = static_cast<std::uint8_t>(advert.hops + 1);
    own.link = advance(advert.link, 1, scheme);
    correct(route);
    std::erase_if(route.neighbours, [&](const Route::Neighbour& each) { return each.hops > own.hops; });
  }
  route.neighbours.push_back({sender, advert.hops, advert.parents});
  if (route.neighbours.size() > kMaxNeighbours)
    route.neighbours.erase(std::ranges::max_element(route.neighbours, {}, &Route::Neighbour::hops));
}

void Routes::originate(const Advert& advert) {
  std::erase_if(routes_, [&](const Route& route) { return route.advert.gateway == advert.gateway; });
  routes_.push_back(
      {.advert = advert, .key = context_.public_key(), .heard = context_.now, .began = context_.now});
  routes_.back().passing_on.reset(advert.turn() / 3, kMostFirstTellings, context_.now, context_.random);
}

void Routes::follow_roster() {
  std::erase_if(routes_, [&](const Route& route) { return !context_.is_gateway(route.advert.gateway); });
}

void Routes::run() {
  for (Route& route : routes_) {
    const bool is_due = route.passing_on.take(context_.now, context_.random);
    if (!is_due && !route.withheld) continue;
    route.withheld = route.advert.hops > 0 && !route.retracts && !is_passed_on(route);
    // Nearer gateways have been lost, and those further out must not wait for this one's next round.
    if (!is_due && !route.withheld && context_.now - route.heard < kOverdueAfter) pass_on(route);
    if (!is_due || route.withheld) continue;
    const auto nearer =
        std::count_if(route.neighbours.begin(), route.neighbours.end(),
                      [&](const Route::Neighbour& each) { return each.hops < route.advert.hops; });
    route.advert.parents = static_cast<std::uint8_t>(std::min<std::ptrdiff_t>(nearer, 7));
    (void)context_.air.send(
        {.kind = MessageKind::uplink, .priority = Priority::health, .body = encode_advert(route.advert)});
  }
}

Deadline Routes::next_timer() const {
  Deadline next;
  for (const Route& route : routes_) next.no_later_than(route.passing_on.next_timer());
  return next;
}

bool Routes::is_better(const Route& a, const Route& b) const {
  const auto rank = [&](const Route& route) {
    return std::tuple(route.stale || context_.now - route.heard >= kOverdueAfter, !route.advert.archiving,
                      route.advert.hops, route.advert.gateway);
  };
  return rank(a) < rank(b);
}

bool Routes::leads_its_side(const Route& route) const {
  bool leads = route.advert.archiving && !route.stale && context_.now - route.heard < kOverdueAfter;
  for (const Route& other : routes_)
    leads = leads && (other.advert.side() != route.advert.side() || !is_better(other, route));
  return leads;
}

bool Routes::is_passed_on(const Route& route) const {
  // No gateway that takes records can stand in for one of those.
  const bool is_apart = route.advert.has_failed_alone() && !route.stale;
  std::size_t better = 0;
  for (const Route& other : routes_)
    better += (!is_apart || other.advert.archive_failed()) && is_better(other, route) ? 1U : 0U;
  return better < kPassedOn || leads_its_side(route);
}

const Route* Routes::find(DeviceId gateway) const {
  for (const Route& route : routes_) {
    if (route.advert.gateway == gateway && context_.now - route.heard <= kForgetAfter) return &route;
  }
  return nullptr;
}

std::vector<const Route*> Routes::ranked() const {
  std::vector<const Route*> live;
  for (const Route& route : routes_) {
    if (context_.now - route.heard <= kForgetAfter) live.push_back(&route);
  }
  sort_all(live, [&](const Route* a, const Route* b) { return is_better(*a, *b); });
  return live;
}

std::optional<Step> Routes::step(DeviceId gateway, Lane lane, std::span<const DeviceId> not_to,
                                 const std::function<double(DeviceId)>& nearness) const {
  if (context_.is_vehicle(context_.self())) return step_from_vehicle(lane, not_to);
  const Route* route = find(gateway);
  if (route == nullptr) return std::nullopt;
  std::vector<Route::Neighbour> able = route->neighbours;
  std::erase_if(able, [&](const Route::Neighbour& each) {
    return contains(not_to, each.device) || context_.peer(each.device) == nullptr ||
           (lane.sideways && each.hops == route->advert.hops);
  });
  if (able.empty()) return std::nullopt;
  for (Route::Neighbour& each : able)
    each.failed =
        each.failed || context_.now - context_.peer(each.device)->heard > 4 * context_.air.beacon_period();
  const auto avoided = [&](const Route::Neighbour& each) {
    return each.device != gateway && lane.avoids(each.device);
  };
  // Otherwise all prefer the same few relays, so that reports merge.
  const auto rank = [&](const Route::Neighbour& each) {
    return std::tuple(each.failed, avoided(each), each.hops, nearness ? nearness(each.device) : 0,
                      -each.parents, mix(each.device));
  };
  sort_all(able, [&](const auto& a, const auto& b) { return rank(a) < rank(b); });
  // Where the lane would avoid them all, it at least avoids the one that the other lane takes. After a step
  // sideways, that is not the best of these but the last sender's. Each later pair of lanes tries the next.
  const std::size_t turn = avoided(able[0]) ? (lane.number - 1U) / 2 + (lane.sideways ? 0 : 1) : 0;
  const Route::Neighbour& best = able[turn % able.size()].failed ? able[0] : able[turn % able.size()];
  return Step{best.device, best.hops == route->advert.hops, avoided(best)};
}

std::optional<Step> Routes::step_from_vehicle(Lane lane, std::span<const DeviceId> not_to) const {
  // It has moved since it heard the advert, so it takes whoever it hears now.
  std::vector<RadioPeer> heard = context_.peers();
  std::erase_if(heard, [&](const RadioPeer& each) { return each.vehicle || contains(not_to, each.device); });
  const auto rank = [&](const RadioPeer& each) {
    const Nanos silence = context_.now - each.heard;
    return std::tuple(silence / (2 * kSecond), lane.avoids(each.device), silence);
  };
  const auto best = std::min_element(heard.begin(), heard.end(),
                                     [&](const auto& a, const auto& b) { return rank(a) < rank(b); });
  return best == heard.end() ? std::nullopt : std::optional(Step{best->device});
}

bool Routes::is_sideways(DeviceId gateway, DeviceId neighbour) const {
  const Route* route = context_.is_vehicle(context_.self()) ? nullptr : find(gateway);
  return route != nullptr && std::ranges::any_of(route->neighbours, [&](const Route::Neighbour& each) {
           return each.device == neighbour && each.hops == route->advert.hops;
         });
}

void Routes::note_failure(DeviceId neighbour) {
  for (Route& route : routes_) {
    for (Route::Neighbour& each : route.neighbours) each.failed = each.failed || each.device == neighbour;
  }
}

}  // namespace meshtime::net
