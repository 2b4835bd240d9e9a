#include "device/evidence/v1/witness_claims.h"

#include "device/evidence/part.h"
#include "device/evidence/v1/grounds.h"

namespace meshtime::v1 {
namespace {

/// The fix's bounds at the reading, with the witness's word in place of each that it speaks of.
RulerBounds rulers_by(const Witness& witness, const Fix& fix, Counter reading) {
  RulerBounds rulers = fix.at_reading(reading);
  const Claim& claim = witness.statement.claim;
  const Interval<Nanos> when = witness.crossing.at(claim.at, fix.view.link_freedom());
  if (when.earliest < -kMaxCounter || when.latest > kMaxCounter || when.width() < 0) return rulers;
  for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
    const auto said = claimed(fix.view, claim, r);
    if (!said) continue;
    const auto at = [&](Nanos x) { return carry(said->bounds, when, std::nullopt, x, fix.view.freedom()); };
    rulers[r] = {at(reading.ns).earliest, at(reading.ns + fix.view.rules.ratings.tick_ns).latest};
  }
  return rulers;
}

}  // namespace

std::vector<WitnessClaim> witness_claims(std::span<const PartPtr> parts, const Reading& reading) {
  if (!is_version_1(parts)) return {};
  const Grounds grounds = grounds_of(parts, reading);
  std::vector<WitnessClaim> claims;
  for (const auto& [footing, scale] :
       {std::pair(grounds.mine, &Answer::interval), std::pair(grounds.group, &Answer::group_interval)}) {
    if (!footing) continue;
    for (const Witness& witness : footing.fix->witnesses) {
      claims.push_back({witness.statement.claim.device});
      claims.back().answer.*scale = mesh_bounds(
          *footing.certificate, rulers_by(witness, *footing.fix, reading.counter), footing.fix->view.rules);
    }
  }
  if (grounds.truth == nullptr) return claims;
  for (const Witness& witness : grounds.truth->witnesses) {
    if (const auto bounds = rulers_by(witness, *grounds.truth, reading.counter)[0]) {
      claims.push_back(
          {witness.statement.claim.device, {.true_interval = {{{bounds->earliest}, {bounds->latest}}}}});
    }
  }
  return claims;
}

}  // namespace meshtime::v1
