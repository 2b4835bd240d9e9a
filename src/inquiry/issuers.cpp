#include "inquiry/issuers.h"

#include <fmt/core.h>

#include "inquiry/names.h"
#include "inquiry/volume.h"
#include "verify/verify.h"

namespace meshtime::inquiry {

std::set<DeviceId> holders_of(DeviceId number, const Roster& roster) {
  std::set<DeviceId> holders{number};
  for (const KeyTerm& term : roster.keys(number)) holders.insert(term.heir.value_or(number));
  return holders;
}

std::string names_of_holders(DeviceId number, const Roster& roster) {
  const std::set<DeviceId> holders = holders_of(number, roster);
  std::string names;
  for (const DeviceId holder : holders) {
    const std::string name = roster.entry(holder).value_or(RosterEntry{}).name;
    if (!names.empty()) names += " or ";
    names += name.empty() && holders.size() > 1 ? fmt::format("device {}", holder) : name;
  }
  return names;
}

std::string describe_holders(DeviceId number, const Roster& roster) {
  const std::string names = printable(names_of_holders(number, roster));
  return names.empty() ? describe_device(roster, number) : fmt::format("device {} ({})", number, names);
}

Issuers::Issuers(const Archive& archive, DeviceId number) : number_(number) {
  const Roster& roster = *archive.roster();
  if (holders_of(number, roster).size() == 1) return;
  const Verifier verifier(archive.roster());
  const auto take = [&](const Entry& entry) {
    std::set<DeviceId>& signers = signers_[entry.log.boot];
    const DeviceId issuer = issuer_now(entry, roster);
    if (!signers.contains(issuer) && is_signed(verifier, entry)) signers.insert(issuer);
  };
  StoredRows volume = archive.volume(number);
  for (const LogSpan& span : volume.logs(number)) volume.walk(span.log, {.on_entry = take});
}

std::set<DeviceId> Issuers::of(BootId boot) const {
  const auto found = signers_.find(boot);
  return found == signers_.end() || found->second.empty() ? std::set{number_} : found->second;
}

}  // namespace meshtime::inquiry
