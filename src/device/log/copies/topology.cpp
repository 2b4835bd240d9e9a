#include "device/log/copies/topology.h"

#include <algorithm>

#include "common/base/invariant.h"

namespace meshtime {
namespace {

using Apart = Topology::Apart;
using Rule = net::Heading::Rule;
using Stop = net::TunnelMap::Stop;

constexpr std::size_t kHop = net::Surroundings::kLongestHop;
/// A holder is sought this far off, and twice a fall's length if there is none, as the way round a gap can be
/// longer than the distance.
constexpr std::size_t kUsualRoute = kDevicesInAFall + 2 * kHop;
constexpr std::size_t kMostCandidates = 48;
constexpr std::size_t kMostPoles = 4;
constexpr std::size_t kMaxObstacles = 16;
constexpr std::size_t kMaxFalls = 12;
constexpr std::size_t kProbedBeyondAGap = 2 * kHop;
/// Where there is room without it, a gap is forgotten after this long. It may have been only a fade.
constexpr Nanos kGapLasts = 4 * kClearWithin;
constexpr int kFailuresOfAHolder = 3;
/// Other lanes take more hops, so the best is tried again after about so many batches.
constexpr int kBatchesPerLane = 6;
/// After an opening, devices pass on old lists for about this long.
constexpr Nanos kListsSpreadIn = 12 * kSecond;
constexpr Nanos kListsLastOnMains = 540 * kSecond;
constexpr Nanos kListsLastOnBattery = 3600 * kSecond;

// In hops.
constexpr double kCostOfTheUploadsWay = 1.5;
constexpr double kCostOfAFailedWay = 2;
/// A list may lack a link, which a device or two more make up for.
constexpr double kCostOfNoSlack = 1.5;
/// Each new holder must be put on trial, and then be asked for as long as it holds anything.
constexpr double kWorthOfAnOldHolder = 0.45;
constexpr double kWorthOfADevice = 0.1;

bool is_far(const Copy& copy) { return copy.kind == Copy::Kind::far; }

RangeSet held_afar_by(const LogState& state, DeviceId device) {
  const Copy* copy = state.copy_at(device, Copy::Kind::far);
  return copy == nullptr ? RangeSet() : copy->held;
}

}  // namespace

bool Topology::hears(DeviceId device) const {
  const RadioPeer* peer = context_.peer(device);
  return peer != nullptr &&
         (!context_.moves() || context_.now - peer->heard < 4 * context_.air.beacon_period());
}

const net::TunnelMap::Lists& Topology::lists_of(const Walk& walk) const {
  return surroundings_.trusts_survey() ? walk.evidence.of_the_unsurveyed : walk.evidence.of_all;
}

Uptime Topology::lists_count_from() const { return surroundings_.unchanged_since() + kListsSpreadIn; }

Nanos Topology::lists_last() const { return context_.on_battery() ? kListsLastOnBattery : kListsLastOnMains; }

Uptime Topology::lists_are_renewed_from() const {
  return std::max(lists_count_from(), context_.now - lists_last());
}

const Topology::Fall& Topology::known_fall_around(DeviceId device) const {
  std::erase_if(falls_, [&](const Fall& one) { return one.edition != map_.edition(); });
  for (const Fall& one : falls_) {
    if (one.walk.stops[0].device == device) return one;
  }
  if (falls_.size() == kMaxFalls) falls_.erase(falls_.begin());
  Fall& fall = falls_.emplace_back(map_.edition(), fall_around(device));
  // One new device among surveyed ones opens no way, but a run of them may.
  fall.leaves_the_survey = std::ranges::any_of(fall.walk.stops, [&](const Stop& stop) {
    return stop.distance > 0 && !map_.is_surveyed(stop.device) &&
           !map_.is_surveyed(fall.walk.stops[stop.after].device);
  });
  return fall;
}

Apart Topology::apart(DeviceId one, DeviceId other) const {
  if (!map_.places(one)) return Apart::unknown;
  if (map_.is_out_of_use(other)) return Apart::no;
  const Fall& known = known_fall_around(one);
  const Walk& fall = known.walk;
  if (const Stop* stop = fall.find(other)) {
    // At the edge of a map that is half drawn, devices seem nearer than they are, and tunnels seem to branch.
    const bool is_plainly_near = map_.places(other) && stop->distance + kHop < kDevicesInAFall;
    return lists_of(fall).are_known || is_plainly_near ? Apart::no : Apart::unknown;
  }
  if (fall.is_cut_short() || !map_.places(other)) return Apart::unknown;
  if (lists_of(fall).whole_at < lists_count_from()) return Apart::probably;
  return known.leaves_the_survey ? Apart::surely : Apart::surveyed;
}

// A neighbour that is not heard proves nothing, and is made up for once it would have been found.
bool Topology::is_there(const Copy& copy, Apart least) const {
  if (copy.kind > Copy::Kind::far || context_.is_vehicle(copy.device)) return false;
  return is_far(copy) || context_.peer(copy.device) != nullptr ||
         (least < Apart::surely && !surroundings_.knows_all());
}

// Nothing checks that a neighbour has kept its copy, so it may only make up for the map's doubt.
bool Topology::may_pair(const Copy& copy, DeviceId far) const {
  if (is_far(copy) || !map_.places(context_.self())) return true;
  const Stop* stop = known_fall_around(context_.self()).walk.find(far);
  return stop == nullptr || stop->distance >= kDevicesInAFall;
}

RangeSet Topology::spread(const LogState& state, Apart least,
                          const std::function<bool(const Copy&)>& counts) const {
  const auto is_counted = [&](const Copy& copy) {
    return is_there(copy, least) && (!counts || counts(copy));
  };
  RangeSet places;
  for (const Copy& far : state.copies) {
    if (!is_far(far) || !is_counted(far)) continue;
    const Apart own = apart(context_.self(), far.device);
    // Where the map does not say, the relays' reckoning must do.
    const bool is_reckoned = least < Apart::surely && far.short_by == 0 && own == Apart::unknown;
    if (own >= least || is_reckoned) places = places | far.held;
    for (const Copy& other : state.copies) {
      if (&other == &far || !is_counted(other)) continue;
      const RangeSet shared = (far.held & other.held) - places;
      if (!shared.empty() && may_pair(other, far.device) && apart(other.device, far.device) >= least)
        places = places | shared;
    }
  }
  return places;
}

bool Topology::take_change() {
  std::uint64_t seen = 2 * map_.edition() + (surroundings_.knows_all() ? 1 : 0);
  for (const RadioPeer& peer : context_.peers())
    seen += context_.moves() || peer.vehicle ? 0 : mix(peer.device + 1);
  return std::exchange(seen_, seen) != seen;
}

DeviceId Topology::start() const {
  if (map_.places(context_.self())) return context_.self();
  if (reach_ && hears(reach_->walk.stops[0].device) && reach_->walk.stops.size() > 1)
    return reach_->walk.stops[0].device;
  const RadioPeer* latest = nullptr;
  for (const RadioPeer& peer : context_.peers()) {
    if ((latest == nullptr || peer.heard > latest->heard) && map_.places(peer.device)) latest = &peer;
  }
  return latest == nullptr ? context_.self() : latest->device;
}

bool Topology::can_hold(DeviceId device) const { return !shunned_.contains(device) && map_.places(device); }

const Topology::Reach& Topology::reach() const {
  const DeviceId from = start();
  const auto has_closed = [&](const Gap& gap) {
    return gap.last == context_.self() &&
           std::ranges::any_of(gap.beyond, [&](DeviceId one) { return hears(one); });
  };
  if (std::erase_if(gaps_, has_closed) == 0 && reach_ && reach_->edition == map_.edition() &&
      reach_->walk.stops[0].device == from && !reach_->until.due(context_.now))
    return *reach_;
  std::erase_if(shunned_, [&](const auto& one) { return one.second <= context_.now; });
  if (reach_ && reach_->is_enough)
    std::erase_if(gaps_, [&](const Gap& gap) { return gap.since + kGapLasts <= context_.now; });
  std::vector<net::TunnelMap::Gap> gaps;
  gaps.reserve(gaps_.size());
  for (const Gap& gap : gaps_) gaps.emplace_back(gap.last, gap.beyond[0]);
  Reach& found = reach_.emplace(map_.edition());
  for (const std::size_t furthest : {kUsualRoute, 2 * kDevicesInAFall}) {
    found.walk = map_.walk(from, furthest, gaps);
    choose_poles(found);
    if (found.is_enough || found.walk.stops.back().distance < furthest) break;
  }
  for (const auto& [device, until] : shunned_) found.until.no_later_than(until);
  for (const Gap& gap : gaps_)
    found.until.no_later_than(found.is_enough ? gap.since + kGapLasts : Deadline());
  return found;
}

// One of any two lies at least half their distance from here. The start is the cheapest to reach.
void Topology::choose_poles(Reach& reach) const {
  const std::vector<Stop>& stops = reach.walk.stops;
  net::Path candidates{stops[0].device};
  for (auto stop = stops.rbegin(); stop + 1 != stops.rend() && candidates.size() < kMostCandidates; ++stop) {
    if (2 * (stop->distance + kHop) >= kDevicesInAFall) candidates.push_back(stop->device);
  }
  reach.span = 0;
  reach.poles.clear();
  for (const DeviceId one : candidates) {
    if (!can_hold(one)) continue;
    const Walk fall = fall_around(one);
    for (const Stop& stop : stops) {
      const Stop* near = fall.find(stop.device);
      const std::size_t span = near == nullptr ? kDevicesInAFall + fall.doubt : near->distance;
      // Among equals the choice must not change, as each new one costs a copy of all that is hemmed in.
      const net::Path poles{std::min(one, stop.device), std::max(one, stop.device)};
      if (near == nullptr ? fall.is_cut_short()
                          : span < reach.span || (span == reach.span && poles >= reach.poles))
        continue;
      if (!can_hold(stop.device)) continue;
      reach.span = span;
      reach.is_enough = near == nullptr;
      reach.poles = reach.is_enough ? net::Path{one} : poles;
      if (reach.is_enough) return;
    }
  }
  if (reach.span + reach.walk.doubt >= kDevicesInAFall) add_rivals(reach);
  std::erase(reach.poles, context_.self());
}

// Where tunnels fork near their ends, another tip may be the furthest. Hops round a distance up, but from
// each device of a neighbourhood they round it differently.
void Topology::add_rivals(Reach& reach) const {
  for (std::size_t i = 0; i < reach.poles.size() && reach.poles.size() < kMostPoles && reach.walk.doubt > 0;
       ++i) {
    std::map<DeviceId, int> sums;
    net::Path starts = map_.links(reach.poles[i]);
    starts.push_back(reach.poles[i]);
    for (const DeviceId from : starts) {
      for (const auto& [device, hops] : map_.hops_from(from)) sums[device] += hops;
    }
    net::Path among = reach.poles;
    const Walk fall = fall_around(reach.poles[i]);
    for (const Stop& other : fall.stops) {
      if (other.distance + fall.doubt >= kDevicesInAFall && reach.walk.find(other.device) != nullptr &&
          can_hold(other.device))
        among.push_back(other.device);
    }
    const DeviceId rival = std::ranges::max(among, {}, [&](DeviceId one) { return sums[one]; });
    if (!net::contains(reach.poles, rival)) reach.poles.push_back(rival);
  }
}

// In one tunnel, a neighbour on the other side is margin enough.
std::size_t Topology::onward(DeviceId first_hop) const {
  const std::size_t margin = surroundings_.behind(first_hop) ? 0 : kHop / 2;
  return kDevicesInAFall + std::max(margin, std::min(reach().walk.doubt, kHop));
}

// It counts only where the map says nothing, as after a start. A loop makes the way that relays find longer
// than the distance. A route may lead to one of a pair, which is not far enough by itself.
std::size_t Topology::short_by(const net::Heading& heading, DeviceId end, std::size_t reckoned) const {
  const bool is_short = heading.follows_a_route() && apart(context_.self(), end) < Apart::probably;
  return is_short ? kDevicesInAFall : reckoned;
}

std::vector<std::pair<DeviceId, RangeSet>> Topology::sides(const LogState& state,
                                                           std::optional<DeviceId> inward) const {
  const std::optional<DeviceId> first = surroundings_.furthest(avoided_ ? avoided_ : inward, {}, lane_);
  if (!first) return {};
  if (context_.is_small_mine()) return {{*first, held_once(state.copies, Copy::Kind::far)}};
  std::vector<std::pair<DeviceId, RangeSet>> sides{{*first, {}}};
  if (const std::optional<DeviceId> second = surroundings_.behind(*first))
    sides.emplace_back(*second, RangeSet());
  for (auto& [hop, gone] : sides) {
    for (const Copy& copy : state.copies) {
      if (is_far(copy) && !copy.way.empty() && !surroundings_.are_opposite(hop, copy.way[0]))
        gone = gone | copy.held;
    }
    // Round a loop both may lead to one holder, whose copy names only the last.
    for (const auto& [first_hop, end] : ends_) {
      if (!surroundings_.are_opposite(hop, first_hop)) gone = gone | held_afar_by(state, end);
    }
  }
  return sides;
}

RangeSet Topology::hemmed_in(const LogState& state, const RangeSet& places) const {
  const Reach& around = reach();
  if (around.is_enough) return {};
  RangeSet hemmed = places;
  if (!is_mapped()) {
    for (const auto& [hop, gone] : sides(state, std::nullopt)) hemmed = hemmed & gone;
    return surroundings_.knows_places() ? hemmed : RangeSet();
  }
  // While the ends are much too near, one copy is all that is worth its air.
  const bool is_much_too_near = around.span + kHop < kDevicesInAFall;
  bool is_beside_all = true;
  for (const DeviceId pole : around.poles) {
    hemmed =
        hemmed & (is_much_too_near ? held_once(state.copies, Copy::Kind::far) : held_afar_by(state, pole));
    is_beside_all = is_beside_all && context_.peer(pole) != nullptr;
  }
  // A short copy adds little to an archive's.
  return is_much_too_near && is_beside_all ? places
                                           : hemmed | (has_room() ? RangeSet() : places & state.archived());
}

std::vector<Copy> Topology::holders(const LogState& state, const RangeSet& places) const {
  std::vector<Copy> all;
  if (map_.places(context_.self())) all.push_back({context_.self(), Copy::Kind::far, places});
  for (const Copy& copy : state.copies) {
    if (RangeSet held = copy.held & places;
        !held.empty() && is_there(copy, Apart::surely) && map_.places(copy.device))
      all.push_back({copy.device, copy.kind, std::move(held)});
  }
  return all;
}

// The air is shortest at junctions, so a device costs more for each link above those of a plain tunnel.
std::vector<double> Topology::costs(const LogState& state, std::optional<DeviceId> inward) const {
  const std::vector<Stop>& stops = reach().walk.stops;
  const net::Path links = map_.links(stops[0].device);
  int stride = 1;
  for (const Stop& stop : stops) stride = net::contains(links, stop.device) ? stop.distance : stride;
  std::vector<double> on_the_way(stops.size());
  std::vector<double> all(stops.size());
  for (std::size_t i = 1; i < stops.size(); ++i) {
    const Stop& stop = stops[i];
    on_the_way[i] = on_the_way[stop.after] + std::max(0.0, stop.links / (2.0 * stride) - 1) +
                    (stop.device == inward ? kCostOfTheUploadsWay : 0) +
                    (stop.device == avoided_ ? kCostOfAFailedWay : 0);
    const int hops = (stop.distance + stride - 1) / stride;
    // Chance breaks ties, so that neighbours do not all choose alike.
    const double lot = static_cast<double>(mix(stop.device * 65'536ULL + context_.self()) % 100) / 100;
    all[i] = on_the_way[i] + hops - kWorthOfADevice * ((stop.distance - 1) % stride - lot) -
             (state.copy_at(stop.device, Copy::Kind::far) != nullptr ? kWorthOfAnOldHolder : 0);
  }
  return all;
}

std::optional<std::pair<DeviceId, RangeSet>> Topology::cheapest(const LogState& state, const RangeSet& places,
                                                                std::optional<DeviceId> inward) const {
  const std::vector<double> cost = costs(state, inward);
  const std::vector<Stop>& stops = reach().walk.stops;
  std::vector<RangeSet> cleared(stops.size());
  std::vector<bool> has_slack(stops.size());
  for (const Copy& holder : holders(state, places)) {
    const Walk fall = known_fall_around(holder.device).walk;
    for (std::size_t i = 0; i < stops.size() && !fall.is_cut_short(); ++i) {
      if (fall.find(stops[i].device) != nullptr || !may_pair(holder, stops[i].device)) continue;
      cleared[i] = cleared[i] | holder.held;
      has_slack[i] = has_slack[i] || map_.is_surveyed(holder.device) ||
                     fall.find(stops[stops[i].after].device) == nullptr;
    }
  }
  std::optional<std::pair<DeviceId, RangeSet>> best;
  double least = 0;
  for (std::size_t i = 0; i < stops.size(); ++i) {
    if (!cleared[i].contains(places.first()) || stops[i].device == context_.self() ||
        !can_hold(stops[i].device))
      continue;
    // Those that it leaves need a journey of their own.
    const double share = static_cast<double>(cleared[i].count()) / static_cast<double>(places.count());
    const double sum = (cost[i] + (has_slack[i] ? 0 : kCostOfNoSlack)) * (2 - share);
    if (best && sum >= least) continue;
    best = {stops[i].device, cleared[i]};
    least = sum;
  }
  return best;
}

std::optional<Topology::Leg> Topology::unmapped_leg(const LogState& state, const RangeSet& places,
                                                    std::optional<DeviceId> inward) const {
  for (const auto& [hop, gone] : sides(state, inward)) {
    if (RangeSet rest = places - gone; !rest.empty())
      return Leg{{Rule::away, {hop}, 0, onward(hop), {lane_}}, std::move(rest)};
  }
  return std::nullopt;
}

net::Heading Topology::route(const Walk& walk, const Stop& to) const {
  net::Path path = walk.path_to(to);
  if (walk.stops[0].device != context_.self()) path.insert(path.begin(), walk.stops[0].device);
  return {.rule = Rule::away, .ahead = std::move(path), .lane = {lane_}};
}

std::optional<net::Heading> Topology::route_to(DeviceId device) const {
  if (hears(device)) return net::Heading::to(device);
  const Walk walk = map_.walk(start(), kUsualRoute);
  const Stop* stop = walk.find(device);
  return stop == nullptr ? std::nullopt : std::optional(route(walk, *stop));
}

std::optional<Topology::Leg> Topology::next_leg(const LogState& state, const RangeSet& places,
                                                std::optional<DeviceId> inward) {
  for (std::size_t tries = 0; tries < kMaxObstacles; ++tries) {
    const RangeSet owed = places - hemmed_in(state, places);
    if (owed.empty()) break;
    if (!is_mapped()) return unmapped_leg(state, owed, inward);
    auto target = reach().is_enough ? cheapest(state, owed, inward) : std::nullopt;
    net::Path poles = reach().poles;
    // A fall's length may be reached by way of either, so those that are at one already go on first.
    std::ranges::stable_sort(poles, {}, [&](DeviceId pole) {
      return std::pair(held_afar_by(state, pole).contains(owed.first()), context_.peer(pole) != nullptr);
    });
    if (!target && !poles.empty()) target = {poles[0], owed - held_afar_by(state, poles[0])};
    if (!target || target->second.empty() || target->first == context_.self()) break;
    const Stop* stop = reach().walk.find(target->first);
    if (!invariant(stop != nullptr, "a far holder is chosen from those in reach")) break;
    net::Heading heading = route(reach().walk, *stop);
    if (std::ranges::any_of(heading.ahead, [&](DeviceId one) { return context_.peer(one) != nullptr; }))
      return Leg{std::move(heading), std::move(target->second)};
    note_gap(heading.ahead, context_.self());
  }
  return std::nullopt;
}

void Topology::shun(DeviceId device, Nanos span) {
  if (shunned_.size() == kMaxObstacles && !shunned_.contains(device)) shunned_.erase(shunned_.begin());
  if (shunned_.insert_or_assign(device, context_.now + span).second && reach_) reach_->until = context_.now;
}

// Its probes go on past the route's end, which may be all that is missing.
void Topology::note_gap(const net::Path& path, DeviceId last) {
  const auto next = last == context_.self() ? path.begin() : std::ranges::find(path, last) + 1;
  net::Path beyond(next, next + std::min<std::ptrdiff_t>(path.end() - next, kProbedBeyondAGap));
  const auto is_same = [&](const Gap& gap) { return gap.last == last && gap.beyond[0] == beyond[0]; };
  if (std::ranges::any_of(gaps_, is_same)) return;
  if (beyond.size() < kProbedBeyondAGap) {
    const std::array back{net::TunnelMap::Gap{path.back(), path.size() > 1 ? path.end()[-2] : last}};
    const Walk onward = map_.walk(path.back(), kProbedBeyondAGap - beyond.size(), back);
    for (const DeviceId one : onward.path_to(onward.stops.back())) {
      if (one == context_.self() || net::contains(path, one)) break;
      beyond.push_back(one);
    }
  }
  if (gaps_.size() == kMaxObstacles) gaps_.erase(gaps_.begin());
  gaps_.push_back({last, std::move(beyond), context_.now});
  if (reach_) reach_->until = context_.now;
}

void Topology::note_failure(const net::Heading& heading) {
  // Batches that were out together are one trial of their way, and say nothing of its end.
  if (heading.follows_a_route() && heading.lane.number != lane_ && failures_ > 0) return;
  avoided_ = heading.ahead.front();
  lane_ = static_cast<std::uint8_t>(1 + context_.random.below(net::Lane::kCount - 1));
  // The holder itself may be the cause.
  if (++failures_ % kFailuresOfAHolder == 0 && heading.follows_a_route())
    shun(heading.ahead.back(), kClearWithin / 2);
}

void Topology::pass_over(const net::Heading& heading, DeviceId end, Nanos span) {
  shun(end, span);
  if (!heading.follows_a_route()) note_failure(heading);
}

void Topology::note_end(const net::Heading& heading, DeviceId end, std::size_t short_by) {
  const net::Path& path = heading.ahead;
  if (short_by > 0) avoided_ = path.front();
  failures_ = 0;
  if (context_.random.below(kBatchesPerLane) == 0) {
    lane_ = 0;
    if (heading.follows_a_route()) avoided_.reset();
  }
  if (!heading.follows_a_route()) {
    std::erase(ends_, std::pair(path.front(), end));
    if (ends_.size() == kMaxObstacles) ends_.erase(ends_.begin());
    return void(ends_.emplace_back(path.front(), end));
  }
  const auto passed = std::ranges::find(path, end) + 1;
  const auto is_passed = [&](const Gap& gap) {
    return std::find(path.begin(), passed, gap.beyond[0]) != passed;
  };
  if (std::erase_if(gaps_, is_passed) > 0) {
    lane_ = heading.lane.number;
    if (reach_) reach_->until = context_.now;
  } else if (passed != path.end()) {
    const std::size_t known = gaps_.size();
    note_gap(path, end);
    // If a probe then gets through, those few were only missing. A hop passes over no more.
    if (gaps_.size() > known && path.end() - passed < std::ptrdiff_t{kHop}) shun(path.back(), kGapLasts);
  }
}

void Topology::reopen() {
  gaps_.clear();
  shunned_.clear();
  reach_.reset();
  avoided_.reset();
  lane_ = 0;
}

// A fall goes by the distance, whatever gaps there are.
bool Topology::wants_lists() const {
  if (context_.is_small_mine() || !surroundings_.knows_places() || context_.now < lists_count_from())
    return false;
  const auto in_reach = lists_of(reach().walk).whole_at;
  return std::min(in_reach, lists_of(known_fall_around(start()).walk).whole_at) < lists_are_renewed_from();
}

std::optional<net::Heading> Topology::way_to_lists(bool at_random) {
  const Walk& walk = reach().walk;
  const auto is_wanted = [&](DeviceId device) {
    const auto list = map_.learned(device);
    return !(surroundings_.trusts_survey() && map_.is_surveyed(device)) &&
           (!list || list->first < lists_are_renewed_from() || (at_random && !list->second));
  };
  if (walk.stops.size() == 1 || !map_.places(walk.stops[0].device)) {
    const std::optional<DeviceId> hop = surroundings_.furthest(avoided_, {}, lane_);
    return hop ? std::optional(net::Heading{Rule::away, {*hop}}) : std::nullopt;
  }
  // The last stops rest on their neighbours' lists too, which they have.
  std::vector<const Stop*> useful;
  for (const Stop& stop : walk.stops) {
    const bool is_last = stop.distance == walk.stops.back().distance;
    if (is_wanted(stop.device) || (is_last && std::ranges::any_of(map_.links(stop.device), is_wanted)))
      useful.push_back(&stop);
  }
  // With none, two lists are at odds, and either may be old.
  const Stop* first = useful.empty() ? &walk.stops[context_.random.next() % walk.stops.size()]
                                     : useful[at_random ? context_.random.next() % useful.size() : 0];
  // An answer has the lists of all its sender's neighbours. Of those that nothing places, the furthest have
  // the fewest links.
  const net::Path links = map_.links(first->device);
  const Stop* best = first->device == context_.self() ? &walk.stops[1] : first;
  for (const Stop* other : useful) {
    if (!at_random && net::contains(links, other->device) && other->device != context_.self() &&
        std::pair(other->distance, -other->links) > std::pair(best->distance, -best->links))
      best = other;
  }
  net::Heading heading = route(walk, *best);
  // Any that lists it may be the one that leads there.
  for (const DeviceId one : map_.places(best->device) ? net::Path() : map_.links(best->device)) {
    if (one != context_.self() && !net::contains(heading.ahead, one))
      heading.ahead.insert(heading.ahead.end() - 1, one);
  }
  return heading;
}

net::Path Topology::known_around(DeviceId device) const {
  net::Path known = map_.links(device);
  std::erase_if(known, [&](DeviceId one) { return lacks_list_of(one); });
  return known;
}

bool Topology::lacks_list_of(DeviceId device) const {
  const auto list = map_.learned(device);
  return !list || !list->second || list->first < lists_are_renewed_from();
}

bool Topology::learn(ByteView lists) {
  bool is_news = false;
  for (const net::SignedList& list : net::read_signed_lists(lists)) {
    const bool was_lacking = lacks_list_of(list.device);
    is_news = (map_.learn(list) && was_lacking) || is_news;
  }
  return is_news;
}

std::optional<net::Heading> Topology::way_to_explore() {
  const Reach& around = reach();
  if (gaps_.empty()) {
    if (around.poles.empty() || around.is_enough || context_.is_small_mine()) return std::nullopt;
    const Stop* pole = around.walk.find(around.poles[context_.random.next() % around.poles.size()]);
    return pole == nullptr ? std::nullopt : std::optional(route(around.walk, *pole));
  }
  std::rotate(gaps_.begin(), gaps_.begin() + 1, gaps_.end());
  const Gap& gap = gaps_.back();
  const Stop* last = around.walk.find(gap.last);
  if (last == nullptr || gap.last == context_.self()) return std::nullopt;
  net::Heading heading = route(around.walk, *last);
  for (const DeviceId one : gap.beyond) {
    if (!net::contains(heading.ahead, one)) heading.ahead.push_back(one);
  }
  // A relay may have lied that the way ends with it, and some lanes pass it by.
  heading.lane.number =
      static_cast<std::uint8_t>(context_.random.below(3) == 0 ? context_.random.below(net::Lane::kCount) : 0);
  return heading;
}

}  // namespace meshtime
