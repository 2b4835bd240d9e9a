#include "inquiry/judge/counters.h"

#include "common/base/wide.h"
#include "device/bounds/windows.h"
#include "inquiry/judge/flag_queries.h"
#include "inquiry/order.h"
#include "inquiry/trace/trail_book.h"

namespace meshtime::inquiry {
namespace {

/// A counter that nobody saw for longer could have broken and mended meanwhile.
constexpr Nanos kLongestUnseen = 60 * kSecond;
/// Each check of a counter against its links widens a device's bounds by less than this, if the links are
/// good.
constexpr Nanos kUsualSlip = kMillisecond;
/// A running device leaves a trail more often than this while it stays in one group. One that is paused for
/// longer loses its links.
constexpr Nanos kLongestUntrailed = kTrailGap + 3 * kSecond;
constexpr Nanos kLinksForm = 10 * kSecond;
constexpr Nanos kSightingGap = 5 * kSecond;
/// Stamps are not waited for once the journal is this far past the last.
constexpr Nanos kQuiet = 3600 * kSecond;
constexpr Seq kFirstEntries = 256;

/// What one stamp or trail shows of its device's counter.
struct Sighting {
  enum Kind : std::uint8_t {
    broken,     ///< The device or a neighbour found it at fault.
    unwatched,  ///< It had no link.
    timeless,   ///< It had no time of any kind, as at a start, or after it lost faith in its counter.
    watched,
  };

  Counter at;
  Kind kind = watched;
  bool synchronized = false;
  GroupId group = 0;
  std::array<std::optional<Interval<Nanos>>, 3> bounds;  ///< By `Timescale::Kind`.
};

/// Whether its times have moved otherwise than its counter allows, as when it found the mine's time anew.
bool has_jumped(const Sighting& from, const Sighting& to, const Ratings& ratings) {
  const Nanos step = to.at - from.at;
  const Nanos slack = drift(step, widening_rate(ratings)) + 2 * ratings.tick_ns;
  for (std::size_t scale = 0; scale < from.bounds.size(); ++scale) {
    const auto& [was, is] = std::tie(from.bounds.at(scale), to.bounds.at(scale));
    if (!was || !is || (scale == Timescale::group && from.group != to.group)) continue;
    if (!is->overlaps({was->earliest + step - slack, was->latest + step + slack})) return true;
  }
  return false;
}

bool is_tight(const std::optional<Interval<Nanos>>& bounds) { return bounds && bounds->width() < kUsualSlip; }

/// A device adds to its bounds whatever step its links were too wide to rule out. A hand-over widens only the
/// mine-wide interval of a synchronized device, and such a step need not widen that of a group.
bool may_have_slipped(const Sighting& from, const Sighting& to, const Ratings& ratings) {
  const Nanos allowed = drift(to.at - from.at, widening_rate(ratings)) + kUsualSlip;
  const auto& [leased, held_over] = std::tie(from.bounds[Timescale::mine], to.bounds[Timescale::mine]);
  // When its lease ends, its interval goes back to growing from an earlier one. A tight group shows good
  // links.
  if (from.synchronized && !to.synchronized && is_tight(from.bounds[Timescale::group]) &&
      is_tight(to.bounds[Timescale::group]) && leased && held_over &&
      held_over->half_width() - leased->half_width() <=
          allowed + drift(kLongestUnseen, widening_rate(ratings)))
    return false;
  bool slipped = false;
  for (std::size_t scale = 0; scale < from.bounds.size(); ++scale) {
    const auto& [was, is] = std::tie(from.bounds.at(scale), to.bounds.at(scale));
    if (!was || !is) continue;
    slipped = is->half_width() - was->half_width() > allowed;
    if (!slipped || !to.synchronized) break;
  }
  return slipped;
}

/// Visits each answer in part of a log, with its trail if it is from the journal.
void each_answer(Rows& volume, const LogSpan& span,
                 const std::function<void(const Answer&, const Trail*)>& visit) {
  const auto offer = [&](const Answer& answer, const Trail* trail) {
    if (answer.counter.ns >= -kMaxCounter && answer.counter.ns <= kMaxCounter) visit(answer, trail);
  };
  const auto take = [&](const Entry& entry) {
    if (span.log.stream == Stream::journal) {
      for (const Trail& trail : trails_in(entry)) offer(trail.answer, &trail);
    } else {
      for (const Stamp& stamp : entry.stamps) offer(stamp.answer, nullptr);
    }
  };
  volume.walk(span, {.on_entry = take});
}

/// The same for both logs of a start, between two bookmarks.
void each_answer(Rows& volume, const Member& start, const Bookmark& from, const Bookmark& to,
                 const std::function<void(const Answer&, const Trail*)>& visit) {
  each_answer(volume, {{start.device, start.boot, Stream::journal}, from.journal, to.journal}, visit);
  each_answer(volume, {{start.device, start.boot}, from.stamps, to.stamps}, visit);
}

/// A receipt tells a stamp's age only if its holder had a link to the issuer when it got the entry.
Counter first_linked(Rows& volume, const Member& start) {
  Wide linked = kMaxCounter;
  std::optional<std::pair<Seq, Counter>> last;
  const auto take = [&](const Entry& entry) {
    if (!entry.stamps.empty()) last = {entry.seq, entry.stamps[0].answer.counter};
  };
  const auto hear = [&](const Receipt& receipt) {
    if (last && last->first == receipt.seq && receipt.reading.age >= 0)
      linked = std::min(linked, Wide{last->second.ns} + receipt.reading.age.value_or(0));
  };
  volume.walk(LogSpan{{start.device, start.boot}, 0, kFirstEntries}, {.on_entry = take, .on_receipt = hear});
  return {static_cast<Nanos>(linked)};
}

class StartCheck {
 public:
  /// `linked` is a reading by which a neighbour had a link to the counter.
  StartCheck(const FlagBook& flags, const Member& start, const Course& course, const Ratings& ratings,
             Counter linked)
      : flags_(flags), start_(start), course_(course), ratings_(ratings), linked_(linked) {}

  auto kept() {
    return std::tie(linked_, seen_, last_trail_, newest_stamp_, found_, settled_, was_accused_, queries_);
  }
  [[nodiscard]] bool still_holds() const {
    return was_accused_ == flags_.ever_accused(start_.device) && queries_.still_hold();
  }
  /// It has since been given a reading among those that it had settled.
  [[nodiscard]] bool was_hasty() const { return hasty_; }

  /// An old disk may bring back a trail that has been signed already.
  void take_inherited(const Trail& trail) {
    if (trail.answer.counter > last_trail_) take(trail.answer, &trail);
  }

  void take(const Answer& answer, const Trail* trail) {
    // It says only that the device had forgotten that reading by the time that it was asked.
    if (trail == nullptr && answer.reason == Reason::before_history && when_of(answer).empty()) return;
    const bool admits = trail == nullptr && answer.reason == Reason::own_clock_fault;
    // A stamp may be about an earlier reading than the one before it, but a trail never is.
    std::optional<Counter>& newest = trail != nullptr ? last_trail_ : newest_stamp_;
    const bool went_back = answer.counter < newest && (trail != nullptr || admits);
    if (newest && went_back)
      found_.rewound.push_back({answer.counter - kLongestUnseen, *newest + kLongestUnseen});
    hasty_ = hasty_ || answer.counter - (went_back ? kLongestUnseen : kSightingGap) <= settled_.until;
    newest = went_back ? answer.counter : std::max(newest.value_or(answer.counter), answer.counter);

    const When when = when_of(answer);
    Sighting seen{answer.counter, Sighting::watched, answer.status == Status::synchronized, answer.group};
    for (const auto& [scale, bounds] : when) seen.bounds.at(scale.kind) = bounds;
    if (trail != nullptr && trail->links.empty()) seen.kind = Sighting::unwatched;
    if (trail == nullptr && when.empty()) seen.kind = Sighting::timeless;
    if (admits || is_accused(answer.counter, when)) seen.kind = Sighting::broken;
    add(seen_.at(trail != nullptr ? 0 : 1), seen);
  }

  /// Settles the sightings that both logs have gone well past, so that they need not be kept.
  void settle_some() {
    if (!last_trail_) return;
    const Counter quiet = *last_trail_ - kQuiet;
    settle(std::min(*last_trail_, std::max(newest_stamp_.value_or(quiet), quiet)) - kLongestUnseen);
  }

  Stretches finish() {
    settle(Counter::never());
    std::ranges::sort(found_.rewound, {},
                      [](const Interval<Counter>& each) { return std::pair(each.earliest, each.latest); });
    return std::move(found_);
  }

 private:
  /// What the sightings up to some reading come to.
  struct Settled {
    std::optional<Counter> until;
    std::optional<Counter> first;
    std::optional<Sighting> last;  ///< Of a stretch that may go on.
    Counter alone_until;
    bool starting = true;
    bool had_time = false;
  };

  void settle(Counter until) {
    std::vector<Sighting> due;
    const auto is_due = [&](const Sighting& each) { return each.at <= until; };
    for (std::vector<Sighting>& of_log : seen_) {
      std::ranges::copy_if(of_log, std::back_inserter(due), is_due);
      std::erase_if(of_log, is_due);
    }
    std::ranges::stable_sort(due, {}, [](const Sighting& each) { return std::pair(each.at, each.kind); });
    for (const Sighting& seen : due) follow(seen);
    settled_.until = std::max(settled_.until, std::optional(until));
  }

  void follow(const Sighting& seen) {
    auto& [until, first, last, alone_until, starting, had_time] = settled_;
    if (!first) first = alone_until = seen.at;
    const Sighting::Kind kind = found_.is_rewound(seen.at) ? Sighting::broken : seen.kind;
    if (kind == Sighting::unwatched && seen.at - *first > kLinksForm) alone_until = seen.at;
    if ((kind == Sighting::timeless && !had_time) || (kind == Sighting::unwatched && starting)) return;
    if (kind != Sighting::watched) {
      last.reset();
    } else if (last && joins(*last, seen, ratings_)) {
      found_.unbroken.back().latest = seen.at;
      last = seen;
    } else {
      // Nobody sees a step that comes before a start's first link.
      const Counter since = std::min(seen.at, std::max({alone_until, linked_, seen.at - kLongestUnseen}));
      found_.unbroken.push_back({starting ? since : seen.at, seen.at});
      last = seen;
    }
    starting = false;
    had_time = had_time || seen.bounds[Timescale::mine];
  }

  [[nodiscard]] bool joins(const Sighting& from, const Sighting& to, const Ratings& ratings) const {
    const bool owes_trails = to.at <= last_trail_ && from.group == to.group &&
                             from.bounds[Timescale::group] && to.bounds[Timescale::group];
    return to.at - from.at <= (owes_trails ? kLongestUntrailed : kLongestUnseen) &&
           !has_jumped(from, to, ratings) && !may_have_slipped(from, to, ratings);
  }

  bool is_accused(Counter reading, const When& when) {
    if (!was_accused_) return false;
    const FlagQuery query{start_.device, when, start_.boot, {reading, reading}};
    queries_.note(query);
    return flags_.doubts_counter(start_.device, query.occasion(course_));
  }

  /// Of a quick run of like sightings, one every few seconds and the last are enough.
  static void add(std::vector<Sighting>& all, const Sighting& seen) {
    const auto leads_to = [&](const Sighting& earlier, const Sighting& later) {
      return earlier.kind == later.kind && earlier.at <= later.at && seen.at - earlier.at < kSightingGap;
    };
    if (all.size() > 1 && leads_to(all.end()[-2], all.back()) && leads_to(all.back(), seen)) all.pop_back();
    all.push_back(seen);
  }

  const FlagBook& flags_;
  Member start_;
  const Course& course_;
  const Ratings& ratings_;
  Counter linked_;
  std::array<std::vector<Sighting>, 2> seen_;  ///< Those of the journal and of stamps that are not settled.
  Settled settled_;
  bool hasty_ = false;
  std::optional<Counter> last_trail_;
  std::optional<Counter> newest_stamp_;
  Stretches found_;
  bool was_accused_ = flags_.ever_accused(start_.device);
  FlagQueries queries_{flags_, course_};
};

/// By the start that made them: the trails that a device signed only at a later one.
using Inherited = std::multimap<BootId, Trail>;

Inherited inherited_by(DeviceId device, Rows& volume, const Roster& roster) {
  Inherited found;
  const auto take = [&](const Entry& entry) {
    for (const SignedTrail& trail : inherited_trails(entry, roster)) found.emplace(trail.member.boot, trail);
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::journal) volume.walk(LogSpan{span.log, 0, 1}, {.on_entry = take});
  }
  return found;
}

Milestones milestones_of(const LogId& log, Rows& volume, const Catalogue* catalogue) {
  Milestones found;
  const auto restore = [&](ByteView state) {
    from_kept(state, found);
    return true;
  };
  const auto take = [&](const Answer& answer, const Trail*) { found.take(answer.counter, when_of(answer)); };
  resume(catalogue, log.stream == Stream::stamps ? Pass::course_of_stamps : Pass::course_of_journal, volume,
         log,
         {restore, [&](const LogSpan& span) { each_answer(volume, span, take); },
          [&] { return to_kept(found); }});
  return found;
}

Stretches stretches_of(const Roster& roster, const FlagBook& flags, const Member& start, Rows& volume,
                       Course& course, const Catalogue* catalogue, const Inherited& inherited) {
  const Bookmark end{kMaxSeq + 1, kMaxSeq + 1};
  for (const Stream stream : {Stream::stamps, Stream::journal}) {
    if (flags.ever_accused(start.device))
      milestones_of({start.device, start.boot, stream}, volume, catalogue).add_to(course);
  }
  const Seq stamps = place_for_bookmark(catalogue, volume, {start.device, start.boot});
  const Seq journal = place_for_bookmark(catalogue, volume, {start.device, start.boot, Stream::journal});
  std::vector<Bookmark> bookmarks = bookmarks_of(catalogue, Pass::stretches, start);
  bookmarks.emplace_back();
  for (const Bookmark& from : bookmarks) {
    Counter linked;
    from_kept(from.state, linked);
    const Counter then =
        from.stamps < kFirstEntries ? std::exchange(linked, first_linked(volume, start)) : linked;
    if (!from.state.empty() && then != linked) continue;
    StartCheck check(flags, start, course, roster.rules().ratings, linked);
    if (!from.state.empty()) from_kept(from.state, check);
    if (!check.still_holds()) continue;
    if (catalogue != nullptr) {
      catalogue->note_reading({start.device, start.boot}, from.stamps);
      catalogue->note_reading({start.device, start.boot, Stream::journal}, from.journal);
    }
    const auto take = [&](const Answer& answer, const Trail* trail) { check.take(answer, trail); };
    Bookmark pause{std::max(from.stamps, stamps), std::max(from.journal, journal)};
    each_answer(volume, start, from, pause, take);
    if (catalogue != nullptr && !check.was_hasty() &&
        (pause.stamps > from.stamps || pause.journal > from.journal)) {
      StartCheck paused = check;
      paused.settle_some();
      pause.state = to_kept(paused);
      keep_bookmark(*catalogue, Pass::stretches, start, pause);
    }
    each_answer(volume, start, pause, end, take);
    for (auto [each, last] = inherited.equal_range(start.boot); each != last; ++each)
      check.take_inherited(each->second);
    if (!check.was_hasty()) return check.finish();
  }
  throw std::logic_error("a pass from the beginning settles nothing early");
}

}  // namespace

Stretches find_stretches(const Roster& roster, const FlagBook& flags, const Member& start, Rows& volume,
                         Course& course) {
  return stretches_of(roster, flags, start, volume, course, nullptr,
                      inherited_by(start.device, volume, roster));
}

CounterBook::CounterBook(const Archive& archive, const FlagBook& flags, DeviceId device, Rows& volume,
                         const Catalogue* catalogue) {
  if (const Cut* cut = archive.cut()) {
    if (cut->manifest.shares.contains(device)) stretches_ = cut->manifest.shares.at(device).stretches;
    return;
  }
  std::set<BootId> boots;
  for (const LogSpan& span : volume.logs(device)) boots.insert(span.log.boot);
  const Inherited inherited = inherited_by(device, volume, *archive.roster());
  for (const BootId boot : boots) {
    Stretches found =
        stretches_of(*archive.roster(), flags, {device, boot}, volume, courses_[boot], catalogue, inherited);
    if (found != Stretches()) stretches_[boot] = std::move(found);
  }
}

const Stretches& CounterBook::of(BootId boot) const {
  static const Stretches none;
  return stretches_.contains(boot) ? stretches_.at(boot) : none;
}

const Course& CounterBook::course(BootId boot) const {
  static const Course none;
  return courses_.contains(boot) ? courses_.at(boot) : none;
}

}  // namespace meshtime::inquiry
