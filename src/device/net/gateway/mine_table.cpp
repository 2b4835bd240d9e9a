#include "device/net/gateway/mine_table.h"

namespace meshtime::net {
namespace {

constexpr std::size_t kNewsBytes = 1200;
constexpr Nanos kLongestDelay = 86'400 * kSecond;  // As when the gateway was suspended.
/// Until its next report is overdue, no other gateway's word replaces a device's own.
constexpr Nanos kOwnWordLasts = kSilentAfter - kHealthPeriod;

}  // namespace

void MineTable::add(DeviceId device, const Health& health, Uptime made) {
  Known& known = known_[device];
  // A relay has held it up, or repeats it.
  const auto is_behind = [&](const auto& last) {
    return health.boot == last.health.boot && made < last.made;
  };
  if (known.checked && is_behind(*known.checked)) return;
  known.checked = {context_.now, made, health};
  if (is_behind(known)) return;
  if (known.to_share == 0) news_.push_back(device);
  known.to_share = 2;
  take(device, known, context_.self(), context_.now, made, health);
}

void MineTable::take(DeviceId device, Known& known, DeviceId gateway, Uptime heard, Uptime made,
                     Health health) {
  // The last report of one start can be overtaken by the first of the next.
  if (health.boot == known.former_boot && made < known.first_heard) return;
  if (health.boot != known.health.boot || known.heard == Uptime{}) known.first_heard = heard;
  // One unit never goes back to an earlier boot. Once could be a report that was held up, or chance, unless
  // both reports are of one round. A gateway reports at once when it starts.
  if (health.boot != known.health.boot) {
    const int weight = device != gateway && heard - known.heard < kHealthPeriod / 4 ? 2 : 1;
    known.swaps = health.boot == known.former_boot ? std::min(known.swaps + weight, 2) : 0;
    if (known.heard != Uptime{}) known.former_boot = known.health.boot;
    known.swapped = heard;
    // It would not say that it has lost those of an earlier start.
    if (known.swaps == 0) known.neighbours.clear();
  }
  if (heard - known.swapped > kClonedFor) known.swaps = 0;
  health.cloned = health.cloned || known.swaps == 2;
  for (const std::optional<DeviceId>& neighbour : health.beside) {
    if (!neighbour) continue;
    std::erase(known.neighbours, *neighbour);
    if (known.neighbours.size() == kMaxNeighbours) known.neighbours.erase(known.neighbours.begin());
    known.neighbours.push_back(*neighbour);
  }
  known.gateway = gateway;
  known.heard = heard;
  known.made = made;
  known.health = std::move(health);
}

void MineTable::merge(DeviceId gateway, ByteView news, Nanos delay) {
  for (Reader in(news); !in.rest().empty();) {
    const DeviceId device = read_device(in);
    const Uptime heard = context_.now - in.natural(kSilentAfter / kMillisecond) * kMillisecond;
    const Uptime made = heard - delay - in.natural(kLongestDelay / kMillisecond) * kMillisecond;
    Health health = read_health(in);
    if (!in.ok() || device >= context_.roster().size()) continue;
    const auto [known, added] = known_.try_emplace(device);
    if (added || heard > known->second.heard)
      take(device, known->second, gateway, heard, made, std::move(health));
  }
}

std::vector<Bytes> MineTable::take_news() {
  std::vector<Bytes> pieces;
  Writer out;
  for (const DeviceId device : std::exchange(news_, {})) {
    Known& known = known_.at(device);
    if (--known.to_share > 0) news_.push_back(device);
    if (context_.now - known.heard >= kSilentAfter) continue;
    if (out.view().size() >= kNewsBytes) pieces.push_back(std::exchange(out, {}).take());
    out.varint(device);
    out.natural((context_.now - known.heard) / kMillisecond);
    out.natural(divide_up(std::min(known.heard - known.made, kLongestDelay), kMillisecond));
    write_health(out, known.health);
  }
  pieces.push_back(out.take());
  return pieces;
}

void MineTable::repeat_news(DeviceId gateway) {
  for (auto& [device, known] : known_) {
    if (known.gateway == gateway && device != gateway && std::exchange(known.to_share, 2) == 0)
      news_.push_back(device);
  }
}

bool MineTable::is_missing(DeviceId device) const {
  if (const auto known = known_.find(device); known != known_.end()) {
    // This is asked as a round begins, so two whole rounds have passed. Those of another gateway may not
    // have.
    const auto gateway = known_.find(known->second.gateway);
    const bool may_yet_come = known->second.gateway != context_.self() && gateway != known_.end() &&
                              context_.now - gateway->second.heard < kHealthPeriod;
    return context_.now - known->second.heard > (may_yet_come ? kSilentAfter : 2 * kHealthPeriod);
  }
  const auto entry =
      listening_for(context_.now) > kSilentAfter ? context_.roster().entry(device) : std::nullopt;
  return entry && !entry->collector;
}

bool MineTable::has_lost_entries(DeviceId device) const {
  const auto known = known_.find(device);
  return known != known_.end() && known->second.health.unrefillable > 0;
}

bool MineTable::reported_here(DeviceId device) const {
  const auto known = known_.find(device);
  return known != known_.end() && known->second.gateway == context_.self();
}

std::vector<DeviceId> MineTable::neighbours_of(DeviceId device) const {
  const auto known = known_.find(device);
  return known != known_.end() ? known->second.neighbours : std::vector<DeviceId>();
}

std::vector<HeardDevice> MineTable::list(Uptime now) const {
  std::vector<HeardDevice> devices;
  devices.reserve(known_.size());
  for (const auto& [device, known] : known_) {
    devices.push_back({device, known.gateway, now - known.heard, known.health, known.neighbours,
                       known.heard - known.made, now - known.first_heard});
    if (known.gateway == context_.self() || !known.checked || now - known.checked->heard > kOwnWordLasts)
      continue;
    HeardDevice& own = devices.back();
    own.gateway = context_.self();
    own.age = now - known.checked->heard;
    own.delay = known.checked->heard - known.checked->made;
    own.health = known.checked->health;
    own.health.cloned = known.health.cloned;  // Its twin may report elsewhere.
  }
  return devices;
}

}  // namespace meshtime::net
