#include "device/log/copies/overdue_copies.h"

namespace meshtime {

bool OverdueCopies::can_be_copied() const {
  std::size_t others = 0;
  for (DeviceId device = 0; device < context_.roster().size() && others < kWantedReceipts; ++device) {
    const std::optional<RosterEntry> entry = context_.roster().entry(device);
    others += device != context_.self() && entry && !entry->revoked && !entry->collector ? 1U : 0U;
  }
  return others == kWantedReceipts;
}

void OverdueCopies::run() {
  if (context_.now < look_at_) return;
  look_at_ = context_.now + kLookEvery;
  Spells last = std::exchange(spells_, {});
  for (const auto& [log, state] : store_.own_logs()) {
    const RangeSet owed = log.stream == Stream::stamps ? state.short_of_copies() : RangeSet();
    if (!owed.empty() && can_be_copied()) spells_[log] = {owed, owed & last[log][0], owed & last[log][1]};
  }
}

std::uint64_t OverdueCopies::count() const {
  std::uint64_t count = 0;
  for (const auto& [log, spells] : spells_)
    count += (spells.back() & store_.state(log).short_of_copies()).count();
  return count;
}

}  // namespace meshtime
