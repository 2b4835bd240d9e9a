#include "host/provision/settle_keys.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

enum class Fate : std::uint8_t { live, retired, revoked };

/// The worst that either branch has said of each key.
std::map<PublicKey, Fate> fates_in(const Roster& ours, const Roster& theirs) {
  std::map<PublicKey, Fate> fates;
  for (const Roster* branch : {&ours, &theirs}) {
    for (const DeviceId device : all_devices(*branch)) {
      for (const KeyTerm& term : branch->keys(device)) {
        // A key that a merge has given another number has ended only under this one.
        const bool ended =
            term.ended && !is_live(*branch, branch->holder(term.key).value_or(device), term.key);
        Fate& fate = fates[term.key];
        if (ended) fate = std::max(fate, Fate::retired);
        if (term.revoked) fate = Fate::revoked;
      }
    }
  }
  return fates;
}

}  // namespace

std::vector<KeyTerm> own_keys(const Roster& roster, DeviceId device) {
  std::vector<KeyTerm> held = roster.keys(device);
  std::erase_if(held, [](const KeyTerm& term) { return term.heir.has_value(); });
  std::ranges::reverse(held);
  return held;
}

std::vector<PublicKey> live_keys(const Roster& roster, DeviceId device) {
  std::vector<PublicKey> live;
  for (const KeyTerm& term : own_keys(roster, device)) {
    if (!term.ended) live.push_back(term.key);
  }
  return live;
}

void settle_keys(United& united, const RosterAuthority& signer, const Roster& ours, const Roster& theirs) {
  const std::map<PublicKey, Fate> fates = fates_in(ours, theirs);
  RosterPtr& roster = united.roster;
  std::set<PublicKey> in_service;
  for (const DeviceId device : all_devices(*roster)) {
    const auto must_end = [&](const PublicKey& key) {
      return fates.at(key) != Fate::live || roster->holder(key) != device;
    };
    const auto is_stolen = [&](const KeyTerm& term) {
      return !term.revoked && fates.at(term.key) == Fate::revoked;
    };
    const std::vector<PublicKey> live = live_keys(*roster, device);
    const bool goes_on = !live.empty() && !must_end(live.back());
    const char* done = nullptr;
    if (!goes_on && std::ranges::any_of(own_keys(*roster, device), is_stolen)) {
      roster = signer.revoke(*roster, {&device, 1});
      done = "is revoked";
    } else if (std::ranges::any_of(live, must_end)) {
      roster = goes_on ? signer.retire(*roster, {&device, 1}) : signer.withdraw(*roster, {&device, 1});
      done = goes_on ? "loses its older key" : "is retired";
    }
    if (done != nullptr) {
      united.disputed.push_back(
          fmt::format("{} {}, as one branch has ended that key, or given it another number",
                      describe_device(*roster, device), done));
    }
    for (const PublicKey& key : live_keys(*roster, device))
      ensure(fates.at(key) == Fate::live && in_service.insert(key).second,
             "a merge revives and shares no key");
  }
  for (const auto& [key, fate] : fates) {
    if (fate != Fate::live || in_service.contains(key)) continue;
    const Roster& branch = ours.holder(key) ? ours : theirs;
    united.disputed.push_back(
        fmt::format("the key {} of {} has ended, as one branch has ended that device or given it other keys. "
                    "If its unit is "
                    "in service, it must join again from an empty folder",
                    to_hex(key), describe_device(branch, branch.holder(key).value_or(0))));
  }
}

}  // namespace meshtime
