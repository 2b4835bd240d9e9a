#include "lab/run/hosts.h"

#include <gmock/gmock.h>

#include <set>

#include "common/base/error.h"
#include "lab/run/limits.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab::processes {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

auto refused_with(const char* cause) { return ThrowsMessage<BadInput>(HasSubstr(cause)); }

TEST(Hosts, AListMayHaveCommentsBlankLinesABomAndCrlf) {
  const auto hosts = parse_hosts("\xEF\xBB\xBF# hosts\r\n127.0.0.2\r\n\r\n 127.0.0.3:5000 # big\r\n", "list");
  ASSERT_EQ(hosts.size(), 2U);
  EXPECT_EQ(hosts[0].port, kDefaultPort);
  EXPECT_EQ(hosts[1].port, 5000);
  for (const char* name : {"1", "127.0.0.3", "127.0.0.3:5000"}) EXPECT_EQ(find_host(hosts, name), 1);
  EXPECT_THAT([&] { find_host(hosts, "2"); }, refused_with("no such host"));
}

TEST(Hosts, ABadListNamesTheLineAndTheCause) {
  EXPECT_THAT([] { parse_hosts("127.0.0.1\n127.0.0.1:70000\n", "list"); }, refused_with("list:2: the port"));
  EXPECT_THAT([] { parse_hosts("127.0.0.1, 127.0.0.2", "list"); }, refused_with("one host a line"));
  EXPECT_THAT([] { parse_hosts("# none\n", "list"); }, refused_with("no host"));
}

TEST(Hosts, PortsThatOverlapOrOverflowAreRefused) {
  const std::vector<HostIndex> homes = {0, 1, 0, 1};
  const auto ports = [&](const char* list) { return assign_ports(parse_hosts(list, "list"), homes); };
  EXPECT_THAT(ports("127.0.0.1:10\n127.0.0.1:14"), testing::ElementsAre(12, 16, 13, 17));
  EXPECT_THAT([&] { ports("127.0.0.1:10\n127.0.0.1:13"); }, refused_with("same address"));
  EXPECT_THAT([&] { ports("127.0.0.1:65533\n127.0.0.2"); }, refused_with("65535"));
}

TEST(Hosts, SpreadingPutsNoTwoOfANeighbourhoodOnOneHost) {
  const Scenario scenario = shipped("reference");
  const Mine mine(scenario);
  constexpr std::size_t kHosts = 24;
  const std::vector<HostIndex> homes = place_devices(mine, kHosts, Placement::spread);
  for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device) {
    std::set<HostIndex> around;
    for (const Nearby& near : mine.neighbourhood(device))
      ASSERT_TRUE(around.insert(homes[near.device]).second);
  }
  for (HostIndex host = 0; host < kHosts; ++host) {
    EXPECT_NEAR(static_cast<double>(std::count(homes.begin(), homes.end(), host)), 4100.0 / kHosts, 3);
  }
}

TEST(Limits, EveryShortfallIsNamedAndFewCoresOnlyWarn) {
  Plan plan{.scenario = shipped("reference")};
  const Capacity ample{20'000, 30'000, 64'000'000'000, 64'000'000'000, 28'000, 32};
  EXPECT_TRUE(check_capacity(ample, plan, 4100).empty());
  Capacity small = ample;
  small.open_files = 1024;
  small.memory_bytes = 1'000'000'000;
  EXPECT_THAT([&] { check_capacity(small, plan, 4100); }, refused_with("ulimit -Hn"));
  EXPECT_THAT([&] { check_capacity(small, plan, 4100); }, refused_with("MB of memory"));
  plan.speed = 50;
  EXPECT_THAT(check_capacity(ample, plan, 4100), testing::ElementsAre(HasSubstr("cores")));
}

}  // namespace
}  // namespace meshtime::lab::processes
