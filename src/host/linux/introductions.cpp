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

std::uint32_t known_from(const Roster& roster, DeviceId self) {
  const std::vector<KeyTerm> keys = roster.keys(self);
  if (keys.empty() || keys[0].ended) return 0;
  std::uint32_t low = roster_format::kFirstVersion;
  for (std::uint32_t high = roster.version(); low < high;) {
    const std::uint32_t middle = low + (high - low) / 2;
    const RosterPtr then = roster.at_version(middle);
    if (then->entry(self).value_or(RosterEntry{}).gateway && is_live(*then, self, keys[0].key)) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

bool may_follow(ByteView bytes, const Roster& roster) {
  using enum roster_format::Change;
  Reader in(bytes);
  const auto [update, problem] = roster_format::read_update(in);
  return !problem && in.rest().size() == sizeof(Signature) && update.version == roster.version() + 1 &&
         update.previous == roster.head() &&
         std::ranges::count(std::array{reseat, new_era, carry, merge}, update.change) == 0;
}

}  // namespace

Bytes Introductions::offer(const Address& to, const Roster& roster, DeviceId self) {
  if (std::exchange(head_, roster.head()) != roster.head()) needed_ = known_from(roster, self);
  if (needed_ <= roster_format::kFirstVersion) return {};
  if (std::ranges::count(offered_, to) == 0) offered_.push_back(to);
  if (offered_.size() > kMostOffered) offered_.pop_front();
  return start(kOffer, needed_).take();
}

std::optional<Bytes> Introductions::take(const Address& from, ByteView bytes, const Roster& roster,
                                         const Install& install) const {
  Reader in(bytes);
  if (in.byte() != kIntroduction) return std::nullopt;
  const std::uint8_t kind = in.byte();
  const auto version = static_cast<std::uint32_t>(in.varint(UINT32_MAX));
  const std::uint32_t held = roster.version();
  if (in.ok() && kind == kWant && version < std::min(needed_, held) &&
      std::ranges::count(offered_, from) > 0) {
    Writer out = start(kOffer, needed_);
    out.raw(roster.section(version + 1));
    return out.take();
  }
  if (!in.ok() || kind != kOffer || version <= held) return Bytes();
  if (in.rest().empty()) return start(kWant, held).take();
  const std::uint32_t reached = may_follow(in.rest(), roster) ? install(in.rest()).version() : held;
  return reached > held && reached < version ? start(kWant, reached).take() : Bytes();
}

}  // namespace meshtime
