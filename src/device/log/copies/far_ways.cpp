#include "device/log/copies/far_ways.h"

#include <algorithm>

#include "device/net/routes.h"

namespace meshtime {
namespace {

constexpr std::size_t kHop = net::Surroundings::kLongestHop;
/// After about so many batches the best way is sought afresh, as a better one may have mended.
constexpr int kBatchesPerWay = 16;
constexpr std::ptrdiff_t kEndsOfASide = 3;

}  // namespace

// Among loops, another way of as many hops can be shorter by nearly one.
std::size_t FarWays::whole_distance() const {
  return kDistance + (moves() ? kHop : 0) + (surroundings_.branches() ? kHop : kHop / 2);
}

// In one tunnel, a first holder on the other side is margin enough.
std::size_t FarWays::onward(DeviceId first_hop) const {
  return whole_distance() - (!surroundings_.branches() && opposite(first_hop) ? kHop / 2 : 0);
}

// Around a cut that has just healed, lists of neighbours can put two on different sides that are not.
bool FarWays::lead_apart(const net::Path& one, const net::Path& other) const {
  const auto hops_to = [&](const net::Path& way) {
    return surroundings_.surveyed_hops(context_.self(), way.back());
  };
  return std::ranges::find_first_of(one, other) == one.end() &&
         surroundings_.are_opposite(one[0], other[0]) &&
         surroundings_.surveyed_hops(one.back(), other.back()) + 1 >= hops_to(one) + hops_to(other);
}

bool FarWays::are_mates(const Copy& one, const Copy& other) const {
  if (!one.stopped_short() || !other.stopped_short()) return false;
  const std::size_t whole = whole_distance();
  const std::size_t reach = 2 * whole - std::min(one.short_by + other.short_by, 2 * whole);
  // Among loops the two sides may meet, and a vehicle has moved between them, so their distances do not add.
  if (!surroundings_.branches() && !moves())
    return reach >= whole && lead_apart(one.way, other.way) && !poles_.too_near(one.device, other.device);
  const auto hops = static_cast<std::size_t>(surroundings_.surveyed_hops(one.device, other.device));
  // All hops but the last are as long as those of the two ways.
  return hops > 0 && (hops - 1) * reach / (one.way.size() + other.way.size()) + 1 >= kDistance &&
         !poles_.too_near(one.device, other.device);
}

const Copy& FarWays::at_best(const Copy& copy) const {
  const auto found = std::ranges::find_if(chosen_, [&](const End& end) { return end.at.is_at(copy); });
  return found == chosen_.end() ? copy : found->at;
}

std::optional<DeviceId> FarWays::opposite(DeviceId first_hop, std::uint8_t detour) const {
  for (const std::uint8_t by : {detour, std::uint8_t{0}}) {
    const std::optional<DeviceId> other = surroundings_.furthest(first_hop, {}, by);
    if (other && surroundings_.are_opposite(first_hop, *other)) return other;
  }
  return std::nullopt;
}

std::optional<DeviceId> FarWays::dead_end_behind(DeviceId first_hop) const {
  return is_nearly_enough() ? surroundings_.behind(first_hop) : std::nullopt;
}

bool FarWays::is_in_reach(Way way) const {
  const RadioPeer* peer = context_.peer(way.first_hop);
  return peer != nullptr &&
         (!moves() || enclosed_ != true || context_.now - peer->heard < 3 * context_.air.beacon_period());
}

bool FarWays::is_tried(DeviceId first_hop) const {
  return std::ranges::any_of(
      ends_, [&](const End& end) { return !surroundings_.are_opposite(first_hop, end.way.first_hop); });
}

std::optional<DeviceId> FarWays::untried(std::optional<DeviceId> inward) const {
  const auto is_stale = [&](const End& end) { return !is_in_reach(end.way); };
  if (chosen_.empty() || std::ranges::any_of(chosen_, is_stale))
    return surroundings_.furthest(avoided_ ? avoided_ : inward, {}, detour_);
  const End& best = chosen_[0];
  // One failure outward must not leave a device with only the way that its uploads take.
  std::optional<DeviceId> other = !enough_ ? opposite(best.way.first_hop, detour_)
                                  : inward ? opposite(*inward, detour_)
                                           : std::nullopt;
  if (!other && !enough_) other = dead_end_behind(best.way.first_hop);
  return other && !is_tried(*other) ? other : std::nullopt;
}

FarWays::Shares FarWays::share_out(const LogState& state, const RangeSet& places,
                                   std::optional<DeviceId> inward) const {
  Shares shares{.hemmed_in = places};
  RangeSet resting;
  const auto give = [&](Way way, const RangeSet& but_for) {
    RangeSet taken = shares.hemmed_in - but_for - resting;
    shares.hemmed_in = shares.hemmed_in - taken;
    if (!taken.empty()) shares.legs.push_back({way, std::move(taken)});
  };
  for (const Poles::Pole& pole : poles_.all()) {
    const bool is_last = poles_.are_enough() && &pole == &poles_.all().back();
    const Copy* copy = is_last ? nullptr : state.copy_at(pole.device, Copy::Kind::far);
    give({.pole = pole.device}, copy != nullptr ? copy->held : RangeSet());
  }
  // Those that are at one pole already are the older.
  std::ranges::reverse(shares.legs);
  if (poles_.seem_enough()) return shares;
  // While the ends are much too near, one copy is all that is worth its air.
  if (!enough_ && enclosed_ == true && !is_nearly_enough())
    resting = held_once(state.copies, Copy::Kind::far);
  const std::optional<DeviceId> fresh = untried(inward);
  for (const End& end : chosen_) {
    if ((fresh && enough_) || !is_in_reach(end.way)) break;
    const bool is_last = enough_ && &end == &chosen_.back();
    const Copy* copy = is_last ? nullptr : find_copy(state.copies, end.at);
    give(end.way, copy != nullptr ? copy->held : RangeSet());
  }
  // A vehicle finds new ways wherever it goes, and must not send its whole history down each.
  if (fresh)
    give({*fresh, detour_},
         moves() && enclosed_ == true ? held_twice(state.copies, Copy::Kind::far) : RangeSet());
  // The legs take turns, so one that fails or is busy holds up no other.
  if (!shares.legs.empty() && avoided_ == shares.legs[0].way.first_hop)
    std::swap(shares.legs[0], shares.legs.back());
  return shares;
}

std::optional<FarWays::Way> FarWays::to_explore(int turn) {
  const auto detour = static_cast<std::uint8_t>(turn % 4 < 2 ? 0 : context_.random.below(net::Lane::kCount));
  std::optional<DeviceId> first_hop =
      avoided_ && !opposite(*avoided_) ? dead_end_behind(*avoided_) : std::nullopt;
  if (!first_hop) first_hop = surroundings_.furthest(avoided_, {}, detour);
  return first_hop ? std::optional(Way{*first_hop, detour}) : std::nullopt;
}

std::size_t FarWays::span() const {
  std::size_t devices = 0;
  for (const End& end : chosen_) devices += whole_distance() - std::min(end.at.short_by, whole_distance());
  return devices;
}

bool FarWays::is_nearly_enough() const { return (moves() ? widest_ : span()) + 2 * kHop > whole_distance(); }

net::Path FarWays::start_of(Way way) const {
  if (!moves()) return {way.first_hop};
  // No list names a vehicle, so its first relay cannot tell which way is onward.
  const auto nearness = [&](DeviceId device) {
    return std::ranges::count_if(context_.peers(), [&](const RadioPeer& peer) {
      return peer.device == device || net::contains(surroundings_.heard_by(peer.device), device);
    });
  };
  const std::span<const DeviceId> next = surroundings_.heard_by(way.first_hop);
  if (next.empty() || way.detour % 2 != 0) return {way.first_hop};
  const DeviceId second = std::ranges::min(next, {}, nearness);
  return nearness(second) == 1 ? net::Path{way.first_hop, second} : net::Path{way.first_hop};
}

void FarWays::learn(Way way, const std::optional<Copy>& end) {
  // A side must not lose its only end to the other's, or each would seem untried in turn.
  std::erase_if(ends_, [&](const End& old) {
    const bool is_replaced = moves() && end && old.at.device == end->device &&
                             !surroundings_.are_opposite(old.way.first_hop, way.first_hop);
    return old.way == way || is_replaced || !is_in_reach(old.way);
  });
  if (end) add({way, *end});
  if (!end) detour_ = static_cast<std::uint8_t>(1 + context_.random.below(net::Lane::kCount - 1));
  // A vehicle's failures are mostly of relays that it has left behind, and a detour may miss the last device.
  if (moves() && enclosed_ == true && (end || !is_in_reach(way))) detour_ = 0;
  if (!end || end->short_by > 0) {
    avoided_ = way.first_hop;
  } else if (context_.random.below(way.detour == 0 ? kBatchesPerWay : kBatchesPerWay / 4) == 0) {
    forget();
  }
  choose();
  if (!end) return;
  enough_ || end->short_by == 0 ? poles_.forget() : poles_.seek(end->device);
}

void FarWays::forget() {
  ends_.clear();
  avoided_.reset();
  detour_ = 0;
  enclosed_ = false;
  choose();
}

// Among equals the older stays first, as each new choice costs a copy of all that is hemmed in.
void FarWays::add(End end) {
  const auto place =
      std::ranges::upper_bound(ends_, end.at.short_by, {}, [](const End& one) { return one.at.short_by; });
  ends_.insert(place, std::move(end));
  for (End& next : std::exchange(ends_, {})) {
    const auto is_beside = [&](const End& one) { return !are_opposite(one, next); };
    const auto is_same = [&](const End& one) { return one.at.device == next.at.device && is_beside(one); };
    if (std::ranges::count_if(ends_, is_beside) < kEndsOfASide && std::ranges::none_of(ends_, is_same))
      ends_.push_back(std::move(next));
  }
}

void FarWays::choose() {
  chosen_.clear();
  enough_ = false;
  if (ends_.empty()) return;
  chosen_.push_back(ends_[0]);
  enough_ = ends_[0].at.short_by == 0;
  int most_apart = 0;
  for (auto one = ends_.begin(); one != ends_.end(); ++one) {
    for (auto other = one + 1; other != ends_.end() && !enough_; ++other) {
      enough_ = are_mates(one->at, other->at);
      const int hops = moves() || surroundings_.branches()
                           ? surroundings_.surveyed_hops(one->at.device, other->at.device)
                           : 0;
      const int apart = hops > 0 ? hops - 1 : are_opposite(*one, *other) ? 1 : 0;
      if (enough_ || apart > most_apart) chosen_ = {*one, *other};
      most_apart = std::max(most_apart, apart);
    }
  }
  widest_ = std::max(widest_, span());
  if (enough_ || !untried(std::nullopt)) enclosed_ = !enough_;
}

}  // namespace meshtime
