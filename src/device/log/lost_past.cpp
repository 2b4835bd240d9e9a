#include "device/log/lost_past.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kAskAgainAfter = 10 * kSecond;
constexpr Nanos kAskAgainInTheEnd = 120 * kSecond;

}  // namespace

void LostPast::note(DeviceId neighbour, const Acquaintance& said) {
  const Nanos uptime = context_.now.ns;
  remembered_ = remembered_ || said.known_for > uptime + uptime / 1000 + kSecond;
  // Any sooner, those that fell with this device might not yet seem silent.
  if (surroundings_.knows_all() && store_.may_lack_entries()) missed_[neighbour] = said.missed;
}

Deadline LostPast::ask_at(DeviceId neighbour) const {
  if (!store_.may_lack_entries() || !is_known() || !surroundings_.knows_all() || !context_.neighbours_asked)
    return {};
  if (!missed_.contains(neighbour)) return context_.now;
  return context_.now + (patient_until_.due(context_.now) ? kAskAgainInTheEnd : kAskAgainAfter);
}

bool LostPast::has_nothing_to_add(DeviceId device) const {
  const std::optional<RosterEntry> entry = context_.roster().entry(device);
  return device == context_.self() || recall_.has_heard(device) || !entry || entry->collector ||
         entry->revoked;
}

std::optional<std::set<DeviceId>> LostPast::missing(const Roll& roll) const {
  const auto is_done = [this](DeviceId device) { return has_nothing_to_add(device); };
  DeviceId first = 0;
  while (first < context_.roster().size() && is_done(first)) ++first;
  if (first == context_.roster().size()) return std::set<DeviceId>();
  if (!roll.knows_the_place) return std::nullopt;
  const bool patient = !patient_until_.due(context_.now);
  std::set<DeviceId> missing = patient || is_known() ? roll.unanswered : std::set<DeviceId>();
  // One neighbour may lie, so what it alone says holds nothing up for long.
  const std::size_t enough = std::min(kWantedReceipts, roll.answered.size());
  if (is_known() && missed_.size() < std::max(enough, roll.answered.size() / 2)) return std::nullopt;
  std::map<DeviceId, std::set<DeviceId>> namers;
  std::set<DeviceId> all_namers;
  for (const auto& [neighbour, missed] : missed_) {
    for (const DeviceId device : missed) {
      if (!is_known() || is_done(device) || !(patient || roll.answered.contains(neighbour))) continue;
      namers[device].insert(neighbour);
      all_namers.insert(neighbour);
    }
  }
  for (const auto& [device, its_namers] : namers) {
    if ((patient ? all_namers : its_namers).size() >= enough) missing.insert(device);
  }
  std::erase_if(missing, is_done);
  return missing;
}

void LostPast::settle(const Roll& roll) {
  const bool was_empty = store_.past() == Past::unknown;
  if (!was_empty || roll.knows_the_place) patient_until_.no_later_than(context_.now + kGoneAfter);
  const std::optional<std::set<DeviceId>> awaited = missing(roll);
  knows_the_place_ = roll.knows_the_place || !roll.unanswered.empty();
  missing_ = awaited.value_or(std::set<DeviceId>());
  const bool heard_enough = awaited && awaited->size() < kWantedReceipts;
  const bool gives_up = !was_empty && patient_until_.due(context_.now);
  if (!context_.neighbours_asked || !(heard_enough || gives_up) || restorer_.is_vital()) return;
  store_.settle_past();
  patient_until_.clear();
  missed_.clear();
}

std::string LostPast::awaited() const {
  if (store_.past() != Past::unknown || (knows_the_place_ && missing_.size() < kWantedReceipts))
    return "the device is still fetching its records back";
  if (!knows_the_place_) return "the device's disk was empty, and it has met no neighbour that is fixed";
  std::string names;
  for (const DeviceId device : missing_) names += (names.empty() ? "" : ", ") + std::to_string(device);
  return "the device's disk was empty, and it waits for devices " + names +
         ", which may hold its stamps (revoke those that are destroyed)";
}

}  // namespace meshtime
