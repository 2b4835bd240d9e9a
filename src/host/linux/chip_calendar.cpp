#include "host/linux/chip_calendar.h"

#include "common/utc/utc.h"
#include "device/bounds/windows.h"
#include "device/wire/claim.h"

namespace meshtime {
namespace {

/// Version 0.4 gave this name to the chip that set the host's clock, or else to rtc0.
constexpr std::uint64_t kUnnamedChip = 1;
/// A tie has this much room, so that it is not saved again at every reading.
constexpr Nanos kTieRoom = 15 * kMillisecond;
/// Those of 0.5 were saved again once they had moved by 100 ms.
constexpr Nanos kEarlierTieRoom = 120 * kMillisecond;
constexpr Nanos kLongestUnread = 600 * kSecond;
constexpr Nanos kRulesWithin = 20 * kSecond;
/// A device that has ruled for a pause gives no time. It tells its neighbours and its journal before it ends.
constexpr Nanos kTellsWithin = 2 * kSecond;
/// A chip that leaps further is far more likely misread than paused, so it must keep to that for a while.
constexpr Nanos kLongestLikelyPause = 86'400 * kSecond;
constexpr Nanos kWildReadingLasts = 12 * kSecond;
constexpr std::string_view kPaused = "the calendar's chip shows that the host was paused";

/// The tie that it has kept, unless that has ceased to hold or could be much narrower.
Interval<Nanos> kept_or(const std::optional<Interval<Nanos>>& kept, Interval<Nanos> tie, Nanos room) {
  const Interval<Nanos> roomy = tie.widened(room);
  return kept && kept->holds(tie) && kept->width() <= 2 * roomy.width() ? *kept : roomy;
}

bool has_a_date(const ChipReading& chip, RawTime now) { return now.ns + chip.less_raw >= kEarliestChipDate; }

/// That chip's last reading, if both are sound.
const ChipReading* sound_before(const ChipReading& chip, RawTime now, const HostReading& last) {
  const auto was = std::ranges::find(last.chips, chip.name, &ChipReading::name);
  return was != last.chips.end() && fault_of(*was, last.now).empty() && fault_of(chip, now).empty() ? &*was
                                                                                                    : nullptr;
}

}  // namespace

bool relies_on_chips(const MineRules& rules) {
  return rules.calendar == CalendarKind::battery && rules.calendar_tick >= kSecond;
}

ChipCalendar::ChipCalendar(const MineRules& rules, std::uint64_t run, HostReading first, LastStart last)
    : last_(std::move(last)), run_(run), host_(std::move(first)) {
  std::ranges::stable_sort(host_.chips, std::greater(), &ChipReading::set_host);
  // A later roster may come to rely on a chip that this start did not wait for.
  const auto chip = std::ranges::find_if(host_.chips, [&](const ChipReading& each) {
    return relies_on_chips(rules) ? fault_of(each, host_.now).empty() : has_a_date(each, host_.now);
  });
  base_ = {.name = run_, .follows_unnamed = last_.follows_unnamed, .witness = this};
  if (chip != host_.chips.end()) {
    base_.name = chip->name;
    base_.tick = kSecond;
    first_less_raw_ = less_raw_ = chip->less_raw;
    lag_ = chip->lag;
    zone_ = zone_of(past_date(less_raw_));
    ticked_ = chip->ticked.value_or(host_.now);
  }
  base_.shift = tai_from_posix(host_.date) - at(host_.now).ns;
  keep_ties();
}

// The device allows for what the two crystals can part by in these few seconds.
Nanos ChipCalendar::lag(RawTime now) const {
  if (!ticked_) return kMillisecond;
  return now - *ticked_ < kEdgeLasts ? lag_ : kSecond;
}

// A chip is set from the host's date, which some tools round down to the second. That stands still with the
// counter, so a chip that leaps ahead of it has run on through a pause. A container may not be told the
// host's zone, so the chip's own last one will do as well, in summer time or out of it.
bool ChipCalendar::is_off_date(Nanos less_raw, Nanos leap, Nanos zone_was) const {
  constexpr Nanos kHour = 3'600 * kSecond;
  // All zones within two hours of UTC are whole hours from it.
  if (std::abs(zone_was) < 2 * kHour && zone_was % kHour != 0) zone_was = 0;
  const Nanos summer = std::abs(zone_of(leap)) == kHour ? zone_of(leap) : 0;
  const std::array zones{Nanos{0}, host_.zone, zone_was, zone_was + summer};
  return std::ranges::all_of(zones, [&](Nanos zone) {
    const Nanos off = past_date(less_raw) - zone;
    return off <= -2 * kSecond || off >= kSecond;
  });
}

std::optional<CalendarLeap> ChipCalendar::leap_since(const HostReading& last) const {
  std::optional<CalendarLeap> found;
  for (const ChipReading& chip : host_.chips) {
    const ChipReading* was = sound_before(chip, host_.now, last);
    if (was == nullptr) continue;
    const bool is_own = chip.name == base_.name;
    const auto fall = falls_.find(chip.name);
    const Nanos by = chip.less_raw - (fall != falls_.end() ? fall->second.from : was->less_raw);
    const CalendarLeap leap{
        by, !is_off_date(chip.less_raw, by, is_own ? zone_ : zone_of(past_date(was->less_raw)))};
    if (is_own) return by > kSecond ? std::optional(leap) : std::nullopt;
    if (by > kSecond && (!found || found->onto_date)) found = leap;
  }
  return found;
}

void ChipCalendar::note_falls(const HostReading& last) {
  std::erase_if(falls_, [&](const auto& fall) { return host_.now - fall.second.at > kWildReadingLasts; });
  for (const ChipReading& chip : host_.chips) {
    const ChipReading* was = sound_before(chip, host_.now, last);
    const Nanos by = was != nullptr ? chip.less_raw - was->less_raw : 0;
    if (by > kSecond) falls_.erase(chip.name);
    if (by < -kSecond && is_off_date(chip.less_raw, by, zone_of(past_date(was->less_raw))))
      falls_.try_emplace(chip.name, Fall{host_.now, was->less_raw});
  }
}

bool ChipCalendar::awaits_ruling(const HostReading& last) {
  const auto leap = leap_since(last);
  if (!leap) doubt_.reset();
  const bool wild = leap && !leap->onto_date && leap->by > kLongestLikelyPause;
  wild_since_ = wild ? std::optional(wild_since_.value_or(host_.now)) : std::nullopt;
  if (wild_since_ && host_.now - *wild_since_ < kWildReadingLasts) return true;
  if (leap && !doubt_) {
    leap_ = leap;
    unruled_ += leap->onto_date ? leap->by : 0;
    if (!leap->onto_date) doubt_ = {host_.now + kRulesWithin};
  }
  return doubt_ && host_.now < doubt_->until;
}

void ChipCalendar::rule_on_leap(bool paused) {
  if (std::exchange(unruled_, 0) != 0) ++edition_;
  if (doubt_) doubt_ = {read_at_ + (paused ? kTellsWithin : 0), paused};
}

Nanos ChipCalendar::pause_by_any_chip(const HostReading& last, const MineRules& rules,
                                      std::optional<bool> paused) {
  const auto before = std::exchange(gained_, {});
  Nanos pause = 0;
  for (const ChipReading& chip : host_.chips) {
    const ChipReading* was = sound_before(chip, host_.now, last);
    if (was == nullptr) continue;
    const Nanos leap =
        chip.less_raw - was->less_raw + (before.contains(chip.name) ? before.at(chip.name) : 0);
    if (leap <= kSecond) {
      gained_[chip.name] =
          std::max<Nanos>(leap - drift(host_.now - last.now, 2 * rules.ratings.offset_ppb), 0);
    } else if (paused.value_or(is_off_date(chip.less_raw, leap, zone_of(past_date(was->less_raw))))) {
      pause = pause == 0 ? leap : pause;
    }
  }
  if (pause > 0) gained_.clear();
  return pause;
}

std::string_view ChipCalendar::take(const MineRules& rules, HostReading reading, bool has_time) {
  const auto has_moved = [&](const ChipReading& chip) {
    const auto last = std::ranges::find(host_.chips, chip.name, &ChipReading::name);
    return last != host_.chips.end() && last->ticked && chip.ticked && fault_of(*last, host_.now).empty() &&
           std::abs(chip.less_raw - last->less_raw) > std::max(chip.lag, last->lag) + kTieRoom;
  };
  lost_count_ = lost_count_ || (!awaited_.empty() && std::ranges::any_of(reading.chips, has_moved));
  HostReading last = std::exchange(host_, std::move(reading));
  const RawTime now = read_at_ = host_.now;
  if (awaits_ruling(last)) {
    host_ = std::move(last);
    return "";
  }
  note_falls(last);
  const auto paused = doubt_ ? std::optional(doubt_->paused) : std::nullopt;
  doubt_.reset();
  const auto own = std::ranges::find(host_.chips, base_.name, &ChipReading::name);
  const bool own_is_sound = own != host_.chips.end() && fault_of(*own, now).empty();
  if (own_is_sound) {
    const Nanos leap = own->less_raw - set_by_ - less_raw_;
    if (std::abs(leap) > kSecond && !paused.value_or(is_off_date(own->less_raw, leap, zone_))) {
      set_by_ += leap;
      zone_ = zone_of(past_date(own->less_raw));
    } else if (leap > kSecond && relies_on_chips(rules)) {
      return kPaused;
    }
    less_raw_ = own->less_raw - set_by_;
    lag_ = own->lag;
    ticked_ = own->ticked;
    gained_.clear();
  } else if (const Nanos pause = pause_by_any_chip(last, rules, paused); pause > 0) {
    if (relies_on_chips(rules)) return kPaused;
    less_raw_ += pause;
  }
  keep_ties();
  // What it saves from then on is tied to whatever chips there are, and a new start would break its
  // forecasts.
  had_time_ = had_time_ || has_time;
  if (!relies_on_chips(rules) || had_time_ || lost_count_) return "";
  if (ticked_ && now - *ticked_ > kLongestUnread) return "the calendar's chip cannot be read";
  const auto is_new = [&](const ChipReading& chip) {
    return fault_of(chip, now).empty() && (!ticked_ || std::ranges::count(awaited_, chip.name) > 0) &&
           !chip.was_reset;
  };
  return std::ranges::any_of(host_.chips, is_new) ? "a sound calendar chip has been found" : "";
}

std::optional<Nanos> ChipCalendar::chip_lead() const {
  if (ticked_) return less_raw_ + set_by_;
  const auto chip = std::ranges::find_if(
      host_.chips, [&](const ChipReading& each) { return fault_of(each, host_.now).empty(); });
  return chip != host_.chips.end() ? std::optional(chip->less_raw) : std::nullopt;
}

Nanos ChipCalendar::leap_with_date(const ChipNote& then) const {
  if (then.run != run_ || !then.leads) return 0;
  const Nanos slack = kSecond + drift(host_.now.ns - (then.reading - then.leads->calendar), kTimelinePpb);
  Nanos leap = 0;
  for (const auto& [name, tie] : ties(true)) {
    if (const auto was = then.ties.find(name); was != then.ties.end() && was->second != kUntied)
      leap = std::max(leap, less_raw_ + tie.earliest - then.leads->calendar - was->second.earliest);
  }
  return std::min(leap, date_lead() - then.leads->date) > slack ? leap : 0;
}

ChipTies ChipCalendar::ties(bool for_a_pause) const {
  ChipTies ties;
  for (const ChipReading& chip : host_.chips) {
    if (for_a_pause ? !has_a_date(chip, host_.now) : !fault_of(chip, host_.now).empty()) continue;
    const Nanos ahead = chip.less_raw - less_raw_;
    ties[chip.name] = chip.name == base_.name ? Interval<Nanos>{set_by_, set_by_}
                                              : Interval<Nanos>{ahead - lag(host_.now), ahead + chip.lag};
  }
  return ties;
}

void ChipCalendar::keep_ties() {
  ChipTies kept = kept_ties_;
  for (auto& [name, tie] : kept) tie = kUntied;
  for (const auto& [name, tie] : ties()) {
    const auto last = kept_ties_.find(name);
    kept[name] = kept_or(last != kept_ties_.end() ? std::optional(last->second) : std::nullopt, tie,
                         name == base_.name ? 0 : kTieRoom);
  }
  // A chip that is set to an earlier date is seen to have lost its own.
  std::optional<Interval<Nanos>> date;
  if (const Nanos ahead = host_.date - host_.now.ns - less_raw_;
      !kept.empty() && host_.date >= kEarliestChipDate)
    date = kept_or(kept_date_, {ahead - lag(host_.now), ahead}, kTieRoom);
  if (kept != kept_ties_ || date != kept_date_) ++edition_;
  kept_ties_ = std::move(kept);
  kept_date_ = date;
}

ChipNote ChipCalendar::note_of_earlier_release(std::uint64_t name) const {
  for (const ChipReading& chip : host_.chips) {
    if (name == kUnnamedChip && (chip.set_host || chip.label == "rtc0")) name = chip.name;
  }
  const auto own = last_.ties.find(name);
  ChipNote note{.reading = own != last_.ties.end() ? own->second.earliest : 0, .ties = {{name, {}}}};
  for (const auto& [other, reading] : note.reading != 0 ? last_.ties : ChipTies()) {
    const Nanos ahead = reading.earliest - note.reading;
    note.ties.try_emplace(other, Interval<Nanos>{ahead, ahead}.widened(kEarlierTieRoom));
  }
  return note;
}

CalendarVerdict ChipCalendar::judge(std::uint64_t name, ByteView note) {
  auto then = note.empty() ? note_of_earlier_release(name) : decode_chip_note(note);
  if (!then) return {};
  if (then->run != run_) follow_renumbering(*then, host_.chips);
  if (const auto tie = then->ties.find(base_.name);
      then->run == run_ && then->date && tie != then->ties.end()) {
    const Nanos was = tie->second.middle() - then->date->middle();
    if (is_off_date(less_raw_ + set_by_, past_date(less_raw_ + set_by_) - was, zone_of(was)))
      zone_ = zone_of(was);
  }
  if (!last_.may_have_set || then->run == run_) then->date.reset();
  const ChipNote now{run_, host_.now.ns + less_raw_, ties(then->run == run_), kept_date_};
  std::vector<std::uint64_t> failed;
  for (const ChipReading& chip : host_.chips) {
    // Within one run it can only show a pause, which one that was reset and set again would not.
    if (chip.was_reset && (then->run != run_ || !now.ties.contains(chip.name))) failed.push_back(chip.name);
  }
  CalendarVerdict verdict = judge_chips(*then, now, failed);
  for (const auto& [chip, tie] : then->ties) {
    if (now.ties.contains(chip) || std::ranges::count(failed, chip) > 0) continue;
    if (verdict.pending && then->run != run_) awaited_.push_back(chip);
    // One that a whole run of the kernel has not seen has been taken out.
    if (!note.empty() && (tie != kUntied || then->run == run_)) kept_ties_[chip] = kUntied;
  }
  // The device may have read the calendar before its chip was trimmed, or after.
  if (verdict.ahead)
    verdict.ahead = verdict.ahead->widened(std::abs(less_raw_ - first_less_raw_) + std::abs(set_by_));
  verdict.may_have_paused = leap_with_date(*then);
  return verdict;
}

}  // namespace meshtime
