#include "device/timekeeper/told_ceiling.h"

#include "common/base/extremes.h"
#include "device/timekeeper/time_cover.h"

namespace meshtime {
namespace {

// By words that have been passed on no more than `hops` times.
std::optional<MeshTime> seconded_within(std::uint8_t hops, const Situation& situation) {
  const EraTag era = tag_of(situation.roster->era().id());
  Highest<std::int64_t> told_s(0);
  for (const Peer& peer : situation.peers->all()) {
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    if (neighbour == nullptr || peer.flagged || peer.vehicle || peer.position.era != era) continue;
    Reader in(neighbour->beacon.extra(BeaconExtra::ceiling));
    const bool near = in.byte() <= hops;
    if (const std::int64_t seconds = in.natural(kMaxSeconds); in.ok() && near) told_s.add(seconds);
  }
  const std::int64_t seconds = told_s.without(situation.liars());
  return seconds > 0 ? std::optional(MeshTime{seconds * kSecond}) : std::nullopt;
}

}  // namespace

std::optional<MeshTime> told_ceiling(const Situation& situation) {
  return seconded_within(kMostCoverHops - 1, situation);
}

// It goes as far as a device may have relied on that disk, and no further, so that it ends with its source.
std::optional<BeaconExtra> ceiling_to_tell(const Situation& situation, const DurableState& durable) {
  const auto& view = situation.followed;
  if (!view) return std::nullopt;
  auto ceiling = durable.floor(view->time(), &view->datum(), situation.now);
  std::uint8_t hops = 0;
  for (std::uint8_t further = 1; further < kMostCoverHops; ++further) {
    const auto told = seconded_within(further - 1, situation);
    if (told <= ceiling) continue;
    ceiling = told;
    hops = further;
  }
  if (!ceiling || *ceiling <= view->time()) return std::nullopt;
  Writer out;
  out.byte(hops);
  // A ceiling allows for a tick and the cap, so rounding it down loses nothing.
  out.natural(std::min(ceiling->ns / kSecond, kMaxSeconds));
  return BeaconExtra{BeaconExtra::ceiling, out.take()};
}

}  // namespace meshtime
