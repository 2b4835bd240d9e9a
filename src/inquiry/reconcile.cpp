#include "inquiry/reconcile.h"

#include <fmt/core.h>

#include "base/error.h"
#include "inquiry/flags.h"
#include "inquiry/workers.h"
#include "survey/timeline.h"

namespace meshtime::inquiry {
namespace {

/// A fault is flagged within this long.
constexpr Nanos kFlagDelay = 60 * kSecond;
/// Of stamps that follow each other more closely than this, only the first is a landmark.
constexpr Nanos kLandmarkGap = 5 * kSecond;

/// An answer that is good enough to narrow others, and where it is kept.
struct Landmark {
  Counter counter;
  StampId place;
};

/// The stamps between two neighbouring landmarks that they might narrow.
struct Run {
  Interval<Counter> span;
  bool doubted = false;
  std::optional<OpenNote> note;
  Bytes signed_note;
};

/// Mesh time, or true time.
struct Scale {
  bool truth = false;
  std::vector<Landmark> landmarks;
  std::map<std::size_t, Run> runs;  ///< By how many landmarks come before them.

  [[nodiscard]] bool firm(const Answer& answer) const {
    return truth ? answer.anchored : answer.status == Status::synchronized;
  }
  [[nodiscard]] std::size_t run_of(Counter counter) const {
    const auto next = std::partition_point(landmarks.begin(), landmarks.end(),
                                           [&](const Landmark& each) { return each.counter <= counter; });
    return static_cast<std::size_t>(next - landmarks.begin());
  }
};

template <class T>
bool is_narrower(const std::optional<Interval<T>>& now, const std::optional<Interval<T>>& before) {
  return now && now != before;
}

/// Reconciles the stamps of one start of one device.
class Reconciler {
 public:
  Reconciler(const Archive& archive, Rows& volume, const Member& issuer, ReconcileCounts& counts)
      : archive_(archive), verifier_(archive.roster()), volume_(volume), issuer_(issuer), counts_(counts) {}

  void run(const FlagBook& flags, const KeyPair& key) {
    find_landmarks();
    each_stamp([&](const Entry& entry, std::size_t index) { join_run(entry.stamps[index].answer); });
    for (Scale& scale : scales_) {
      for (auto& [place, run] : scale.runs) draft(scale, place, run, flags, key);
    }
    each_stamp([&](const Entry& entry, std::size_t index) { try_notes(timing_of(entry, index), false); });
    for (Scale& scale : scales_) {
      for (auto& [place, run] : scale.runs) publish(scale, run);
    }
    each_stamp([&](const Entry& entry, std::size_t index) { try_notes(timing_of(entry, index), true); });
  }

 private:
  void each_stamp(const std::function<void(const Entry&, std::size_t)>& visit) {
    volume_.walk(LogId{issuer_.device, issuer_.boot}, {.on_entry = [&](const Entry& entry) {
                   for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
                     const Nanos counter = entry.stamps[index].answer.counter.ns;
                     if (counter >= -kMaxCounter && counter <= kMaxCounter) visit(entry, index);
                   }
                 }});
  }

  void find_landmarks() {
    each_stamp([&](const Entry& entry, std::size_t index) {
      const Answer& answer = entry.stamps[index].answer;
      for (Scale& scale : scales_) {
        if (scale.firm(answer) &&
            (scale.landmarks.empty() || answer.counter - scale.landmarks.back().counter > kLandmarkGap))
          scale.landmarks.push_back({answer.counter, {entry.log, entry.seq, index}});
      }
    });
    std::optional<Interval<TrueTime>> last;
    volume_.walk(LogId{issuer_.device, issuer_.boot, Stream::journal}, {.on_entry = [&](const Entry& entry) {
                   const auto trail = trail_in(entry);
                   if (!trail) return;
                   // A feed is heard of well before it is admitted.
                   const auto& truth = trail->answer.true_interval;
                   const bool news = truth && (!last || truth->width() < last->width() / 4);
                   last = truth;
                   for (Scale& scale : scales_) {
                     if (scale.firm(trail->answer) || (scale.truth && news))
                       scale.landmarks.push_back({trail->answer.counter, {entry.log, entry.seq}});
                   }
                 }});
    for (Scale& scale : scales_) {
      std::stable_sort(scale.landmarks.begin(), scale.landmarks.end(),
                       [](const Landmark& a, const Landmark& b) { return a.counter < b.counter; });
    }
  }

  void join_run(const Answer& answer) {
    ++counts_.records;
    for (Scale& scale : scales_) {
      if (scale.firm(answer) || scale.landmarks.empty()) continue;
      const Interval<Counter> instant{answer.counter, answer.counter};
      Run& run = scale.runs.try_emplace(scale.run_of(answer.counter), Run{instant}).first->second;
      run.span = run.span.hull(instant);
    }
  }

  void draft(const Scale& scale, std::size_t place, Run& run, const FlagBook& flags, const KeyPair& key) {
    std::vector<Bytes> records;
    for (std::size_t each = std::max<std::size_t>(place, 1) - 1;
         each <= place && each < scale.landmarks.size(); ++each) {
      const StampId& id = scale.landmarks[each].place;
      if (const auto entry = volume_.entry(id.log, id.seq))
        records.push_back(encode_record(*entry, id.index));
    }
    run.signed_note = sign_note(issuer_, run.span, records, key);
    try {
      run.note = open_note(run.signed_note, verifier_);
      run.doubted = flagged(*run.note, flags);
    } catch (const NotProven&) {
      run.doubted = true;
    }
  }

  /// Whether the issuer's clock was accused at any time from the note's first instant to its last.
  [[nodiscard]] bool flagged(const OpenNote& note, const FlagBook& flags) const {
    Interval<Counter> reach = note.span;
    for (const Answer& landmark : note.landmarks) reach = reach.hull({landmark.counter, landmark.counter});
    const Nanos margin = kFlagDelay + drift(reach.width(), widening_rate(archive_.roster()->rules().ratings));
    for (const Answer& landmark : note.landmarks) {
      const auto around = rough_interval(landmark);
      if (!around) return true;
      const Interval<MeshTime> when{around->earliest + (reach.earliest - landmark.counter) - margin,
                                    around->latest + (reach.latest - landmark.counter) + margin};
      for (const FlagSpell& spell : flags.against(issuer_.device, when)) {
        if (spell.verdict != Verdict::bad_feed) return true;
      }
    }
    return false;
  }

  /// A note that contradicts any of its stamps is doubted for them all.
  void try_notes(Timing timing, bool count) {
    const Answer before = timing.answer;
    for (Scale& scale : scales_) {
      const auto found = scale.runs.find(scale.run_of(before.counter));
      if (found == scale.runs.end()) continue;
      Run& run = found->second;
      if (run.note && !run.doubted)
        run.doubted = apply_note(*run.note, *archive_.roster(), timing) == Narrowing::conflict;
    }
    if (!count) return;
    if (is_narrower(timing.answer.interval, before.interval))
      ++(before.interval ? counts_.narrower : counts_.dated);
    if (is_narrower(timing.answer.true_interval, before.true_interval)) ++counts_.narrower_true;
  }

  void publish(const Scale& scale, const Run& run) {
    ++(run.doubted ? counts_.withheld : counts_.notes);
    if (run.doubted) return;
    const std::string name =
        fmt::format("{}-{}-{}", to_hex(issuer_.boot), scale.truth ? "true" : "mesh", run.span.earliest.ns);
    archive_.put_note(issuer_.device, name, run.signed_note);
  }

  const Archive& archive_;
  Verifier verifier_;
  Rows& volume_;
  Member issuer_;
  ReconcileCounts& counts_;
  std::array<Scale, 2> scales_{Scale{.truth = false}, Scale{.truth = true}};
};

}  // namespace

void reconcile(const Archive& archive, const KeyPair& key, std::size_t threads, ReconcileCounts& counts) {
  const FlagBook flags(archive, threads);
  const std::vector<DeviceId> devices = archive.devices();
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    // Logs collected since the last run may have put one of its notes in doubt.
    archive.drop_notes(devices[job]);
    StoredRows volume = archive.volume(devices[job]);
    for (const LogSpan& span : volume.logs(devices[job])) {
      if (span.log.stream == Stream::stamps)
        Reconciler(archive, volume, {span.log.device, span.log.boot}, counts).run(flags, key);
    }
    ++counts.devices;
  });
}

NoteBook::NoteBook(const std::vector<Bytes>& notes, const RosterPtr& roster,
                   std::vector<std::string>& problems)
    : roster_(roster) {
  Verifier verifier(roster);
  for (std::size_t place = 0; place < notes.size(); ++place) {
    try {
      notes_.emplace(place, open_note(notes[place], verifier));
    } catch (const NotProven& failure) {
      problems.emplace_back(failure.what());
    }
  }
}

std::vector<std::size_t> NoteBook::apply(Timing& timing) const {
  std::vector<std::size_t> applied;
  for (const auto& [place, note] : notes_) {
    if (apply_note(note, *roster_, timing) == Narrowing::applied) applied.push_back(place);
  }
  return applied;
}

}  // namespace meshtime::inquiry
