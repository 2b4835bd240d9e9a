#include "device/links/two_neighbourhoods.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

using Devices = std::vector<DeviceId>;

// Three arms of two devices each meet at device 0.
TEST(TwoNeighbourhoods, ACrossingJoinsItsArmsOnlyWhileItIsHeard) {
  const std::vector<Devices> links{{1, 2, 3, 4, 5, 6}, {0, 2}, {0, 1}, {0, 4}, {0, 3}, {0, 6}, {0, 5}, {}};
  std::vector<Placed> heard;
  heard.reserve(links.size());
  for (DeviceId device = 0; device < links.size(); ++device) heard.push_back({device, links[device]});
  const Devices sources{1, 2, 4, 5, 6};
  EXPECT_EQ(within_two_neighbourhoods(sources, heard), sources);
  EXPECT_EQ(within_two_neighbourhoods(sources, std::span(heard).subspan(1)), (Devices{1, 2, 5, 6}));
  EXPECT_EQ(within_two_neighbourhoods(Devices{2, 4, 6}, std::span(heard).subspan(1)).size(), 2U);
}

TEST(TwoNeighbourhoods, ADeviceThatIsNotSurveyedIsANeighbourhoodOfItsOwn) {
  const Devices together{1, 2, 3};
  const std::vector<Placed> heard{{0, together}, {4, {}}, {5, {}}, {6, {}}};
  EXPECT_EQ(within_two_neighbourhoods(Devices{0, 1, 2, 4, 5, 6}, heard), (Devices{0, 1, 2, 4}));
  EXPECT_EQ(within_two_neighbourhoods(Devices{4, 5, 6}, std::span(heard).subspan(1)).size(), 2U);
}

}  // namespace
}  // namespace meshtime
