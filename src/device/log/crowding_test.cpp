// When the air is short, entries are few, each makes one journey, and new ones wait for no backlog.
#include <gtest/gtest.h>

#include "device/log/exchange/replicator.h"
#include "device/log/test_mesh.h"
#include "device/net/net.h"

namespace meshtime {
namespace {

using Rule = net::Heading::Rule;

MineRules on_many_channels() {
  MineRules rules;
  rules.ratings.channels = 16;
  return rules;
}

/// A surveyed row of devices that hear three each way, with two gateways at its mouth.
class Drive : public LogMesh {
 public:
  explicit Drive(DeviceId devices, bool on_battery = false, const std::set<DeviceId>& vehicles = {})
      : LogMesh(devices, 1, {0, 1}, 3, vehicles, on_many_channels()) {
    survey();
    for (DeviceId device = 2; on_battery && device < devices; ++device) {
      nodes[device].on_battery = true;
      start(device);
    }
    run(2 * kClearWithin);
  }

  void crowd(DeviceId device) {
    nodes[device].air.delays.at(static_cast<std::size_t>(Priority::exposed)) = 10 * kSecond;
  }
  void set_cables(bool up) {
    for (const DeviceId gateway : {0U, 1U}) nodes[gateway].log->set_cable(up, nodes[gateway].now());
  }
  void set_byte_time(Nanos time) {
    for (Node& node : nodes) node.air.byte_time = time;
  }
  /// The requests that a device has sent of its own, from that message on.
  [[nodiscard]] int requests(DeviceId device, Rule rule, Priority priority, std::size_t from = 0) const {
    int count = 0;
    for (const auto& [sender, parcel] : std::span(sent).subspan(from)) {
      if (sender != device || parcel.kind != MessageKind::record || parcel.priority != priority) continue;
      for (Reader in(parcel.body); in.ok() && !in.rest().empty();) {
        const net::Packet packet = net::read_packet(in);
        count += packet.topic == net::Packet::Topic::request && packet.behind.empty() &&
                 packet.heading.rule == rule;
      }
    }
    return count;
  }
  void swallow(Rule rule) {
    filter(0, static_cast<DeviceId>(nodes.size() - 1), [rule](const net::Packet& packet) {
      return packet.topic != net::Packet::Topic::request || packet.heading.rule != rule;
    });
  }
};

TEST(Crowding, EvidenceThatAnEntryHasAlreadyDoesNotCloseIt) {
  constexpr Nanos kBetweenFixes = 550 * kMillisecond;
  LogMesh mesh(3);
  LogMesh::Node& node = mesh.nodes[0];
  node.fix_bytes = 100;
  node.ageing = kSecond;
  mesh.run(15 * kSecond);
  // With the certificate, their fixes are all the parts that an entry can have.
  for (Nanos fix = kMaxParts - 1; fix > 0; --fix) {
    for (int twice = 0; twice < 2; ++twice)
      node.log->stamp({.ticket = ++mesh.last_ticket, .at = node.counter() - fix * kBetweenFixes}, node.now());
  }
  ASSERT_EQ(mesh.await(mesh.last_ticket).error, "");
  EXPECT_EQ(mesh.report(0).entries, 1U);
}

TEST(Crowding, ABusyBatteryMakesFewerEntriesAsItsBacklogAges) {
  Drive mesh(30, true);
  mesh.set_cables(false);
  mesh.run(kClearWithin);
  mesh.swallow(Rule::away);
  mesh.crowd(29);
  const auto entries_in = [&](int seconds, int each_second) {
    const std::uint64_t before = mesh.report(29).entries;
    for (int left = seconds * each_second; left > 0; --left) {
      mesh.stamp(29);
      mesh.run(kSecond / each_second);
    }
    return mesh.report(29).entries - before;
  };
  entries_in(15, 10);
  EXPECT_NEAR(static_cast<double>(entries_in(20, 10)), 10, 1);
  EXPECT_GE(entries_in(20, 1), 17U);
}

TEST(Crowding, AfterACutHoldersLeaveALivingNeighboursBacklogToIt) {
  Drive mesh(16, true);
  mesh.is_parted = [](DeviceId one, DeviceId other) { return (one < 6) != (other < 6); };
  mesh.run(kClearWithin);
  const std::vector<StampResult> issued = mesh.stamp_many(12, 300);
  mesh.run(3 * kClearWithin);
  const std::size_t from = mesh.sent.size();
  // Its reports are late, so the gateways go on missing it.
  mesh.filter(0, 1, [](const net::Packet& packet) { return packet.topic != net::Packet::Topic::health; });
  mesh.is_parted = {};
  mesh.run(90 * kSecond);
  EXPECT_EQ(mesh.archived(1, issued), issued.size());
  for (const DeviceId holder : {9U, 10U, 11U, 13U, 14U, 15U})
    EXPECT_EQ(mesh.requests(holder, Rule::inward, Priority::health, from), 0) << holder;
}

TEST(Crowding, AnUploadWaitsForAFarCopyButNotForOneThatALiarHasSwallowed) {
  Drive mesh(30);
  mesh.set_cables(false);
  mesh.run(kClearWithin);
  mesh.swallow(Rule::away);
  mesh.crowd(29);
  mesh.set_byte_time(32 * kMicrosecond);
  const std::size_t from = mesh.sent.size();
  const StampResult issued = mesh.await(mesh.stamp(29));
  mesh.run(3 * kSecond);
  ASSERT_EQ(mesh.requests(29, Rule::away, Priority::exposed, from), 1);
  mesh.set_cables(true);
  for (const DeviceId gateway : {0U, 1U}) mesh.start(gateway);
  mesh.run(25 * kSecond);
  ASSERT_TRUE(mesh.nodes[29].log->network().routes.ranked().at(0)->advert.archiving);
  EXPECT_EQ(mesh.archived(1, {issued}), 0U);
  mesh.run(15 * kSecond);
  EXPECT_EQ(mesh.archived(1, {issued}), 1U);
}

TEST(Crowding, AFarCopyOnTheSurveyDoesNotWaitForTheNeighboursLists) {
  LogMesh mesh(30, 1, {}, 3);
  mesh.survey();
  mesh.nodes[27].jammed = mesh.nodes[28].jammed = true;
  mesh.start(25);
  mesh.run(13 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(25));
  mesh.run(10 * kSecond);
  EXPECT_LE(mesh.holders_of(issued).at(0), 25 - kDevicesInAFall);
}

TEST(Crowding, AFarCopyWithNoTimeBringsItsEvidenceAtOnce) {
  const auto form_for = [](Status status) {
    return Replicator::least_form({.heading = {Rule::away}, .priority = Priority::exposed},
                                  {.stamps = {{.answer = {.status = status}}}});
  };
  EXPECT_EQ(form_for(Status::unsynchronized), Form::whole);
  EXPECT_EQ(form_for(Status::holdover), Form::lean);
  EXPECT_EQ(form_for(Status::synchronized), Form::lean);
}

TEST(Crowding, InAPanelSlowUploadsGatherAndGetAFarCopy) {
  for (const bool in_a_panel : {false, true}) {
    Drive mesh(30);
    mesh.set_byte_time(32 * kMicrosecond);
    mesh.nodes[5].air.in_a_crowd = in_a_panel;
    mesh.crowd(5);
    mesh.swallow(Rule::inward);
    const std::size_t from = mesh.sent.size();
    const StampResult issued = mesh.await(mesh.stamp(5));
    mesh.run(5 * kSecond);
    mesh.await(mesh.stamp(5));
    mesh.run(12 * kSecond);
    EXPECT_EQ(mesh.requests(5, Rule::inward, Priority::exposed, from), in_a_panel ? 1 : 2);
    mesh.run(20 * kSecond);
    EXPECT_EQ(mesh.holders_of(issued).back() >= 5 + kDevicesInAFall, in_a_panel);
  }
}

TEST(Crowding, AnUploadThatIsOvertakenNeedsNoSecondJourney) {
  Drive mesh(6);
  mesh.set_byte_time(32 * kMicrosecond);
  mesh.crowd(5);
  mesh.await(mesh.stamp(5));
  mesh.run(10 * kSecond);
  const std::size_t from = mesh.sent.size();
  std::optional<std::pair<DeviceId, Parcel>> held_up;
  for (const DeviceId gateway : {0U, 1U}) {
    mesh.nodes[gateway].on_packet = [&](Bytes&) {
      if (held_up || mesh.sent.back().second.priority != Priority::exposed) return true;
      held_up = mesh.sent.back();
      return false;
    };
  }
  const StampResult first = mesh.await(mesh.stamp(5));
  mesh.run(4 * kSecond);
  // The next leaves the gateway with other evidence.
  mesh.nodes[5].odd_certificate = true;
  mesh.nodes[5].ageing = kSecond;
  const StampResult second = mesh.await(mesh.stamp(5));
  while (mesh.archived(1, {second}) == 0) mesh.run(100 * kMillisecond);
  ASSERT_EQ(mesh.archived(1, {first}), 0U);
  const auto& [relay, parcel] = held_up.value();
  LogMesh::Node& gateway = mesh.nodes[parcel.to.value()];
  gateway.log->on_message(relay, parcel.kind, parcel.body, gateway.now());
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.archived(1, {first}), 1U);
  EXPECT_EQ(mesh.requests(5, Rule::inward, Priority::exposed, from), 2);
}

TEST(Crowding, ANewStampPassesItsOwnDevicesOldBacklogInEveryQueue) {
  Drive mesh(8);
  mesh.set_cables(false);
  mesh.run(kClearWithin);
  mesh.stamp_many(7, 1500);
  mesh.run(2 * kClearWithin);
  mesh.nodes[7].air.byte_time = 100 * kMicrosecond;
  Nanos greatest_head_start = 0;
  mesh.filter(0, 6, [&](const net::Packet& packet) {
    greatest_head_start = std::max(greatest_head_start, packet.age);
    return true;
  });
  mesh.set_cables(true);
  while (mesh.nodes[1].entries_taken < 50) mesh.run(kSecond);
  greatest_head_start = 0;
  for (int turn = 0; turn < 3; ++turn) {
    const StampResult issued = mesh.await(mesh.stamp(7));
    mesh.run(8 * kSecond);
    EXPECT_EQ(mesh.archived(1, {issued}), 1U) << turn;
  }
  EXPECT_GT(mesh.nodes[7].log->uplink_report().backlog, 100U);
  EXPECT_LT(greatest_head_start, 8 * kSecond);
}

TEST(Crowding, AHoldersNewStampPassesAVehiclesBacklog) {
  Drive mesh(9, false, {8});
  mesh.set_cables(false);
  mesh.run(kClearWithin);
  const std::vector<StampResult> old = mesh.stamp_many(8, 1500);
  mesh.set_byte_time(100 * kMicrosecond);
  mesh.set_cables(true);
  while (mesh.nodes[1].entries_taken < 50) mesh.run(kSecond);
  std::vector<StampResult> fresh;
  for (const DeviceId holder : {5U, 6U, 7U}) fresh.push_back(mesh.await(mesh.stamp(holder)));
  mesh.run(20 * kSecond);
  EXPECT_EQ(mesh.archived(1, fresh), fresh.size());
  EXPECT_LT(mesh.archived(1, old), old.size());
}

}  // namespace
}  // namespace meshtime
