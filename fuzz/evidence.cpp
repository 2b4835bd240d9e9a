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

// With the earliest and the latest certificate that there can be, at both ends of the counter.
void use_fix(const Fix& fix) {
  for (const Nanos counter : {-kMaxCounter, fix.at, kMaxCounter}) {
    const Counter reading{counter};
    if (!fix.view.charter) (void)true_bounds(&fix, reading);
    for (const Nanos from : {Nanos{0}, kMaxTime}) {
      if (!fix.view.charter) continue;
      const Certificate certificate{.charter = *fix.view.charter,
                                    .from = {from},
                                    .until = {from + 30 * kSecond},
                                    .lines = {fix.view.rulers(), Line{fix.at, fix.at + 30 * kSecond}}};
      const Grounds grounds{.mine = {&certificate, &fix}, .group = {&certificate, &fix}};
      (void)terms_of(grounds, conclude(grounds, {.counter = reading, .time = MeshTime{from}}));
    }
  }
}

}  // namespace

void evidence(ByteView input) {
  allowing_refusal([&] {
    const PartPtr part = open_part(input, *sample_roster());
    ensure_same(std::visit([](const auto& each) { return encode_part(each); }, part->content), input);
    if (const auto* stated = std::get_if<StatedFix>(&part->content)) use_fix(stated->fix);
  });
  for (const Trail& trail : decode_trails(input)) {
    for (const TrailLink& link : trail.links) {
      if (link.crossing) (void)link.crossing->at(link.theirs, between_devices({}, false, false));
    }
  }
  const CalendarTime calendar{1'800'000'000 * kSecond};
  (void)encode_saved(decode_saved(input, calendar), calendar);
}

}  // namespace meshtime::fuzz
