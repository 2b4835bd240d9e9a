#include "device/net/context.h"

#include "common/base/text.h"

namespace meshtime::net {

Context::Context(Identity identity, const DeviceState& device, Counter start)
    : state(device), now(start), random(identity.boot ^ 0x75706C696E6BULL), identity_(std::move(identity)) {}

void Context::set_credentials(RosterPtr roster, const KeyPair& key) {
  if (key.public_key != identity_.key.public_key) shared_.clear();
  identity_.roster = std::move(roster);
  identity_.key = key;
}

bool Context::is_gateway(DeviceId device) const {
  const auto entry = roster().entry(device);
  return entry && entry->gateway && !entry->revoked;
}

bool Context::is_vehicle(DeviceId device) const {
  const auto entry = roster().entry(device);
  return !entry || entry->vehicle;
}

std::vector<PublicKey> Context::live_keys(DeviceId device) const {
  std::vector<PublicKey> live;
  if (device >= roster().size()) return live;
  for (const KeyTerm& term : roster().keys(device)) {
    if (!term.ended) live.push_back(term.key);
  }
  return live;
}

std::size_t Context::transfer_bytes() const {
  return static_cast<std::size_t>(std::min<std::int64_t>(4000, 10 * ratings().max_frame_bytes));
}

std::optional<SharedKey> Context::shared_with(const PublicKey& theirs) {
  if (const auto known = shared_.find(theirs); known != shared_.end()) return known->second;
  if (shared_.size() >= kMaxSharedKeys) shared_.clear();
  std::optional<SharedKey> key = roster().scheme().agree(identity_.key, theirs);
  if (key) {
    // Beacons use the agreed key itself, so no MAC made here can pass for one of theirs.
    Writer seed;
    seed.raw(bytes_of("meshtime uplink"));
    seed.raw(*key);
    std::copy_n(roster().scheme().digest(seed.view()).begin(), key->size(), key->begin());
  }
  return shared_[theirs] = key;
}

std::uint64_t Context::mac(const PublicKey& theirs, ByteView message) {
  return roster().scheme().mac(shared_with(theirs).value_or(SharedKey{}), message);
}

std::optional<PublicKey> Context::check_mac(DeviceId device, ByteView message, std::uint64_t claimed,
                                            std::uint64_t mask) {
  for (const PublicKey& key : live_keys(device)) {
    if (shared_with(key) && ((mac(key, message) ^ claimed) & mask) == 0) return key;
  }
  return std::nullopt;
}

}  // namespace meshtime::net
