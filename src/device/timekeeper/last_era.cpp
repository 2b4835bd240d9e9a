#include "device/timekeeper/last_era.h"

namespace meshtime {
namespace {

// By then the ceiling on any disk has been passed.
constexpr Nanos kTellFor = 900 * kSecond;
// The two eras' times part by less than a thousandth of that, and a clock may have led its own.
constexpr Nanos kFurthestBehind = kWorthWaiting + (kUsualLeadSeconds + 2) * kSecond;

// The word of a neighbour with no group says only that it knows the last era's time, and so can found one.
enum class Word : std::uint8_t { any, of_this_group };

bool neighbours_carry_on(const Situation& situation, Word word) {
  const bool odd_era = situation.roster->era().number % 2 != 0;
  const auto& view = situation.followed;
  return std::ranges::count_if(situation.peers->all(), [&](const Peer& peer) {
           return peer.position.carries_on && peer.position.odd_era == odd_era && !peer.vehicle &&
                  (word == Word::any || (view && peer.followed == view->datum().group));
         }) > situation.rules().tolerated_faults;
}

}  // namespace

std::optional<CalendarTime> LastEra::calendar_zero() const {
  return left_ ? std::optional(CalendarTime{left_->second.ns - left_->first.ns}) : std::nullopt;
}

bool LastEra::carries_on(const Situation& situation) const {
  const auto& view = situation.followed;
  if (situation.uptime > kTellFor || skipped_an_era_) return false;
  // An era has one leased time, so what two neighbours say of that can be passed on.
  if (!left_) return view && view->leased() && neighbours_carry_on(situation, Word::of_this_group);
  return !view || view->time() + kWorthWaiting + kSecond >= left_->second + (situation.now - left_->first);
}

// A disk knows only to within minutes, so neighbours that know better are left to say.
std::optional<MeshTime> LastEra::reached(const Situation& situation, const Saved& saved) const {
  if (!saved.ceiling) return std::nullopt;
  if (left_) return left_->second + (situation.now - left_->first);
  return neighbours_carry_on(situation, Word::any) ? std::nullopt : saved.ceiling;
}

// A disk may be old or empty, so one that shows no time given in this era is not enough by itself.
std::optional<MeshTime> LastEra::ceiling(const Situation& situation, const Saved& saved,
                                         MeshTime at_start) const {
  if (left_ || saved.recall || situation.roster->era().number == 0) return saved.ceiling;
  // Neighbours speak only of the last era, which may itself have been far behind an older one.
  const bool waived = !saved.ceiling_is_older && neighbours_carry_on(situation, Word::of_this_group);
  const auto on_disk = waived ? std::nullopt : saved.ceiling;
  return std::max(on_disk, std::optional(at_start + kFurthestBehind));
}

}  // namespace meshtime
