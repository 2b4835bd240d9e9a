#include "device/timekeeper/floor.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

TEST(Floor, ALongLeadIsNotAllowedUntilNeighboursHoldItToo) {
  const Neighbourhood nobody(false, {});
  Floor floor({});
  floor.review(10 * kSecond, nobody, {});
  EXPECT_GT(floor.wanted_s(), 10);
  floor.on_saved(floor.wanted_s());
  floor.review(10 * kSecond, nobody, {kSecond});
  EXPECT_TRUE(floor.allows(kUsualLeadSeconds * kSecond));
  EXPECT_FALSE(floor.allows(kUsualLeadSeconds * kSecond + 1));
}

TEST(Floor, ARestartWaitsOutTheSavedLeadEvenIfMeshTimeRanSlowestSince) {
  const Neighbourhood nobody(false, {});
  for (const std::int64_t saved_s : {0, 2, 30}) {
    Floor floor({});
    floor.restore(saved_s);
    const MeshTime at_start{1000 * kSecond};
    const Nanos uptime = 100 * kSecond;
    const MeshTime now = at_start + uptime - drift(uptime, 530 * kPpm);
    const Nanos lead = floor.last_possible({now - kSecond, now}, uptime, nobody, {uptime}) - at_start;
    EXPECT_GE(lead, std::max(saved_s, kUsualLeadSeconds) * kSecond);
    EXPECT_LE(lead, std::max(saved_s, kUsualLeadSeconds) * kSecond + kMillisecond);
  }
}

}  // namespace
}  // namespace meshtime
