#include "device/net/surroundings.h"

#include <algorithm>
#include <bit>
#include <set>

namespace meshtime::net {
namespace {

/// Links at the edge of range come and go, which is not worth telling.
constexpr Nanos kForgetAfter = 20 * kSecond;
constexpr Nanos kMayBeBackWithin = 4 * kSecond;
constexpr Nanos kTellWithin = 3 * kSecond;
constexpr int kTellings = 4;
constexpr std::size_t kLongestList = 512;  // Bytes.
constexpr std::size_t kMaxSurveyed = 64;
/// A doubt may have come and been missed in so long a pause.
constexpr Nanos kLongPause = 12 * kSecond;
/// News of one opening reaches those around it within this.
constexpr Nanos kSameOpening = 30 * kSecond;
/// In devices: a fall, and the way from an issuer to the further of two holders.
constexpr std::size_t kReachOfADoubt = 26;
/// A link at the edge of range passes over a few surveyed ones.
constexpr int kMostHopsOfALink = 3;
/// And over at most so many more devices than the longest of them.
constexpr int kEdgeOfRange = 2;

// In the units of `overlap`.
constexpr double kCostOfPoor = 8;
constexpr double kCostOfLeftBehind = 2;
constexpr double kCostOfStrangers = 4;
constexpr double kCostOfTheWrongSide = 9;
constexpr double kCostOfNoGain = 6;
/// Only breaks ties, as a liar can pad its list.
constexpr double kWorthOfBeyond = 0.05;

}  // namespace

void Surroundings::on_awake() {
  const Nanos gap = context_.now - std::exchange(awake_at_, context_.now);
  if (gap > std::max(2 * kSecond, 4 * context_.air.beacon_period())) listening_since_ = context_.now;
  if (gap >= kLongPause) has_listened_ = false;
  if (context_.now < refresh_at_) return;
  has_listened_ = has_listened_ || knows_places();
  refresh();
  review_doubt();
}

bool Surroundings::knows_all() const {
  // With several channels, a neighbour must first be searched for.
  const Nanos searches = context_.roster().rules().ratings.channels > 1 ? 8 : 1;
  return listened() >= searches * std::max(4 * kSecond, 6 * context_.air.beacon_period());
}

bool Surroundings::trusts_survey() const {
  return has_listened_ && doubt_ == 0 && context_.now - awake_at_ < kLongPause;
}

bool Surroundings::has_just_lost_one() const {
  return std::ranges::any_of(known_, [&](const Known& known) {
    return context_.peer(known.device) == nullptr && context_.now - known.in_reach < kMayBeBackWithin;
  });
}

bool Surroundings::knows_places() const {
  const auto untold = std::ranges::count_if(known_, [](const Known& known) { return !known.hears; });
  // One may be a liar, and never tell.
  return listened() >= (vehicle_ || untold == 0 ? 4 : untold == 1 ? 8 : 20) * kTellWithin;
}

const Surroundings::Known* Surroundings::find(DeviceId device) const {
  const auto found = std::ranges::find(known_, device, &Known::device);
  return found == known_.end() ? nullptr : &*found;
}

std::span<const DeviceId> Surroundings::heard_by(DeviceId neighbour) const {
  const Known* known = find(neighbour);
  return known == nullptr || !known->hears ? std::span<const DeviceId>() : *known->hears;
}

void Surroundings::refresh() {
  const Uptime now = context_.now;
  refresh_at_ = now + kSecond / 2;
  bool changed = false;
  for (const RadioPeer& peer : context_.peers()) {
    if (const auto known = std::ranges::find(known_, peer.device, &Known::device); known != known_.end()) {
      known->in_reach = now;
      if (std::exchange(known->boot, peer.boot) == peer.boot) continue;
      // It has forgotten this device's list, and could be given an old one.
      known->edition = 0;
      met_ = std::max(met_, Meeting::restarted);
      if (!vehicle_) tell_soon();
    } else if (!peer.vehicle && known_.size() < kMaxListed) {
      const auto hears_it = [&](const Known& one) { return contains(heard_by(one.device), peer.device); };
      met_ = std::max(
          met_, !vehicle_ && std::ranges::none_of(known_, hears_it) ? Meeting::stranger : Meeting::restarted);
      known_.push_back({.device = peer.device, .in_reach = now, .boot = peer.boot, .list = {peer.device}});
      std::erase_if(lost_, [&](const SignedList& list) { return list.device == peer.device; });
      // Vehicles that asked for lists would keep every device on a busy road telling.
      if (Path links =
              vehicle_ && !context_.is_vehicle(peer.device) ? context_.roster().links(peer.device) : Path();
          !links.empty())
        known_.back().hears = std::move(links);
      changed = true;
    }
  }
  if (std::exchange(was_partial_, is_partial()) != is_partial() && is_unsurveyed()) changed = true;
  const Nanos keep = vehicle_ ? 0 : kForgetAfter;
  const auto is_lost = [&](const Known& known) { return now - known.in_reach > keep; };
  for (const Known& known : known_) {
    if (!vehicle_ && is_lost(known)) note_loss(known.list);
  }
  if (std::erase_if(known_, is_lost) == 0 && !changed) return;
  ++edition_;
  locate_all();
  tell_soon();
}

void Surroundings::note_loss(SignedList last) {
  if (lost_.size() == kMaxLost) lost_.erase(lost_.begin());
  lost_.push_back(std::move(last));
}

void Surroundings::recall(const Path& strays) {
  for (const DeviceId stray : strays) {
    if (contains(strays_, stray)) continue;
    strays_.push_back(stray);
    if (find(stray) == nullptr) note_loss({stray});
  }
  doubt_version_.reset();
}

void Surroundings::note_opening(std::uint8_t hops, Uptime at) {
  opened_at_ = std::max(opened_at_, at);
  opening_hops_ = hops;
  if (!is_unsurveyed() || hops == 0) return;
  ++edition_;
  tell_soon();
}

Path Surroundings::range_of(DeviceId device, int times) const {
  const Path links = context_.roster().links(device);
  const std::vector<TunnelMap::Stop> stops = TunnelMap(context_).walk(device, kReachOfADoubt).stops;
  int range = 0;
  for (const TunnelMap::Stop& stop : stops) {
    if (contains(links, stop.device)) range = stop.distance * times;
  }
  Path devices;
  for (const TunnelMap::Stop& stop : stops) {
    if (stop.distance <= range + kEdgeOfRange) devices.push_back(stop.device);
  }
  return devices;
}

const Path& Surroundings::in_range(DeviceId anchor) const {
  follow_survey();
  if (in_range_.empty() || in_range_[0] != anchor)
    in_range_ = range_of(anchor, anchor == context_.self() ? 1 : 2);
  return in_range_;
}

// One new device beside the surveyed ones opens no way, but a run of them may.
bool Surroundings::is_off_the_survey(DeviceId other) const {
  const auto is_placed = [&](DeviceId device) {
    return !context_.is_vehicle(device) && !context_.roster().links(device).empty();
  };
  const auto placed = std::ranges::find_if(known_, is_placed, &Known::device);
  if (placed == known_.end()) return contains(strays_, other);
  const DeviceId self = context_.self();
  const DeviceId anchor = is_placed(self) ? self : placed->device;
  const Path links = context_.roster().links(anchor);
  if (other == anchor || contains(links, other)) return false;
  if (!is_placed(other)) return anchor != self;
  if (!contains(in_range(anchor), other)) return true;
  const std::map<DeviceId, int> hops = survey_.hops_from(anchor, kMostHopsOfALink);
  return !hops.contains(other);
}

void Surroundings::note_strays() {
  // A new survey of this place is the last word on the ways that nobody shows any more.
  const Path links = survey_.links(context_.self());
  const Path before = std::exchange(surveyed_links_, links);
  const bool is_surveyed_afresh = !before.empty() && before != links;
  std::erase_if(strays_, [&](DeviceId stray) { return is_surveyed_afresh || !is_off_the_survey(stray); });
  for (const Known& one : known_) {
    // A liar can repeat the beacons of devices that are out of range.
    if (strays_.size() < kMaxListed && !contains(strays_, one.device) &&
        contains(heard_by(one.device), context_.self()) && is_off_the_survey(one.device))
      strays_.push_back(one.device);
  }
}

// A way outlasts the devices that showed it, so only a new survey ends the doubt at its source. It falls
// with each device that it passes, and so dies out then.
void Surroundings::review_doubt() {
  if (std::exchange(doubt_version_, context_.roster().version()) == context_.roster().version()) return;
  if (!vehicle_) note_strays();
  std::size_t doubt = strays_.empty() ? 0 : kReachOfADoubt;
  for (const Known& one : known_) {
    if (one.doubt > doubt)
      doubt = std::max(
          doubt, one.doubt - std::clamp<std::size_t>(distance(one), 1, std::min(one.doubt, kLongestHop)));
  }
  if (std::exchange(doubt_, doubt) == doubt) return;
  ++edition_;
  tell_soon();
}

/// A vehicle's list only serves to ask for others.
void Surroundings::tell_soon() {
  trickle_.reset(kTellWithin, vehicle_ ? 1 : kTellings, context_.now, context_.random);
}

void Surroundings::locate_all() {
  doubt_version_.reset();
  const auto hears = [](const Known& one, const Known& other) {
    return one.hears && contains(*one.hears, other.device);
  };
  for (Known& known : known_) {
    known.shared = 0;
    known.distance.reset();
    for (std::size_t i = 0; i < known_.size(); ++i) {
      // Until its own list comes, the others' lists say who hears it.
      const Known& other = known_[i];
      if (&other == &known || (known.hears ? hears(known, other) : !other.hears || hears(other, known)))
        known.shared |= std::uint64_t{1} << i;
    }
    const auto is_beyond = [&](DeviceId device) {
      return device != context_.self() && find(device) == nullptr;
    };
    known.beyond = known.hears ? static_cast<int>(std::ranges::count_if(*known.hears, is_beyond)) : 0;
  }
}

void Surroundings::on_list(DeviceId from, ByteView bytes) {
  const RadioPeer* peer = context_.peer(from);
  if (peer == nullptr) return;
  SignedList told{from, peer->boot, {bytes.begin(), bytes.end()}};
  const std::optional<NeighbourList> list = told.read();
  if (!list) return;
  const Path& hears = list->hears;
  const auto place = static_cast<std::size_t>(std::ranges::find(hears, context_.self()) - hears.begin());
  if (place < hears.size() && (list->lacked >> place & 1U) != 0 && context_.now >= remind_at_) {
    remind_at_ = context_.now + kTellWithin;
    trickle_.reset(kTellWithin / 2, 1, context_.now, context_.random);
  }
  const auto known = std::ranges::find(known_, from, &Known::device);
  const bool is_news = known != known_.end() && known->boot == peer->boot && list->edition > known->edition;
  if (!is_news || bytes.size() > kLongestList || !told.is_signed(context_.roster())) return;
  known->edition = list->edition;
  known->doubt = std::min(list->doubt, kReachOfADoubt);
  known->list = std::move(told);
  doubt_version_.reset();
  if (std::exchange(known->hears, hears) != hears) locate_all();
  // Its news may have been missed as it passed.
  if (const auto& more = list->unsurveyed;
      more && more->opening_hops > 0 && context_.now - more->opening_age > opened_at_ + kSameOpening)
    note_opening(std::min(more->opening_hops, kHopsOfAnOpening) - 1, context_.now - more->opening_age);
}

// Both ends of a way may lose their disks, or die. It takes the word of both, so that no liar can leave a
// lasting doubt. Only those beside an end keep it, as a new survey brings the other end into their range.
void Surroundings::on_strays(DeviceId from, ByteView bytes) {
  const Known* teller = find(from);
  if (vehicle_ || teller == nullptr || teller->doubt < kReachOfADoubt || context_.now < strays_at_ ||
      !survey_.is_surveyed(from) || !survey_.is_surveyed(context_.self()) ||
      std::cmp_greater(distance(*teller), kEdgeOfRange))
    return;
  for (const SignedList& list : read_signed_lists(bytes.first(std::min(bytes.size(), 2 * kLongestList)))) {
    const DeviceId stray = list.device;
    if (strays_.size() >= kMaxListed || contains(strays_, stray) || !contains(heard_by(from), stray))
      continue;
    strays_at_ = context_.now + kSecond / 2;
    const std::optional<NeighbourList> said = list.read();
    if (said && contains(said->hears, from) && survey_.is_surveyed(stray) &&
        !contains(range_of(from, 1), stray) && list.is_signed(context_.roster()))
      recall({stray});
  }
}

void Surroundings::tell_of_strays() {
  Writer out;
  out.byte(static_cast<std::uint8_t>(Notice::strays));
  for (const Known& one : known_) {
    if (contains(strays_, one.device) && !one.list.bytes.empty() &&
        out.view().size() < context_.usual_bytes() / 4)
      write_signed_list(out, one.list);
  }
  if (out.view().size() > 1)
    (void)context_.air.send({.kind = MessageKind::uplink, .priority = Priority::health, .body = out.take()});
}

void Surroundings::run() {
  if (trickle_.take(context_.now, context_.random)) tell();
}

NeighbourList Surroundings::own_list() const {
  NeighbourList list{.edition = vehicle_ ? 0 : edition_, .doubt = doubt_};
  for (const Known& known : known_) {
    list.lacked |= known.hears ? 0 : std::uint64_t{1} << list.hears.size();
    list.hears.push_back(known.device);
  }
  if (!is_unsurveyed()) return list;
  auto& more = list.unsurveyed.emplace(was_partial_, Path(), opening_hops_, context_.now - opened_at_);
  for (const SignedList& last : lost_) more.lost.push_back(last.device);
  return list;
}

void Surroundings::tell() {
  const NeighbourList list = own_list();
  if (vehicle_ && list.lacked == 0) return;
  Bytes body = SignedList::of(list, context_).bytes;
  body.insert(body.begin(), static_cast<std::uint8_t>(Notice::neighbours));
  if (!context_.air.send(
          {.kind = MessageKind::uplink, .priority = Priority::health, .body = std::move(body)}))
    tell_soon();
  if (!strays_.empty()) tell_of_strays();
}

// Nobody else can give those of the lost.
Bytes Surroundings::signed_lists(const Path& but_for) const {
  if (vehicle_ || !knows_places()) return {};
  Writer out;
  const auto add = [&](const SignedList& list) {
    if (!list.bytes.empty() && !contains(but_for, list.device) && out.view().size() < context_.usual_bytes())
      write_signed_list(out, list);
  };
  add(SignedList::of(own_list(), context_));
  std::ranges::for_each(lost_, add);
  std::ranges::for_each(known_, add, &Known::list);
  return out.take();
}

double Surroundings::overlap(DeviceId one, DeviceId other) const {
  const Known* first = find(one);
  const Known* second = find(other);
  if (first == nullptr) return 8;
  const std::uint64_t both = first->shared & (second == nullptr ? ~0ULL : second->shared);
  return std::popcount(both) / std::max(1.0, static_cast<double>(known_.size()) / 8);
}

double Surroundings::cost(const RadioPeer& peer, DeviceId other) const {
  const Known* known = find(peer.device);
  const Nanos silence = context_.now - peer.heard;
  const Nanos period = context_.air.beacon_period();
  const bool poor = peer.vehicle || peer.flagged || silence > 8 * period;
  const bool left_behind = vehicle_ && silence > period * 5 / 4;
  // Two receipts vouch together only if their signers share a fixed neighbour.
  const bool strangers = vehicle_ && overlap(peer.device, other) == 0;
  return overlap(peer.device, other) + (strangers ? kCostOfStrangers : 0) + (poor ? kCostOfPoor : 0) +
         (left_behind ? kCostOfLeftBehind : 0) + kCostOfPoor * std::max(0, 50 - peer.success_percent) / 100 -
         kWorthOfBeyond * (known == nullptr ? 0 : std::min(known->beyond, 8));
}

bool Surroundings::are_opposite(DeviceId one, DeviceId other) const {
  const auto misses = [&](DeviceId listener, DeviceId speaker) {
    const Known* known = find(listener);
    return known != nullptr && known->hears && !contains(*known->hears, speaker);
  };
  return one != other && misses(one, other) && misses(other, one);
}

std::optional<DeviceId> Surroundings::behind(DeviceId neighbour) const {
  std::optional<DeviceId> last;
  for (const RadioPeer& peer : context_.peers()) {
    if (are_opposite(neighbour, peer.device) &&
        (!last || overlap(peer.device, peer.device) < overlap(*last, *last)))
      last = peer.device;
  }
  return last;
}

Path Surroundings::onward_from(DeviceId first_hop, std::uint8_t detour) const {
  const auto nearness = [&](DeviceId device) {
    return std::ranges::count_if(context_.peers(), [&](const RadioPeer& peer) {
      return peer.device == device || contains(heard_by(peer.device), device);
    });
  };
  const std::span<const DeviceId> next = heard_by(first_hop);
  if (next.empty() || detour % 2 != 0) return {first_hop};
  const DeviceId second = std::ranges::min(next, {}, nearness);
  return nearness(second) == 1 ? Path{first_hop, second} : Path{first_hop};
}

// Each step towards it leaves behind more of this device's neighbours, or reaches more of those beyond.
// Devices in a side tunnel add to the numbers, but not to the steps.
std::size_t Surroundings::distance(const Known& target) const {
  if (!target.hears) return 0;
  std::vector<DeviceId> beyond;
  std::ranges::copy_if(*target.hears, std::back_inserter(beyond),
                       [&](DeviceId device) { return device != context_.self() && find(device) == nullptr; });
  const auto left_by = [&](const Known& one) {
    return static_cast<int>(known_.size()) - std::popcount(one.shared | target.shared);
  };
  std::set<std::pair<int, std::ptrdiff_t>> steps{{0, 0}};
  for (std::size_t i = 0; i < known_.size(); ++i) {
    const Known& between = known_[i];
    // It hears all that both ends do, but for the odd poor link.
    if ((target.shared >> i & 1U) == 0 || !between.hears ||
        8 * std::popcount(target.shared & ~between.shared) > std::popcount(target.shared))
      continue;
    steps.emplace(left_by(between),
                  std::ranges::count_if(beyond, [&](DeviceId one) { return contains(*between.hears, one); }));
  }
  // The longest run in which neither count falls.
  std::vector<std::ptrdiff_t> ends;
  for (const auto& [left, reached] : steps) {
    const auto end = std::ranges::upper_bound(ends, reached);
    end == ends.end() ? ends.push_back(reached) : void(*end = reached);
  }
  return ends.size() - 1;
}

void Surroundings::follow_survey() const {
  if (std::exchange(survey_version_, context_.roster().version()) == context_.roster().version()) return;
  surveyed_.clear();
  in_range_.clear();
}

const Surroundings::Surveyed& Surroundings::surveyed_from(DeviceId start) const {
  follow_survey();
  if (surveyed_.size() == kMaxSurveyed && !surveyed_.contains(start)) surveyed_.clear();
  const auto [known, fresh] = surveyed_.try_emplace(start);
  Surveyed& from = known->second;
  if (!fresh || !survey_.is_surveyed(context_.self())) return from;
  const std::map<DeviceId, int> hops = survey_.hops_from(start);
  const auto own = hops.find(context_.self());
  if (own == hops.end()) return from;
  from.hops = own->second;
  for (const DeviceId neighbour : survey_.links(context_.self())) {
    if (const auto one = hops.find(neighbour); one != hops.end())
      from.rises.emplace_back(neighbour, one->second - from.hops);
  }
  return from;
}

int Surroundings::rise(DeviceId neighbour, DeviceId from) const {
  const auto& rises = surveyed_from(from).rises;
  const auto found = std::ranges::find(rises, neighbour, &std::pair<DeviceId, int>::first);
  return found == rises.end() ? 1 : found->second;
}

int Surroundings::rise(DeviceId neighbour, const Path& behind) const {
  const auto fixed = std::ranges::find_if(behind, [&](DeviceId one) { return !context_.is_vehicle(one); });
  return rise(neighbour, fixed == behind.end() ? context_.self() : *fixed);
}

std::size_t Surroundings::gain(DeviceId device, const Path& behind) const {
  const Known* known = find(device);
  if (known == nullptr || rise(device, behind) <= 0) return 0;
  if (!known->distance) known->distance = distance(*known);
  return std::min(kLongestHop, *known->distance);
}

std::optional<DeviceId> Surroundings::furthest(std::optional<DeviceId> away_from, const Path& behind,
                                               std::uint8_t detour, const Path& not_to) const {
  std::optional<DeviceId> best;
  double least = 0;
  for (const RadioPeer& peer : context_.peers()) {
    const Known* known = find(peer.device);
    if (known == nullptr || !known->hears || contains(not_to, peer.device)) continue;
    const auto is_near = [&](DeviceId earlier) {
      return earlier == peer.device || contains(*known->hears, earlier);
    };
    if (behind.empty() ? known->beyond == 0 : std::ranges::any_of(behind, is_near)) continue;
    const int gained = rise(peer.device, behind);
    if (gained < 0) continue;
    // Every other detour still ends at a tunnel's very last device.
    const DeviceId lot = known->beyond == 0 && detour % 2 == 0 ? context_.self() : peer.device;
    const auto chance = static_cast<double>(detour == 0 ? 0 : mix(lot * 256ULL + detour) % 5);
    const bool wrong_side = behind.empty() && away_from && !are_opposite(peer.device, *away_from);
    const double sum = (wrong_side ? kCostOfTheWrongSide : 0) + cost(peer, away_from.value_or(peer.device)) +
                       cost(peer, peer.device) / 2 + chance + (gained == 0 ? kCostOfNoGain : 0);
    if (best && sum >= least) continue;
    best = peer.device;
    least = sum;
  }
  return best;
}

}  // namespace meshtime::net
