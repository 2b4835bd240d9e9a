#include "inquiry/trace/survey.h"

#include <gtest/gtest.h>

#include "verify/test_layouts.h"

namespace meshtime::inquiry {
namespace {

TEST(AgreedLinks, AreAllTheLinksOfASoundMine) {
  for (const TestLayout& layout : test_layouts()) EXPECT_EQ(agree_links(layout).lists, layout);
}

TEST(AgreedLinks, HoldNoneThatLiarsInvent) {
  for (const TestLayout& layout : test_layouts()) {
    for (const std::set<DeviceId>& liars : allowed_liars(layout)) {
      // Each claims to hear the others, and may hide its real links.
      for (unsigned hiding = 0; hiding < 1U << liars.size(); ++hiding) {
        LinkLists reported = layout;
        unsigned bit = 0;
        for (const DeviceId liar : liars) {
          if ((hiding >> bit++ & 1U) != 0) reported[liar].clear();
          reported[liar].insert(liars.begin(), liars.end());
          reported[liar].erase(liar);
        }
        for (const auto& [device, links] : agree_links(reported).lists)
          EXPECT_TRUE(std::ranges::includes(layout.at(device), links)) << device;
      }
    }
  }
}

TEST(AgreedLinks, LoseNoneToALiarThatClaimsToHearEverybody) {
  for (const TestLayout& layout : test_layouts()) {
    for (const auto& [liar, links] : layout) {
      LinkLists reported = layout;
      for (const auto& [other, theirs] : layout) reported[liar].insert(other);
      reported[liar].erase(liar);
      EXPECT_EQ(agree_links(reported).lists, layout) << liar;
    }
  }
}

}  // namespace
}  // namespace meshtime::inquiry
