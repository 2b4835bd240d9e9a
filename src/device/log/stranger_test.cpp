// A radio with no key gains nothing by what it sends or plays again.
#include <gtest/gtest.h>

#include "device/log/exchange/batch.h"
#include "device/log/exchange/messages.h"
#include "device/log/exchange/seal.h"
#include "device/log/stamps/log_writer.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

void give(LogMesh& mesh, DeviceId to, DeviceId name, const net::Packet& packet) {
  Writer message;
  net::write_packet(message, packet, true);
  mesh.nodes[to].log->on_message(name, MessageKind::record, message.view(), mesh.nodes[to].now());
  mesh.run(kSecond);
}

TEST(Stranger, FetchesNothingWithNoSealAnothersSealOrAReplay) {
  LogMesh mesh(4);
  const StampId id = parse_stamp_id(mesh.await(mesh.stamp(0)).id).value();
  mesh.run(30 * kSecond);
  const auto is_supplied = [&](std::optional<DeviceId> key) {
    net::Packet packet{.body = encode_request({.log = id.log, .nonce = 7, .span = {0, 1}})};
    net::Context sealer({1, 1, test_key(key.value_or(0)), mesh.roster}, mesh.nodes[1].air, {});
    if (key) packet.later = seal_for(0, mesh.nodes[0].boot, packet.body, sealer);
    const std::size_t before = mesh.nodes[0].sent_bytes;
    give(mesh, 0, 1, packet);
    return mesh.nodes[0].sent_bytes > before + 1000;
  };
  EXPECT_FALSE(is_supplied(std::nullopt));
  EXPECT_FALSE(is_supplied(2));
  EXPECT_TRUE(is_supplied(1));
  EXPECT_FALSE(is_supplied(1));
}

TEST(Stranger, BringsAGatewayNothingThatARevokedKeyHasSigned) {
  LogMesh mesh(5, 1, {0});
  LogMesh::Node& stolen = mesh.nodes[4];
  Context thief({4, 9, test_key(4), mesh.roster}, stolen, stolen.air, {});
  const OpenedEntry entry = LogWriter(thief, Stream::stamps).seal({.stamps = {Stamp{}}}, {});
  BatchWriter batch;
  Thread thread;
  batch.add({entry}, Form::packed, thread, {}, *mesh.roster);
  net::Packet packet{.heading = {net::Heading::Rule::inward},
                     .body = encode_request({.log = entry.parcel.log, .entries = batch.bytes()})};
  mesh.install(LogMesh::authority().revoke(*mesh.roster, {{4}}));
  give(mesh, 0, 3, packet);
  EXPECT_EQ(mesh.nodes[0].entries_taken, 0U);
  net::Context holder({3, 1, test_key(3), mesh.roster}, mesh.nodes[3].air, {});
  packet.later = seal_for(0, 0, packet.body, holder);
  give(mesh, 0, 3, packet);
  EXPECT_EQ(mesh.nodes[0].entries_taken, 1U);
}

TEST(Stranger, LeadsNoAlarmToGatewaysThatAreOffWithTheirOldAdverts) {
  LogMesh mesh(22, 1, {0, 20, 21}, 3);
  mesh.run(10 * kSecond);
  auto tape = mesh.sent;
  std::erase_if(tape, [](const auto& one) {
    return one.first < 20 || one.second.kind != MessageKind::uplink || one.second.body[0] != 0;
  });
  ASSERT_GE(tape.size(), 2U);
  mesh.stop(20);
  mesh.stop(21);
  mesh.run(200 * kSecond);
  const auto play = [&](Nanos span) {
    for (const Nanos end = mesh.now + span; mesh.now < end; mesh.run(20 * kMillisecond)) {
      for (const DeviceId to : {16U, 17U}) {
        LogMesh::Node& node = mesh.nodes[to];
        node.log->on_message(19, MessageKind::uplink, Bytes{static_cast<std::uint8_t>(net::Notice::call), 0},
                             node.now());
        for (auto [sender, parcel] : tape) {
          parcel.body[0] = static_cast<std::uint8_t>(net::Notice::answer);
          node.log->on_message(19, MessageKind::uplink, parcel.body, node.now());
        }
      }
    }
  };
  play(5 * kSecond);
  const StampResult alarm = mesh.alarm(16).first;
  play(5 * kSecond);
  EXPECT_EQ(mesh.archived(0, {alarm}), 1U);
}

}  // namespace
}  // namespace meshtime
