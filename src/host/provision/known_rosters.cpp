#include "host/provision/known_rosters.h"

#include <algorithm>

#include "common/base/codec.h"
#include "device/roster/signed_roster.h"

namespace meshtime {

bool is_to_be_heeded(const Roster& other, const Roster& own) {
  if (other.signer() == own.signer()) return true;
  const RosterPtr shared = own.at_version(last_shared_version(own, other));
  return shared && shared->signer() == own.signer();
}

void KnownRosters::hold(const RosterPtr& roster) {
  if (roster == held_) return;
  learn(roster);
  held_ = roster;
  ++edition_;
}

void KnownRosters::learn(const RosterPtr& roster) {
  if (std::ranges::any_of(ends_, [&](const RosterPtr& each) { return includes(*each, *roster); }) ||
      last_shared_version(*held_, *roster) == 0)
    return;
  std::erase_if(ends_, [&](const RosterPtr& each) { return includes(*roster, *each); });
  ends_.push_back(roster);
  ++edition_;
}

const RosterPtr& KnownRosters::newest() const {
  return *std::ranges::max_element(
      ends_, {}, [&](const RosterPtr& each) { return std::pair(includes(*each, *held_), each->version()); });
}

std::optional<DeviceId> KnownRosters::admit(const PublicKey& key, bool RosterEntry::*role) const {
  const RosterPtr& own = newest();
  std::optional<DeviceId> admitted;
  for (const RosterPtr& roster : ends_) {
    const auto holder = is_to_be_heeded(*roster, *own) ? roster->holder(key) : std::nullopt;
    if (!holder) continue;
    if (!is_live(*roster, *holder, key)) return std::nullopt;
    if (roster == own && roster->entry(*holder).value_or(RosterEntry{}).*role) admitted = holder;
  }
  return admitted;
}

std::vector<PublicKey> KnownRosters::barred(DeviceId device, bool RosterEntry::*role) const {
  std::vector<PublicKey> keys;
  if (is_only_held() || !(held_->entry(device).value_or(RosterEntry{}).*role)) return keys;
  for (const KeyTerm& term : held_->keys(device)) {
    if (!term.ended && !admit(term.key, role)) keys.push_back(term.key);
  }
  return keys;
}

std::vector<PublicKey> KnownRosters::barred_gateways() const {
  std::vector<PublicKey> keys;
  if (is_only_held()) return keys;
  for (DeviceId device = 0; device < held_->size(); ++device)
    std::ranges::copy(barred(device, &RosterEntry::gateway), std::back_inserter(keys));
  // Such a one can still show the update that enrolled it.
  const Roster& roster = *newest();
  for (DeviceId device = 0; device < roster.size(); ++device) {
    if (!roster.entry(device).value_or(RosterEntry{}).gateway) continue;
    for (const KeyTerm& term : roster.keys(device)) {
      if (term.ended && !admit(term.key, &RosterEntry::gateway)) keys.push_back(term.key);
    }
  }
  return keys;
}

Bytes KnownRosters::encode() const {
  const RosterPtr& first = newest();
  Writer out;
  out.sized(roster_bytes(*first));
  for (const RosterPtr& roster : ends_) {
    if (roster != first) out.sized(roster_bytes(*roster));
  }
  return out.take();
}

KnownRosters KnownRosters::decode(ByteView bytes, const Scheme& scheme) {
  Reader in(bytes);
  const auto next = [&] {
    const ByteView file = in.sized();
    return open_roster(Bytes(file.begin(), file.end()), scheme);
  };
  KnownRosters known(next());
  while (!in.rest().empty()) known.learn(next());
  return known;
}

}  // namespace meshtime
