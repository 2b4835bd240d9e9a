#include "inquiry/notes/knots.h"

#include <fmt/core.h>

#include <list>

#include "common/base/error.h"
#include "device/evidence/trail.h"
#include "host/os/workers.h"
#include "inquiry/notes/landmarks.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/notes/split_spans.h"
#include "inquiry/notes/unseen_steps.h"

namespace meshtime::inquiry {
namespace {

using Seating = std::vector<DeviceId>;

/// A trail that could stand at a knot.
struct Candidate {
  Knot knot;
  Answer answer;
  Seq seq = 0;
  Seating seating;  ///< By its entry's roster.
};
using Candidates = std::vector<Candidate>;

Candidates candidates_of(const Judge& judge, DeviceId device, Interval<MeshTime> span,
                         const archive::Places& journals) {
  const Archive& archive = judge.archive();
  const Verifier verifier(archive.roster());
  Candidates found;
  const auto take = [&](const Entry& entry) {
    RosterPtr then;
    for (const Trail& trail : trails_in(entry)) {
      const Knot knot{trail.answer.group, {trail.round * kTrailGap}};
      if (!span.contains(knot.time) || !knot.reading_by(trail.answer, archive.roster()->rules().ratings))
        continue;
      if (!then) {
        if (!judge.covers().stands(entry) || !is_signed(verifier, entry)) return;
        then = verifier.roster_of(entry);
      }
      found.push_back({knot, trail.answer, entry.seq, {then->voters().begin(), then->voters().end()}});
    }
  };
  Volume volume = archive.volume(device);
  archive::Places places =
      judge.catalogue() == nullptr ? all_places(volume, device, Stream::journal) : archive::Places();
  add_places(places, journals, device);
  for (const auto& [log, its] : places) volume.walk(log, its, {.on_entry = take});
  return found;
}

/// A note's voters are those of its first record, and only notes with the same voters bear each other out. So
/// it is the seating under which most devices signed a trail from before the split.
Seating seating_of(const std::vector<Candidates>& by_device, MeshTime before) {
  std::map<Seating, std::pair<std::size_t, std::size_t>> counts;  // Devices before the split, and in all.
  for (const Candidates& own : by_device) {
    std::map<Seating, bool> signed_before;
    for (const Candidate& each : own) signed_before[each.seating] |= each.knot.time <= before;
    for (const auto& [seating, was_before] : signed_before)
      counts[seating] = {counts[seating].first + (was_before ? 1 : 0), counts[seating].second + 1};
  }
  const auto best = std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; });
  return best != counts.end() ? best->first : Seating();
}

/// Each round in which most voters were in one group, and knew its time about as well as usual. A group that
/// is still spreading has no knot yet, as a device that misses one is wide on both sides of it. A device has
/// one say in each count, however many trails it logs.
std::vector<Knot> knots_among(const std::vector<DeviceId>& devices, const std::vector<Candidates>& by_device,
                              const Seating& seating) {
  const auto width = [](const Candidate& each) {
    return each.answer.group_interval.value_or(Interval<MeshTime>{}).width();
  };
  const auto median = [](std::vector<Nanos> all) {
    std::ranges::sort(all);
    return all.empty() ? 0 : all[all.size() / 2];
  };
  std::vector<Nanos> medians;
  for (const Candidates& own : by_device) {
    std::vector<Nanos> widths;
    std::ranges::transform(own, std::back_inserter(widths), width);
    if (!own.empty()) medians.push_back(median(std::move(widths)));
  }
  const Nanos usual = median(std::move(medians));
  struct Count {
    std::size_t devices = 0;
    std::size_t voters = 0;
  };
  std::map<std::pair<MeshTime, GroupId>, Count> counts;
  for (std::size_t job = 0; job < devices.size(); ++job) {
    std::set<std::pair<MeshTime, GroupId>> passed;
    for (const Candidate& each : by_device[job]) {
      if (width(each) > 3 * usual || !passed.emplace(each.knot.time, each.knot.group).second) continue;
      Count& count = counts[{each.knot.time, each.knot.group}];
      count = {count.devices + 1, count.voters + (std::ranges::count(seating, devices[job]) > 0 ? 1 : 0)};
    }
  }
  std::vector<Knot> knots;
  for (const auto& [where, count] : counts) {
    const auto& [time, group] = where;
    const auto next = counts.find({time + kTrailGap, group});
    const bool is_spreading = !counts.contains({time - kTrailGap, group}) && next != counts.end() &&
                              100 * count.devices < 97 * next->second.devices;
    if (2 * count.voters > seating.size() && !is_spreading && (knots.empty() || knots.back().time < time))
      knots.push_back({group, time});
  }
  return knots;
}

/// Some knots, and the voters' passages that bear them out.
struct Clock {
  std::vector<Knot> knots;
  std::vector<Passage> voters;
};

/// Makes the notes of one device: one for each unbroken stretch that passes a knot.
class Tier {
 public:
  Tier(const Judge& judge, DeviceId device, const Candidates& candidates, const Seating& seating,
       const KeyPair& key)
      : judge_(judge),
        device_(device),
        candidates_(candidates),
        seating_(seating),
        key_(key),
        volume_(judge.archive().volume(device)),
        dossier_(judge.dossier(device)) {}

  void add_passages(Clock& clock) {
    for (const Candidates& passed : by_stretch(clock.knots)) {
      const Counter at = passed[0].answer.counter;
      if (const auto note = signed_note(clock.knots, {at, at}, passed))
        clock.voters.push_back(note->passage.value_or(Passage{}));
    }
  }

  /// For its stamps in `served`. Others need a voter's note, stamps or no.
  void write(const Clock& clock, Interval<MeshTime> served, ReconcileCounts& counts) {
    const bool is_a_voter = std::ranges::count(seating_, device_) > 0;
    served = {std::max(served.earliest, clock.knots[0].time),
              std::min(served.latest, clock.knots.back().time)};
    for (const Candidates& passed : by_stretch(clock.knots)) {
      const Answer& first = passed[0].answer;
      const std::multiset<Counter> stamps = stamps_in(served, passed[0]);
      if (stamps.empty() && !is_a_voter) continue;
      const Interval<Counter> span = stamps.empty() ? Interval<Counter>{first.counter, first.counter}
                                                    : Interval<Counter>{*stamps.begin(), *stamps.rbegin()};
      const auto note = signed_note(clock.knots, span, passed);
      ++(note ? counts.hindsight : counts.withheld);
      if (!note) continue;
      ++counts.notes;
      const HindsightClock own(note->passage.value_or(Passage{}), clock.voters,
                               judge_.archive().roster()->rules().ratings);
      counts.in_hindsight += static_cast<std::uint64_t>(
          std::ranges::count_if(stamps, [&](Counter each) { return own.at(each).has_value(); }));
      judge_.archive().put_note(
          device_,
          fmt::format("{}-hindsight-{}-{}", to_hex(first.boot), clock.knots[0].time.ns, span.earliest.ns),
          note->bytes);
    }
  }

 private:
  /// Its first trail at each knot, from the first that it signed under the seating.
  [[nodiscard]] std::vector<Candidates> by_stretch(const std::vector<Knot>& knots) const {
    std::map<std::pair<BootId, Counter>, Candidates> stretches;
    for (const Candidate& each : candidates_) {
      const auto stretch = dossier_.counters().of(each.answer.boot).around(each.answer.counter);
      if (!stretch || std::ranges::count(knots, each.knot) == 0) continue;
      Candidates& passed = stretches[{each.answer.boot, stretch->earliest}];
      if (passed.empty() ? each.seating == seating_
                         : std::ranges::count(passed, each.knot, &Candidate::knot) == 0)
        passed.push_back(each);
    }
    std::vector<Candidates> all;
    for (auto& [start, passed] : stretches) {
      if (!passed.empty()) all.push_back(std::move(passed));
    }
    return all;
  }

  /// The readings of its stamps in that time, and in the trail's stretch.
  std::multiset<Counter> stamps_in(Interval<MeshTime> served, const Candidate& passed) {
    const Member issuer{device_, passed.answer.boot};
    const Counter at = passed.answer.counter;
    const Interval<Counter> stretch =
        dossier_.counters().of(issuer.boot).around(at).value_or(Interval<Counter>{at, at});
    const Interval<Counter> readings{std::max(stretch.earliest, at + (served.earliest - passed.knot.time)),
                                     std::min(stretch.latest, at + (served.latest - passed.knot.time))};
    std::multiset<Counter> found;
    if (readings.width() < 0) return found;
    const Catalogue* catalogue = judge_.catalogue();
    each_stamp(volume_, issuer,
               catalogue != nullptr ? catalogue->at_readings({device_, issuer.boot}, readings)
                                    : RangeSet(0, kMaxSeq + 1),
               [&](const Entry& entry, std::size_t index) {
                 const Counter reading = entry.stamps[index].answer.counter;
                 if (readings.contains(reading)) found.insert(reading);
               });
    return found;
  }

  std::optional<OpenNote> signed_note(const std::vector<Knot>& knots, Interval<Counter> span,
                                      const Candidates& passed) {
    const Member issuer{device_, passed[0].answer.boot};
    std::vector<Bytes> records;
    std::set<Seq> taken;
    for (const Candidate& each : passed) {
      if (!taken.insert(each.seq).second) continue;
      if (const auto entry = volume_.entry({device_, issuer.boot, Stream::journal}, each.seq))
        records.push_back(encode_landmark(*entry, 0));
    }
    try {
      Verifier verifier(judge_.archive().roster());
      const Passage steady{knots, std::vector<Nanos>(knots.size() - 1)};
      OpenNote note = open_note(sign_note(issuer, span, records, key_, {}, &steady), verifier);
      UnseenSteps steps(judge_, issuer);
      allow_for_steps(note, steps);
      if (is_doubted(note, judge_, dossier_)) return std::nullopt;
      note.bytes = sign_again(note, key_).at(0);
      return note.bytes.size() <= kMaxSignedNoteBytes ? std::optional(std::move(note)) : std::nullopt;
    } catch (const NotProven&) {
      return std::nullopt;
    }
  }

  const Judge& judge_;
  DeviceId device_;
  const Candidates& candidates_;
  const Seating& seating_;
  const KeyPair& key_;
  Volume volume_;
  Dossier dossier_;
};

/// By the readers' own rule, as a clock ends at the first knot that the voters' notes do not bear out. One
/// that too few passed is left out. After a leg that they cannot vouch for, as in a blackout, another clock
/// begins.
std::vector<Clock> clocks_among(const std::vector<Knot>& knots, std::list<Tier>& voters,
                                const Seating& seating, const Ratings& ratings) {
  std::vector<Clock> clocks;
  for (std::vector<std::vector<Knot>> open{knots}; !open.empty();) {
    Clock clock{std::move(open.back())};
    open.pop_back();
    if (clock.knots.size() < 2) continue;
    for (Tier& voter : voters) voter.add_passages(clock);
    if (clock.voters.empty()) continue;
    const BorneOut found =
        borne_out({.knots = clock.knots, .voters = seating, .faulty_voters = clock.voters[0].faulty_voters},
                  clock.voters, ratings);
    const auto failing = clock.knots.begin() + static_cast<std::ptrdiff_t>(found.knots);
    if (failing == clock.knots.end()) {
      clocks.push_back(std::move(clock));
    } else if (found.passed_the_next) {
      open.emplace_back(clock.knots.begin(), failing);
      open.emplace_back(failing, clock.knots.end());
    } else {
      clock.knots.erase(failing);
      open.push_back(std::move(clock.knots));
    }
  }
  return clocks;
}

}  // namespace

void write_hindsight(const Judge& judge, std::vector<Interval<MeshTime>> outages, const KeyPair& key,
                     std::size_t threads, ReconcileCounts& counts) {
  const std::vector<DeviceId> devices = judge.devices();
  for (const SplitSpan& span : spans_around(std::move(outages))) {
    const archive::Places journals = judge.catalogue() != nullptr
                                         ? judge.catalogue()->during(Stream::journal, span.knots)
                                         : archive::Places();
    std::vector<Candidates> candidates(devices.size());
    run_jobs(threads, devices.size(), [&](std::size_t job) {
      candidates[job] = candidates_of(judge, devices[job], span.knots, journals);
    });
    const Seating seating = seating_of(candidates, span.whole_until);
    std::list<Tier> voters;
    for (std::size_t job = 0; job < devices.size(); ++job) {
      if (std::ranges::count(seating, devices[job]) > 0)
        voters.emplace_back(judge, devices[job], candidates[job], seating, key);
    }
    const std::vector<Clock> clocks = clocks_among(knots_among(devices, candidates, seating), voters, seating,
                                                   judge.archive().roster()->rules().ratings);
    run_jobs(threads, clocks.empty() ? 0 : devices.size(), [&](std::size_t job) {
      if (candidates[job].empty()) return;
      Tier tier(judge, devices[job], candidates[job], seating, key);
      for (const Clock& clock : clocks) tier.write(clock, span.served, counts);
    });
  }
}

}  // namespace meshtime::inquiry
