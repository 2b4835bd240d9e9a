#include "device/steering/floor.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

TEST(Floor, ALongLeadIsNotAllowedUntilItsDiskAndThreeNeighboursHoldIt) {
  Floor floor({});
  floor.review(10 * kSecond, {}, {});
  const std::int64_t cap = floor.wanted_s();
  EXPECT_GT(cap, 10);
  const std::array two{cap, cap, kUsualLeadSeconds};
  const std::array three{cap, cap, cap};
  for (const LeadCaps& too_few : {LeadCaps{cap}, LeadCaps{cap, two}, LeadCaps{kUsualLeadSeconds, three}}) {
    floor.review(10 * kSecond, too_few, {kSecond});
    EXPECT_TRUE(floor.allows(kUsualLeadSeconds * kSecond));
    EXPECT_FALSE(floor.allows(kUsualLeadSeconds * kSecond + 1));
  }
  floor.review(10 * kSecond, {cap, three}, {kSecond});
  EXPECT_TRUE(floor.allows(10 * kSecond));
  const std::array strangers{kUsualLeadSeconds, kUsualLeadSeconds, kUsualLeadSeconds};
  floor.review(10 * kSecond, {cap, strangers}, {2 * kSecond});
  EXPECT_FALSE(floor.allows(10 * kSecond)) << "a restart among these would not wait for it";
}

TEST(Floor, ARestartWaitsOutTheSavedLeadEvenIfMeshTimeRanSlowestSince) {
  for (const std::int64_t saved_s : {0, 2, 30}) {
    Floor floor({});
    floor.restore(saved_s);
    const MeshTime at_start{1000 * kSecond};
    const Nanos uptime = 100 * kSecond;
    const MeshTime now = at_start + uptime - drift(uptime, 530 * kPpm);
    const Nanos lead =
        floor.last_possible({now - kSecond, now}, uptime, {std::max(saved_s, kUsualLeadSeconds)}) - at_start;
    EXPECT_GE(lead, std::max(saved_s, kUsualLeadSeconds) * kSecond);
    EXPECT_LE(lead, std::max(saved_s, kUsualLeadSeconds) * kSecond + kMillisecond);
  }
}

}  // namespace
}  // namespace meshtime
