#include "lab/run/partitions.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime::lab::processes {
namespace {

constexpr Nanos kEnd = 300 * kSecond;

std::array<History, 2> two_hosts_silent(Gap silence) {
  std::array<History, 2> hosts;
  for (HostIndex host = 0; host < 2; ++host) {
    hosts.at(host) = {
        .opened = entry::Opened{.host = host}, .shifts = {{0, kEnd}}, .silences = {{1 - host, silence}}};
  }
  return hosts;
}

TEST(Partitions, ASilenceExcusesNoMoreThanTheNetworkWasPartedHoweverBusyTheHostsWere) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const bool was_parted = random.below(2) == 0;
    const Gap parted{100 * kSecond, (was_parted ? 160 : 100) * kSecond};
    const Gap silence{parted.from - random.below(30 * kSecond), parted.to + random.below(30 * kSecond)};
    std::array<History, 2> hosts = two_hosts_silent(silence);
    const Nanos meanwhile = 110 * kSecond + random.below(20 * kSecond);
    for (const Gap lapse :
         {Gap{silence.from, parted.from}, {meanwhile, meanwhile + 10 * kSecond}, {parted.to, silence.to}})
      hosts.at(random.next() % 2).lapses.push_back(lapse);

    const std::vector<Partition> found = find_partitions(hosts, kEnd);
    ASSERT_EQ(found.size(), was_parted ? 1U : 0U) << seed;
    for (const Partition& each : found)
      EXPECT_EQ(std::pair(each.from, each.to), std::pair(parted.from, parted.to)) << seed;
  }
}

}  // namespace
}  // namespace meshtime::lab::processes
