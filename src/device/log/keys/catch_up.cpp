#include "device/log/keys/catch_up.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMostDevices = 256;
constexpr std::size_t kSoughtAtOnce = 6;
constexpr Nanos kSoughtForRounds = 20;
/// The first few come back while the neighbours are being met, and say nothing of the pace.
constexpr std::size_t kEntriesOfAPace = 16;
/// A sleeper has searched the channels again by then.
constexpr Nanos kLongestForAHolder = 180 * kSecond;

}  // namespace

void CatchUp::note(DeviceId neighbour, std::optional<Nanos> known_for) {
  if (roll_called_ || answered_.size() == kMostDevices) return;
  const Nanos uptime = context_.now.ns;
  remembered_ = remembered_ || known_for > uptime + uptime / 1000 + kSecond;
  if (answered_.insert(neighbour).second && sought_until_.contains(neighbour))
    searching_until_ = context_.now + kLongestWait;
}

bool CatchUp::is_unasked(DeviceId device) const {
  return device != context_.self() && !answered_.contains(device) && !context_.is_revoked(device);
}

std::vector<DeviceId> CatchUp::to_seek() const {
  std::vector<DeviceId> sought;
  // It links to only a few of those in range, and has no time to try the rest in turn.
  if (context_.is_vehicle(context_.self()) && has_lost_some() && is_meeting()) {
    for (const RadioPeer& peer : context_.peers()) {
      for (const DeviceId device : surroundings_.heard_by(peer.device)) {
        if (is_unasked(device) && !net::contains(sought, device)) sought.push_back(device);
      }
    }
  }
  for (const auto& [device, until] : sought_until_) {
    if (is_unasked(device) ? context_.now < until : restorer_.needs(device)) sought.push_back(device);
  }
  return sought;
}

void CatchUp::search() {
  std::size_t sought = to_seek().size();
  const Uptime until = context_.now + kSoughtForRounds * context_.air.beacon_period();
  for (const RadioPeer& peer : context_.peers()) {
    for (const DeviceId device : surroundings_.heard_by(peer.device)) {
      if (sought >= kSoughtAtOnce || sought_until_.size() == kMostDevices) return;
      if (is_unasked(device) && context_.peer(device) == nullptr &&
          sought_until_.emplace(device, until).second)
        ++sought;
    }
  }
}

void CatchUp::run() {
  // A vehicle's holders may be anywhere.
  if (roll_called_ || context_.is_vehicle(context_.self())) return;
  for (const RadioPeer& peer : context_.peers()) {
    if (!peer.vehicle && met_.size() < kMostDevices) met_.emplace(peer.device, context_.now);
  }
  if (!context_.neighbours_asked) return;
  if (has_lost_some()) search();
  std::set<DeviceId> missing(store_.neighbours().begin(), store_.neighbours().end());
  for (const auto& [device, when] : met_) missing.insert(device);
  std::erase_if(missing, [this](DeviceId device) { return !is_unasked(device); });
  const bool searched = !has_lost_some() || (surroundings_.knows_places() && to_seek().empty());
  roll_called_ = !answered_.empty() && missing.size() < kWantedReceipts && searched && !is_meeting() &&
                 !misses_a_holder() && !restorer_.lacks_stamps() && !awaits_a_list();
  if (!roll_called_) return;
  answered_.clear();
  met_.clear();
  sought_until_.clear();
}

bool CatchUp::may_yet_answer(Nanos patience) const {
  if (roll_called_ || context_.is_vehicle(context_.self())) return false;
  return std::ranges::any_of(context_.peers(), [&](const RadioPeer& peer) {
    const auto met = met_.find(peer.device);
    return !peer.vehicle && is_unasked(peer.device) &&
           (met == met_.end() ? met_.size() < kMostDevices : context_.now - met->second < patience);
  });
}

// Such a disk does not know its holders, so the one that has not answered may be the last.
bool CatchUp::awaits_a_list() const {
  return (has_lost_some() || (has_forgotten() && answered_.empty())) && may_yet_answer(kLongestForALog);
}

bool CatchUp::may_have_more_neighbours() const {
  return answered_.empty() || std::ranges::any_of(context_.peers(), [this](const RadioPeer& peer) {
           const std::span<const DeviceId> heard = surroundings_.heard_by(peer.device);
           return !peer.vehicle && (heard.empty() || std::ranges::any_of(heard, [this](DeviceId one) {
                                      return is_unasked(one);
                                    }));
         });
}

bool CatchUp::has_searched_for(Nanos span) const {
  return context_.roster().rules().ratings.channels == 1 || surroundings_.listened() >= span;
}

// On many channels most neighbours are met in 15 s, but a few take a minute. Nobody looks for a vehicle.
bool CatchUp::is_meeting() const {
  if (!has_forgotten() || roll_called_) return false;
  if (!surroundings_.knows_all()) return true;
  return !has_searched_for(kLongestForALog) && (context_.moves() || may_have_more_neighbours());
}

bool CatchUp::misses_a_holder() const {
  if (!has_forgotten() || roll_called_ || context_.moves() || has_searched_for(kLongestForAHolder))
    return false;
  const auto has_a_gap = [](const auto& log) {
    const LogState& state = log.second;
    return log.first.stream == Stream::stamps &&
           !(RangeSet(0, state.end) - state.stored - state.erased - state.lost).empty();
  };
  return context_.air.hears_one_unmet() ||
         (may_have_more_neighbours() && std::ranges::any_of(store_.own_logs(), has_a_gap));
}

bool CatchUp::may_end_by(Uptime then) const {
  const bool has_no_pace = has_lost_some() && restorer_.restored() < kEntriesOfAPace;
  return is_meeting() || (has_no_pace && restorer_.is_fetching_stamps()) || restorer_.will_end_by(then);
}

bool CatchUp::is_under_way() const {
  return !context_.neighbours_asked || is_meeting() || misses_a_holder() || restorer_.is_fetching_stamps() ||
         is_held_up() || may_yet_answer(kLongestWait) ||
         (context_.now < searching_until_ && !to_seek().empty());
}

}  // namespace meshtime
