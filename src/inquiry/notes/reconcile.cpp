#include "inquiry/notes/reconcile.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/notes/knots.h"
#include "inquiry/notes/landmarks.h"
#include "inquiry/notes/note_book.h"
#include "inquiry/notes/unseen_steps.h"

namespace meshtime::inquiry {
namespace {

/// Splits shorter than this are not bridged, nor are more than the longest few.
constexpr Nanos kShortestSplit = 200 * kSecond;
constexpr std::size_t kMaxSplits = 16;
/// The devices on one side of a split date its ends this differently.
constexpr Nanos kSameInstant = 120 * kSecond;

/// Spans in which some device was not synchronized.
using Splits = std::vector<Interval<MeshTime>>;

/// The stamps between two neighbouring landmarks that they might narrow, in one unbroken stretch of the
/// counter.
struct Run {
  Interval<Counter> span;
  Interval<Counter> stretch;
  bool doubted = false;
  std::optional<OpenNote> note;
};

/// One kind of note.
struct Scale {
  std::string_view name;
  std::vector<Landmark> landmarks;
  std::function<bool(const Answer&)> wants;  ///< Whether a stamp may gain from it.
  /// Whether it may gain from an earlier landmark alone. Its issuer knew of that one, and any more that it
  /// allowed for is doubt of its own counter.
  std::function<bool(const Answer&)> wants_earlier;
  /// By how many landmarks come before them, and by the start of their stretch.
  std::map<std::pair<std::size_t, Counter>, Run> runs;
  std::set<std::size_t> broken;  ///< Between these landmarks, a break keeps some stamp from the later one.

  [[nodiscard]] std::size_t run_of(Counter counter) const {
    const auto next = std::partition_point(landmarks.begin(), landmarks.end(),
                                           [&](const Landmark& each) { return each.counter <= counter; });
    return static_cast<std::size_t>(next - landmarks.begin());
  }
};

/// Reconciles the stamps of one start of one device.
class Reconciler {
 public:
  Reconciler(const Judge& judge, const Dossier& dossier, const KeyPair& key, Rows& volume,
             const Member& issuer, ReconcileCounts& counts)
      : archive_(judge.archive()),
        judge_(judge),
        dossier_(dossier),
        key_(key),
        verifier_(archive_.roster()),
        volume_(volume),
        issuer_(issuer),
        counter_(dossier.counters().of(issuer.boot)),
        unseen_steps_(judge, issuer),
        counts_(counts) {}

  /// Narrows the stamps that lacked mesh time or an anchor, and adds the long spans without the former to
  /// `splits`. `outages` gets every such span, even one that has not ended.
  void narrow(Splits& splits, Splits& outages, bool wants_truth) {
    Landmarks landmarks =
        focus_on(catalogue_ != nullptr ? catalogue_->loose_blocks(log_, wants_truth) : Blocks(), wants_truth);
    if (catalogue_ != nullptr) counts_.records += catalogue_->extent(log_).second;
    scales_ = {{"mesh", std::move(landmarks.mesh),
                [](const Answer& each) { return each.status != Status::synchronized; },
                [](const Answer& each) { return !each.interval; }},
               {"true", std::move(landmarks.truth), [](const Answer& each) { return !each.anchored; },
                [](const Answer& each) { return !each.true_interval; }}};
    write_notes();
    write_estimates();
    each_stamp(volume_, issuer_, places_, [&](const Entry& entry, std::size_t index) {
      count(timing_of(entry, index));
      const auto outage = outage_around(entry.stamps[index].answer);
      if (outage && (outages.empty() || outages.back() != outage)) outages.push_back(*outage);
    });
    const std::vector<Landmark>& mesh = scales_[0].landmarks;
    for (const auto& [key, run] : scales_[0].runs) {
      const std::size_t place = key.first;
      if (run.doubted || !run.note || run.note->landmarks.size() < kMaxLandmarks) continue;
      if (mesh[place].counter - mesh[place - 1].counter >= kShortestSplit)
        splits.push_back({mesh[place - 1].time, mesh[place].time});
    }
  }

  /// Ties the stamps of the side that stayed synchronized to the ends of each split too. Two counters keep
  /// far closer to each other than mesh time must keep to one, so this orders more stamps across the split.
  void bridge(const Splits& splits) {
    const auto wants = [&](const Answer& answer) {
      const auto holds = [&](const Interval<MeshTime>& split) {
        return answer.time && split.contains(*answer.time);
      };
      return answer.status == Status::synchronized && std::any_of(splits.begin(), splits.end(), holds);
    };
    Blocks blocks;
    for (const Interval<MeshTime>& split : catalogue_ != nullptr ? splits : Splits())
      std::ranges::copy(catalogue_->blocks(log_, false, split), std::back_inserter(blocks));
    for (Catalogue::Block& block : blocks) block.readings = widened_to(splits, block);
    scales_ = {{"split", landmarks_around(focus_on(blocks, false).mesh, splits), wants, wants}};
    write_notes();
  }

 private:
  using Blocks = std::vector<Catalogue::Block>;

  /// Its readings, and all those in the splits that it reaches into.
  static Interval<Counter> widened_to(const Splits& splits, const Catalogue::Block& block) {
    Nanos margin = 0;
    for (const Interval<MeshTime>& split : splits) {
      if (split.overlaps(block.reach)) margin = std::clamp(split.width(), margin, kMaxCounter);
    }
    return {std::max(block.readings.earliest, Counter{-kMaxCounter}) - margin,
            std::min(block.readings.latest, Counter{kMaxCounter}) + margin};
  }

  /// With a catalogue, only the stamps of these blocks are looked at from here on.
  Landmarks focus_on(const Blocks& blocks, bool wants_truth) {
    places_ = catalogue_ != nullptr ? RangeSet() : RangeSet(0, kMaxSeq + 1);
    std::vector<Interval<Counter>> spans;
    for (const Catalogue::Block& block : blocks) {
      if (spans.empty() || (&block - 1)->places.end != block.places.first) spans.push_back(block.readings);
      spans.back() = spans.back().hull(block.readings);
      places_.add(block.places);
    }
    return find_landmarks(volume_, issuer_, catalogue_, spans, wants_truth);
  }

  void write_notes() {
    each_stamp(volume_, issuer_, places_,
               [&](const Entry& entry, std::size_t index) { join_run(entry.stamps[index].answer); });
    for (Scale& scale : scales_) {
      for (auto& [key, run] : scale.runs) draft(scale, key.first, run);
    }
    each_stamp(volume_, issuer_, places_,
               [&](const Entry& entry, std::size_t index) { try_notes(timing_of(entry, index)); });
    for (const Scale& scale : scales_) {
      for (const auto& [key, run] : scale.runs) publish(scale.name, run);
      counts_.withheld += scale.broken.size();
    }
  }

  /// It has no time, and was made while nobody watched the counter.
  [[nodiscard]] bool is_unwatched(const Answer& answer) const {
    return !rough_interval(answer) && answer.reason != Reason::own_clock_fault &&
           answer.reason != Reason::earlier_capture && !counter_.around(answer.counter) &&
           !counter_.is_rewound(answer.counter);
  }

  /// The record of the landmark at one end of a stretch: one of true time if there is any. Empty for none.
  [[nodiscard]] Bytes landmark_at(Interval<Counter> stretch, Side end) const {
    for (const Scale* scale : {&scales_.back(), &scales_.front()}) {
      const std::size_t first = scale->run_of(stretch.earliest - 1);
      const std::size_t last = scale->run_of(stretch.latest);
      if (first == last) continue;
      const StampId& id = scale->landmarks[end == Side::lower ? first : last - 1].place;
      if (const auto entry = volume_.entry(id.log, id.seq)) return encode_landmark(*entry, id.index);
    }
    return {};
  }

  /// Ties the unwatched stamps between two unbroken stretches to the nearest landmark in each.
  void write_estimates() {
    const std::vector<Interval<Counter>>& stretches = counter_.unbroken;
    std::map<std::size_t, std::pair<Interval<Counter>, std::uint64_t>> runs;  // By the next stretch.
    each_stamp(volume_, issuer_, places_, [&](const Entry& entry, std::size_t index) {
      const Answer& answer = entry.stamps[index].answer;
      if (!is_unwatched(answer)) return;
      const auto next = std::ranges::lower_bound(stretches, answer.counter, {}, &Interval<Counter>::latest);
      const Interval<Counter> instant{answer.counter, answer.counter};
      auto& [span, stamps] =
          runs.try_emplace(static_cast<std::size_t>(next - stretches.begin()), instant, 0).first->second;
      span = span.hull(instant);
      ++stamps;
    });
    for (const auto& [next, unwatched] : runs) {
      std::vector<Bytes> records;
      for (std::size_t each = std::max<std::size_t>(next, 1) - 1; each <= next && each < stretches.size();
           ++each) {
        if (Bytes record = landmark_at(stretches[each], each < next ? Side::upper : Side::lower);
            !record.empty())
          records.push_back(std::move(record));
      }
      if (records.empty()) continue;
      Run run{unwatched.first};
      sign(run, records, {.unwatched = true});
      publish("unwatched", run);
      if (!run.doubted) counts_.estimated += unwatched.second;
    }
  }

  void join_run(const Answer& answer) {
    if (is_unwatched(answer)) return;
    for (Scale& scale : scales_) {
      if (!scale.wants(answer) || scale.landmarks.empty()) continue;
      const std::size_t place = scale.run_of(answer.counter);
      const auto stretch = counter_.around(answer.counter);
      const auto reaches = [&](std::size_t landmark) {
        return stretch && landmark < scale.landmarks.size() &&
               stretch->contains(scale.landmarks[landmark].counter);
      };
      if (!reaches(place) && place < scale.landmarks.size()) scale.broken.insert(place);
      if (!stretch || !(reaches(place) || (place > 0 && reaches(place - 1) && scale.wants_earlier(answer))))
        continue;
      const Interval<Counter> instant{answer.counter, answer.counter};
      Run& run = scale.runs.try_emplace({place, stretch->earliest}, Run{instant, *stretch}).first->second;
      run.span = run.span.hull(instant);
    }
  }

  void draft(const Scale& scale, std::size_t place, Run& run) {
    std::vector<Bytes> records;
    Interval<Counter> reach = run.span;
    for (std::size_t each = std::max<std::size_t>(place, 1) - 1;
         each <= place && each < scale.landmarks.size(); ++each) {
      if (!run.stretch.contains(scale.landmarks[each].counter)) continue;
      reach = reach.hull({scale.landmarks[each].counter, scale.landmarks[each].counter});
      const StampId& id = scale.landmarks[each].place;
      if (const auto entry = volume_.entry(id.log, id.seq))
        records.push_back(encode_landmark(*entry, id.index));
    }
    sign(run, records, unseen_steps_.within(reach));
  }

  void sign(Run& run, const std::vector<Bytes>& landmarks, Watch watch) {
    try {
      run.note = open_note(sign_note(issuer_, run.span, landmarks, key_, watch), verifier_);
      run.doubted = is_doubted(*run.note, judge_, dossier_);
    } catch (const NotProven&) {
      run.doubted = true;
    }
  }

  /// A note that contradicts any of its stamps is doubted for them all.
  Answer try_notes(Timing timing) {
    const Counter stretch = counter_.around(timing.answer.counter).value_or(Interval<Counter>{}).earliest;
    for (Scale& scale : scales_) {
      const auto found = scale.runs.find({scale.run_of(timing.answer.counter), stretch});
      if (found == scale.runs.end()) continue;
      Run& run = found->second;
      if (run.note && !run.doubted)
        run.doubted = apply_note(*run.note, *archive_.roster(), timing) == Narrowing::conflict;
    }
    return timing.answer;
  }

  /// If the stamp's device had lost the mine's time, though not its neighbours.
  [[nodiscard]] std::optional<Interval<MeshTime>> outage_around(const Answer& answer) const {
    const std::vector<Landmark>& mesh = scales_[0].landmarks;
    const std::size_t next = scales_[0].run_of(answer.counter);
    if (answer.status == Status::synchronized || next == 0 ||
        !counter_.is_unbroken({mesh[next - 1].counter, answer.counter}))
      return std::nullopt;
    return Interval<MeshTime>{mesh[next - 1].time, next < mesh.size() ? mesh[next].time : MeshTime::never()};
  }

  void count(const Timing& timing) {
    const Answer& before = timing.answer;
    const Answer after = try_notes(timing);
    if (catalogue_ == nullptr) ++counts_.records;
    if (after.interval != before.interval) ++(before.interval ? counts_.narrower : counts_.dated);
    if (after.true_interval != before.true_interval) ++counts_.narrower_true;
  }

  void publish(std::string_view kind, const Run& run) {
    ++(run.doubted ? counts_.withheld : counts_.notes);
    if (run.doubted || !run.note) return;
    const std::string name = fmt::format("{}-{}-{}", to_hex(issuer_.boot), kind, run.span.earliest.ns);
    archive_.put_note(issuer_.device, name, run.note->bytes);
  }

  const Archive& archive_;
  const Judge& judge_;
  const Dossier& dossier_;
  const KeyPair& key_;
  Verifier verifier_;
  Rows& volume_;
  Member issuer_;
  const Stretches& counter_;
  UnseenSteps unseen_steps_;
  ReconcileCounts& counts_;
  std::vector<Scale> scales_;
  const Catalogue* catalogue_ = judge_.catalogue();
  LogId log_{issuer_.device, issuer_.boot};
  RangeSet places_;
};

Splits longest_distinct(const std::vector<Splits>& by_device) {
  Splits all;
  for (const Splits& each : by_device) all.insert(all.end(), each.begin(), each.end());
  std::erase_if(all, [](const Interval<MeshTime>& split) { return !in_range(std::optional(split)); });
  std::stable_sort(all.begin(), all.end(),
                   [](const auto& a, const auto& b) { return a.width() > b.width(); });
  Splits kept;
  for (const Interval<MeshTime>& split : all) {
    const auto same = [&](const Interval<MeshTime>& other) {
      return std::abs(other.earliest - split.earliest) < kSameInstant &&
             std::abs(other.latest - split.latest) < kSameInstant;
    };
    if (kept.size() < kMaxSplits && std::none_of(kept.begin(), kept.end(), same)) kept.push_back(split);
  }
  return kept;
}

}  // namespace

void reconcile(const Archive& archive, const KeyPair& key, std::size_t threads, ReconcileCounts& counts) {
  const auto alone = archive.lock_notes();
  const Judge judge(archive, threads);
  const std::vector<DeviceId> devices = judge.devices();
  const auto each_start = [&](DeviceId device, const std::function<void(Reconciler)>& step) {
    Volume volume = archive.volume(device);
    const Dossier dossier = judge.dossier(device);
    for (const LogSpan& span : volume.logs(device)) {
      if (span.log.stream == Stream::stamps)
        step({judge, dossier, key, volume, {device, span.log.boot}, counts});
    }
  };
  bool has_had_anchors = false;
  for (std::uint32_t version = archive.roster()->version(); version > 0 && !has_had_anchors; --version)
    has_had_anchors = archive.roster()->at_version(version)->has_anchors();
  std::vector<Splits> seen(devices.size());
  std::vector<Splits> outages(devices.size());
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    // Logs collected since the last run may have put one of its notes in doubt.
    archive.drop_notes(devices[job]);
    each_start(devices[job],
               [&](Reconciler start) { start.narrow(seen[job], outages[job], has_had_anchors); });
    ++counts.devices;
  });
  const Splits splits = longest_distinct(seen);
  run_jobs(threads, splits.empty() ? 0 : devices.size(), [&](std::size_t job) {
    each_start(devices[job], [&](Reconciler start) { start.bridge(splits); });
  });
  Splits all;
  for (const Splits& each : outages) all.insert(all.end(), each.begin(), each.end());
  write_hindsight(judge, std::move(all), key, threads, counts);
}

}  // namespace meshtime::inquiry
