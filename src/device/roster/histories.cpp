#include "device/roster/histories.h"

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {

bool has_tag(const Roster& roster, std::uint32_t version, std::uint32_t tag) {
  const RosterPtr then = roster.at_version(version);
  return then && head_tag(*then) == tag;
}

RosterPtr Histories::with_tag(std::uint32_t version, std::uint32_t tag) const {
  for (const Held& each : held_) {
    if (has_tag(*each.roster, version, tag)) return each.roster->at_version(version);
    for (const RosterPtr& branch : each.roster->branches()) {
      if (has_tag(*branch, version, tag)) return branch->at_version(version);
    }
  }
  return nullptr;
}

RosterPtr Histories::find(std::uint32_t version, const Digest& head) const {
  for (const Held& each : held_) {
    if (RosterPtr found = each.roster->find(version, head)) return found;
  }
  return nullptr;
}

bool Histories::has_room_after(const Roster& before) const {
  const std::uint32_t shared = last_shared_version(*own(), before);
  if (own()->at_version(shared)->signer() == own()->signer()) return true;
  const auto is_extended = [&](const Held& rival) { return rival.roster->head() == before.head(); };
  return before.version() - shared < kMaxStaleUpdates &&
         (rivals().size() < kMaxRivals || std::ranges::any_of(rivals(), is_extended));
}

Checked<RosterPtr> Histories::take(ByteView updates, Uptime now) {
  const Scheme& scheme = own()->scheme();
  RosterPtr before;
  for (Reader in(updates); !before;) {
    updates = in.rest();
    if (updates.empty()) return RosterPtr();
    const auto [update, unreadable] = roster_format::read_update(in);
    if (unreadable) return unreadable;
    const ByteView body = updates.first(updates.size() - in.rest().size());
    const auto signature = in.array<sizeof(Signature)>();
    if (find(update.version, scheme.digest(updates.first(body.size() + signature.size())))) continue;
    before = find(update.version - 1, update.previous);
    if (!before)
      return Problem("roster update ", update.version, " does not follow from this device's roster");
    // Checked here too, so that a forgery costs no copy of the index.
    const auto key = is_signed_by_spare(update.change) ? before->spare() : before->signer();
    if (!key || !scheme.verify(*key, body, signature))
      return Problem("roster update ", update.version, " is not signed by the mine's authority");
  }
  if (!has_room_after(*before)) return Problem("this device keeps no more of what a replaced key has signed");
  const auto [longer, problem] = before->extended(updates);
  if (problem) return problem;

  const auto is_included = [&whole = *longer](const Held& each) { return includes(whole, *each.roster); };
  const bool is_own = is_included(held_.front());
  std::erase_if(held_, is_included);
  held_.insert(is_own ? held_.begin() : held_.end(), {longer, now + kRivalKept});
  if (rivals().size() > kMaxRivals) held_.erase(held_.begin() + 1);
  return longer;
}

void Histories::on_whole(std::uint32_t version, std::uint32_t tag, std::optional<Uptime> heard) {
  for (Held& each : held_) {
    if (each.roster->version() != version || head_tag(*each.roster) != tag) continue;
    each.whole = true;
    if (heard) each.until = *heard + kRivalKept;
  }
}

void Histories::forget_unheard(Uptime now) {
  held_.erase(
      std::remove_if(held_.begin() + 1, held_.end(), [&](const Held& each) { return each.until <= now; }),
      held_.end());
}

}  // namespace meshtime
