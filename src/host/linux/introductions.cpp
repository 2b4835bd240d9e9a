#include "host/linux/introductions.h"

#include <algorithm>

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kIntroduction = 5;
enum Kind : std::uint8_t { kOffer, kWant };
constexpr std::size_t kMostOffered = 1024;
constexpr std::size_t kMostBranches = 8;

Writer start(Kind kind, std::uint32_t version) {
  Writer out;
  out.byte(kIntroduction);
  out.byte(kind);
  out.varint(version);
  return out;
}

bool is_gateway_with(const PublicKey& key, DeviceId device, const Roster& roster) {
  return roster.entry(device).value_or(RosterEntry{}).gateway && is_live(roster, device, key);
}

std::uint32_t known_from(const Roster& roster, DeviceId self) {
  const std::vector<KeyTerm> keys = roster.keys(self);
  if (keys.empty() || keys[0].ended) return 0;
  // It may have had the role before, and lost it.
  std::uint32_t from = roster.version();
  while (from > roster_format::kFirstVersion &&
         is_gateway_with(keys[0].key, self, *roster.at_version(from - 1)))
    --from;
  return from;
}

/// The last version that the two share, if they have parted. Null if its signer has been replaced since, as a
/// thief with that key can begin a branch there.
RosterPtr fork_of(const Roster& branch, const Roster& roster) {
  const RosterPtr fork =
      have_parted(branch, roster) ? roster.at_version(last_shared_version(branch, roster)) : nullptr;
  return fork && fork->signer() == roster.signer() ? fork : nullptr;
}

/// Whether the branch alone has made that key a gateway's, and the roster has nothing against it.
bool is_its_guest(DeviceId device, const Roster& branch, const Roster& fork, const Roster& roster) {
  const RosterEntry there = branch.entry(device).value_or(RosterEntry{});
  if (!there.gateway || there.revoked || is_gateway_with(there.key, device, fork) ||
      is_gateway_with(there.key, device, roster))
    return false;
  const RosterEntry here = roster.entry(device).value_or(RosterEntry{});
  // Both may have given a new number out, and the cable has room for only one gateway under it.
  const bool is_taken = device < fork.size() ? here.revoked : here.gateway && !here.revoked;
  return !is_taken && (is_live(roster, device, there.key) || !roster.holder(there.key));
}

}  // namespace

const Roster& Introductions::newest(const Roster& roster) const {
  return ahead_ && ahead_->version() > roster.version() && includes(*ahead_, roster) ? *ahead_ : roster;
}

std::optional<std::uint32_t> Introductions::follow(ByteView bytes, const Roster& roster,
                                                   const Install& install) {
  using enum roster_format::Change;
  const Roster& known = newest(roster);
  const std::uint32_t held = known.version();
  Reader in(bytes);
  const auto [update, problem] = roster_format::read_update(in);
  if (problem || in.rest().size() != sizeof(Signature)) return {};
  if (update.version != held + 1 || update.previous != known.head())
    return follow_branch(bytes, update.version, update.previous, known);
  if (&known == &roster && std::ranges::count(std::array{reseat, new_era, carry, merge}, update.change) == 0)
    return install(bytes).version() > held ? std::optional(update.version) : std::nullopt;
  Checked<RosterPtr> next = known.extended(bytes);
  if (next.problem) return {};
  ahead_ = std::move(next.value);
  return update.version;
}

// It asks backward until an update follows a version that it knows, and forward from there.
std::optional<std::uint32_t> Introductions::follow_branch(ByteView bytes, std::uint32_t version,
                                                          const Digest& previous, const Roster& roster) {
  if (version <= roster_format::kFirstVersion) return {};
  std::erase_if(branches_, [&](const RosterPtr& branch) { return !fork_of(*branch, roster); });
  RosterPtr before = roster.find(version - 1, previous);
  for (const RosterPtr& branch : branches_) before = before ? before : branch->find(version - 1, previous);
  if (!before) return version - 1 > roster_format::kFirstVersion ? std::optional(version - 2) : std::nullopt;
  const auto is_in = [&](const Roster& one) { return std::ranges::equal(one.section(version), bytes); };
  if (is_in(roster) || std::ranges::any_of(branches_, [&](const RosterPtr& one) { return is_in(*one); }))
    return version;
  const auto [next, problem] = before->extended(bytes);
  if (problem) return {};
  if (includes(roster, *next)) return version;
  if (!fork_of(*next, roster)) return {};
  std::erase_if(branches_, [&longer = *next](const RosterPtr& branch) { return includes(longer, *branch); });
  if (branches_.size() == kMostBranches) return {};
  branches_.push_back(next);
  return version;
}

std::vector<std::pair<DeviceId, PublicKey>> Introductions::guests(const Roster& roster) const {
  std::vector<std::pair<DeviceId, PublicKey>> found;
  const Roster& known = newest(roster);
  for (DeviceId device = 0; &known != &roster && device < known.size(); ++device) {
    const RosterEntry entry = known.entry(device).value_or(RosterEntry{});
    if (entry.gateway && !roster.entry(device).value_or(RosterEntry{}).revoked &&
        !is_gateway_with(entry.key, device, roster))
      found.emplace_back(device, entry.revoked ? PublicKey{} : entry.key);
  }
  for (const RosterPtr& branch : branches_) {
    const RosterPtr fork = fork_of(*branch, known);
    for (DeviceId device = 0; fork && device < branch->size(); ++device) {
      if (is_its_guest(device, *branch, *fork, known))
        found.emplace_back(device, branch->entry(device).value_or(RosterEntry{}).key);
    }
  }
  return found;
}

Bytes Introductions::offer(const Address& to, const Roster& roster, DeviceId self) {
  if (std::exchange(head_, roster.head()) != roster.head()) needed_ = known_from(roster, self);
  if (needed_ <= roster_format::kFirstVersion) return {};
  if (std::ranges::count(offered_, to) == 0) offered_.push_back(to);
  if (offered_.size() > kMostOffered) offered_.pop_front();
  return start(kOffer, needed_).take();
}

std::optional<Bytes> Introductions::take(const Address& from, ByteView bytes, const Roster& roster,
                                         const Install& install) {
  Reader in(bytes);
  if (in.byte() != kIntroduction) return std::nullopt;
  const std::uint8_t kind = in.byte();
  const auto version = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  const std::uint32_t held = newest(roster).version();
  if (in.ok() && kind == kWant && version < std::min(needed_, held) &&
      std::ranges::count(offered_, from) > 0) {
    Writer out = start(kOffer, needed_);
    out.raw(roster.section(version + 1));
    return out.take();
  }
  if (!in.ok() || kind != kOffer || version <= roster_format::kFirstVersion) return Bytes();
  // If it holds that version, the sender's may be another.
  const auto after = in.rest().empty() ? std::min(held, version - 1) : follow(in.rest(), roster, install);
  return after && *after < version ? start(kWant, *after).take() : Bytes();
}

}  // namespace meshtime
