#include "host/linux/introductions.h"

#include <algorithm>

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kIntroduction = 5;
enum Kind : std::uint8_t { kOffer, kWant };
constexpr std::size_t kMostOffered = 1024;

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
  std::uint32_t low = roster_format::kFirstVersion;
  for (std::uint32_t high = roster.version(); low < high;) {
    const std::uint32_t middle = low + (high - low) / 2;
    if (is_gateway_with(keys[0].key, self, *roster.at_version(middle))) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

}  // namespace

const Roster& Introductions::newest(const Roster& roster) const {
  return ahead_ && ahead_->version() > roster.version() && includes(*ahead_, roster) ? *ahead_ : roster;
}

std::uint32_t Introductions::follow(ByteView bytes, const Roster& roster, const Install& install) {
  using enum roster_format::Change;
  const Roster& known = newest(roster);
  Reader in(bytes);
  const auto [update, problem] = roster_format::read_update(in);
  if (problem || in.rest().size() != sizeof(Signature) || update.version != known.version() + 1 ||
      update.previous != known.head())
    return known.version();
  if (&known == &roster && std::ranges::count(std::array{reseat, new_era, carry, merge}, update.change) == 0)
    return install(bytes).version();
  if (Checked<RosterPtr> next = known.extended(bytes); !next.problem) ahead_ = std::move(next.value);
  return newest(roster).version();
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
  if (!in.ok() || kind != kOffer || version <= held) return Bytes();
  if (in.rest().empty()) return start(kWant, held).take();
  const std::uint32_t reached = follow(in.rest(), roster, install);
  return reached > held && reached < version ? start(kWant, reached).take() : Bytes();
}

}  // namespace meshtime
