#include "device/lineage/holder_table.h"

#include <algorithm>
#include <bit>

namespace meshtime {
namespace {

constexpr double kCostOfPoor = 8;
constexpr double kCostOfLeftBehind = 2;
/// Even a good neighbour answers only this often when sleepers and hidden senders are about.
constexpr double kUsualSuccess = 0.35;
constexpr double kCostOfFailure = 8;
/// Only breaks ties, as anybody can forge a list.
constexpr double kWorthOfBeyond = 0.05;
constexpr int kMostBeyond = 8;
constexpr int kMostStallsCounted = 4;
constexpr Nanos kMuteFor = 30 * kSecond;
constexpr Nanos kRefreshEvery = 2 * kSecond;
constexpr Nanos kTellWithin = 4 * kSecond;
/// A neighbour that does not answer is asked this often.
constexpr int kMostTellings = 16;

/// Never 0, which stands for no list.
std::uint8_t checksum_of(const std::vector<DeviceId>& list) {
  std::uint64_t sum = 0;
  for (const DeviceId device : list) sum += mix(device + 1);
  return static_cast<std::uint8_t>(1 + sum % 255);
}

}  // namespace

bool HolderTable::is_silent(const Holder& holder) const {
  return context_.now - holder.heard > std::max(10 * kSecond, 8 * context_.beacon_period());
}

void HolderTable::on_awake() {
  const Nanos gap = context_.now - std::exchange(awake_at_, context_.now);
  if (gap < 0 || gap > std::max(2 * kSecond, 4 * context_.beacon_period())) {
    listening_since_ = refresh_at_ = context_.now;
  }
  if (context_.now >= refresh_at_) refresh();
}

void HolderTable::freshen() {
  if (context_.now >= refreshed_ + kRefreshEvery / (context_.is_vehicle(context_.self()) ? 16 : 4)) refresh();
}

bool HolderTable::knows_all() const {
  return context_.now - listening_since_ >= std::max(4 * kSecond, 6 * context_.beacon_period());
}

bool HolderTable::knows_surroundings() const {
  // The first lists are told before their senders have heard everybody.
  const Nanos listened = context_.now - listening_since_;
  return knows_all() && listened >= 3 * kTellWithin &&
         (listened >= kMostTellings * kTellWithin ||
          std::ranges::all_of(in_reach(), [&](const Holder* holder) {
            return holder->hears || context_.is_vehicle(holder->device);
          }));
}

Nanos HolderTable::silence(DeviceId device) const {
  const Holder* holder = find(device);
  return context_.now - std::max(listening_since_, holder == nullptr ? Counter{} : holder->heard);
}

const HolderTable::Holder* HolderTable::find(DeviceId device) const {
  const auto found = std::find_if(known_.begin(), known_.end(),
                                  [&](const Holder& holder) { return holder.device == device; });
  return found == known_.end() ? nullptr : &*found;
}

HolderTable::Holder* HolderTable::edit(DeviceId device) {
  const Holder* holder = find(device);
  return holder == nullptr ? nullptr : &known_[static_cast<std::size_t>(holder - known_.data())];
}

HolderTable::Holder* HolderTable::admit(DeviceId device) {
  if (Holder* known = edit(device)) return known;
  if (!context_.is_peer(device)) return nullptr;
  const Holder fresh{device, context_.is_vehicle(device), Counter{-3600 * kSecond}};
  if (known_.size() < kMaxKnown) return &known_.emplace_back(fresh);
  const auto oldest = std::min_element(known_.begin(), known_.end(),
                                       [](const Holder& a, const Holder& b) { return a.heard < b.heard; });
  return is_silent(*oldest) ? &(*oldest = fresh) : nullptr;
}

void HolderTable::refresh() {
  refreshed_ = context_.now;
  refresh_at_ = context_.now + (knows_all() ? kRefreshEvery : kRefreshEvery / 8);
  for (const NeighbourReport& report : context_.time.neighbours(context_.now)) {
    Holder* holder = admit(report.device);
    if (holder == nullptr) continue;
    holder->boot = report.boot;
    holder->heard = std::max(holder->heard, context_.now - report.silent_for);
    holder->poor = is_flag(report.verdict) || context_.is_vehicle(report.device);
  }
  // A vehicle keeps time with only a few of its neighbours, which may all lie on one side.
  if (context_.is_vehicle(context_.self())) {
    for (const auto& [device, when] : context_.time.overheard()) {
      if (Holder* holder = admit(device)) holder->heard = std::max(holder->heard, when);
    }
  }
  const Surroundings before = std::exchange(landmarks_, 0);
  for (std::size_t i = 0; i < known_.size(); ++i) {
    if (!is_silent(known_[i]) && !context_.is_vehicle(known_[i].device)) landmarks_ |= Surroundings{1} << i;
  }
  if (landmarks_ == before) return;
  locate_all();
  tell_soon();
}

void HolderTable::locate_all() {
  const auto hears = [](const Holder& one, const Holder& other) {
    return one.hears && std::count(one.hears->begin(), one.hears->end(), other.device) > 0;
  };
  for (Holder& holder : known_) {
    if (context_.is_vehicle(holder.device)) continue;
    holder.shared = 0;
    for (std::size_t i = 0; i < known_.size(); ++i) {
      // Until its own list comes, the others' lists say who hears it.
      const Holder& other = known_[i];
      const bool near =
          &other == &holder || (holder.hears ? hears(holder, other) : !other.hears || hears(other, holder));
      if (near) holder.shared |= Surroundings{1} << i;
    }
    holder.beyond = 0;
    if (!holder.hears) continue;
    for (const DeviceId device : *holder.hears) {
      const Holder* known = find(device);
      if (device != context_.self() && (known == nullptr || is_silent(*known))) ++holder.beyond;
    }
  }
}

std::vector<const HolderTable::Holder*> HolderTable::in_reach() const {
  std::vector<const Holder*> reach;
  for (const Holder& holder : known_) {
    if (!is_silent(holder) && context_.is_peer(holder.device)) reach.push_back(&holder);
  }
  return reach;
}

int HolderTable::overlap(const Holder& holder, Surroundings others) const {
  return std::popcount(holder.shared & others & landmarks_);
}

/// A vehicle knows less of where its neighbours lie, so it must make more of what it knows.
int HolderTable::tolerance() const {
  return (context_.is_vehicle(context_.self()) ? 2 : 3) * std::popcount(landmarks_) / 8;
}

std::size_t HolderTable::distance(const Holder& holder) const {
  const auto unheard = static_cast<std::size_t>(std::popcount(landmarks_ & ~holder.shared));
  const std::size_t crowd = std::max({static_cast<std::size_t>(std::popcount(landmarks_)),
                                      holder.hears ? holder.hears->size() : 0, std::size_t{1}});
  return std::min<std::size_t>(4, (8 * unheard + crowd / 2) / crowd);
}

bool HolderTable::may_be_left_behind(const Holder& holder) const {
  return context_.is_vehicle(context_.self()) && refreshed_ - holder.heard > context_.beacon_period() * 5 / 4;
}

bool HolderTable::is_poor(const Holder& holder) const {
  // In a blast, the beacons of the furthest neighbours are the first to be drowned.
  const bool fading =
      refreshed_ - holder.heard > 6 * context_.beacon_period() && context_.air_load.rivals(context_.now) == 0;
  return holder.poor || fading || context_.now < holder.mute_until || holder.declined != Counter::never();
}

double HolderTable::cost(const Holder& holder, Surroundings others) const {
  // In units of one neighbour in eight, so that the rest weighs the same in a denser mesh.
  const double crowd = std::max(1.0, std::popcount(landmarks_) / 8.0);
  return overlap(holder, others) / crowd - kWorthOfBeyond * std::min(holder.beyond, kMostBeyond) +
         (is_poor(holder) ? kCostOfPoor : 0) + (may_be_left_behind(holder) ? kCostOfLeftBehind : 0) +
         kCostOfFailure * std::max(0.0, kUsualSuccess - holder.success);
}

void HolderTable::heard(DeviceId device, BootId boot) {
  Holder* holder = admit(device);
  if (holder == nullptr) return;
  holder->heard = context_.now;
  if (holder->boot == 0) holder->boot = boot;
}

void HolderTable::on_stalled(DeviceId device, int stalls) {
  Holder* holder = edit(device);
  if (holder == nullptr) return;
  for (int i = 0; i < std::min(stalls, kMostStallsCounted); ++i) holder->success -= holder->success / 16;
}

void HolderTable::on_signed(DeviceId device, int stalls) {
  heard(device);
  on_stalled(device, stalls);
  Holder* holder = edit(device);
  if (holder == nullptr) return;
  holder->success += (1 - holder->success) / 16;
  holder->declined = Counter::never();
  holder->mute_until = {};
}

void HolderTable::on_declined(DeviceId device) {
  if (Holder* holder = edit(device)) holder->declined = context_.now;
}

void HolderTable::on_mute(DeviceId device) {
  if (Holder* holder = edit(device)) holder->mute_until = context_.now + kMuteFor;
}

void HolderTable::on_neighbour_list(const NeighbourListItem& item) {
  const auto place = static_cast<std::size_t>(
      std::find(item.hears.begin(), item.hears.end(), context_.self()) - item.hears.begin());
  const bool listed = place < item.hears.size();
  if (Holder* holder = admit(item.device); holder != nullptr && !context_.is_vehicle(item.device)) {
    const bool news = std::exchange(holder->hears, item.hears) != item.hears;
    holder->has_list = listed ? item.has[place] : 0;
    if (news) locate_all();
  }
  if (!listed || ((item.wanted >> place) & 1U) == 0) return;
  answer_owed_ = true;
  tell_soon();
}

NeighbourListItem HolderTable::own_list() const {
  NeighbourListItem list{context_.self()};
  std::vector<const Holder*> listed;
  for (std::size_t i = 0; i < known_.size(); ++i) {
    if (((landmarks_ >> i) & 1U) == 0) continue;
    listed.push_back(&known_[i]);
    list.hears.push_back(known_[i].device);
    list.has.push_back(known_[i].hears ? checksum_of(known_[i].hears.value_or(std::vector<DeviceId>())) : 0);
  }
  // Nobody needs a vehicle's list, which only serves to ask for others.
  const bool needed = !context_.is_vehicle(context_.self());
  for (std::size_t i = 0; i < listed.size(); ++i) {
    if (!listed[i]->hears || (needed && listed[i]->has_list != checksum_of(list.hears)))
      list.wanted |= std::uint64_t{1} << i;
  }
  return list;
}

void HolderTable::tell_soon() {
  if (tell_at_ == Counter::never())
    tell_at_ = context_.now + kTellWithin / 8 + context_.random.below(kTellWithin);
}

void HolderTable::on_timer() {
  if (context_.now < tell_at_) return;
  tell_at_ = Counter::never();
  NeighbourListItem list = own_list();
  if (list.hears != std::exchange(told_, list.hears)) tellings_ = 0;
  const bool asks = list.wanted != 0 && tellings_ < kMostTellings;
  if (!std::exchange(answer_owed_, false) && !asks) return;
  tellings_ += asks ? 1 : 0;
  if (!asks) list.wanted = 0;
  context_.air.broadcast(list, context_.now);
  tell_soon();
}

}  // namespace meshtime
