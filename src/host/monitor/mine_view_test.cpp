#include "host/monitor/mine_view.h"

#include <gmock/gmock.h>

#include "device/roster/test_mine.h"
#include "host/monitor/metrics.h"

namespace meshtime::monitor {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class MineViewTest : public testing::Test {
 protected:
  MineViewTest() {
    std::vector<RosterEntry> entries;
    for (const char* name : {"portal", "post-10", "post-9", R"(say "a\b")", "far", "laptop"}) {
      const auto id = static_cast<DeviceId>(entries.size());
      entries.push_back(
          {.key = test_key(id).public_key, .collector = id == 5, .name = name, .gateway = id % 4 == 0});
    }
    roster = open_roster(build_roster(test_key(~0U), {}, entries));
    const Health well{.status = Status::synchronized,
                      .reason = Reason::none,
                      .half_width = 208 * kMicrosecond,
                      .group_half_width = kMicrosecond,
                      .roster_version = roster->version()};
    for (DeviceId device = 0; device < 5; ++device) report.devices.push_back({device, 4, kSecond, well});
  }
  [[nodiscard]] MineView view() const { return judge_mine(report, *roster, 0, kDefaultWithin); }

  RosterPtr roster;
  MineReport report{.listening_for = 200 * kSecond, .archiving = true, .gateways_in_touch = {4}};
};

TEST_F(MineViewTest, AHealthyMineIsListedByName) {
  const MineView mine = view();
  EXPECT_TRUE(mine.healthy);
  EXPECT_EQ(mine.summary, "All 5 devices are synchronized and reporting.");
  EXPECT_EQ(mine.devices.at(2).name, "post-9");
  EXPECT_EQ(mine.devices.at(3).name, "post-10");
}

TEST_F(MineViewTest, TheGravestComeFirstAndASilentDevicesWordCountsForNothing) {
  report.devices[0].health.accuses = {2};
  report.devices[1].health.half_width = 240 * kMicrosecond;
  report.devices[3].age = kSilentAfter + 1;
  report.devices[3].health.accuses = {0};
  report.devices[3].health.group = 7;
  const MineView mine = view();
  EXPECT_EQ(mine.summary, "3 of 5 devices need attention (1 silent, 1 flagged, 1 with a wide bound).");
  EXPECT_EQ(mine.devices.at(0).status(), "silent");
  EXPECT_THAT(mine.devices.at(1).flagged_by, ElementsAre("portal"));
  std::vector<Metric> metrics;
  add_mine_metrics(metrics, mine);
  EXPECT_THAT(to_prometheus(metrics),
              HasSubstr(R"(meshtime_mine_device_silent{device="3",name="say \"a\\b\""} 1)"));
}

TEST_F(MineViewTest, AGatewayNeverCallsHealthyWhatItCannotSee) {
  report.devices.resize(2);
  report.listening_for = 10 * kSecond;
  EXPECT_FALSE(view().healthy);
  EXPECT_EQ(view().with_problem[0], 0);
  report.listening_for = 200 * kSecond;
  report.gateways_in_touch.clear();
  report.devices[1].age = 100 * kSecond;
  EXPECT_EQ(view().with_problem[0], 4);
  EXPECT_THAT(view().devices.at(2).advice, HasSubstr("its gateway far is out of touch"));
}

}  // namespace
}  // namespace meshtime::monitor
