#include "inquiry/notes/note.h"

#include "common/base/error.h"
#include "common/base/names.h"
#include "common/base/text.h"
#include "device/bounds/windows.h"
#include "device/evidence/trail.h"
#include "inquiry/custody/item_tree.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

constexpr std::string_view kFirstLabel = "meshtime note 1\n";
constexpr std::string_view kLabel = "meshtime note 2\n";
constexpr std::string_view kHindsightLabel = "meshtime note 3\n";
constexpr Nanos kLongestLeg = 3600 * kSecond;
constexpr std::uint8_t kUnwatched = 1;
constexpr std::uint8_t kHasExcess = 2;
constexpr std::uint8_t kLaterTrail = 1;  ///< No record starts with this.

Record open_origin(ByteView bytes, OpenNote& note, const Verifier& verifier) {
  Record record = decode_record(bytes);
  name_timescales(record.entry, *verifier.roster_of(record.entry));
  const Entry& entry = record.entry;
  if (Member{entry.log.device, entry.log.boot} != note.issuer)
    throw NotProven("a note's landmark is from another device or another start");
  const SignatureCheck checked = verifier.check_signature(entry);
  note.origins.push_back({{entry.log, entry.seq, record.index},
                          summary_of(entry).digest,
                          checked.disowned ? std::optional(checked.hash) : std::nullopt});
  return record;
}

Answer open_landmark(ByteView bytes, OpenNote& note, Verifier& verifier) {
  Reader in(bytes);
  const bool later_trail = in.byte() == kLaterTrail;
  const std::size_t trail = later_trail ? in.varint(kMaxNotes * kMaxTrailsInNote) : 0;
  const Record record = open_origin(later_trail ? in.rest() : bytes, note, verifier);
  const Entry& entry = record.entry;
  if (const auto trails = trails_in(entry); trail < trails.size() && entry.stamps.empty())
    return trails[trail].answer;
  if (entry.stamps.empty()) throw NotProven("a note's landmark holds neither a stamp nor a trail");
  verifier.check_stamp(entry, record.index);
  return record.stamp().answer;
}

void write_knots(Writer& out, const Passage& passage) {
  out.varint(passage.knots.size());
  for (std::size_t each = 0; each < passage.knots.size(); ++each) {
    write_name(out, passage.knots[each].group);
    out.varint(static_cast<std::uint64_t>(passage.knots[each].time.ns / kTrailGap));
    if (each > 0) out.varint(static_cast<std::uint64_t>(std::min(passage.slacks.at(each - 1), kMaxSlack)));
  }
}

Passage read_knots(Reader& in) {
  Passage passage{.knots = std::vector<Knot>(in.varint(kMaxKnots))};
  if (passage.knots.size() < 2) in.fail();
  for (Knot* last = nullptr; Knot & knot : passage.knots) {
    knot = {read_name(in), {in.natural(kMaxTime / kTrailGap) * kTrailGap}};
    if (last != nullptr) passage.slacks.push_back(in.natural(kMaxSlack));
    if (last != nullptr && !Interval<Nanos>{1, kLongestLeg}.contains(knot.time - last->time)) in.fail();
    last = &knot;
  }
  return passage;
}

/// Its landmarks are the first trail of its records at each knot.
void open_passage(Passage& passage, OpenNote& note, const Verifier& verifier) {
  std::vector<Trail> trails;
  RosterPtr roster;
  for (const Bytes& bytes : note.records) {
    const Entry entry = open_origin(bytes, note, verifier).entry;
    if (!entry.stamps.empty()) throw NotProven("a note's landmark at a knot is no trail");
    std::ranges::move(trails_in(entry), std::back_inserter(trails));
    if (!roster) roster = verifier.roster_of(entry);
  }
  std::optional<Interval<Nanos>> last;
  for (const Knot& knot : passage.knots) {
    std::optional<Interval<Nanos>>& reading = passage.readings.emplace_back();
    for (auto trail = trails.begin(); !reading && trail != trails.end(); ++trail) {
      reading = knot.reading_by(trail->answer, roster->rules().ratings);
      if (reading) note.landmarks.push_back(trail->answer);
    }
    if (reading && last && last->latest >= reading->earliest)
      throw NotProven("a note's landmarks are not in the order of its knots");
    if (reading) last = reading;
  }
  if (!last) throw NotProven("a note has no landmark at any of its knots");
  passage.device = note.issuer.device;
  passage.moves = roster->entry(passage.device).value_or(RosterEntry{.vehicle = true}).vehicle;
  passage.voters.assign(roster->voters().begin(), roster->voters().end());
  passage.faulty_voters = roster->faulty_voters();
}

/// Narrows one scale of `answer` by the same scale of the landmarks, which moves this freely against the
/// counter.
template <class T>
bool narrow_scale(std::optional<Interval<T>> Answer::*scale, Answer& answer,
                  const std::vector<Answer>& landmarks, const Freedom& freedom, Nanos tick, bool smooth) {
  std::optional<Sample> earlier;
  for (const Answer& landmark : landmarks) {
    const auto& known = landmark.*scale;
    if (!in_range(known)) continue;
    const Nanos x = landmark.counter.ns;
    const Sample sample{
        x, carry({known->earliest.ns, known->latest.ns}, {x, x + tick}, std::nullopt, x, freedom)};
    for (const auto& baseline : {std::optional<Sample>(), earlier}) {
      const Interval<T> bounds{{project(Side::lower, sample, baseline, answer.counter.ns, freedom)},
                               {project(Side::upper, sample, baseline, answer.counter.ns + tick, freedom)}};
      if (!narrow(answer.*scale, bounds)) return false;
    }
    if (smooth) earlier = sample;
  }
  return true;
}

/// Mesh time is steered, so only its greatest rate is known. True time against a counter also bends slowly.
bool narrow_by(const std::vector<Answer>& landmarks, const OpenNote& note, const Roster& roster,
               Answer& answer) {
  Ratings ratings = roster.rules().ratings;
  ratings.offset_ppb += note.watch.excess_ppb;
  const bool vehicle = roster.entry(note.issuer.device).value_or(RosterEntry{.vehicle = true}).vehicle;
  return narrow_scale(&Answer::interval, answer, landmarks, {widening_rate(ratings)}, ratings.tick_ns,
                      false) &&
         narrow_scale(&Answer::true_interval, answer, landmarks, against_true_time(ratings, vehicle),
                      ratings.tick_ns, true);
}

/// It takes in what each landmark gives by itself, so that one step of the counter between two is allowed
/// for.
Narrowing estimate_by(const OpenNote& note, const Roster& roster, Timing& timing) {
  if (rough_interval(timing.answer)) return Narrowing::not_covered;
  Narrowing done = Narrowing::not_covered;
  for (const Answer& landmark : note.landmarks) {
    Answer counted{.counter = timing.answer.counter};
    narrow_by({landmark}, note, roster, counted);
    if (counted.true_interval) counted.interval.reset();
    const auto bounds = rough_interval(counted);
    if (!bounds || bounds->earliest.ns < 0 || bounds->latest.ns > kMaxTime) continue;
    timing.estimate = bounds->hull(timing.estimate.value_or(*bounds));
    done = Narrowing::applied;
  }
  return done;
}

}  // namespace

Bytes encode_landmark(const Entry& entry, std::size_t index) {
  if (!entry.stamps.empty() || index == 0) return encode_record(entry, index);
  Writer out;
  out.byte(kLaterTrail);
  out.varint(index);
  out.raw(encode_record(entry, 0));
  return out.take();
}

Bytes sign_note(const Member& issuer, Interval<Counter> span, const std::vector<Bytes>& landmarks,
                const KeyPair& key, Watch watch, const Passage* passage) {
  Writer out;
  out.raw(bytes_of(passage != nullptr ? kHindsightLabel : kLabel));
  out.varint(issuer.device);
  out.word(issuer.boot);
  out.zigzag(span.earliest.ns);
  out.zigzag(span.latest.ns);
  out.byte((watch.unwatched ? kUnwatched : 0) | (watch.excess_ppb > 0 ? kHasExcess : 0));
  out.varint(static_cast<std::uint64_t>(std::min(watch.slack, kMaxSlack)));
  if (watch.excess_ppb > 0) out.varint(static_cast<std::uint64_t>(watch.excess_ppb));
  if (passage != nullptr) write_knots(out, *passage);
  out.varint(landmarks.size());
  for (const Bytes& landmark : landmarks) out.sized(landmark);
  out.raw(key.public_key);
  out.raw(ed25519().sign(key, out.view()));
  return out.take();
}

OpenNote open_note(ByteView note, Verifier& verifier) {
  Reader in(note);
  const ByteView label = in.raw(kLabel.size());
  const bool first_version = as_text(label) == kFirstLabel;
  const bool has_knots = as_text(label) == kHindsightLabel;
  if (as_text(label) != kLabel && !first_version && !has_knots)
    throw NotProven("this is not a note of a known version");
  OpenNote open{.bytes = {note.begin(), note.end()},
                .issuer = {static_cast<DeviceId>(in.varint(kMaxDevices)), in.word<BootId>()},
                .span = {{in.zigzag(kMaxCounter)}, {in.zigzag(kMaxCounter)}}};
  open.allows_for_steps = !first_version;
  const std::uint64_t flags = first_version ? 0 : in.varint(kUnwatched | kHasExcess);
  const Watch watch{(flags & kUnwatched) != 0, first_version ? 0 : in.natural(kMaxSlack),
                    (flags & kHasExcess) != 0 ? in.natural(kMaxExcessPpb) : 0};
  if (has_knots) open.passage = read_knots(in);
  if (has_knots && watch.unwatched) in.fail();
  open.records.resize(in.varint(has_knots ? kMaxKnots : kMaxLandmarks));
  for (Bytes& record : open.records) {
    const ByteView bytes = in.sized();
    record.assign(bytes.begin(), bytes.end());
  }
  open.signer = in.array<32>();
  const Signature signature = in.array<64>();
  if (!in.done() || !ed25519().verify(open.signer, note.first(note.size() - signature.size()), signature))
    throw NotProven("a note is damaged: its signature does not hold");
  try {
    if (open.passage) {
      open_passage(*open.passage, open, verifier);
    } else {
      for (const Bytes& landmark : open.records)
        open.landmarks.push_back(open_landmark(landmark, open, verifier));
    }
  } catch (const BadInput& error) {
    throw NotProven(std::string("a note's landmark: ") + error.what());
  }
  std::sort(open.landmarks.begin(), open.landmarks.end(),
            [](const Answer& a, const Answer& b) { return a.counter < b.counter; });
  allow_for(open, watch);
  open.amended = false;
  return open;
}

void allow_for(OpenNote& note, Watch watch) {
  watch = {watch.unwatched || note.watch.unwatched, std::clamp(watch.slack, note.watch.slack, kMaxSlack),
           std::max(watch.excess_ppb, note.watch.excess_ppb)};
  const Nanos slack = watch.slack - note.watch.slack;
  note.amended = std::exchange(note.watch, watch) != watch || note.amended;
  if (note.passage)
    std::tie(note.passage->slack, note.passage->excess_ppb) = std::pair(watch.slack, watch.excess_ppb);
  const auto widen = [&](auto& bounds) {
    if (bounds && in_range(bounds)) bounds = {bounds->earliest - slack, bounds->latest + slack};
  };
  for (Answer& landmark : note.landmarks) {
    widen(landmark.interval);
    widen(landmark.group_interval);
    widen(landmark.true_interval);
  }
}

std::vector<Bytes> sign_again(const OpenNote& note, const KeyPair& key) {
  if (note.passage) return {sign_note(note.issuer, note.span, note.records, key, note.watch, &*note.passage)};
  std::vector<Bytes> notes;
  const auto add = [&](Interval<Counter> span, bool unwatched) {
    Watch watch = note.watch;
    watch.unwatched = unwatched;
    if (span.earliest <= span.latest) notes.push_back(sign_note(note.issuer, span, note.records, key, watch));
  };
  const Counter from = note.watched_from.value_or(note.span.earliest);
  add({note.span.earliest, std::min(from - 1, note.span.latest)}, true);
  add({from, note.span.latest}, note.watch.unwatched);
  return notes;
}

bool covers(const OpenNote& note, const Timing& timing) {
  const Answer& answer = timing.answer;
  return note.issuer == Member{timing.device, answer.boot} && note.span.contains(answer.counter) &&
         answer.reason != Reason::earlier_capture;
}

Narrowing apply_note(const OpenNote& note, const Roster& roster, Timing& timing) {
  Answer answer = timing.answer;
  if (note.passage || !covers(note, timing)) return Narrowing::not_covered;
  if (answer.reason == Reason::own_clock_fault) return Narrowing::conflict;
  if (note.watch.unwatched || answer.counter < note.watched_from) return estimate_by(note, roster, timing);
  if (!narrow_by(note.landmarks, note, roster, answer)) return Narrowing::conflict;
  // A bound that was good at the time stays as its own evidence gave it.
  if (answer.status != Status::synchronized) timing.answer.interval = answer.interval;
  if (!answer.anchored) timing.answer.true_interval = answer.true_interval;
  if (rough_interval(timing.answer)) timing.estimate.reset();
  timing.excess_ppb = std::max(timing.excess_ppb, note.watch.excess_ppb);
  timing.landmarks.insert(timing.landmarks.end(), note.landmarks.begin(), note.landmarks.end());
  return Narrowing::applied;
}

}  // namespace meshtime::inquiry
