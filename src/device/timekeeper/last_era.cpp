#include "device/timekeeper/last_era.h"

#include "device/roster/roles.h"
#include "device/timekeeper/time_cover.h"

namespace meshtime {
namespace {

// By then the ceiling on any disk has been passed.
constexpr Nanos kTellFor = 900 * kSecond;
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
                            is_listed_as(&RosterEntry::vehicle, situation.self.device, *situation.roster)));
}

// A word that has come a hop further must say this much more to be passed on, so an echo never is.
constexpr std::int64_t kWorthAHopSeconds = 2;

struct Warnings {
  std::optional<MeshTime> at_start;  ///< The furthest that an earlier era's time can have been then.
  EarlierEra to_pass;                ///< As of now.
  std::uint8_t hops = 0;             ///< From the device that knows that. 0 if there is none.
};

// One neighbour may be all that is left of those who knew, and a false word costs only silence.
Warnings warned_of(const Situation& situation) {
  Warnings all;
  const auto add = [&](EarlierEra word, std::uint8_t hops, Nanos age) {
    const Nanos since_start = word.runs_on ? std::max<Nanos>(situation.uptime - age, 0) : 0;
    // Each relay rounds down, and may have preferred a nearer word.
    const std::int64_t lost_s = (hops - 1) * (kMostCoverHops - 1) * kWorthAHopSeconds;
    const MeshTime time{(word.reached_s + lost_s) * kSecond + kMostAhead - since_start +
                        drift(since_start, 1000 * kPpm)};
    all.at_start = std::max(all.at_start, {time});
    if (word.runs_on) word.reached_s = std::min(word.reached_s + age / kSecond, kMaxSeconds);
    const bool says_more = word.reached_s - all.to_pass.reached_s > (hops - all.hops) * kWorthAHopSeconds;
    if (hops >= kMostCoverHops || !says_more) return;
    all.to_pass = word;
    all.hops = hops;
  };
  for (const Peer& peer : situation.peers->all()) {
    if (peer.flagged) continue;
    const Nanos age = situation.now - peer.heard;
    if (const auto& earlier = peer.position.earlier_era) add(*earlier, 1, age);
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    Reader in(neighbour != nullptr ? neighbour->beacon.extra(BeaconExtra::earlier_era) : ByteView());
    const std::uint8_t hops = std::max<std::uint8_t>(in.byte(), 1);
    if (const std::int64_t told = in.natural(2 * kMaxSeconds + 1);
        in.ok() && situation.roster->era().number > 0)
      add({told / 2, told % 2 != 0}, hops, age);
  }
  return all;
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
  const auto [at_start, word, hops] = warned_of(situation);
  const auto& view = situation.followed;
  const bool has_time = view && (view->leased() || saved.recall);
  if (hops == 0 || situation.roster->era().number == 0 ||
      (has_time && !too_far_behind(view->time(), {word.reached_s * kSecond + kMostAhead})))
    return std::nullopt;
  // Two that run on are rounded at different instants.
  if (const auto own = warning(situation, saved);
      own && word.reached_s - (word.runs_on ? 1 : 0) <= own->reached_s)
    return std::nullopt;
  Writer out;
  out.byte(static_cast<std::uint8_t>(hops + 1));
  out.natural(2 * word.reached_s + (word.runs_on ? 1 : 0));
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
  MeshTime furthest = at_start + kFurthestBehind;
  if (saved.last_era_reached && !others) furthest = std::min(furthest, *saved.last_era_reached + kMostAhead);
  return std::max({on_disk(situation, saved), std::optional(furthest),
                   refuted ? std::nullopt : warned_of(situation).at_start});
}

}  // namespace meshtime
