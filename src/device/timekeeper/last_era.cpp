#include "device/timekeeper/last_era.h"

#include "device/timekeeper/time_cover.h"

namespace meshtime {
namespace {

// By then the ceiling on any disk has been passed.
constexpr Nanos kTellFor = 900 * kSecond;
// The two eras' times part by less than a thousandth of that, and a clock may have led its own.
constexpr Nanos kMostAhead = (kUsualLeadSeconds + 2) * kSecond;
constexpr Nanos kFurthestBehind = kWorthWaiting + kMostAhead;

// The word of a neighbour with no group says only that it knows the last era's time, and so can found one.
enum class Word : std::uint8_t { any, of_this_group };

bool neighbours_carry_on(const Situation& situation, Word word) {
  const EraTag era = tag_of(situation.roster->era().id());
  const auto& view = situation.followed;
  return std::ranges::count_if(situation.peers->all(),
                               [&](const Peer& peer) {
                                 return peer.position.carries_on && peer.position.era == era &&
                                        !peer.vehicle &&
                                        (word == Word::any || (view && peer.followed == view->datum().group));
                               }) >
         static_cast<std::ptrdiff_t>(
             liars_in_reach(situation.rules(),
                            situation.roster->entry(situation.self.device).value_or(RosterEntry{}).vehicle));
}

struct Warning {
  std::optional<MeshTime> time;
  std::uint8_t hops = 0;  ///< From the device that knows it.
};

// The furthest that an earlier era's time can have been at this device's start. One neighbour may be all
// that is left of those who knew, and a false word costs only silence.
Warning warned_of(const Situation& situation, std::uint8_t within_hops = kMostCoverHops) {
  Warning furthest;
  const auto add = [&](Nanos time, std::uint8_t hops) {
    if (hops <= within_hops &&
        std::pair(std::optional(MeshTime{time}), furthest.hops) > std::pair(furthest.time, hops))
      furthest = {MeshTime{time}, hops};
  };
  for (const Peer& peer : situation.peers->all()) {
    if (peer.flagged) continue;
    if (const auto& earlier = peer.position.earlier_era) {
      const Nanos since_start = std::max<Nanos>(situation.uptime - (situation.now - peer.heard), 0);
      const Nanos run = earlier->runs_on ? since_start - drift(since_start, 1000 * kPpm) : 0;
      add(earlier->reached_s * kSecond - run + kMostAhead, 1);
    }
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    Reader in(neighbour != nullptr ? neighbour->beacon.extra(BeaconExtra::earlier_era) : ByteView());
    const std::uint8_t hops = in.byte();
    if (const Nanos time = in.natural(kMaxSeconds) * kSecond; in.ok())
      add(time, std::max<std::uint8_t>(hops, 1));
  }
  return furthest;
}

std::optional<EarlierEra> later_of(std::optional<MeshTime> fixed, std::optional<MeshTime> running) {
  const auto later = std::max(fixed, running);
  if (!later) return std::nullopt;
  return EarlierEra{std::min(divide_up(later->ns, kSecond), kMaxSeconds), later != fixed};
}

}  // namespace

std::optional<MeshTime> LastEra::running(Counter now) const {
  return left_ ? std::optional(left_->second + (now - left_->first)) : std::nullopt;
}

std::optional<CalendarTime> LastEra::calendar_zero() const {
  return left_ ? std::optional(CalendarTime{left_->second.ns - left_->first.ns}) : std::nullopt;
}

bool LastEra::carries_on(const Situation& situation) const {
  const auto& view = situation.followed;
  if (situation.uptime > kTellFor || skipped_an_era_) return false;
  // An era has one leased time, so what two neighbours say of that can be passed on.
  const auto last = running(situation.now);
  if (!last) return view && view->leased() && neighbours_carry_on(situation, Word::of_this_group);
  return !view || !too_far_behind(view->time(), *last);
}

// A disk knows only to within minutes, so neighbours that know better are left to say.
std::optional<MeshTime> LastEra::reached(const Situation& situation, const Saved& saved) const {
  if (!saved.ceiling) return std::nullopt;
  if (left_) return running(situation.now);
  return neighbours_carry_on(situation, Word::any) ? std::nullopt : saved.ceiling;
}

// Neighbours speak only of the last era, which may itself have been far behind an older one.
std::optional<MeshTime> LastEra::on_disk(const Situation& situation, const Saved& saved) {
  const bool waived = !saved.ceiling_is_older && neighbours_carry_on(situation, Word::of_this_group);
  return waived ? std::nullopt : past_forecasts(saved.ceiling, situation.rules());
}

std::optional<EarlierEra> LastEra::warning(const Situation& situation, const Saved& saved) const {
  const auto& view = situation.followed;
  const auto fixed = left_ ? saved.ceiling : on_disk(situation, saved);
  const auto earlier = std::max(fixed, running(situation.now));
  // Only a group with a lease shows what the era's time is.
  if (earlier && view && view->leased() && !too_far_behind(view->time(), *earlier)) return std::nullopt;
  return later_of(fixed, running(situation.now));
}

std::optional<BeaconExtra> LastEra::passed_warning(const Situation& situation, const Saved& saved) const {
  const auto [time, hops] = warned_of(situation, kMostCoverHops - 1);
  const auto& view = situation.followed;
  const bool has_time = view && (view->leased() || saved.recall);
  if (!time || situation.roster->era().number == 0 || (has_time && !too_far_behind(view->time(), *time)))
    return std::nullopt;
  if (const auto own = warning(situation, saved); own && time->ns <= own->reached_s * kSecond + kMostAhead)
    return std::nullopt;
  Writer out;
  out.byte(static_cast<std::uint8_t>(hops + 1));
  out.natural(std::clamp<std::int64_t>(divide_up(time->ns, kSecond), 0, kMaxSeconds));
  return BeaconExtra{BeaconExtra::earlier_era, out.take()};
}

std::optional<EarlierEra> LastEra::parting_warning(std::optional<MeshTime> time,
                                                   std::optional<MeshTime> on_disk, Counter now) const {
  return later_of(time ? std::nullopt : on_disk, std::max(time, running(now)));
}

// A disk may be old or empty, so one that shows no time given in this era is not enough by itself.
std::optional<MeshTime> LastEra::ceiling(const Situation& situation, const Saved& saved,
                                         MeshTime at_start) const {
  if (left_) return saved.ceiling;
  const EraTag era = tag_of(situation.roster->era().id());
  // A neighbour in another era may be about to bring a roster that this device once had.
  const bool others =
      std::ranges::any_of(situation.peers->all(), [&](const Peer& peer) { return peer.position.era != era; });
  if (era.number == 0 || saved.recall)
    return std::max(past_forecasts(saved.ceiling, situation.rules()),
                    others ? std::optional(at_start + kFurthestBehind) : std::nullopt);
  // With only one earlier era, two that saw its time carry on outvote a warning.
  const bool refuted = era.number == 1 && neighbours_carry_on(situation, Word::of_this_group);
  return std::max({on_disk(situation, saved), std::optional(at_start + kFurthestBehind),
                   refuted ? std::nullopt : warned_of(situation).time});
}

}  // namespace meshtime
