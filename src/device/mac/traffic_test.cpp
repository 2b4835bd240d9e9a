// What a fixed device's radio spends on a crowd of vehicles, and what a vehicle's spends on the fixed
// devices.
#include <gtest/gtest.h>

#include <set>

#include "device/mac/greeting.h"
#include "device/mac/test_air.h"

namespace meshtime {
namespace {

class AmongVehicles : public testing::Test {
 protected:
  Station& meet(DeviceId device, std::int64_t slot, bool vehicle, bool thinned = false) {
    Station& station = *table.admit(device, Precedence::proven_vehicle, now);
    station.partner = true;
    station.vehicle = vehicle;
    station.thinned = thinned;
    station.proven_at = now;
    table.observe(station, {.at = now, .slot = slot, .uptime = now.ns, .exact = true});
    return station;
  }
  void meet_vehicles(DeviceId count, bool thinned) {
    for (DeviceId device = 1; device <= count; ++device) meet(device, slot_of(device), true, thinned);
  }
  static std::int64_t slot_of(DeviceId vehicle) { return 10 + 2 * std::int64_t{vehicle}; }
  [[nodiscard]] Uptime start_of(std::int64_t slot) const { return now + slot * pace.slot + pace.notice; }

  void next_round() {
    now = now + pace.period;
    context.next_turn = now + pace.period;
    table.ration_vehicles(now);
    schedule.draw_up(table, sleep, now);
  }
  [[nodiscard]] bool awaits(DeviceId vehicle) const {
    const Uptime start = start_of(slot_of(vehicle));
    return std::ranges::any_of(schedule.appointments(), [&](const Appointment& each) {
      return each.span.contains(start) &&
             each.channel == context.hopping.beacon_channel(vehicle, start.ns, 0, 0);
    });
  }
  /// How often each is awaited in so many rounds, and how many are in the busiest.
  std::pair<std::map<DeviceId, int>, int> count_awaited(DeviceId vehicles, int rounds) {
    std::map<DeviceId, int> times;
    int most = 0;
    for (int round = 0; round < rounds; ++round) {
      next_round();
      int awaited = 0;
      for (DeviceId device = 1; device <= vehicles; ++device) {
        times[device] += awaits(device) ? 1 : 0;
        awaited += awaits(device) ? 1 : 0;
      }
      most = std::max(most, awaited);
    }
    return {times, most};
  }
  [[nodiscard]] Nanos listening() const {
    Nanos sum = 0;
    for (const Appointment& each : schedule.appointments().first(schedule.appointments().size() - 1))
      sum += each.span.width();
    return sum;
  }

  MacContext context{0, 0, TestAir::kChannels};
  const Pace& pace = context.pace;
  NeighbourTable table{context};
  Sleep sleep{context, true, {}, 1};
  Schedule schedule{context};
  Uptime now{600 * pace.period};
};

TEST_F(AmongVehicles, TwelveAreAwaitedInARoundHoweverManySpeakAndEachHasItsShare) {
  meet_vehicles(36, false);
  const auto [times, most] = count_awaited(36, 6);
  EXPECT_EQ(most, 12);
  for (const auto& [device, count] : times) EXPECT_EQ(count, 2) << device;
}

TEST_F(AmongVehicles, OneThatIsThinnedIsAwaitedOnlyInItsMainRoundsAndThroughFiveOfThem) {
  meet_vehicles(6, true);
  for (const auto& [device, count] : count_awaited(6, 15).first) EXPECT_EQ(count, 5) << device;
  EXPECT_EQ(count_awaited(6, 6).second, 0);
}

TEST_F(AmongVehicles, NoMessageRunsAcrossTheSequelOfAFixedNeighboursTurnThatHasNotOpened) {
  meet_vehicles(12, true);
  Station& fixed = meet(100, 60, false);
  fixed.turn = now + pace.period + 60 * pace.slot;
  next_round();
  const Uptime sequel = fixed.turn + pace.encore_gap + pace.notice;
  EXPECT_EQ(schedule.next_free(sequel, pace.slot, false), sequel);
  fixed.awaits_sequel = true;
  schedule.draw_up(table, sleep, now);
  EXPECT_GT(schedule.next_free(sequel, pace.slot, false), sequel);
}

TEST_F(AmongVehicles, MissedOnesAreNotSearchedForInTraffic) {
  meet_vehicles(12, false);
  next_round();
  const Nanos at_first = listening();
  for (int round = 0; round < 8; ++round) next_round();
  EXPECT_LT(listening(), at_first + 12 * pace.slot / 2);
}

TEST_F(AmongVehicles, NoCallIsMadeDuringAThinnedTurnButCellsStayOpenUntilIt) {
  meet_vehicles(1, true);
  for (next_round(); !awaits(1);) next_round();
  const Uptime just_before = start_of(slot_of(1)) - pace.slot / 2;
  EXPECT_FALSE(schedule.is_free(just_before, pace.slot, context.hopping.channels_of_cells()[0]));
  EXPECT_TRUE(schedule.cell_at(just_before));
}

TEST_F(AmongVehicles, AFullTableKeepsThinnedOnesThatHaveMissedThreeTurns) {
  meet_vehicles(NeighbourTable::kMaxStations, true);
  EXPECT_EQ(table.admit(100, Precedence::stranger, now + 12 * pace.period), nullptr);
  EXPECT_NE(table.admit(100, Precedence::stranger, now + 20 * pace.period), nullptr);
}

TEST_F(AmongVehicles, AVehicleKeepsItsMessagesOutOfTheSweepOnlyInACrowd) {
  context.vehicle = true;
  meet(1, 40, false);
  for (const auto& [crowd, thinned] : {std::pair(0, false), {20, false}, {0, true}}) {
    context.crowd = crowd;
    context.thinned = thinned;
    next_round();
    EXPECT_EQ(schedule.is_free(start_of(38), pace.slot / 2, context.hopping.channels_of_cells()[0]),
              crowd == 0 && !thinned);
  }
}

TEST(MainRounds, AreTwoInACycleAndOnDifferentChannels) {
  for (std::int64_t channels = 4; channels <= 16; ++channels) {
    const Pace pace(TestAir::kChannels);
    const Hopping hopping(pace, channels);
    for (DeviceId device = 0; device < 12; ++device) {
      std::multiset<std::uint8_t> used;
      for (Nanos time = pace.period / 2; time < hopping.cycle(); time += pace.period) {
        if (hopping.is_main_round(device, time)) used.insert(hopping.beacon_channel(device, time, 0, 0));
      }
      ASSERT_EQ(used.size(), 2U);
      EXPECT_NE(*used.begin(), *used.rbegin()) << channels << " " << device;
    }
  }
}

TEST(Greeting, SaysInALastByteThatItsSenderIsThinned) {
  MacContext context(0, 0, TestAir::kChannels);
  const Bytes plain = encode_greeting(context, false, {kSecond});
  context.thinned = true;
  const Bytes thinned = encode_greeting(context, false, {kSecond});
  EXPECT_EQ(Bytes(thinned.begin(), thinned.end() - 1), plain);
  EXPECT_FALSE(decode_greeting(plain, context, {}).value().thinned);
  EXPECT_TRUE(decode_greeting(thinned, context, {}).value().thinned);
}

TEST(Greeting, InAFixedNeighboursNameDoesNotThinItsTurns) {
  TestAir air(2);
  MacContext forger(1, 0, TestAir::kChannels);
  forger.thinned = true;
  forger.slot = air.nodes[1].slot;
  const Bytes greeting = encode_greeting(
      forger, true, {air.now.ns - air.pace.notice - air.ratings.floor(piece_header_bytes(1, 0) + 7)});
  air.inject(0, encode(PieceFrame{.from = 1,
                                  .to = 0,
                                  .priority = Priority::groups,
                                  .kind = MessageKind::greeting,
                                  .serial = 17,
                                  .last = true,
                                  .bytes = greeting}));
  ASSERT_EQ(air.nodes[0].mac.peers().size(), 1U);
  EXPECT_FALSE(air.nodes[0].mac.peers()[0].vehicle);
}

/// The calls that device 1 makes to device 0 in four rounds, if none is heard.
std::ptrdiff_t calls_in_vain(TestAir& air, MessageKind kind) {
  air.is_lost = [&](DeviceId /*from*/, const OutgoingFrame& frame) { return frame.kind == kind; };
  air.sent.clear();
  air.run(4 * air.pace.period);
  return std::ranges::count(air.sent, kind, &OutgoingFrame::kind);
}

TEST(InTraffic, VotesAreCalledMoreOften) {
  std::vector<std::ptrdiff_t> calls;
  for (const DeviceId vehicles : {0U, 9U}) {
    TestAir air(2 + vehicles);
    air.is_vehicle = [](DeviceId device) { return device >= 2; };
    air.run(3 * air.pace.period);
    ASSERT_TRUE(air.send(
        1, {.kind = MessageKind::votes, .priority = Priority::groups, .to = 0, .body = Bytes(8, 1)}));
    calls.push_back(calls_in_vain(air, MessageKind::votes));
  }
  EXPECT_GT(calls[1], calls[0] * 4 / 3);
}

}  // namespace
}  // namespace meshtime
