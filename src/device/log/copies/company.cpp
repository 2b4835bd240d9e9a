#include "device/log/copies/company.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxFormer = 16;
/// A disk that still lacks entries says so again sooner than this.
constexpr Nanos kLackingLasts = 300 * kSecond;

}  // namespace

void Company::note(Neighbour& neighbour, DeviceId former) const {
  std::erase_if(neighbour.former, [&](const Sighting& old) { return old.device == former; });
  neighbour.former.push_back({former, neighbour.sound_for});
  if (neighbour.former.size() <= kMaxFormer) return;
  // One that is heard here can speak for itself, or will be missed.
  const auto is_heard = [&](const Sighting& old) { return context_.peer(old.device) != nullptr; };
  const auto heard = std::ranges::find_if(neighbour.former, is_heard);
  neighbour.former.erase(heard == neighbour.former.end() ? neighbour.former.begin() : heard);
}

void Company::look() {
  const Nanos since =
      std::min(context_.now - std::exchange(looked_at_, context_.now), surroundings_.listened());
  for (const RadioPeer& peer : context_.peers()) {
    if (peer.vehicle) continue;
    if (neighbours_.size() == kMaxNeighbours && !neighbours_.contains(peer.device))
      neighbours_.erase(
          std::ranges::min_element(neighbours_, {}, [](const auto& one) { return one.second.heard; }));
    Neighbour& neighbour = neighbours_.try_emplace(peer.device, Neighbour{context_.now}).first->second;
    neighbour.heard = peer.heard;
    neighbour.sound_for += context_.now >= neighbour.lacking_until ? since : 0;
    std::erase_if(neighbour.former,
                  [&](const Sighting& old) { return neighbour.sound_for - old.at >= kGoneAfter; });
    const std::optional<std::vector<DeviceId>> hears = surroundings_.named_by(peer.device);
    if (!hears || *hears == neighbour.hears) continue;
    for (const DeviceId device : std::exchange(neighbour.hears, *hears)) {
      if (!net::contains(*hears, device)) note(neighbour, device);
    }
  }
  for (const auto& [vehicle, issuer] : surroundings_.take_holdings()) {
    if (const auto known = neighbours_.find(issuer); known != neighbours_.end()) note(known->second, vehicle);
  }
}

std::vector<DeviceId> Company::company_of(DeviceId neighbour) const {
  const auto known = neighbours_.find(neighbour);
  if (known == neighbours_.end()) return {};
  std::vector<DeviceId> company = known->second.hears;
  for (const Sighting& former : known->second.former) company.push_back(former.device);
  std::erase(company, context_.self());
  // Those that this device does not hear come first, as it will miss the others itself.
  std::ranges::sort(company, {},
                    [&](DeviceId device) { return std::pair(neighbours_.contains(device), device); });
  company.erase(std::unique(company.begin(), company.end()), company.end());
  return company;
}

KnownNeighbour Company::to_save(DeviceId neighbour) const {
  std::vector<DeviceId> company = company_of(neighbour);
  company.resize(std::min(company.size(), kMaxRememberedCompany));
  return {neighbour, std::move(company)};
}

void Company::add_the_gone(std::vector<KnownNeighbour>& saved) const {
  for (const auto& [device, neighbour] : neighbours_) {
    if (context_.is_revoked(device) || std::ranges::count(saved, device, &KnownNeighbour::device) > 0)
      continue;
    saved.push_back(to_save(device));
    saved.back().gone = true;
  }
}

void Company::add_the_rest(std::vector<KnownNeighbour>& saved) const {
  for (const auto& [device, neighbour] : neighbours_) {
    if (context_.is_revoked(device)) continue;
    const std::vector<DeviceId> company = company_of(device);
    for (std::size_t i = kMaxRememberedCompany; i < company.size(); ++i) {
      if (i % kMaxRememberedCompany == 0) saved.push_back({.device = device, .gone = true});
      saved.back().company.push_back(company[i]);
    }
  }
}

void Company::recall(const KnownNeighbour& saved) {
  if (neighbours_.size() == kMaxNeighbours && !neighbours_.contains(saved.device)) return;
  const Neighbour known{context_.now - kLongestAcquaintance, context_.now};
  std::vector<DeviceId>& hears = neighbours_.try_emplace(saved.device, known).first->second.hears;
  hears.insert(hears.end(), saved.company.begin(), saved.company.end());
}

void Company::tell(DeviceId neighbour, Acquaintance& acquaintance) {
  const auto known = neighbours_.find(neighbour);
  if (known == neighbours_.end()) return;
  known->second.lacking_until = context_.now + kLackingLasts;
  acquaintance.known_for =
      std::max(acquaintance.known_for, std::min(context_.now - known->second.met, kLongestAcquaintance));
  std::vector<DeviceId>& named = acquaintance.company;
  const auto name = [&](DeviceId device) {
    if (device != context_.self() && named.size() < kMaxMissed && !net::contains(named, device))
      named.push_back(device);
  };
  for (const Sighting& former : known->second.former) name(former.device);
  std::ranges::for_each(known->second.hears, name);
  std::erase_if(acquaintance.missed, [&](DeviceId device) { return net::contains(named, device); });
}

}  // namespace meshtime
