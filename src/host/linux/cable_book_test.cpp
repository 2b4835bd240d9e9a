#include "host/linux/cable_book.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/random.h"

namespace meshtime {
namespace {

// Each gateway's address is its number, and it has a message for every other in each round.
TEST(CableBook, LiveGatewaysSoonFindEachOtherAndADarkAddressGetsOneDatagramARound) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const std::size_t count = 2 + random.next() % 128;
    std::map<DeviceId, CableBook> live;
    for (DeviceId gateway = 0; gateway < count; ++gateway) {
      if (random.next() % 20 <= seed) live.try_emplace(gateway, count);
    }
    for (int round = 1; round <= 5; ++round) {
      const HostTime now{2 * kSecond * round};
      for (auto& [sender, book] : live) {
        std::vector<int> in_the_dark(count);
        for (DeviceId to = 0; to < count; ++to) {
          const std::vector<std::size_t> route = book.route(to, 10, now);
          ASSERT_TRUE(round < 4 || !live.contains(to) || route == std::vector<std::size_t>{to}) << seed;
          for (const std::size_t address : route) {
            const auto hearer = live.find(static_cast<DeviceId>(address));
            ASSERT_TRUE(hearer != live.end() || ++in_the_dark[address] == 1) << seed;
            if (hearer == live.end()) continue;
            hearer->second.on_datagram(sender, now);
            if (address == to) hearer->second.on_gateway(sender, sender, now);
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace meshtime
