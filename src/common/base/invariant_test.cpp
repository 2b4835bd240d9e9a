#include "common/base/invariant.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <string_view>

namespace meshtime {
namespace {

TEST(InvariantDeathTest, AbortsUnlessItHolds) {
  EXPECT_TRUE(invariant(true, "never shown"));
  EXPECT_DEATH(invariant(false, "two and two make four"), "broken invariant: two and two make four");
}

TEST(InvariantDeathTest, IsCountedOnARealDevice) {
  const auto device = [] {
    outlive_broken_invariants();
    const bool held = invariant(false, "first") || invariant(false, "second");
    const BrokenInvariants broken = broken_invariants();
    std::_Exit(!held && broken.count == 2 && std::string_view(broken.last) == "second" ? 0 : 1);
  };
  EXPECT_EXIT(device(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace meshtime
