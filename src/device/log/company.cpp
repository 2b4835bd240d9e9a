#include "device/log/company.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxFormer = 16;

}  // namespace

bool Company::is_silent_since(Uptime heard) const {
  return context_.now - heard > std::max(3 * kSecond, 5 * context_.air.beacon_period());
}

void Company::note(Neighbour& neighbour, DeviceId former) const {
  std::erase_if(neighbour.former, [&](const Sighting& old) { return old.device == former; });
  if (neighbour.former.size() == kMaxFormer) neighbour.former.erase(neighbour.former.begin());
  neighbour.former.push_back({former, context_.now});
}

void Company::look() {
  for (const RadioPeer& peer : context_.peers()) {
    if (peer.vehicle) continue;
    if (neighbours_.size() == kMaxNeighbours && !neighbours_.contains(peer.device))
      neighbours_.erase(
          std::ranges::min_element(neighbours_, {}, [](const auto& one) { return one.second.heard; }));
    Neighbour& neighbour = neighbours_.try_emplace(peer.device, Neighbour{context_.now}).first->second;
    neighbour.heard = peer.heard;
    const std::vector<DeviceId>* hears = surroundings_.heard_by(peer.device);
    if (hears == nullptr || *hears == neighbour.hears) continue;
    for (const DeviceId device : std::exchange(neighbour.hears, *hears)) {
      if (!net::contains(*hears, device)) note(neighbour, device);
    }
  }
  for (const RadioPeer& peer : context_.peers()) {
    if (!peer.vehicle || is_silent_since(peer.heard)) continue;
    for (auto& [device, neighbour] : neighbours_) {
      if (is_silent_since(neighbour.heard)) note(neighbour, peer.device);
    }
  }
}

void Company::tell(DeviceId neighbour, Acquaintance& acquaintance) const {
  const auto known = neighbours_.find(neighbour);
  if (known == neighbours_.end()) return;
  acquaintance.known_for =
      std::max(acquaintance.known_for, std::min(context_.now - known->second.met, kLongestAcquaintance));
  std::vector<DeviceId>& named = acquaintance.missed;
  const auto name = [&](DeviceId device) {
    if (device != context_.self() && named.size() < kMaxMissed && !net::contains(named, device))
      named.push_back(device);
  };
  for (const Sighting& former : known->second.former) {
    // A vehicle that is still here, and that the neighbour cannot hear, is parked out of its reach.
    const RadioPeer* peer = context_.peer(former.device);
    const bool parked = peer != nullptr && peer->vehicle && !is_silent_since(peer->heard);
    if (!parked && context_.now - former.at < kGoneAfter) name(former.device);
  }
  std::ranges::for_each(known->second.hears, name);
}

}  // namespace meshtime
