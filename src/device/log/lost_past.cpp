#include "device/log/lost_past.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kAskAgainAfter = 10 * kSecond;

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
  return context_.now + (missed_.contains(neighbour) ? kAskAgainAfter : 0);
}

bool LostPast::has_heard_enough(const Roll& roll) const {
  const auto has_nothing_to_add = [&](DeviceId device) {
    const std::optional<RosterEntry> entry = context_.roster().entry(device);
    return device == context_.self() || roll.answered.contains(device) || !entry || entry->collector ||
           entry->revoked;
  };
  DeviceId device = 0;
  while (device < context_.roster().size() && has_nothing_to_add(device)) ++device;
  if (device == context_.roster().size()) return true;
  if (!roll.knows_the_place) return false;
  std::set<DeviceId> missing = roll.unanswered;
  if (is_known()) {
    // One neighbour may lie.
    const std::size_t enough = std::min(kWantedReceipts, roll.answered.size());
    if (missed_.size() < std::max(enough, roll.answered.size() / 2)) return false;
    const auto misses_any = [&](const auto& one) {
      return !std::ranges::all_of(one.second, has_nothing_to_add);
    };
    if (static_cast<std::size_t>(std::ranges::count_if(missed_, misses_any)) >= enough) {
      for (const auto& [neighbour, missed] : missed_) missing.insert(missed.begin(), missed.end());
    }
  }
  std::erase_if(missing, has_nothing_to_add);
  return missing.size() < kWantedReceipts;
}

void LostPast::settle(const Roll& roll) {
  if (!roll.answered.empty() && store_.past() == Past::unknown) store_.set_past(Past::partial);
  // A device that meets nobody has no sign that anybody is gone.
  if (store_.past() != Past::unknown) give_up_at_.no_later_than(context_.now + kGoneAfter);
  if (!context_.neighbours_asked || !(give_up_at_.due(context_.now) || has_heard_enough(roll)) ||
      restorer_.is_vital())
    return;
  store_.set_past(Past::whole);
  give_up_at_.clear();
  missed_.clear();
}

}  // namespace meshtime
