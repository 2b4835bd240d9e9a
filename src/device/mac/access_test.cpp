#include <gtest/gtest.h>

#include <set>

#include "device/mac/test_air.h"

namespace meshtime {
namespace {

constexpr int kMessages = 60;

/// Sends short messages to device 0, and loses the first call of each. Returns the calls that follow.
std::vector<Counter> repeated_calls(TestAir& air) {
  std::vector<Counter> calls;
  bool first = true;
  air.is_lost = [&](DeviceId from, const OutgoingFrame& frame) {
    if (from != 1 || frame.kind != MessageKind::record) return false;
    if (!first) calls.push_back(frame.at);
    return std::exchange(first, false);
  };
  for (int n = 0; n < kMessages; ++n) {
    first = true;
    EXPECT_TRUE(air.send(1, {.priority = Priority::exposed, .to = 0, .body = Bytes(8, 1)}));
    air.run(4 * air.pace.period);
  }
  air.is_lost = {};
  EXPECT_EQ(std::ssize(air.nodes[0].received), kMessages);
  return calls;
}

/// How many parts of a cell they start in. Those in different parts could sense each other.
std::size_t places_of(const std::vector<Counter>& calls, const TestAir& air) {
  const Hopping hopping(air.pace, air.ratings.channels);
  std::set<Nanos> places;
  for (const Counter at : calls) {
    const Nanos late = at.ns - hopping.cell_phase(0) + air.pace.retuning / 2;
    places.insert(remainder_of(late, hopping.cell_gap(true)) / air.pace.retuning);
  }
  return places.size();
}

TEST(Access, CallsThatFailedSpreadOverAGatewaysCellAndAreHeardThere) {
  for (const std::int64_t channels : {8, 12, 16}) {
    for (const bool gateway : {false, true}) {
      MineRules rules = TestAir::kChannels;
      rules.ratings.channels = channels;
      TestAir air(2, rules, false);
      air.nodes[0].gateway = gateway;
      air.run(2 * air.pace.period);
      const std::vector<Counter> calls = repeated_calls(air);
      EXPECT_LT(std::ssize(calls), kMessages * 5 / 4) << channels;
      EXPECT_TRUE(gateway ? places_of(calls, air) >= 8 : places_of(calls, air) == 1) << channels;
    }
  }
}

TEST(Access, NobodyIsCalledWhereItSaysThatItListensToABeacon) {
  const MacContext context(0, 0, TestAir::kChannels);
  const Schedule schedule(context);
  NeighbourTable table(context);
  const Uptime turn{1'000 * context.pace.period};
  Station& station = *table.admit(1, Precedence::proven_fixed, turn);
  table.observe(station, {.at = turn});
  station.busy = 1U << (kBusySlots / 2 + 12);
  const auto is_free = [&](Nanos slot) {
    return schedule.is_free_at(station, turn + slot * context.pace.slot, context.longest_exchange());
  };
  EXPECT_TRUE(is_free(9));
  EXPECT_FALSE(is_free(12));
  EXPECT_TRUE(is_free(14));
}

}  // namespace
}  // namespace meshtime
