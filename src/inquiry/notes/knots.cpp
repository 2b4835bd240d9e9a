#include "inquiry/notes/knots.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/evidence/trail.h"
#include "host/os/workers.h"
#include "inquiry/notes/landmarks.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/notes/unseen_steps.h"

namespace meshtime::inquiry {
namespace {

/// A lease outlasts the fall by a minute, and three ties before that give two counters' rates.
constexpr Nanos kBefore = 7 * kTrailGap;
constexpr Nanos kAfter = 4 * kTrailGap;
constexpr Nanos kLongest = (kMaxKnots - 1) * kTrailGap;
/// The devices on one side of a split date its start this differently.
constexpr Nanos kSameStart = 60 * kSecond;
constexpr std::size_t kMostSpans = 16;

/// The spans of the splits that parted most devices, as far as they do not overlap.
std::vector<Interval<MeshTime>> spans_of(std::vector<Interval<MeshTime>> outages) {
  std::erase_if(outages,
                [](const auto& each) { return each.earliest.ns < kBefore || each.earliest.ns > kMaxTime; });
  std::ranges::sort(outages, {}, &Interval<MeshTime>::earliest);
  std::vector<std::pair<Interval<MeshTime>, std::size_t>> splits;
  for (const Interval<MeshTime>& outage : outages) {
    if (splits.empty() || outage.earliest - splits.back().first.earliest > kSameStart)
      splits.emplace_back(outage, 0);
    splits.back() = {splits.back().first.hull(outage), splits.back().second + 1};
  }
  std::ranges::stable_sort(splits, std::greater(), [](const auto& each) { return each.second; });
  std::vector<Interval<MeshTime>> spans;
  for (const auto& [split, devices] : splits) {
    const MeshTime first = split.earliest - kBefore;
    const Interval<MeshTime> span{first, std::min(split.latest, first + kLongest - kAfter) + kAfter};
    const auto overlaps = [&](const Interval<MeshTime>& other) { return other.overlaps(span); };
    if (spans.size() < kMostSpans && std::ranges::none_of(spans, overlaps)) spans.push_back(span);
  }
  return spans;
}

/// A trail that could stand at a knot.
struct Candidate {
  Knot knot;
  Answer answer;
  Seq seq = 0;
  std::size_t voters = 0;  ///< How many there were, if its device was one.
};
using Candidates = std::vector<Candidate>;

Candidates candidates_of(const Judge& judge, DeviceId device, Interval<MeshTime> span,
                         const archive::Places& journals) {
  const Archive& archive = judge.archive();
  const Verifier verifier(archive.roster());
  Candidates found;
  const auto take = [&](const Entry& entry) {
    std::optional<std::size_t> voters;
    for (const Trail& trail : trails_in(entry)) {
      const Knot knot{trail.answer.group, {trail.round * kTrailGap}};
      if (!span.contains(knot.time) || !knot.reading_by(trail.answer, archive.roster()->rules().ratings))
        continue;
      if (!voters) {
        if (!judge.covers().stands(entry) || !is_signed(verifier, entry)) return;
        const RosterPtr then = verifier.roster_of(entry);
        voters = std::ranges::count(then->voters(), device) > 0 ? then->voters().size() : 0;
      }
      found.push_back({knot, trail.answer, entry.seq, *voters});
    }
  };
  Volume volume = archive.volume(device);
  archive::Places places =
      judge.catalogue() == nullptr ? all_places(volume, device, Stream::journal) : archive::Places();
  add_places(places, journals, device);
  for (const auto& [log, its] : places) volume.walk(log, its, {.on_entry = take});
  return found;
}

/// Each round in which most voters were in one group, and knew its time about as well as usual. A group that
/// is still spreading has no knot yet, as a device that misses one is wide on both sides of it.
std::vector<Knot> knots_among(const std::vector<Candidates>& by_device) {
  const auto width = [](const Candidate& each) {
    return each.answer.group_interval.value_or(Interval<MeshTime>{}).width();
  };
  std::vector<Nanos> widths;
  for (const Candidates& own : by_device) std::ranges::transform(own, std::back_inserter(widths), width);
  std::ranges::sort(widths);
  struct Count {
    std::size_t devices = 0;
    std::size_t voters = 0;
    std::size_t seats = 0;
  };
  std::map<std::pair<MeshTime, GroupId>, Count> counts;
  for (const Candidates& own : by_device) {
    for (const Candidate& each : own) {
      if (width(each) > 3 * widths[widths.size() / 2]) continue;
      Count& count = counts[{each.knot.time, each.knot.group}];
      count = {count.devices + 1, count.voters + (each.voters > 0 ? 1 : 0),
               std::max(count.seats, each.voters)};
    }
  }
  std::vector<Knot> knots;
  for (const auto& [where, count] : counts) {
    const auto& [time, group] = where;
    const auto next = counts.find({time + kTrailGap, group});
    const bool is_spreading = !counts.contains({time - kTrailGap, group}) && next != counts.end() &&
                              100 * count.devices < 97 * next->second.devices;
    if (2 * count.voters > count.seats && !is_spreading && (knots.empty() || knots.back().time < time))
      knots.push_back({group, time});
  }
  return knots;
}

/// Writes the notes of one device.
class Tier {
 public:
  Tier(const Judge& judge, DeviceId device, const std::vector<Knot>& knots, const KeyPair& key)
      : judge_(judge),
        device_(device),
        knots_(knots),
        key_(key),
        volume_(judge.archive().volume(device)),
        dossier_(judge.dossier(device)) {}

  /// One for each unbroken stretch that passes a knot.
  void write(const Candidates& candidates, ReconcileCounts& counts) {
    std::map<std::pair<BootId, Counter>, Candidates> stretches;
    for (const Candidate& each : candidates) {
      const auto stretch = dossier_.counters().of(each.answer.boot).around(each.answer.counter);
      if (stretch && std::ranges::count(knots_, each.knot) > 0)
        stretches[{each.answer.boot, stretch->earliest}].push_back(each);
    }
    for (const auto& [start, passed] : stretches) {
      const Member issuer{device_, start.first};
      const auto span = stamps_near(issuer, passed[0]);
      if (!span) continue;
      const auto note = signed_note(issuer, *span, passed);
      ++(note ? counts.hindsight : counts.withheld);
      if (!note) continue;
      ++counts.notes;
      judge_.archive().put_note(
          device_, fmt::format("{}-hindsight-{}", to_hex(issuer.boot), span->earliest.ns), *note);
    }
  }

 private:
  /// The readings of its stamps between the first knot and the last. Others need a voter's note, stamps or
  /// no.
  std::optional<Interval<Counter>> stamps_near(const Member& issuer, const Candidate& passed) {
    const Counter at = passed.answer.counter;
    const Interval<Counter> stretch =
        dossier_.counters().of(issuer.boot).around(at).value_or(Interval<Counter>{at, at});
    const Interval<Counter> readings{std::max(stretch.earliest, at + (knots_[0].time - passed.knot.time)),
                                     std::min(stretch.latest, at + (knots_.back().time - passed.knot.time))};
    auto span = passed.voters > 0 ? std::optional(Interval<Counter>{at, at}) : std::nullopt;
    const Catalogue* catalogue = judge_.catalogue();
    each_stamp(volume_, issuer,
               catalogue != nullptr ? catalogue->at_readings({device_, issuer.boot}, readings)
                                    : RangeSet(0, kMaxSeq + 1),
               [&](const Entry& entry, std::size_t index) {
                 const Interval<Counter> stamp{entry.stamps[index].answer.counter,
                                               entry.stamps[index].answer.counter};
                 if (readings.holds(stamp)) span = stamp.hull(span.value_or(stamp));
               });
    return span;
  }

  std::optional<Bytes> signed_note(const Member& issuer, Interval<Counter> span, const Candidates& passed) {
    std::vector<Bytes> records;
    std::set<Seq> taken;
    for (const Candidate& each : passed) {
      if (!taken.insert(each.seq).second) continue;
      if (const auto entry = volume_.entry({device_, issuer.boot, Stream::journal}, each.seq))
        records.push_back(encode_landmark(*entry, 0));
    }
    try {
      Verifier verifier(judge_.archive().roster());
      const Passage steady{knots_, std::vector<Nanos>(knots_.size() - 1)};
      OpenNote note = open_note(sign_note(issuer, span, records, key_, {}, &steady), verifier);
      UnseenSteps steps(judge_, issuer);
      allow_for_steps(note, steps);
      if (is_doubted(note, judge_, dossier_)) return std::nullopt;
      Bytes bytes = sign_again(note, key_).at(0);
      return bytes.size() <= kMaxSignedNoteBytes ? std::optional(std::move(bytes)) : std::nullopt;
    } catch (const NotProven&) {
      return std::nullopt;
    }
  }

  const Judge& judge_;
  DeviceId device_;
  const std::vector<Knot>& knots_;
  const KeyPair& key_;
  Volume volume_;
  Dossier dossier_;
};

}  // namespace

void write_hindsight(const Judge& judge, std::vector<Interval<MeshTime>> outages, const KeyPair& key,
                     std::size_t threads, ReconcileCounts& counts) {
  const std::vector<DeviceId> devices = judge.devices();
  for (const Interval<MeshTime>& span : spans_of(std::move(outages))) {
    const archive::Places journals =
        judge.catalogue() != nullptr ? judge.catalogue()->during(Stream::journal, span) : archive::Places();
    std::vector<Candidates> candidates(devices.size());
    run_jobs(threads, devices.size(),
             [&](std::size_t job) { candidates[job] = candidates_of(judge, devices[job], span, journals); });
    const std::vector<Knot> knots = knots_among(candidates);
    run_jobs(threads, knots.size() < 2 ? 0 : devices.size(), [&](std::size_t job) {
      if (!candidates[job].empty()) Tier(judge, devices[job], knots, key).write(candidates[job], counts);
    });
  }
}

}  // namespace meshtime::inquiry
