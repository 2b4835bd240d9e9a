#include "inquiry/judge/spells.h"

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "inquiry/catalogue/bookmarks.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

/// Devices of the first three releases log this many flags against one neighbour at once, then one in each
/// period, and drop the rest. A journal does not say which release wrote it.
constexpr Nanos kFlagsAtOnce = 8;
constexpr Nanos kFlagEvery = 300 * kSecond;
/// No more are looked at, so that a liar cannot slow every audit.
constexpr std::size_t kMostInAMinute = 64;

}  // namespace

void JournalSpells::take(const Entry& entry) {
  for (const Trail& trail : trails_in(entry)) {
    last_ = trail.answer.counter;
    went_back_ = went_back_ || last_ < thinned_to_;
    if (!excerpted_) course_.add(last_, when_of(trail.answer));
    for (const TrailLink& link : trail.links) {
      hear(link.neighbour);
      const Counter theirs{std::clamp(link.theirs, -kMaxCounter, kMaxCounter)};
      const LogId start{link.neighbour.device, link.neighbour.boot};
      take_in(readings_, start, {theirs, theirs});
      const Nanos lead = std::clamp(last_.ns, -kMaxCounter, kMaxCounter) - theirs.ns;
      Interval<Nanos>& leads = leads_.try_emplace(start, Interval<Nanos>{lead, lead}).first->second;
      leads = leads.hull({lead, lead});
    }
  }
  for (const Note& note : entry.notes) {
    const auto logged = note.kind == NoteKind::accusation ? decode_accusation(note.body) : std::nullopt;
    if (logged && is_signed(verifier_, entry)) take(entry, *logged);
  }
}

void JournalSpells::take(const Entry& entry, const LoggedAccusation& logged) {
  const Accusation& accusation = logged.accusation;
  last_ = {std::clamp(accusation.at.ns, -kMaxCounter, kMaxCounter)};
  went_back_ = went_back_ || last_ < thinned_to_;
  const When when = when_of({.era = verifier_.roster_of(entry)->era().id(), .interval = logged.when});
  course_.add(last_, when, true);
  if (accusation.cleared) {
    const auto open = open_.extract(accusation.accused);
    if (!open) return;
    raised_[open.mapped()].to = last_;
    return take_in(raised_[open.mapped()].logged.spell.during, when);
  }
  accused_at_[accusation.accused].push_back(last_);
  const Counter mute_until = charge_ration(accusation);
  if (!is_flag(accusation.verdict) || accusation.verdict > Verdict::bad_frame) return;
  const auto [open, fresh] = open_.emplace(accusation.accused, raised_.size());
  if (fresh) {
    raised_.push_back({{accusation.accused, {entry.log.device, accusation.verdict, when, when}}, last_});
    unheard_.emplace(accusation.accused, open->second);
    if (accusation.accused == entry.log.device) last_heard_[accusation.accused] = entry.log.boot;
    if (last_heard_.contains(accusation.accused))
      raised_.back().logged.spell.heard = {last_heard_.at(accusation.accused)};
  }
  raised_[open->second].mute_until = mute_until;
}

void JournalSpells::end_by_stamps(Rows& volume, const Member& start, const Catalogue* catalogue) {
  std::map<DeviceId, Counter> quiet_from;
  for (const auto& [device, index] : open_) {
    // Past its ration, it may have raised the flag again without logging that.
    if (const std::vector<Counter>& accused = accused_at_.at(device); std::ssize(accused) < kFlagsAtOnce)
      quiet_from[device] = std::ranges::max(accused) + kFlagDelay;
  }
  if (excerpted_ || quiet_from.empty()) return;
  std::map<DeviceId, Counter> relied_on;
  const auto end_by = [&](const Bearing& bearing, const Entry& entry) {
    for (const Voucher& voucher : bearing.vouchers) {
      if (quiet_from.contains(voucher.device) && !relied_on.contains(voucher.device) &&
          std::ranges::count(bearing.left_out, voucher.device, &LeftOut::device) == 0 &&
          Counter{bearing.at} > quiet_from[voucher.device] && is_signed(verifier_, entry))
        relied_on[voucher.device] = Counter{bearing.at};
    }
  };
  const auto take_entry = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size() && relied_on.size() < quiet_from.size();
         ++index) {
      try {
        for (const PartPtr& part : verifier_.open_parts(entry, index)) {
          if (const auto* on = std::get_if<BearingPart>(&part->content)) end_by(on->bearing, entry);
        }
      } catch (const NotProven&) {  // NOLINT(bugprone-empty-catch): the audit names that stamp.
      }
    }
  };
  const auto restore = [&](ByteView state) {
    std::map<DeviceId, Counter> then;
    from_kept(state, then);
    if (then == quiet_from) from_kept(state, then, relied_on);
    return then == quiet_from;
  };
  resume(catalogue, Pass::reliance, volume, {start.device, start.boot},
         {restore, [&](const LogSpan& span) { volume.walk(span, {.on_entry = take_entry}); },
          [&] { return to_kept(quiet_from, relied_on); }});
  for (const auto& [device, reading] : relied_on) raised_[open_.extract(device).mapped()].to = reading;
}

void JournalSpells::thin() {
  constexpr Nanos kWellPast = 600 * kSecond;
  const Counter now{std::clamp(last_.ns, -kMaxCounter, kMaxCounter)};
  thinned_to_ = std::max(thinned_to_, std::optional(now - kWellPast));
  std::vector<Interval<Counter>> wanted{{now - 2 * kWellPast, Counter::never()}};
  for (const Raised& raised : raised_) {
    const Counter end = raised.to ? std::max(*raised.to, raised.mute_until) : Counter::never();
    wanted.push_back({std::min(raised.from, end), std::max(raised.from, end)});
  }
  course_.thin_outside(wanted);
}

void JournalSpells::hear(const Member& neighbour) {
  last_heard_[neighbour.device] = neighbour.boot;
  const auto note = [&](std::size_t index) { raised_[index].logged.spell.heard.insert(neighbour.boot); };
  if (open_.contains(neighbour.device)) note(open_.at(neighbour.device));
  while (const auto waiting = unheard_.extract(neighbour.device)) note(waiting.mapped());
}

Counter JournalSpells::charge_ration(const Accusation& accusation) {
  constexpr Nanos kCredit = (kFlagsAtOnce - 1) * kFlagEvery;
  Counter& paid_at = paid_at_.try_emplace(accusation.accused, last_).first->second;
  if (paid_at - last_ <= kCredit) paid_at = std::max(paid_at, last_) + kFlagEvery;
  return paid_at - kCredit;
}

/// A fault counts for a minute after it ends. So in any minute, a sound device can flag only the fixed
/// neighbours that were faulty at its start, and as many again.
std::set<std::size_t> JournalSpells::among_many() const {
  const auto counts = [&](const Raised& each) {
    const auto accused = roster_->entry(each.logged.accused);
    return accused && !accused->vehicle && each.logged.spell.verdict == Verdict::bad_clock &&
           each.logged.accused != each.logged.spell.accuser;
  };
  std::set<std::size_t> spells;
  for (std::size_t first = 0; first < raised_.size(); ++first) {
    std::set<DeviceId> accused;
    std::set<std::size_t> minute;
    for (std::size_t each = first; each < std::min(raised_.size(), first + kMostInAMinute); ++each) {
      const Nanos later = raised_[each].from - raised_[first].from;
      if (later < 0 || later >= kFlagDelay - kSecond) break;
      if (counts(raised_[each])) accused.insert(raised_[*minute.insert(each).first].logged.accused);
    }
    if (std::ssize(accused) > std::ptrdiff_t{2} * std::max<int>(roster_->rules().tolerated_faults, 1))
      spells.merge(minute);
  }
  return spells;
}

std::vector<LoggedSpell> JournalSpells::spells() const {
  std::vector<LoggedSpell> spells;
  const std::set<std::size_t> many = among_many();
  for (const Raised& raised : raised_) {
    FlagSpell& spell = spells.emplace_back(raised.logged).spell;
    spell.is_one_of_many = many.contains(spells.size() - 1);
    spell.at_end = raised.to.value_or(last_) + kFlagDelay >= last_;
    if (excerpted_) continue;
    const Interval<Counter> first{raised.from, raised.from};
    const Counter last = std::max(raised.to.value_or(last_ + kTrailGap), raised.mute_until);
    take_in(spell.began, course_.over(first));
    take_in(spell.during, course_.over(first.hull({last, last})));
  }
  return spells;
}

}  // namespace meshtime::inquiry
