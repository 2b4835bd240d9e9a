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

FormerNumbers::FormerNumbers(const Roster& roster) {
  for (DeviceId number = 0; number < roster.size(); ++number) {
    for (const KeyTerm& term : roster.keys(number)) {
      if (term.heir && term.heir != number) former_.emplace(*term.heir, number);
    }
  }
}

std::vector<DeviceId> FormerNumbers::of(const std::vector<DeviceId>& devices) const {
  std::vector<DeviceId> numbers;
  for (const auto& [device, number] : former_) {
    if (std::ranges::count(devices, device) > 0) numbers.push_back(number);
  }
  return numbers;
}

std::set<DeviceId> FormerNumbers::akin_to(DeviceId number) const {
  std::vector<DeviceId> holders{number};
  for (const auto& [device, former] : former_) {
    if (former == number) holders.push_back(device);
  }
  std::set<DeviceId> numbers(holders.begin(), holders.end());
  for (const DeviceId former : of(holders)) numbers.insert(former);
  return numbers;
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
  Volume volume = archive.volume(number);
  for (const LogSpan& span : volume.logs(number)) volume.walk(span.log, {.on_entry = take});
}

std::set<DeviceId> Issuers::of(BootId boot) const {
  const auto found = signers_.find(boot);
  return found == signers_.end() || found->second.empty() ? std::set{number_} : found->second;
}

}  // namespace meshtime::inquiry
