#include "device/groups/lease/lease_of_three.h"

#include "common/base/extremes.h"
#include "device/bounds/footing.h"

namespace meshtime {
namespace {

// A member that has heard a quorum lately may not yet have said what it granted, as members take turns. It
// says that it hears none before the last lease ends, so its silence is consent until its piece does.
MeshTime vouches_until(const Line& line) {
  return std::max(line.leased_until().value_or(MeshTime{}), line.quorate ? line.until() : MeshTime{});
}

}  // namespace

std::shared_ptr<const Datum> with_lease_of_three(std::shared_ptr<const Datum> datum, const MineRules& rules) {
  if (members_trimmed(datum->size(), rules.tolerated_faults) == 0) return datum;
  Highest<MeshTime, 3> vouched({});
  Highest<MeshTime> claimed({});
  for (const auto& line : datum->lines) {
    if (!line) continue;
    vouched.add(vouches_until(*line));
    claimed.add(line->leased_until().value_or(MeshTime{}));
  }
  const MeshTime end = vouched.without(2);
  if (claimed.without(1) <= end) return datum;
  auto shortened = std::make_shared<Datum>(*datum);
  for (auto& line : shortened->lines) {
    if (!line) continue;
    // A record can hold no lease that ended long before the line.
    if (end < line->knee - kSegment) {
      line->exact_until.reset();
      line->grant.reset();
    }
    if (line->exact_until > end) line->exact_until = end;
    if (line->grant) line->grant->until = std::min(line->grant->until, end);
  }
  return shortened;
}

}  // namespace meshtime
