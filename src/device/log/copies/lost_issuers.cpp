#include "device/log/copies/lost_issuers.h"

#include <algorithm>

#include "device/health/health.h"

namespace meshtime {
namespace {

constexpr Nanos kLookEvery = 3 * kSecond;
/// About how long the radio still lists a neighbour that has fallen silent.
constexpr Nanos kListedFor = 12 * kSecond;
/// While links are first being made, they come and go before any list names them.
constexpr Nanos kLeastSilence = 40 * kSecond;

}  // namespace

std::optional<Uptime> LostIssuers::since(DeviceId issuer) const {
  const auto found = absent_.find(issuer);
  return found != absent_.end() && found->second.lost ? std::optional(found->second.since) : std::nullopt;
}

// A link can fade, and a crowd choose other partners, but then the neighbours still hear it. Nothing tells a
// vehicle that is destroyed from one that has driven on.
bool LostIssuers::is_gone(DeviceId issuer, Nanos silence) const {
  const auto hears_it = [&](const RadioPeer& peer) {
    return net::contains(surroundings_.heard_by(peer.device), issuer);
  };
  return silence >= (context_.is_vehicle(issuer) ? kClearWithin : kGoneAfter) ||
         (silence >= kLeastSilence && !context_.is_vehicle(issuer) && surroundings_.knows_all() &&
          surroundings_.knows_places() && !context_.peers().empty() &&
          std::ranges::none_of(context_.peers(), hears_it));
}

void LostIssuers::run() {
  if (context_.now < look_at_) return;
  // After a shorter pause, the radio still lists those that it heard.
  if (context_.now - look_at_ > kListedFor / 2) woke_at_ = context_.now;
  look_at_ = context_.now + kLookEvery;
  const std::map<DeviceId, Absence> before = std::exchange(absent_, {});
  for (const auto& [log, state] : store_.logs()) {
    const bool diskless = diskless_.contains(log.device);
    if (state.entrusted.empty() || (context_.peer(log.device) != nullptr && !diskless)) continue;
    const auto known = before.find(log.device);
    const Absence last =
        known == before.end() ? Absence{context_.now - kListedFor - kLookEvery} : known->second;
    Absence& absence = absent_.try_emplace(log.device, last).first->second;
    // An alarm cannot wait until that is sure.
    const bool has_alarm = context_.has_gateways() && context_.now - woke_at_ >= kListedFor &&
                           !(state.urgent & state.entrusted).empty();
    if (absence.lost || !(diskless || has_alarm || is_gone(log.device, context_.now - last.since))) continue;
    absence.lost = true;
    for (const auto& [each, its] : store_.logs_of(log.device)) {
      if (!its.entrusted.empty()) on_lost_(each);
    }
  }
}

}  // namespace meshtime
