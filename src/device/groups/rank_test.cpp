#include <gtest/gtest.h>

#include "device/groups/summary.h"

namespace meshtime {
namespace {

TEST(Rank, ALeasedGroupGivesWayToItsHeirButNotToOrphansThatInheritedItsQuorum) {
  const Summary unleased{.rank = 207};
  Summary leased = unleased;
  leased.leased_until = MeshTime{kSecond};
  const auto live = full_rank({.group = 1, .charter = {.reach = kUnknownReach}}, leased);
  EXPECT_GT(live, full_rank({.group = 2, .charter = {.reach = 20}}, unleased));
  EXPECT_LT(live, full_rank({.group = 2, .charter = {.generation = 1}}, unleased));
}

}  // namespace
}  // namespace meshtime
