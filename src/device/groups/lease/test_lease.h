// Judges a voter's grants against the real times of the groups that they went to.
#pragma once

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"
#include "device/groups/lease/voter.h"

namespace meshtime {

/// A grant, and the true time at which it was made.
struct TestLease {
  const TestGroup* group = nullptr;
  Exact from = 0;
  Grant grant;

  [[nodiscard]] Exact ends() const {
    Exact when = from;
    for (int pass = 0; pass < 6; ++pass) when += grant.until.ns - group->time(when);
    return when;
  }
  [[nodiscard]] bool exact(Exact when) const { return group->time(when) >= grant.exact_from.ns; }
  /// The least margin that any device may put on it.
  [[nodiscard]] Exact margin(Exact when) const {
    const Exact closing = (grant.exact_from.ns - group->time(when)) * (2 * kTimelinePpb + kPpm) * 1e-9L;
    return std::clamp<Exact>(closing, 0, grant.margin);
  }
};

/// Whether one time line keeps the earlier lease exactly and the later within its margin, and the later is
/// not exact while the earlier runs.
inline testing::AssertionResult joined(const TestLease& earlier, const TestLease& later) {
  if (earlier.group == later.group) return testing::AssertionSuccess();
  const Exact ended = earlier.ends();
  const Exact step = (later.ends() - later.from) / 16;
  for (int sample = 0; sample < 19; ++sample) {
    // The tightest instants are where the earlier ends and where the later becomes exact.
    Exact when = sample == 17 ? ended : later.from + sample * step;
    for (int pass = 0; sample == 18 && pass < 4; ++pass) {
      when = std::clamp(when + later.grant.exact_from.ns + 1 - later.group->time(when), later.from,
                        later.from + 16 * step);
    }
    if (when < later.from || when > later.from + 16 * step) continue;
    const Exact held = std::min(when, ended);
    const Exact apart = std::abs(later.group->time(when) - earlier.group->time(held) - (when - held));
    const Exact allowed = later.margin(when) + (when - held) * kTimelinePpb * 1e-9L;
    if (apart > allowed || (when < ended && later.exact(when))) {
      return testing::AssertionFailure()
             << "the grants at " << earlier.from / 1e9 << " and " << later.from / 1e9 << " s are " << apart
             << " ns apart at " << when / 1e9 << " s, and allow for " << allowed;
    }
  }
  return testing::AssertionSuccess();
}

/// The end of the lease that a voter would be asked for then.
inline MeshTime lease_end(const TestGroup& group, Exact when) {
  const Nanos gap = vote_gap(group.rules);
  return {std::llround(group.time(when)) / gap * gap + 3 * gap + kLeaseOverhang};
}

/// Groups up to 10 ms and 60 ppm from each other. One in four turns as it likes.
inline std::vector<TestGroup> rival_groups(const MineRules& rules, Random& random) {
  std::vector<TestGroup> groups;
  for (std::uint64_t group = 1; group <= 3; ++group) {
    const TestCourse course{
        .ahead = TestCourse{}.ahead + (either_way(5 * kMillisecond, random) >> random.below(8)),
        .ppb = either_way(30 * kPpm, random) >> random.below(8),
        .wild = random.below(4) == 0};
    groups.emplace_back(group, rules, course, random);
  }
  return groups;
}

}  // namespace meshtime
