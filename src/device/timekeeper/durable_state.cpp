#include "device/timekeeper/durable_state.h"

#include <cstdlib>

#include "common/base/error.h"

namespace meshtime {
namespace {

constexpr Nanos kUndertakingGap = 300 * kSecond;
constexpr Nanos kLongestSearch = 4 * kSecond;
// Each ppm is 2.4 s of waiting after a blackout of ten minutes. With less, a failed disk soon stops the
// votes.
constexpr std::int64_t kNarrowSpreadPpb = 8 * kPpm;
constexpr Nanos kEarlierRecallGap = 600 * kSecond;  // That of earlier releases,
constexpr Nanos kEarlierWrite = 30 * kSecond;       // and how long their writes could take.
constexpr int kReadingsToDoubt = 3;  // A host can be held up between reading its counter and its calendar.
// Bounds that held both sides of a wider one would put the next era ahead of true time.
constexpr Nanos kWidestParting = kRecallGap;
constexpr Nanos kPauseShownWithin = 30 * kSecond;
constexpr Nanos kRetryAfter = 5 * kSecond;
constexpr std::size_t kMostInDoubt = 8;
constexpr Nanos kOffCourse = 5 * kMillisecond;

// Whether a restart would do noticeably better with the fresh one.
bool is_outdated(const Undertaking& held, const Undertaking& fresh) {
  const auto terms = [](const Undertaking& each) {
    return std::tuple(each.settled, each.unanchored, each.truth && each.truth->spread_ppb == 0,
                      each.over_by.has_value());
  };
  return terms(held) != terms(fresh) || held.bounds.width() > 3 * fresh.bounds.width() || !held.at ||
         !fresh.at || *fresh.at - *held.at > kUndertakingGap;
}

bool has_instants(const Saved& saved) {
  return (saved.recall && saved.recall->at) || (saved.undertaking && saved.undertaking->at);
}

// An upgrade is a restart with the power on. Without its calendar, time would leap 20 minutes for good.
MeshTime ceiling_of_version_1(const Recall& recall, const Ratings& ratings, Counter now) {
  const MeshTime last = recall.bounds.latest + 2 * kEarlierRecallGap;
  return recall.at && *recall.at <= now
             ? std::min(last, Mark{*recall.at, recall.bounds}.cone(now, ratings).latest)
             : last;
}

// With the lead that its clock was allowed. A calendar may have been set, and a counter's word is void after
// a fault or a pause.
std::optional<MeshTime> reached_by_counter(const Saved& saved, const Ratings& ratings, Counter now) {
  const auto& recall = saved.recall;
  if (!recall || !recall->at || *recall->at > now || !saved.by_counter || saved.rebooted_since ||
      saved.recall_in_doubt || saved.leap)
    return std::nullopt;
  return Mark{*recall->at, recall->bounds}.cone(now, ratings).latest + saved.lead_s * kSecond;
}

}  // namespace

DurableState::DurableState(const MineRules& rules, EraId era, CalendarTime calendar_zero,
                           const HostClocks& clocks, Counter now)
    : rules_(rules),
      clocks_(clocks),
      calendar_zero_(calendar_zero),
      latest_zero_(calendar_zero),
      compared_at_(now),
      edge_(rules.ratings, calendar_tick(), calendar_zero, now),
      wanted_{.era = era},
      on_disk_(wanted_) {}

void DurableState::forget_instants(Saved& saved) {
  if (saved.recall) saved.recall->at.reset();
  if (saved.undertaking) saved.undertaking->at.reset();
}

// Every device saves at the same multiples of mesh time, so that after a blackout all have the same ceiling.
// Nothing lowers it: a calendar may have been set, and feeds mended, while the device was off.
std::optional<MeshTime> DurableState::last_time_given(const Saved& old) const {
  const auto& recall = old.recall;
  if (!recall) return old.ceiling;
  const auto [gap, write] = old.recall_is_brisk ? std::pair(kRecallGap, kLongestWrite)
                                                : std::pair(kEarlierRecallGap, kEarlierWrite);
  const MeshTime last{(recall->guess.ns / gap + 1) * gap + write + recall->bounds.width() -
                      old.pause_allowed + old.lead_s * kSecond + rules_.calendar_tick};
  return std::max(last, old.ceiling.value_or(last));
}

// Mesh time comes through a blackout by calendars or feeds, which may all have been set back meanwhile. So
// the ceiling stands unless the time is seen to have run on: in the group that it recalls, or by its own
// counter.
std::optional<MeshTime> DurableState::floor(MeshTime latest, const Datum* followed, Counter now) const {
  const auto& recall = wanted_.recall;
  if (!recall || remembered_ || wanted_.recall_in_doubt) return std::nullopt;
  const bool in_group = followed != nullptr && recall->group != 0 && latest >= recall->bounds.earliest &&
                        (followed->group == recall->group || followed->charter.parent == recall->group);
  const bool by_counter = !wanted_.rebooted_since && recall->at &&
                          latest >= Mark{*recall->at, recall->bounds}.cone(now, rules_.ratings).earliest;
  return in_group || by_counter ? std::nullopt : past_forecasts(time_reached(), rules_);
}

Nanos DurableState::ceiling_doubt() const {
  return wanted_.ceiling_is_rough ? kEarlierRecallGap + kEarlierWrite : 0;
}

bool DurableState::is_worth_waiting(ByteView bytes, Nanos uptime) const {
  if (!has_battery() || !edge_.searching() || uptime + calendar_tick() > kLongestSearch) return false;
  const Saved saved = decode_saved(bytes, edge_.zero().earliest, wanted_.era, clocks_);
  return saved.era == wanted_.era && has_instants(saved) && saved.calendar_lag && !saved.by_counter;
}

// A rated tick that is longer than the chip's own rates its steps, at the difference. Otherwise all that is
// rated is that it keeps within a tick.
Nanos DurableState::unseen_steps(int count) const {
  const Nanos own = clocks_.calendar.tick;
  if (own > 0 && calendar_tick() == own) return own;
  return count * std::max(kTrimStep, own > 0 ? calendar_tick() - own : 0);
}

Nanos DurableState::place_by_edge(Saved& saved, Counter now) const {
  // The calendar was read to a tick at each of the two starts.
  if (!saved.calendar_lag || !calendar_zero_) return rules_.calendar_tick;
  const Interval<CalendarTime> zero = edge_.zero(now);
  const Nanos later = *saved.calendar_lag / 2 - (zero.middle() - *calendar_zero_);
  if (saved.recall && saved.recall->at) saved.recall->at = *saved.recall->at + later;
  if (saved.undertaking && saved.undertaking->at) saved.undertaking->at = *saved.undertaking->at + later;
  const Nanos unseen = unseen_steps(2) + 2 * drift(kEdgeLasts, 2 * rules_.ratings.offset_ppb);
  return *saved.calendar_lag / 2 + zero.half_width() + (clocks_.calendar.one_crystal ? 0 : unseen);
}

void DurableState::allow_for_carrier(Saved& saved, Counter now) {
  const auto chip = saved.chip && saved.chip->at && !saved.by_counter ? saved.chip : std::nullopt;
  auto& undertaking = saved.undertaking;
  std::optional<Undertaking> by_course;
  if (chip && calendar_zero_ && undertaking && undertaking->at && undertaking->narrow_ppb) {
    const Interval<CalendarTime> zero = edge_.zero(now);
    by_course = chip->carry(
        *undertaking, chip->zero.middle().ns - (zero.middle() - *calendar_zero_),
        chip->zero.half_width() + zero.half_width() + unseen_steps(1) + saved.chips_differ, now, rules_);
  }
  Nanos doubt = saved.by_counter ? 0 : place_by_edge(saved, now) + saved.chips_differ;
  doubt += doubt / 1000 + rules_.ratings.tick_ns;
  if (auto& recall = saved.recall) {
    // Only its guess goes by the chip's rate, so that the next group is founded where the voters expect it.
    const Nanos gained = chip && recall->at ? chip->gain_by(now) : 0;
    if (recall->at) recall->at = *recall->at + gained;
    const Interval<MeshTime> moved{recall->bounds.earliest + gained, recall->bounds.latest + gained};
    recall->bounds = moved.widened(doubt + drift(gained, kMaxRatePpb));
  }
  // The last pledge ran on at the rate of a counter that has stopped since.
  if (!saved.by_counter && !clocks_.calendar.one_crystal)
    doubt += drift(longest_lease(rules_), 2 * rules_.ratings.offset_ppb);
  if (undertaking) undertaking->bounds = undertaking->bounds.widened(doubt);
  if (by_course) undertaking = by_course;
  misread_ = 2 * doubt;
}

// The disk still holds it to that course, which it can no longer check.
static void leave_course(Saved& wanted, Saved& on_disk) {
  if (on_disk.chip) on_disk.chip->at.reset();
  wanted.chip.reset();
  if (wanted.undertaking) wanted.undertaking->narrow_ppb.reset();
}

static void name_era(Saved& saved, const Era& era) {
  // Before 0.5 a device could hold only one history, and kept only its era's number.
  if (saved.era.name == 0 && saved.era.number == era.number) saved.era.name = era.name;
  if (saved.era.name == 0 && saved.era.number + 1 == era.number) saved.era.name = era.follows;
}

void DurableState::restore(ByteView bytes, const Era& era, Counter now) {
  Saved saved = decode_saved(bytes, calendar_zero_.value_or(CalendarTime{}), era.id(), clocks_);
  // Its pledges in that era would be lost, and those in this one are.
  of_later_era_ = saved.era.number > era.number;
  if (of_later_era_) return;
  dirty_ = dirty_ || saved.outdated || saved.calendar_failed;
  name_era(saved, era);
  const bool of_last_era = saved.recall && saved.era.name == era.follows;
  if (saved.of_version_1 && saved.recall &&
      (saved.era != era.id() || rules_.calendar == CalendarKind::none)) {
    saved.ceiling = ceiling_of_version_1(*saved.recall, rules_.ratings, now) + saved.lead_s * kSecond +
                    rules_.calendar_tick;
    saved.recall.reset();
    dirty_ = true;
  }
  if (saved.era != era.id()) {
    const bool is_next = of_last_era && saved.era.number + 1 == era.number;
    // It may come back from a rival era, or have been in this one before, so that counts as a lost disk.
    saved = {.era = era.id(),
             .history = saved.era.number == era.number && (saved.history || saved.undertaking),
             .ceiling = ceiling_is_latest_ ? saved.ceiling : last_time_given(saved),
             .ceiling_is_rough = saved.recall ? !saved.recall_is_brisk : saved.ceiling_is_rough,
             .last_era_reached = is_next ? reached_by_counter(saved, rules_.ratings, now) : std::nullopt};
    dirty_ = dirty_ || saved.ceiling;
  }
  // A start that cannot place the instants leaves them on the disk, for one whose calendar can be read.
  const bool placed = saved.recall && saved.recall->at;
  // No calendar runs backward, so one that seems to have was reset. Only an undertaking looks ahead.
  const Counter latest = now + rules_.calendar_tick + kMillisecond;
  const bool reset = (saved.recall && saved.recall->at > latest) ||
                     (saved.undertaking && saved.undertaking->at > latest + 2 * longest_lease(rules_));
  if ((!saved.by_counter && !has_battery()) || !calendar_zero_ || reset) {
    forget_instants(saved);
    dirty_ = dirty_ || placed;
  }
  allow_for_carrier(saved, now);
  if (saved.recall && !saved.by_counter)
    dirty_ = (!std::exchange(saved.rebooted_since, true) && placed) || dirty_;
  // Only a write of this start shows when the calendar has left what the disk says of it.
  dirty_ = dirty_ || (has_battery() && has_instants(saved));
  saved.ceiling_is_older = !of_last_era;
  saved.history = saved.history || wanted_.history;
  saved.ceiling = std::max(saved.ceiling, wanted_.ceiling);
  wanted_ = on_disk_ = saved;
  leave_course(wanted_, on_disk_);
  restored_ = true;
  if (const CalendarWitness* witness = clocks_.calendar.witness) chips_written_ = witness->edition();
  if (saved.leap && saved.by_counter) allow_for_pause(saved.leap->by, now);
}

// The disk has instants against the calendar only while that is rated, and watched to its rating.
void DurableState::on_rules(const MineRules& rules) {
  const bool rerated = rules.calendar != rules_.calendar || rules.calendar_tick != rules_.calendar_tick;
  const Nanos last_tick = calendar_tick();
  rules_ = rules;
  const bool edge_holds = calendar_tick() == last_tick &&
                          edge_.zero().widened(kTrimStep).overlaps({latest_zero_, latest_zero_ + last_tick});
  if (rerated && !edge_holds) edge_ = {rules.ratings, calendar_tick(), latest_zero_, edge_.read_at()};
  if (!rerated || !restored_) return;
  // No calendar has watched the counter until now.
  if (calendar_zero_) calendar_zero_ = latest_zero_;
  drifted_at_recall_ -= std::exchange(drifted_, 0);
  wanted_.by_counter = true;
  dirty_ = dirty_ || wanted_.recall || wanted_.undertaking;
}

void DurableState::on_clock_fault(Counter now, bool explained) {
  if (explained || (before_fault_ && std::abs(now - before_fault_->at) > kPauseShownWithin))
    before_fault_.reset();
  if (!explained && clocks_.calendar.witness != nullptr && has_instants(wanted_))
    before_fault_ = {now, wanted_, on_disk_};
  pause_open_ = false;
  wanted_.recall_in_doubt = wanted_.recall_in_doubt || remembered_;
  on_parting(std::nullopt, now);
}

void DurableState::on_parting(std::optional<Slip> slip, Counter now) {
  calendar_zero_.reset();
  edge_.start_afresh(now);
  leave_course(wanted_, on_disk_);
  for (Saved* saved : {&wanted_, &on_disk_}) {
    if (!slip) forget_instants(*saved);
    if (slip && saved->recall) saved->recall->bounds = slip->widen(saved->recall->bounds);
    if (slip && saved->undertaking) saved->undertaking->bounds = slip->widen(saved->undertaking->bounds);
  }
  if (slip) misread_ += slip->ahead + slip->behind;
  dirty_ = dirty_ || wanted_.recall || wanted_.undertaking;
  if (writing_) forget_instants(*writing_);
  for (Saved& saved : perhaps_on_disk_) forget_instants(saved);
  if (failed_) failed_ = now;
  asked_at_ = compared_at_ = now;
}

void DurableState::allow_for_pause(Nanos length, Counter now) {
  const Nanos most = length + length / 1000 + calendar_tick();
  if (most > kMaxCounter / 16) return on_parting(std::nullopt, now);
  if (const auto before = std::exchange(before_fault_, std::nullopt);
      before && now - before->at <= kPauseShownWithin) {
    for (const auto& [saved, was] : {std::pair(&wanted_, &before->wanted), {&on_disk_, &before->on_disk}}) {
      saved->recall = was->recall;
      saved->recall_in_doubt = was->recall_in_doubt;
      saved->undertaking = was->undertaking;
    }
  }
  pause_open_ = true;
  on_parting(Slip{.behind = most}, now);
  for (Saved* saved : {&wanted_, &on_disk_}) saved->pause_allowed += saved->recall ? most : 0;
}

std::optional<Mark> DurableState::if_never_paused() const {
  const auto& recall = wanted_.recall;
  if (!recall || !recall->at) return std::nullopt;
  if (pause_open_) return Mark{*recall->at, {recall->guess, recall->guess}};
  return wanted_.by_counter && !wanted_.rebooted_since && !remembered_ ? carried() : std::nullopt;
}

DurableState::Step DurableState::on_calendar(CalendarTime zero, Counter now) {
  const Nanos tick = calendar_tick() + kMillisecond;
  const Nanos gained = zero - calendar_zero_.value_or(zero);
  const Nanos rated = drift(now - std::exchange(compared_at_, now),
                            clocks_.calendar.one_crystal ? 0 : 2 * rules_.ratings.offset_ppb);
  drifted_ += std::clamp(gained - drifted_, -rated, rated);
  const Nanos unexplained = gained - drifted_;
  const bool astray = calendar_zero_ && std::abs(unexplained) > tick;
  // A chip needs no battery to show that.
  const bool leapt = zero - latest_zero_ > tick && (has_battery() || clocks_.calendar.witness != nullptr);
  const bool heeded = astray && (has_battery() || leapt);
  readings_astray_ = heeded ? readings_astray_ + 1 : 0;
  // A host that watches its chips gives no stray reading.
  const bool parted = readings_astray_ >= (clocks_.calendar.witness != nullptr ? 1 : kReadingsToDoubt);
  if (parted) {
    const Nanos most = std::abs(unexplained) * 1001 / 1000 + tick;
    const Slip slip = unexplained > 0 ? Slip{.behind = most} : Slip{.ahead = most};
    on_parting(most <= kWidestParting ? std::optional(slip) : std::nullopt, now);
  }
  counter_strayed_ = counter_strayed_ || (astray && !heeded);
  if (!calendar_zero_ || (astray && !heeded)) {
    calendar_zero_ = zero;
    drifted_at_recall_ -= std::exchange(drifted_, 0);
  }
  if (readings_astray_ == 0 || parted) latest_zero_ = zero;
  if (!parted) return Step::kept;
  // Only a host that watches its chips tells one that was set from one that ran on through a pause.
  // Short pauses add up, but only a rated chip is known not to drift as far.
  const CalendarWitness* witness = clocks_.calendar.witness;
  const bool ran_on = witness != nullptr && (leapt || (unexplained > 0 && witness->is_off_date()));
  return ran_on ? Step::stood_still : Step::parted;
}

Nanos DurableState::strayed(const std::optional<Interval<CalendarTime>>& written) const {
  const Interval<CalendarTime> zero = edge_.zero();
  return written ? std::max<Nanos>({written->earliest - zero.earliest, zero.latest - written->latest, 0}) : 0;
}

std::optional<Nanos> DurableState::off_course(const ChipCourse& course) const {
  const CalendarWitness* witness = clocks_.calendar.witness;
  if (!course.at || (witness != nullptr && witness->edition() != course.edition)) return std::nullopt;
  const Nanos gain = course.gain_by(edge_.read_at());
  return strayed({{course.zero.earliest + gain, course.zero.latest + gain}});
}

bool DurableState::keeps_narrow(const Saved& saved, const Band& exposure) const {
  if (!saved.undertaking || !saved.undertaking->narrow_ppb) return true;
  Undertaking narrow = *saved.undertaking;
  narrow.spread_ppb = *saved.undertaking->narrow_ppb;
  narrow.truth.reset();
  const auto off = saved.chip ? off_course(*saved.chip) : 0;
  return off && narrow.at && narrow.covers(exposure.widened(*off), nullptr) &&
         exposure.span.latest <= last_pledge_ends(*narrow.at, exposure.span.earliest, rules_);
}

// While writes fail it keeps the course that it has, as each that may have landed binds its votes.
void DurableState::renew_course(Counter now) {
  if (!zero_written_ || !has_second_crystal()) return wanted_.chip.reset();
  if (failed_ && wanted_.chip && off_course(*wanted_.chip) == 0) return;
  wanted_.chip = {now, edge_.zero(now).widened(edge_.scatter() / 2), chip_rate_.ppb(), chips_written_};
  if (wanted_.undertaking && wanted_.undertaking->narrow_ppb) undertaking_written_ = false;
}

void DurableState::time_edge(CalendarTime zero, std::optional<Nanos> lag, Counter now) {
  lag ? edge_.take(zero, *lag, now) : edge_.read(zero, now);
  chip_rate_.note(edge_.zero(), now);
  if (wanted_.chip && wanted_.undertaking && wanted_.undertaking->narrow_ppb)
    dirty_ = dirty_ || off_course(*wanted_.chip) != 0;
  const bool finer =
      zero_written_ && !edge_.searching() && zero_written_->width() > 4 * zero_to_write(now).width();
  const CalendarWitness* witness = clocks_.calendar.witness;
  const bool chips_moved = witness != nullptr && witness->edition() != chips_written_;
  // Unrated chips time no blackout, but the next start takes a leap that their note lacks for a pause.
  if (has_battery() ? finer || (zero_written_ && chips_moved) || strayed(zero_written_) > 0 : chips_moved)
    dirty_ = dirty_ || has_instants(wanted_);
  // Any write takes the place of the instants that it has left on the disk.
  if (witness != nullptr && witness->has_lost_count() && !zero_written_) dirty_ = dirty_ || has_battery();
}

// With room for later readings, so that it need not be written again before the next recall.
Interval<CalendarTime> DurableState::zero_to_write(Counter now) const {
  const Nanos parting = drift(kRecallGap, rules_.ratings.offset_ppb);
  return edge_.zero(now).widened(edge_.scatter() + (clocks_.calendar.one_crystal ? 0 : parting));
}

void DurableState::note_history() { dirty_ = !std::exchange(wanted_.history, true) || dirty_; }

void DurableState::want_lead(std::int64_t lead_s) {
  dirty_ = std::exchange(wanted_.lead_s, lead_s) != lead_s || dirty_;
}

void DurableState::raise_ceiling(MeshTime ceiling, bool latest) {
  ceiling_is_latest_ = latest;
  wanted_.ceiling = std::max(ceiling, wanted_.ceiling.value_or(ceiling));
  dirty_ = true;
}

void DurableState::remember(const Recall& recall) {
  const Counter now = recall.at.value_or(Counter{});
  wanted_.recall = recall;
  wanted_.ceiling.reset();
  wanted_.by_counter = false;
  wanted_.recall_is_brisk = true;
  wanted_.pause_allowed = 0;
  pause_open_ = pause_open_ && recall.bounds.width() > kOffCourse;
  before_fault_.reset();
  wanted_.recall_in_doubt = wanted_.rebooted_since = wanted_.ceiling_is_rough = false;
  counter_strayed_ = false;
  drifted_at_recall_ = drifted_;
  const auto& saved = (writing_ ? *writing_ : on_disk_).recall;
  if (!std::exchange(remembered_, true) || !saved || !saved->at) {
    dirty_ = true;
    return;
  }
  const Nanos age = now - *saved->at;
  const MeshTime expected{Trend{saved->at->ns, saved->guess.ns, static_cast<double>(saved->ppb)}.at(now.ns)};
  const bool changed = std::abs(recall.guess - expected) > kOffCourse + recall.bounds.width() ||
                       (recall.past_truth && !saved->past_truth);
  dirty_ =
      dirty_ || recall.guess.ns / kRecallGap != saved->guess.ns / kRecallGap || (changed && age > kSegment);
}

void DurableState::tie(const Tie& tie) {
  const auto& held = wanted_.tie;
  if (tie.at.ns < 0 || std::abs(tie.offset.earliest) > kMaxTime / 2 || tie.offset.width() > kMaxCounter)
    return;
  dirty_ = dirty_ || !held;
  if (!held || tie.offset.width() < held->offset_at({tie.at, tie.at}).width()) wanted_.tie = tie;
}

std::optional<Mark> DurableState::recalled() const {
  const bool by_calendar = has_battery() && !wanted_.by_counter;
  return by_calendar || rules_.tolerated_faults == 0 ? carried() : std::nullopt;
}

std::optional<Mark> DurableState::carried() const {
  const auto& recall = wanted_.recall;
  if (!recall || !recall->at) return std::nullopt;
  if (!remembered_ || has_one_clock() || rules_.tolerated_faults == 0)
    return Mark{*recall->at, recall->bounds};
  // What it measured in this start has since been carried by a counter that only its calendar watched.
  if (counter_strayed_) return std::nullopt;
  return Mark{*recall->at, recall->bounds.widened(2 * calendar_tick() + kMillisecond +
                                                  std::abs(drifted_ - drifted_at_recall_))};
}

DurableState::Security DurableState::secure(const Offer& offer, const Bearing* truth, bool tracking) {
  const Band exposure = offer.exposure();
  Undertaking fresh = Undertaking::around(exposure, truth, tracking, rules_.ratings);
  fresh.group = offer.pledge.group;
  fresh.settled = offer.settled();
  fresh.unanchored = offer.pledge.unanchored && offer.grant.unanchored;
  if (offer.over_by) fresh.over_by = *offer.over_by + Undertaking::kLasts;
  if (has_second_crystal()) fresh.narrow_ppb = std::min(kNarrowSpreadPpb, fresh.spread_ppb);
  const auto covers_within = [&](const Saved& saved, Nanos misread) {
    const auto& undertaking = saved.undertaking;
    return undertaking && undertaking->group == fresh.group && (fresh.settled || !undertaking->settled) &&
           (fresh.unanchored || !undertaking->unanchored) &&
           offer.over_by.value_or(MeshTime::never()) <= undertaking->over_by.value_or(MeshTime::never()) &&
           undertaking->covers(exposure.widened(misread), truth) && keeps_narrow(saved, exposure);
  };
  const auto holds = [&](const Saved& saved) { return covers_within(saved, 0); };
  const bool held = covers_within(on_disk_, misread_ + strayed(zero_on_disk_));
  // A fresh one leaves less of a margin, and can go with the next recall.
  if (!holds(wanted_) || !failed_) {
    dirty_ = dirty_ || !holds(wanted_) ||
             is_outdated(writing_.value_or(on_disk_).undertaking.value_or(fresh), fresh);
    wanted_.undertaking = fresh;
    undertaking_written_ = false;
  }
  dirty_ = dirty_ || (!held && !writing_);
  // A write that is under way may or may not have replaced the last.
  if (held && (!writing_ || holds(*writing_)) && perhaps_on_disk_.size() < kMostInDoubt &&
      std::all_of(perhaps_on_disk_.begin(), perhaps_on_disk_.end(), holds)) {
    return Security::secured;
  }
  return failed_ ? Security::cannot_save : Security::saving;
}

void DurableState::end_undertaking(MeshTime over_by) {
  auto& undertaking = wanted_.undertaking;
  if (failed_ || !undertaking || undertaking->over_by.value_or(MeshTime::never()) <= over_by + kSegment)
    return;
  undertaking->over_by = over_by;
  undertaking_written_ = false;
  dirty_ = true;
}

DurableState::Security DurableState::secure_seating(std::uint32_t seating) {
  if (on_disk_.seating >= seating) return Security::secured;
  dirty_ = dirty_ || wanted_.seating < seating;
  wanted_.seating = std::max(wanted_.seating, seating);
  return failed_ ? Security::cannot_save : Security::saving;
}

std::optional<Bytes> DurableState::poll(Counter now) {
  if (!restored_ || !dirty_ || writing_ || (failed_ && now - *failed_ < kRetryAfter)) return std::nullopt;
  // If the fault was a pause, the next start times that by the instants which this write would drop.
  if (before_fault_ && times_pauses() &&
      (std::abs(now - before_fault_->at) <= kChipsReadWithin + kSecond ||
       clocks_.calendar.witness->holds_a_leap()))
    return std::nullopt;
  dirty_ = false;
  ensure(wanted_.era == on_disk_.era && wanted_.seating >= on_disk_.seating, "a saved seating never falls");
  if (const CalendarWitness* witness = clocks_.calendar.witness) chips_written_ = witness->edition();
  zero_written_ = has_battery() && calendar_zero_ ? std::optional(zero_to_write(now)) : std::nullopt;
  renew_course(now);
  writing_ = wanted_;
  asked_at_ = now;
  if (!std::exchange(undertaking_written_, true) && perhaps_on_disk_.size() < kMostInDoubt)
    perhaps_on_disk_.push_back(wanted_);
  if (!zero_written_) {
    const bool watched = clocks_.calendar.witness != nullptr;
    return encode_saved(wanted_, {}, clocks_, {}, watched ? std::optional(latest_zero_) : std::nullopt);
  }
  return encode_saved(wanted_, zero_written_->earliest, clocks_, zero_written_->width());
}

void DurableState::on_saved(bool durable, Counter now) {
  if (durable && writing_) {
    on_disk_ = *writing_;
    misread_ = 0;
    zero_on_disk_ = zero_written_;
    perhaps_on_disk_.clear();
  }
  writing_.reset();
  failed_ = durable ? std::nullopt : std::optional(now);
  dirty_ = dirty_ || !durable;
}

}  // namespace meshtime
