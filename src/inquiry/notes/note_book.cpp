#include "inquiry/notes/note_book.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/civil/civil.h"
#include "device/bounds/windows.h"
#include "device/evidence/trail.h"
#include "host/provision/keys.h"
#include "inquiry/notes/unseen_steps.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

/// A trail is made less than this from its knot.
constexpr Nanos kBeside = 3 * kSecond;

/// The readings over which it takes the counter to be sound.
Interval<Counter> reach_of(const OpenNote& note) {
  const Counter first = note.watched_from.value_or(note.span.earliest);
  Interval<Counter> reach{first, std::max(first, note.span.latest)};
  for (const Answer& landmark : note.landmarks) reach = reach.hull({landmark.counter, landmark.counter});
  return reach;
}

/// Makes a note allow for all that the logs show, as `reconcile` would. An excerpt may hold too little of
/// them, so there a note that allows for steps is taken at its word, and any other counts only where the logs
/// bear it out.
void amend(std::vector<OpenNote>& notes, const Judge& judge, const CounterBook& counters,
           const NoteFilter& wanted) {
  const Archive& archive = judge.archive();
  std::map<BootId, std::pair<Stretches, UnseenSteps>> starts;
  for (OpenNote& note : notes) {
    if (note.watch.unwatched || (archive.excerpt() && note.allows_for_steps)) continue;
    if (!starts.contains(note.issuer.boot)) {
      Volume volume = archive.volume(note.issuer.device);
      Course course;
      starts.try_emplace(note.issuer.boot,
                         archive.excerpt()
                             ? find_stretches(*archive.roster(), judge.flags(), note.issuer, volume, course)
                             : counters.of(note.issuer.boot),
                         UnseenSteps(judge, note.issuer));
    }
    auto& [counter, steps] = starts.at(note.issuer.boot);
    if (!note.passage && !counter.unbroken.empty() && note.span.earliest < counter.unbroken[0].earliest) {
      note.watched_from = counter.unbroken[0].earliest;
      note.amended = true;
    }
    if (wanted && wanted(note) == NoteUse::counting) continue;
    allow_for_steps(note, steps);
    allow_for(note, {.unwatched = archive.excerpt() && !counter.is_unbroken(reach_of(note))});
  }
}

}  // namespace

void allow_for_steps(OpenNote& note, UnseenSteps& steps) {
  allow_for(note, steps.within(reach_of(note)));
  if (!note.passage) return;
  Passage& passage = *note.passage;
  for (std::size_t leg = 0; leg < passage.slacks.size(); ++leg) {
    const auto& [from, to] = std::tie(passage.readings[leg], passage.readings[leg + 1]);
    if (!from || !to) continue;
    // Among so few trails, one round's share of a step passes for a steady rate. They reach a round beyond
    // each knot, unless the stretch ends there.
    const bool is_inner =
        leg > 0 && passage.readings[leg - 1] && leg + 1 < passage.slacks.size() && passage.readings[leg + 2];
    const Nanos rounds =
        is_inner ? (passage.knots[leg + 1].time - passage.knots[leg].time) / kTrailGap + 2 : 2;
    const Nanos seen = steps.within({{from->earliest - kBeside}, {to->latest + kBeside}}).slack;
    const Nanos slack = std::min(seen + divide_up(seen, rounds - 1), kMaxSlack);
    if (slack <= passage.slacks[leg]) continue;
    passage.slacks[leg] = slack;
    note.amended = true;
  }
}

const std::vector<Passage>& VotersPassages::of(const std::vector<DeviceId>& voters) {
  const std::lock_guard lock(mutex_);
  if (const auto known = passages_.find(voters); known != passages_.end()) return known->second;
  std::vector<Passage> found;
  const auto wanted = [](const OpenNote& note) { return note.passage ? NoteUse::full : NoteUse::none; };
  for (const DeviceId voter : voters) {
    if (judge_.archive().notes(voter).empty()) continue;
    const NoteBook book(judge_, voter, judge_.dossier(voter), {}, wanted);
    for (const OpenNote* note : book.with_passages()) found.push_back(note->passage.value_or(Passage{}));
  }
  return passages_[voters] = std::move(found);
}

bool may_bear_on(const OpenNote& note, Interval<MeshTime> span) {
  // Far more than a counter can drift, or a note allow for.
  constexpr Nanos kMargin = 3600 * kSecond;
  const Wide reach =
      2 * (Wide{reach_of(note).latest.ns} - std::min(note.span.earliest, reach_of(note).earliest).ns) +
      kMargin;
  return std::ranges::any_of(note.landmarks, [&](const Answer& landmark) {
    const auto when = inquiry::reach_of(landmark);
    return !when ||
           (when->earliest.ns - reach <= span.latest.ns && span.earliest.ns <= when->latest.ns + reach);
  });
}

bool is_doubted(const OpenNote& note, const Judge& judge, const Dossier& dossier) {
  const auto is_in_doubt = [&](const LandmarkEntry& each) {
    return dossier.on(each.id).in_doubt ||
           (each.needs_cover && !judge.covers().holds(each.id.log, each.id.seq, *each.needs_cover));
  };
  if (std::ranges::any_of(note.origins, is_in_doubt)) return true;
  if (note.watch.unwatched) return false;
  const Interval<Counter> reach = reach_of(note);
  const Cut* cut = judge.archive().cut();
  if (!judge.archive().excerpt() || (cut != nullptr && cut->manifest.version > 1))
    return !dossier.counters().of(note.issuer.boot).is_unbroken(reach);

  // Such an excerpt does not say where counters were unbroken, so only its accusations are left.
  const Nanos margin = drift(reach.width(), widening_rate(judge.archive().roster()->rules().ratings));
  return std::ranges::any_of(note.landmarks, [&](const Answer& landmark) {
    When around = when_of(landmark);
    for (auto& [scale, bounds] : around) {
      bounds = {bounds.earliest + (reach.earliest - landmark.counter) - margin,
                bounds.latest + (reach.latest - landmark.counter) + margin};
    }
    return around.empty() || judge.flags().doubts_counter(note.issuer.device, {around});
  });
}

NoteBook::NoteBook(const std::vector<Bytes>& notes, const RosterPtr& roster) : roster_(roster) {
  open(notes);
  for (OpenNote& note : notes_) allow_for(note, {.unwatched = !note.allows_for_steps});
  put_estimates_last();
}

NoteBook::NoteBook(const Judge& judge, DeviceId device, const Dossier& dossier,
                   const std::vector<Bytes>& more, const NoteFilter& wanted)
    : roster_(judge.archive().roster()) {
  const Archive& archive = judge.archive();
  open(archive.notes(device));
  open(more);
  std::erase_if(notes_, [&](const OpenNote& note) { return note.issuer.device != device; });
  // An excerpt need not hold a landmark, so only its manifest has the findings about one.
  const Cut* cut = archive.cut();
  const bool listed = cut != nullptr && cut->manifest.shares.contains(device);
  std::optional<std::map<LogId, Volume::Listed>> logs;
  const auto is_retired = [&](const StampId& id) {
    if (!logs) logs = archive.volume(device).listed();
    return (*logs)[id.log].retired.contains(id.seq);
  };
  std::erase_if(notes_, [&](const OpenNote& note) {
    bool absent = false;
    bool foreign = false;
    for (const LandmarkEntry& origin : note.origins) {
      if (judge.custody().covers(origin.id, origin.item)) continue;
      absent = !archive.excerpt();
      foreign = foreign || (absent && !is_retired(origin.id));
      if (cut != nullptr) uncovered_.insert(origin.item);
    }
    if (foreign) problems_.emplace_back("a note's landmark is not in the archive");
    return absent || (wanted && wanted(note) == NoteUse::none);
  });
  amend(notes_, judge, dossier.counters(), wanted);
  put_estimates_last();
  const Dossier whole(listed ? cut->findings_on(device) : std::vector<Finding>(),
                      listed ? dossier.counters() : CounterBook());
  std::erase_if(notes_,
                [&](const OpenNote& note) { return is_doubted(note, judge, listed ? whole : dossier); });
}

void NoteBook::sign_amendments() {
  if (notes_.empty()) return;
  const KeyPair key = generate_key();
  for (OpenNote& note : std::exchange(notes_, {})) {
    if (note.amended || !note.allows_for_steps) {
      open(sign_again(note, key));
    } else {
      notes_.push_back(std::move(note));
    }
  }
  put_estimates_last();
}

std::vector<const OpenNote*> NoteBook::with_passages() const {
  std::vector<const OpenNote*> found;
  const auto is_uncovered = [&](const LandmarkEntry& origin) { return uncovered_.contains(origin.item); };
  for (const OpenNote& note : notes_) {
    if (note.passage && std::ranges::none_of(note.origins, is_uncovered)) found.push_back(&note);
  }
  return found;
}

void NoteBook::consult(VotersPassages& voters) {
  for (const OpenNote* note : with_passages()) {
    const Passage own = note->passage.value_or(Passage{});
    clocks_.emplace_back(OpenNote{.issuer = note->issuer, .span = note->span},
                         HindsightClock(own, voters.of(own.voters), roster_->rules().ratings));
  }
}

void NoteBook::open(const std::vector<Bytes>& notes) {
  Verifier verifier(roster_);
  for (const Bytes& note : notes) {
    try {
      notes_.push_back(open_note(note, verifier));
    } catch (const NotProven& failure) {
      problems_.emplace_back(failure.what());
    }
  }
}

/// Only a stamp that no other note dates gets an estimate.
void NoteBook::put_estimates_last() {
  std::ranges::stable_sort(notes_, {}, [](const OpenNote& note) { return note.watch.unwatched; });
}

std::vector<const OpenNote*> NoteBook::apply(Timing& timing, Judgement* judgement) const {
  std::vector<const OpenNote*> applied;
  bool covered = true;
  for (const OpenNote& note : notes_) {
    if (apply_note(note, *roster_, timing) != Narrowing::applied) continue;
    applied.push_back(&note);
    for (const LandmarkEntry& origin : note.origins) covered = covered && !uncovered_.contains(origin.item);
  }
  const auto rank = [](const Hindsight& each) {
    return std::tuple(each.bounds.width(), each.name, each.bounds.earliest);
  };
  for (const auto& [about, clock] : clocks_) {
    if (!covers(about, timing) || timing.answer.reason == Reason::own_clock_fault ||
        !rough_interval(timing.answer))
      continue;
    if (const auto bounds = clock.at(timing.answer.counter))
      timing.hindsight =
          std::ranges::min(Hindsight{clock.name(), *bounds},
                           timing.hindsight.value_or(Hindsight{clock.name(), *bounds}), {}, rank);
  }
  if (timing.estimate && judgement != nullptr) {
    judgement->add(
        fmt::format("its time is not proven: by its issuer's counter, which nobody watched then, it "
                    "was between {} and {}",
                    Zone().format_unproven(timing.estimate->earliest.ns),
                    Zone().format_unproven(timing.estimate->latest.ns)),
        false);
  }
  if (!covered && judgement != nullptr)
    judgement->add("a note narrows it by a landmark that may have been made after the root", false);
  return applied;
}

}  // namespace meshtime::inquiry
