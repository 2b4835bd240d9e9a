// The target that reads what a timekeeper stores, and computes with it.
#include "device/evidence/grounds.h"
#include "device/evidence/part.h"
#include "device/evidence/trail.h"
#include "device/timekeeper/saved.h"
#include "fuzz/checks.h"
#include "fuzz/small_mine.h"
#include "fuzz/targets.h"

namespace meshtime::fuzz {
namespace {

// Each part is tried with ordinary ones of the other kinds, at both ends of the counter.
void use_part(const PartPtr& part) {
  const Roster& roster = *sample_roster();
  const Ratings& ratings = roster.rules().ratings;
  Datum datum{.charter = {.members = {{0, 1}, {1, 1}, {2, 1}, {3, 1}}}};
  datum.lines.fill(Line{.after = kSegment, .exact_until = MeshTime{kSegment}});
  Bearing bearing{.rules = roster.rules(), .freedom = between_devices(ratings, false, false)};
  bearing.bounds.fill(Interval<Nanos>{0, kMicrosecond});
  Grounds grounds;
  if (const auto* held = std::get_if<DatumPart>(&part->content)) datum = *held->datum;
  if (const auto* mark = std::get_if<Mark>(&part->content)) grounds.mark = *mark;
  if (const auto* held = std::get_if<BearingPart>(&part->content)) {
    bearing.at = held->bearing.at;
    bearing.bounds = held->bearing.bounds;
    bearing.baselines = held->bearing.baselines;
  }
  grounds.truth = std::make_shared<const Bearing>(bearing);
  grounds.group = {std::make_shared<const Datum>(datum), grounds.truth};
  for (const Nanos counter : {-kMaxCounter, bearing.at, kMaxCounter}) {
    for (const Nanos time : {Nanos{0}, kMaxTime})
      (void)terms_of(grounds, conclude(grounds, {.counter = {counter}, .time = MeshTime{time}}, ratings),
                     ratings);
  }
  if (const auto* stated = std::get_if<v1::StatedFix>(&part->content))
    (void)stated->fix.at_reading({kMaxCounter});
}

}  // namespace

void evidence(ByteView input) {
  allowing_refusal([&] {
    const PartPtr part = open_part(input, *sample_roster());
    if (const auto* held = std::get_if<DatumPart>(&part->content))
      ensure_same(encode_part(held->role, *held->datum), input);
    if (const auto* held = std::get_if<BearingPart>(&part->content))
      ensure_same(encode_part(held->role, held->bearing), input);
    if (const auto* mark = std::get_if<Mark>(&part->content)) ensure_same(encode_part(*mark), input);
    use_part(part);
  });
  for (const Trail& trail : decode_trails(input)) {
    for (const TrailLink& link : trail.links) {
      if (link.crossing) (void)link.crossing->at(link.theirs, between_devices({}, false, false));
    }
  }
  if (const auto dense = decode_dense_note(input)) {
    const Bytes plain = encode(*dense);
    ensure_same(encode(decode_dense_note(plain).value_or(DenseNote{})), plain);
  }
  const CalendarTime calendar{1'800'000'000 * kSecond};
  (void)encode_saved(decode_saved(input, calendar, {}), calendar);
}

}  // namespace meshtime::fuzz
