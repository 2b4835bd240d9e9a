#include "device/log/keys/lost_past.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kAskAgainAfter = 10 * kSecond;
constexpr Nanos kAskAgainInTheEnd = 120 * kSecond;
/// Once one neighbour has said whom it misses, the others have this long.
constexpr Nanos kAllMayAnswerFor = 15 * kSecond;
constexpr std::size_t kSoughtAtOnce = 6;
constexpr Nanos kSoughtForRounds = 20;

}  // namespace

void LostPast::note(DeviceId neighbour, const Acquaintance& said) {
  const Nanos uptime = context_.now.ns;
  const bool remembers = said.known_for > uptime + uptime / 1000 + kSecond;
  remembered_ = remembered_ || remembers;
  if (remembers && !context_.is_vehicle(neighbour)) acquainted_.insert(neighbour);
  // Any sooner, those that fell with this device might not yet seem silent.
  if (!surroundings_.knows_all() || !store_.may_lack_entries()) return;
  if (missed_.empty()) first_told_at_ = context_.now;
  std::set<DeviceId>& missed = missed_[neighbour] = {};
  // A vehicle misses all those that it has left behind, and knows the device only as it was when it passed.
  if (context_.is_vehicle(neighbour)) return;
  // Only a neighbour that has lost its own disk would take these back.
  std::set<DeviceId>& company = company_[neighbour];
  if (remembers && company.size() < kMaxMissed) company.insert(said.company.begin(), said.company.end());
  missed = company;
  missed.insert(said.company.begin(), said.company.end());
  missed.insert(said.missed.begin(), said.missed.end());
  if (const auto saved = saved_.find(neighbour); remembers && saved != saved_.end())
    std::erase_if(saved->second, [&](DeviceId device) { return !missed.contains(device); });
}

std::set<DeviceId> LostPast::to_save() const {
  if (store_.past() != Past::unknown) return {};
  const auto saved = saved_.find(context_.self());
  std::set<DeviceId> awaited = saved == saved_.end() ? std::set<DeviceId>() : saved->second;
  if (is_known() && !missed_.empty()) awaited.insert(unanswered_.begin(), unanswered_.end());
  for (const auto& [neighbour, company] : company_)
    std::ranges::set_intersection(company, missing_, std::inserter(awaited, awaited.end()));
  return awaited;
}

std::vector<KnownNeighbour> LostPast::names_to_save() const {
  if (store_.past() != Past::unknown) return {};
  std::map<DeviceId, std::set<DeviceId>> names = saved_;
  names.erase(context_.self());
  for (const auto& [neighbour, missed] : missed_)
    std::ranges::set_intersection(missed, missing_, std::inserter(names[neighbour], names[neighbour].end()));
  std::vector<KnownNeighbour> rows;
  for (const auto& [neighbour, named] : names) {
    for (const DeviceId device : named) {
      if (rows.empty() || rows.back().device != neighbour ||
          rows.back().company.size() == kMaxRememberedCompany)
        rows.push_back({.device = neighbour, .gone = true, .named = true});
      rows.back().company.push_back(device);
    }
  }
  return rows;
}

void LostPast::recall(const KnownNeighbour& saved) {
  if (store_.past() != Past::unknown) return;
  if (saved.named) saved_[saved.device].insert(saved.company.begin(), saved.company.end());
  if (!saved.gone) saved_[context_.self()].insert(saved.device);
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
  // The last to answer may be the only one that knows.
  const std::size_t all = roll.answered.size();
  const std::size_t to_tell = context_.now - first_told_at_ < kAllMayAnswerFor
                                  ? all
                                  : std::max(std::min(kWantedReceipts, all), all / 2);
  if (is_known() && missed_.size() < to_tell) return std::nullopt;
  // One may lie either way. So its word alone lapses, but only if two others knew the device and do not bear
  // it out.
  const std::size_t enough = !patient && acquainted_.size() > kWantedReceipts ? kWantedReceipts : 1;
  for (const auto& [namer, saved] : saved_) missing.insert(saved.begin(), saved.end());
  std::map<DeviceId, std::size_t> namers;
  for (const auto& [neighbour, missed] : missed_) {
    for (const DeviceId device : missed) {
      if (is_known() && !context_.is_revoked(neighbour) && ++namers[device] >= enough) missing.insert(device);
    }
  }
  std::erase_if(missing, is_done);
  return missing;
}

void LostPast::settle(const Roll& roll) {
  const bool was_empty = store_.past() == Past::unknown;
  if (!was_empty || roll.knows_the_place) patient_until_.no_later_than(context_.now + kGoneAfter);
  const std::optional<std::set<DeviceId>> awaited = missing(roll);
  knows_the_place_ = roll.knows_the_place || !roll.unanswered.empty();
  missing_ = awaited.value_or(roll.unanswered);
  unanswered_ = roll.unanswered;
  const bool heard_enough = awaited && awaited->size() < kWantedReceipts;
  const bool gives_up = !was_empty && patient_until_.due(context_.now);
  if (!context_.neighbours_asked || !(heard_enough || gives_up) || restorer_.is_vital()) return;
  store_.settle_past();
  patient_until_.clear();
  missed_.clear();
  company_.clear();
  missing_.clear();
  saved_.clear();
}

std::vector<DeviceId> LostPast::to_seek() {
  std::vector<DeviceId> sought;
  std::vector<DeviceId> unheard;
  for (const DeviceId device : missing_)
    (context_.peer(device) != nullptr ? sought : unheard).push_back(device);
  // None is done with until the entries are back, so each would add to the peers.
  if (restorer_.is_vital() || unheard.empty()) return sought;
  std::rotate(unheard.begin(), std::ranges::lower_bound(unheard, seek_from_), unheard.end());
  unheard.resize(std::min(unheard.size(), kSoughtAtOnce));
  sought.insert(sought.end(), unheard.begin(), unheard.end());
  if (context_.now >= turn_ends_) {
    turn_ends_ = context_.now + kSoughtForRounds * context_.air.beacon_period();
    seek_from_ = unheard.back() + 1;
  }
  return sought;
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
