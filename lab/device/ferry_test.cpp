#include "lab/device/ferry.h"

#include <gtest/gtest.h>

#include "lab/device/udp.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab::processes {
namespace {

constexpr Nanos kSlack = 40 * kMillisecond;

/// Two hosts, of which the second has the devices from 10 on.
class FerryTest : public testing::Test {
 protected:
  FerryTest() {
    const std::uint32_t loopback = htonl(INADDR_LOOPBACK);
    std::array sockets{bind_udp(loopback, 0), bind_udp(loopback, 0)};
    const std::vector addresses{endpoint(loopback, port_of(sockets[0])),
                                endpoint(loopback, port_of(sockets[1]))};
    for (std::uint16_t host = 0; host < 2; ++host) {
      const Board& board = boards.emplace_back(scenario.devices(), 1, loopback);
      board.pace().slack = kSlack;
      for (DeviceNumber device = 0; device < scenario.devices(); ++device) {
        board.route(device).host = device < 10 ? 0 : 1;
        board.route(device).local = board.route(device).host == host;
      }
      ferries.emplace_back(board, scenario, std::move(sockets.at(host)), Ferry::Service{addresses, host});
    }
  }

  void carry(Nanos now) {
    ferries[0].cross(now);
    ferries[1].land(now);
  }

  Scenario scenario = parse_scenario("[radio]\ntimestamps = 'mac'", kStraight);
  std::deque<Board> boards;
  std::deque<Ferry> ferries;
};

TEST_F(FerryTest, OnlyItsNeighboursAbroadWaitForADeviceAndOnlyWhileItsHostIsHeard) {
  const Lockstep near(boards[0], scenario);
  const Lockstep far(boards[1], scenario);
  const Mine mine(scenario);
  for (const DeviceNumber device : {10U, 20U}) far.set_neighbours(device, mine.signals_from(device, 0));
  boards[0].quay(9).put({{.transmission = {.sender = 9}, .serial = kSecond}, {{.to = 10}}});
  carry(kSecond);
  for (Nanos now = 2 * kSecond; now < 5 * kSecond; now += 10 * kMillisecond) {
    near.promise(9, kSecond, now);
    carry(now);
    ASSERT_EQ(far.reachable(10, now, now), kSecond + kSlack);
    ASSERT_EQ(far.reachable(20, now, now), now);
  }
  EXPECT_EQ(far.reachable(10, 6 * kSecond, 6 * kSecond), 6 * kSecond);
  near.promise(9, 5 * kSecond, 5 * kSecond);
  carry(5 * kSecond);
  EXPECT_EQ(far.reachable(10, 5 * kSecond, 5 * kSecond), 5 * kSecond);
}

TEST_F(FerryTest, AQuayGivesWholeFramesInOrderAndLosesOnlyThoseThatItHasNoRoomFor) {
  Quay& quay = boards[0].quay(0);
  Random random(1);
  Bytes all;
  for (int round = 0; round < 50; ++round) {
    const Nanos frames = random.below(200);
    const Bytes bytes(1000, static_cast<std::uint8_t>(round));
    for (Nanos serial = 0; serial < frames; ++serial) quay.put({{.serial = serial}, {{.to = 10}}, bytes});
    quay.take(all);
    Nanos taken = 0;
    Consignment each;
    for (Reader in(all); !in.rest().empty(); ++taken) {
      ASSERT_TRUE(each.read(in));
      ASSERT_EQ(each.label.serial, taken);
      ASSERT_TRUE(std::ranges::equal(each.bytes, bytes));
    }
    EXPECT_GE(taken, std::min<Nanos>(frames, 100));
  }
}

}  // namespace
}  // namespace meshtime::lab::processes
