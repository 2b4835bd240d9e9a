// Merges: a history takes in a branch that parted from it, and keeps that branch whole.
#include <numeric>

#include "common/base/sorting.h"
#include "device/roster/history.h"

namespace meshtime {

using roster_format::Change;

RosterHistory RosterHistory::through(std::uint32_t version) const {
  RosterHistory cut = *this;
  if (version == newest()) return cut;
  cut.head_ = head(version);
  cut.versions_.resize(version - header_.version + 1);
  cut.settings_.resize(at(version).settings + 1);
  cut.seatings_.resize(settings(version).seating + 1);
  cut.amendments_.drop_after(version);
  const auto is_later = [&](const auto& each) { return each.version > version; };
  for (auto& [device, events] : cut.events_) std::erase_if(events, is_later);
  std::erase_if(cut.branches_, is_later);
  return cut;
}

Problem RosterHistory::merge(const roster_format::Update& update, Settings& next) {
  std::uint32_t first = update.version;
  while (first - 1 > header_.version && update_of(first - 1).change == Change::carry) --first;
  Reader in(first < update.version ? update_of(first).items : ByteView());
  const std::uint32_t parted = roster_format::read_update(in).value.version;
  if (parted <= header_.version || parted > first)
    return Problem("roster update ", update.version, " has no branch to merge");

  const auto branch = std::make_shared<RosterHistory>(through(parted - 1));
  for (std::uint32_t version = first; version < update.version; ++version) {
    const Signatures check = version + 1 == update.version ? Signatures::last : Signatures::of_keys;
    if (Problem problem = branch->append(update_of(version).items, check)) return problem;
  }
  if (branch->newest() >= update.version)
    return Problem("roster update ", update.version, " is no later than the branch that it merges");
  if (!speaks_for(*branch)) {
    return Problem(
        "the other branch does not accept this one's authority key. Merge with the key that the newest spare "
        "named last, or give both branches' spares with --spare");
  }
  if (Problem problem = inherit_spare(branch->settings_.back(), next)) return problem;
  if (Problem problem = inherit_keys(*branch, at(parted - 1).size, update)) return problem;
  next.era.number = std::max(next.era.number, branch->settings_.back().era.number);
  next.seating = std::max(next.seating, branch->settings_.back().seating);
  seatings_.resize(next.seating + 1);
  for (const Branch& inner : branch->branches_) {
    if (inner.version >= parted) branches_.push_back({update.version, inner.history});
  }
  branches_.push_back({update.version, branch});
  if (branches_.size() > roster_format::kMaxBranches)
    return Problem("a roster holds at most ", roster_format::kMaxBranches, " merged branches");
  return {};
}

// Otherwise the thief of a key that has been replaced could merge the mine back under that key.
bool RosterHistory::speaks_for(const RosterHistory& branch) const {
  const Settings& ours = settings_.back();
  const Settings& theirs = branch.settings_.back();
  if (ours.signer == theirs.signer) return true;
  for (std::uint32_t named = ours.signer_since; named != 0; named = settings(named - 1).signer_since) {
    const Digest naming = head(named);
    const auto holds_it = [&](const Branch& inner) { return inner.history->holds(named, naming); };
    if (branch.holds(named, naming) || std::ranges::any_of(branch.branches_, holds_it)) return false;
    // A spare outranks those that it has replaced.
    if (settings(named).spare == theirs.spare ||
        std::ranges::count(settings(named).guarded_spares, theirs.spare) > 0)
      return true;
  }
  return false;
}

// Otherwise the signer could part from the history before a spare was guarded or replaced, and merge that
// away.
Problem RosterHistory::inherit_spare(const Settings& theirs, Settings& next) {
  const auto is_theirs = [&](const auto& key) { return std::ranges::count(theirs.guarded_spares, key) > 0; };
  if (next.spare && is_theirs(*next.spare)) {
    next.spare = theirs.spare;
    next.guarded_spares = theirs.guarded_spares;
  } else if (!theirs.guarded_spares.empty() && std::ranges::none_of(next.guarded_spares, is_theirs)) {
    return Problem(
        "the other branch has a spare key that only it can replace. Merge from that branch's folder");
  }
  return {};
}

// A device is known across branches by the key with which it was enrolled.
Problem RosterHistory::inherit_keys(const RosterHistory& branch, DeviceId shared,
                                    const roster_format::Update& update) {
  const auto first_key = [this](DeviceId device) { return roster_format::entry_key(entry_bytes(device)); };
  std::vector<DeviceId> newcomers(versions_.back().size - shared);
  std::iota(newcomers.begin(), newcomers.end(), shared);
  sort_all(newcomers, {}, first_key);
  const auto heir_of = [&](DeviceId device) -> std::optional<DeviceId> {
    if (device < shared) return device;
    const PublicKey key = roster_format::entry_key(branch.entry_bytes(device));
    const auto found = std::ranges::lower_bound(newcomers, key, {}, first_key);
    return found != newcomers.end() && first_key(*found) == key ? std::optional(*found) : std::nullopt;
  };
  for (DeviceId device = 0; device < branch.versions_.back().size; ++device) {
    if (device < shared && !branch.ever_changed(device)) continue;
    for (const KeyTerm& term : branch.keys(device, branch.newest())) {
      const std::optional<DeviceId> heir = heir_of(term.heir.value_or(device));
      if (!heir || check_enrolled(device) ||
          (term.revoked && !own_keys(*heir, update.version).front().revoked))
        return Problem("the merge leaves out the other branch's device ", device, ", or its revocation");
      if (std::ranges::count(keys(device, update.version), term.key, &KeyTerm::key) > 0) continue;
      // A unit that replaced another there may have been enrolled by itself here.
      const DeviceId owner = term.revoked ? *heir : holder(term.key, update.version).value_or(*heir);
      events_[device].push_back(
          {update.version, Change::merge, term.ended.value_or(update.effective), term.key, owner});
    }
  }
  return {};
}

}  // namespace meshtime
