// What becomes of records on their way: answers and batches that are lost, alarms, and later versions'
// fields.
#include <gtest/gtest.h>

#include <set>

#include "device/log/exchange/messages.h"
#include "device/log/test_mesh.h"
#include "device/net/alarm_ration.h"
#include "device/net/packet.h"

namespace meshtime {
namespace {

using Topic = net::Packet::Topic;

/// A tunnel of six hops, with two gateways at its mouth and the busy device at its end.
class Tunnel : public LogMesh {
 public:
  static constexpr DeviceId kEnd = 12;

  explicit Tunnel(std::uint64_t seed) : LogMesh(kEnd + 1, seed, {0, 1}, 2) {
    for (Node& node : nodes) node.air.byte_time = 32 * kMicrosecond;
    run(50 * kSecond);
  }

  std::uint64_t alarm() {
    Node& node = nodes[kEnd];
    node.log->stamp({.ticket = ++last_ticket, .at = node.counter(), .urgent = true}, node.now());
    return last_ticket;
  }
  [[nodiscard]] UplinkReport uplink() const { return nodes[kEnd].log->uplink_report(); }
};

TEST(Carrying, ALostAnswerOrBatchIsNoticedInSecondsAndOnlyALostBatchGoesAgain) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Tunnel mesh(seed);
    mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(10 * kSecond);
    int lost = 0;
    mesh.filter(5, 6, [&](const net::Packet& packet) {
      const bool is_hit =
          seed % 2 == 0 ? packet.topic == Topic::answer : packet.priority == Priority::exposed;
      return !is_hit || lost++ > 0;
    });
    mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(20 * kSecond);
    ASSERT_GT(lost, 0);
    EXPECT_EQ(mesh.uplink().archived, 2U) << seed;
    EXPECT_EQ(mesh.nodes[1].entries_taken, 2U) << seed;
  }
}

TEST(Carrying, LaterStampsDoNotWaitForAnswersThatAreLostOnCrowdedAir) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Tunnel mesh(seed);
    bool answers = true;
    mesh.filter(5, 6, [&](net::Packet& packet) {
      packet.crowded = packet.topic == Topic::answer;
      return answers || packet.topic != Topic::answer;
    });
    for (int turn = 0; turn < 3; ++turn) {
      const StampResult issued = mesh.await(mesh.stamp(Tunnel::kEnd));
      mesh.run(11 * kSecond);
      answers = false;
      EXPECT_EQ(mesh.archived(1, {issued}), 1U) << seed << ", " << turn;
    }
    // The window is now full, so the next waits for one answer, to a question.
    answers = true;
    const StampResult issued = mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(kClearWithin / 2);
    EXPECT_EQ(mesh.archived(1, {issued}), 1U) << seed;
    EXPECT_EQ(mesh.nodes[1].entries_taken, 4U) << "none goes twice";
  }
}

TEST(Carrying, ARelayThatSwallowsEveryUploadLeavesNoStampExposedForAMinute) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Tunnel mesh(seed);
    const auto liar = static_cast<DeviceId>(2 + seed);
    mesh.filter(liar, liar, [](const net::Packet& packet) { return packet.topic != Topic::request; });
    const StampResult issued = mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(kClearWithin);
    EXPECT_EQ(mesh.archived(1, {issued}), 1U) << seed;
  }
}

TEST(Carrying, NorDoesOneThatFirstCallsTheAirCrowded) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Tunnel mesh(seed);
    const auto liar = static_cast<DeviceId>(2 + seed);
    bool swallows = false;
    mesh.filter(liar, liar, [&](net::Packet& packet) {
      packet.crowded = true;
      return packet.topic != Topic::request || !swallows;
    });
    mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(10 * kSecond);
    swallows = true;
    const StampResult issued = mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(kClearWithin);
    EXPECT_EQ(mesh.archived(1, {issued}), 1U) << seed;
  }
}

TEST(Carrying, ABatchThatIsDoubtedInVainIsTheLastForMinutes) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Tunnel mesh(seed);
    bool answers = true;
    std::set<std::uint8_t> doubted;
    mesh.filter(Tunnel::kEnd - 2, Tunnel::kEnd - 1, [&](net::Packet& packet) {
      packet.crowded = true;
      if (packet.topic == Topic::request && packet.priority == Priority::health &&
          packet.heading.rule == net::Heading::Rule::inward && packet.heading.lane.number != 0)
        doubted.insert(packet.serial);
      return answers || packet.topic != Topic::answer || packet.priority == Priority::stamps;
    });
    for (int turn = 0; turn < 7; ++turn) {
      mesh.await(mesh.stamp(Tunnel::kEnd));
      mesh.run(10 * kSecond);
      answers = false;
    }
    EXPECT_EQ(doubted.size(), 1U) << seed;
  }
}

TEST(Carrying, RelaysThatRestartAreSoonToldTheWayAgain) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Tunnel mesh(seed);
    for (const DeviceId relay : {6U, 7U}) mesh.start(relay);
    const StampResult issued = mesh.await(mesh.stamp(Tunnel::kEnd));
    mesh.run(20 * kSecond);
    EXPECT_EQ(mesh.archived(1, {issued}), 1U) << seed;
  }
}

TEST(Carrying, OpeningsThatAreMadeUpCostEachDeviceAMessageAMinute) {
  Tunnel mesh(1);
  const Bytes opening{static_cast<std::uint8_t>(net::Notice::opening), 255};
  mesh.sent.clear();
  for (int turn = 0; turn < 1200; ++turn) {
    ASSERT_TRUE(mesh.nodes[6].air.send({.kind = MessageKind::uplink, .body = opening}));
    mesh.run(kSecond / 10);
  }
  const auto passed_on = std::ranges::count_if(mesh.sent, [&](const auto& one) {
    return one.first == 5 && one.second.kind == MessageKind::uplink && one.second.body[0] == opening[0];
  });
  EXPECT_EQ(passed_on, 2);
}

TEST(Alarm, GoesAheadOfABacklogAndWithoutReceiptsThatAreSlowWhichFollow) {
  for (const bool receipts_are_slow : {false, true}) {
    Tunnel mesh(1);
    const auto set_cables = [&](bool up) {
      for (const DeviceId gateway : {0U, 1U})
        mesh.nodes[gateway].log->set_cable(up, mesh.nodes[gateway].now());
    };
    set_cables(false);
    for (int turn = 0; turn < 1500; ++turn)
      mesh.await(mesh.stamp(Tunnel::kEnd - static_cast<DeviceId>(turn % 3)));
    set_cables(true);
    for (int turn = 0; turn < 1000 && mesh.uplink().archived == 0; ++turn) mesh.run(kSecond / 10);
    mesh.nodes[10].stalled = mesh.nodes[11].stalled = receipts_are_slow;
    const LogId log{Tunnel::kEnd, mesh.nodes[Tunnel::kEnd].boot};
    const std::uint64_t ticket = mesh.alarm();
    mesh.run(3 * kSecond);
    EXPECT_TRUE(mesh.nodes[1].archive.rows.contains(memory_key(entry_key(log, 500)))) << receipts_are_slow;
    ASSERT_GT(mesh.uplink().backlog, 10U);
    mesh.nodes[10].stalled = mesh.nodes[11].stalled = false;
    const StampResult issued = mesh.await(ticket);
    mesh.run(300 * kSecond);
    ASSERT_EQ(issued.receipts.size(), kWantedReceipts);
    for (const Receipt& receipt : issued.receipts)
      EXPECT_TRUE(mesh.nodes[1].archive.rows.contains(memory_key(receipt_key(receipt)))) << receipts_are_slow;
  }
}

TEST(Alarm, AFloodFromOneOriginOrUnderManyNamesLeavesOthersTheirRation) {
  for (const DeviceId names : {1U, 5000U}) {
    net::AlarmRation ration;
    int admitted = 0;
    for (DeviceId turn = 0; turn < 6000; ++turn) {
      const Uptime now{turn * (10 * kMillisecond)};
      admitted += ration.admits(1, 100 + turn % names, 400, now) ? 1 : 0;
      EXPECT_TRUE(turn % 1000 != 0 || ration.admits(names == 1 ? 1 : 2, 7, 400, now)) << turn;
    }
    EXPECT_LE(admitted, names == 1 ? 46 : 226);
  }
}

TEST(Alarm, KeepsItsClassWhileALiarMakesUpOriginsAndReplaysItsWarrant) {
  Tunnel mesh(1);
  std::optional<net::Packet> overheard;
  std::map<bool, std::map<Priority, int>> arrived;  // By whether it has come through the liar.
  constexpr DeviceId kLiar = 11;
  mesh.filter(0, 1, [&](const net::Packet& packet) {
    if (packet.topic != Topic::request || packet.behind.empty() || packet.body.size() < 200) return true;
    const bool is_false = net::contains(packet.behind, kLiar);
    ++arrived[is_false][packet.priority];
    if (!is_false) overheard = packet;
    return !is_false;
  });
  for (int turn = 0; turn < 400; ++turn) {
    if (turn % 100 == 50) mesh.alarm();
    net::Packet forged = overheard.value_or(net::Packet{.priority = Priority::alarms});
    forged.heading = {.rule = net::Heading::Rule::inward};
    if (turn % 8 != 0) forged.body.resize(600);
    forged.behind = {turn % 4 == 0 ? Tunnel::kEnd : static_cast<DeviceId>(100 + turn)};
    Writer out;
    net::write_packet(out, forged, true);
    mesh.nodes[10].log->on_message(kLiar, MessageKind::record, out.view(), mesh.nodes[10].now());
    mesh.run(kSecond / 5);
  }
  EXPECT_EQ(mesh.uplink().archived, 4U);
  EXPECT_GE(arrived[false][Priority::alarms], 4);
  EXPECT_EQ(arrived[false][Priority::health], 0);
  EXPECT_LT(arrived[true][Priority::alarms], arrived[true][Priority::health]);
}

TEST(Alarm, ReachesTheOtherGatewayInSecondsIfTheNearerOrTheWayToItHasJustBeenLost) {
  for (std::uint64_t seed = 1; seed <= 9; ++seed) {
    LogMesh mesh(14, seed, {0, 13}, 2);
    mesh.run(50 * kSecond + mesh.random.below(kHealthPeriod));
    if (seed % 3 == 0) mesh.stop(0);
    if (seed % 3 == 1) mesh.nodes[0].log->set_cable(false, mesh.nodes[0].now());
    if (seed % 3 == 2) mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 2) != (b < 2); };
    LogMesh::Node& node = mesh.nodes[5];
    node.log->stamp({.ticket = 1, .at = node.counter(), .urgent = true}, node.now());
    mesh.run(5 * kSecond);
    EXPECT_EQ(mesh.archived(13, {mesh.results[1]}), 1U) << seed;
  }
}

TEST(Alarm, ThatOneArchiveHasGoesOnlyNowAndThenToALostGatewayThatACallOnceFound) {
  for (const Nanos lost_for : {10 * kSecond, 30 * kSecond, 50 * kSecond, 70 * kSecond}) {
    LogMesh mesh(14, 1, {0, 13}, 2);
    mesh.run(50 * kSecond);
    mesh.stop(0);
    mesh.nodes[13].refuses = 5;
    mesh.alarm(5);
    mesh.run(10 * kSecond);
    mesh.stop(13);
    mesh.run(lost_for);
    mesh.start(0);
    mesh.sent.clear();
    mesh.run(kClearWithin);
    const auto is_its_alarm = [](const auto& one) {
      return one.first == 5 && one.second.priority == Priority::alarms;
    };
    EXPECT_LT(std::ranges::count_if(mesh.sent, is_its_alarm), 20) << lost_for;
  }
}

TEST(Alarm, RestartsDoNotRefillItsRation) {
  LogMesh mesh(3);
  for (const Nanos ration : {kUrgentAtOnce, kUrgentAfterARestart, kUrgentAfterARestart}) {
    int urgent = 0;
    for (int turn = 0; turn < 10; ++turn) {
      const auto [result, went_first] = mesh.alarm(0);
      ASSERT_TRUE(result.urgent);
      urgent += went_first ? 1 : 0;
    }
    EXPECT_EQ(urgent, ration);
    mesh.start(0);
    mesh.run(kSecond);
  }
}

TEST(LaterVersion, ItsFieldsInAPacketAreCarriedToTheGatewayAndStopNothing) {
  Tunnel mesh(1);
  const Bytes later{1, 2, 3};
  bool arrived = false;
  mesh.filter(9, 10, [&](net::Packet& packet) { return !(packet.later = later).empty(); });
  mesh.filter(0, 1, [&](const net::Packet& packet) {
    arrived = arrived || packet.later == later;
    return true;
  });
  mesh.await(mesh.stamp(Tunnel::kEnd));
  mesh.run(10 * kSecond);
  EXPECT_TRUE(arrived);
  EXPECT_EQ(mesh.uplink().archived, 1U);
}

TEST(LaterVersion, ItsFlagsAndFieldsInARequestArePassedOver) {
  Writer out;
  out.varint(4096 + 65'536);
  out.sized(Bytes{1, 2, 3});
  out.byte(9);
  EXPECT_EQ(decode_request(out.view()).value_or(Request{}).entries, Bytes{9});
}

TEST(Retired, PlacesAreNotSentAgainOrCalledLostAndAreErasedOnlyOnceConfirmed) {
  LogMesh mesh(5, 1, {0, 4});
  mesh.run(30 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(2, 10);
  mesh.run(30 * kSecond);
  for (const DeviceId gateway : {0U, 4U}) mesh.nodes[gateway].retired = {0, 6};
  mesh.nodes[2].limits.own_bytes = 1;
  mesh.start(2);
  mesh.run(200 * kSecond);
  EXPECT_EQ(mesh.on_disk(2, issued), 6U);
  for (const DeviceId gateway : {0U, 4U}) mesh.nodes[gateway].retired_confirmed = true;
  mesh.run(400 * kSecond);
  EXPECT_EQ(mesh.on_disk(2, issued), 0U);
  EXPECT_EQ(mesh.nodes[0].entries_taken, 10U);
  EXPECT_EQ(mesh.nodes[2].log->uplink_report().unrefillable, 0U);
}

}  // namespace
}  // namespace meshtime
