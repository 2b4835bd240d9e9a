#include "host/daemon/neighbour_watch.h"

#include <gtest/gtest.h>

#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

TEST(NeighbourWatch, ListsANeighbourAsSilentAfterTheDeviceHasForgottenIt) {
  const TestMine mine(4);
  NeighbourWatch watch;
  std::vector<NeighbourReport> listed{{.device = 1, .verdict = Verdict::agrees, .silent_for = 5},
                                      {.device = 2, .verdict = Verdict::unconfirmed}};
  watch.complete(listed, *mine.roster, {100});
  EXPECT_EQ(listed.size(), 2);
  listed.clear();
  watch.complete(listed, *mine.roster, {900});
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(std::tuple(listed[0].device, listed[0].verdict, listed[0].silent_for),
            std::tuple(1, Verdict::silent, 805));
}

}  // namespace
}  // namespace meshtime
