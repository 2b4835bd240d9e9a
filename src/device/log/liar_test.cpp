// One lying neighbour or gateway delays the log for a bounded time, and stops nothing.
#include <gmock/gmock.h>

#include "device/log/exchange/messages.h"
#include "device/log/test_mesh.h"
#include "device/net/packet.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

using Topic = net::Packet::Topic;

/// Device 3 answers device 0's questions in its own way.
class LyingHolder : public LogMesh {
 public:
  /// With no statement, it is silent.
  using Lie = std::function<std::optional<Statement>(const Request&)>;

  explicit LyingHolder(const Lie& lie) : LogMesh(4) {
    nodes[3].on_packet = [this, lie](Bytes& message) {
      Reader in(message);
      net::Packet packet = net::read_packet(in);
      const auto request = packet.topic == Topic::request ? decode_request(packet.body) : std::nullopt;
      if (!request || !request->log || request->log->device != 0 || !request->nonce) return true;
      ++questions;
      packet.behind = {0};
      if (const std::optional<Statement> said = lie(*request)) {
        Writer out = start_reply(Reply::statements);
        write_statement(out, *said, Challenge::of(0, *request->log, packet.body, liar_.scheme()), liar_.macs,
                        liar_);
        say(packet.reply(Topic::answer, out.take()));
      }
      return false;
    };
    stamp_many(0, 1);
    start(0);
  }

  /// Meanwhile it keeps saying that it may have lost copies, so as to be asked again.
  void nag(int seconds, int every = 5) {
    for (; seconds > 0; seconds -= every) {
      say({.body = encode_request({.log = LogId{3}, .inventory = true, .shrunk = true, .nonce = 1})});
      run(every * kSecond);
    }
  }

  int questions = 0;

 private:
  void say(net::Packet packet) {
    packet.heading = {};
    Writer out;
    net::write_packet(out, packet, true);
    static_cast<void>(nodes[3].air.send({.priority = Priority::health, .to = 0, .body = out.take()}));
  }

  WholeAir unused_;
  net::Context liar_{{3, 1, test_key(3), roster}, unused_, Uptime{}};
};

TEST(OneLiar, InventedLogsDoNotKeepRetryKeysWaiting) {
  for (const bool endless : {false, true}) {
    BootId invented = 0;
    int fetches = 0;
    LyingHolder mesh([&](const Request& request) -> std::optional<Statement> {
      Statement said{3};
      for (int i = 0; request.inventory && i < 64; ++i) said.logs.push_back({{0, ++invented}, {0, 1}});
      if (request.inventory && endless) said.until = Place{LogId{0, ++invented}};
      if (!request.inventory) said.logs = {{request.log.value_or(LogId{})}};
      return request.inventory || fetches++ % 2 == 1 ? std::optional(said) : std::nullopt;
    });
    for (int turn = 0; turn < 5; ++turn) {
      EXPECT_EQ(mesh.stamp_batch(0, turn, 1)[0].error, "") << endless << turn;
      mesh.nag(60);
    }
    EXPECT_LT(mesh.questions, 200) << endless;
  }
}

TEST(OneLiar, LogsThatAreInventedAnewEachSecondDoNotKeepRetryKeysWaiting) {
  BootId invented = 0;
  int fetches = 0;
  LyingHolder mesh([&](const Request& request) -> std::optional<Statement> {
    fetches += request.inventory ? 0 : 1;
    if (!request.inventory) return std::nullopt;
    Statement said{3};
    for (int i = 0; i < 64; ++i) said.logs.push_back({{0, ++invented}, {0, 1}});
    return said;
  });
  for (int turn = 0; turn < 10; ++turn) {
    const std::uint64_t ticket = mesh.stamp(0, LogMesh::nth_key(turn));
    mesh.nag(30, 1);
    EXPECT_EQ(mesh.results[ticket].copies, 3) << turn << mesh.results[ticket].error;
  }
  EXPECT_LT(fetches, 50);
  EXPECT_LT(mesh.questions, 300) << "a neighbour that has answered is asked again at most once a second";
}

TEST(OneLiar, AGatewayThatOwnsOnlyToTheLastBatchOnlyDelays) {
  LogMesh mesh(24, 1, {0, 23}, 3);
  mesh.nodes[0].cabled = false;
  mesh.nodes[0].discards = true;
  mesh.nodes[0].on_packet = [&](Bytes& message) {
    mesh.nodes[0].tallies.clear();
    if ((message[0] & 15U) == 4) message[3] |= 64U;  // Its answers say "crowded", so batches come singly.
    return true;
  };
  for (LogMesh::Node& node : mesh.nodes) node.air.byte_time = 32 * kMicrosecond;
  mesh.run(25 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(4, 100);
  mesh.run(900 * kSecond);
  EXPECT_EQ(mesh.archived(23, issued), issued.size());
}

TEST(OneLiar, AGatewayWhoseArchiveKeepsChangingStopsNoUpload) {
  LogMesh mesh(8, 1, {0, 7}, 3);
  for (int start = 0; start < 40; ++start) {
    mesh.start(2);
    mesh.await(mesh.stamp(2));
  }
  const auto change_for = [&](int seconds) {
    for (; seconds > 0; --seconds) {
      mesh.nodes[7].log->on_archive_changed(mesh.nodes[7].now());
      mesh.run(kSecond);
    }
  };
  change_for(200);
  const std::size_t before = mesh.nodes[2].messages;
  const std::vector<StampResult> issued = mesh.stamp_many(2, 5);
  change_for(200);
  EXPECT_EQ(mesh.archived(0, issued), 5U);
  EXPECT_LT(mesh.nodes[2].messages - before, 150U) << "it reviews its 40 logs once at most";
}

TEST(OneLiar, ARelayThatForgesFailuresStopsNoUpload) {
  LogMesh mesh(3, 1, {2}, 1);
  mesh.nodes[1].on_packet = [&](Bytes& message) {
    Reader in(message);
    const net::Packet packet = net::read_packet(in);
    if (packet.topic != Topic::request || packet.heading.rule != net::Heading::Rule::inward) return true;
    Writer out;
    net::write_packet(out, {.topic = Topic::failure, .priority = Priority::health, .serial = packet.serial},
                      true);
    return mesh.nodes[1].air.send({.priority = Priority::health, .to = 0, .body = out.take()});
  };
  mesh.run(30 * kSecond);
  mesh.stamp_many(0, 100);
  mesh.run(30 * kSecond);
  EXPECT_EQ(mesh.nodes[0].log->uplink_report().backlog, 0U);
}

TEST(OneLiar, ACopyThatArchivesRefuseKeepsNoOtherRecordFromASecondArchive) {
  LogMesh mesh(5, 1, {0, 4});
  mesh.nodes[0].cabled = false;
  for (const DeviceId gateway : {0U, 4U}) mesh.nodes[gateway].refuses = 3;
  const std::vector<DeviceId> holders = mesh.holders_of(mesh.await(mesh.stamp(3)));
  ASSERT_THAT(holders, testing::Contains(1));
  mesh.stop(3);
  mesh.run(200 * kSecond);
  const std::vector<StampResult> issued = mesh.stamp_many(1, 5);
  mesh.run(500 * kSecond);
  EXPECT_EQ(mesh.archived(0, issued) + mesh.archived(4, issued), 10U);
}

/// Whether an entry gets another far holder, once the first answers with this added to each proof.
bool replaces_a_far_holder(std::uint64_t error) {
  LogMesh mesh(30, 1, {}, 4);
  mesh.run(20 * kSecond);
  const StampResult first = mesh.await(mesh.stamp(0));
  mesh.run(20 * kSecond);
  const DeviceId liar = mesh.holders_of(first).back();
  EXPECT_GT(liar, 20U);
  mesh.run(300 * kSecond);
  EXPECT_EQ(mesh.disks_with(first), 4) << "a sound holder is not replaced";
  const Record record = decode_record(first.record);
  int answers = 0;
  mesh.nodes[liar].on_packet = [&](Bytes& message) {
    Reader in(message);
    net::Packet packet = net::read_packet(in);
    const std::optional<Request> request = decode_request(packet.body);
    if (packet.topic != net::Packet::Topic::request || !request || !request->log ||
        request->span.first == request->span.end)
      return true;
    LogMesh::Node& node = mesh.nodes[liar];
    Context context({.device = liar, .key = node.key, .roster = mesh.roster}, node, node.air, node.now());
    Statement claim = statement_of(liar, {*request->log, {0, 1}}, 0);
    claim.proof = proof_of({{}, record.entry, encode_payload(record.entry)}, request->nonce.value_or(0),
                           context.scheme()) +
                  error;
    ++answers;
    Writer body = start_reply(Reply::statements);
    write_statement(body, claim, Challenge::of(0, *request->log, packet.body, context.scheme()), context.macs,
                    context);
    net::Packet answer{.topic = net::Packet::Topic::answer, .serial = packet.serial, .body = body.take()};
    Writer out;
    net::write_packet(out, answer, true);
    mesh.nodes[0].log->on_message(packet.behind.at(1), MessageKind::record, out.view(), mesh.nodes[0].now());
    return false;
  };
  mesh.run(200 * kSecond);
  EXPECT_GT(answers, 0) << "its word is never tested";
  std::vector<DeviceId> holders = mesh.holders_of(first);
  std::erase(holders, liar);
  return holders.back() > 15;
}

TEST(OneLiar, AFarHolderThatAnswersAndKeepsNothingIsFoundOut) {
  EXPECT_TRUE(replaces_a_far_holder(1));
  EXPECT_FALSE(replaces_a_far_holder(0)) << "the same answers with the right proof";
}

TEST(OneLiar, ForgedListsOfNeighboursBringNoHolderNearer) {
  LogMesh mesh(21, 1, {}, 4);
  mesh.run(30 * kSecond);
  // In their names, it says that the furthest neighbours hear all the others, and the nearest none.
  for (const DeviceId name : {6U, 7U, 8U, 9U, 11U, 12U, 13U, 14U}) {
    Writer out;
    out.byte(static_cast<std::uint8_t>(net::Notice::neighbours));
    net::write_devices(out, name == 9 || name == 11 ? std::vector<DeviceId>{10}
                                                    : std::vector<DeviceId>{6, 7, 8, 9, 10, 11, 12, 13, 14});
    // It lacks no list, its edition is a later one, and it holds nothing.
    for (const std::uint64_t field : {0U, 100U, 0U}) out.varint(field);
    out.raw(Signature{});
    mesh.nodes[10].log->on_message(name, MessageKind::uplink, out.view(), mesh.nodes[10].now());
  }
  EXPECT_THAT(mesh.holders_of(mesh.await(mesh.stamp(10))), testing::ElementsAre(6, 10, 14))
      << "its holders are nearer";
}

TEST(OneLiar, ReplayedListsOfNeighboursBringNoHolderNearer) {
  for (const std::vector<DeviceId>& restarted : {std::vector<DeviceId>{}, {9, 11}, {10}}) {
    LogMesh mesh(21, 1, {}, 4);
    // For a while the nearest neighbours hear no other, as if they were far away.
    mesh.is_parted = [](DeviceId a, DeviceId b) {
      return a != 10 && b != 10 && (a == 9 || a == 11 || b == 9 || b == 11);
    };
    mesh.run(60 * kSecond);
    std::map<DeviceId, Bytes> lists;
    for (const auto& [from, parcel] : mesh.sent) {
      if (parcel.kind == MessageKind::uplink && (from == 9 || from == 11)) lists[from] = parcel.body;
    }
    ASSERT_EQ(lists.size(), 2U);
    mesh.is_parted = {};
    mesh.run(100 * kSecond);
    for (const DeviceId device : restarted) mesh.start(device);
    for (int turn = 0; turn < 300; ++turn) {
      mesh.run(kSecond / 10);
      for (const auto& [from, list] : lists)
        mesh.nodes[10].log->on_message(from, MessageKind::uplink, list, mesh.nodes[10].now());
    }
    EXPECT_THAT(mesh.holders_of(mesh.await(mesh.stamp(10))), testing::ElementsAre(6, 10, 14));
  }
}

TEST(OneLiar, OneAskerCannotFillAllThePlacesOfASlowHolder) {
  LogMesh mesh(3);
  const StampResult first = mesh.await(mesh.stamp(2));
  mesh.nodes[1].stalled = true;
  for (std::uint64_t nonce = 0; nonce < 200; ++nonce) {
    const Request fetch{.log = LogId{2, mesh.nodes[2].boot}, .nonce = nonce, .span = {0, 1}};
    Writer out;
    net::write_packet(out, {.body = encode_request(fetch)}, true);
    mesh.nodes[1].log->on_message(2, MessageKind::record, out.view(), mesh.nodes[1].now());
  }
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.stop(0);
  mesh.nodes[1].stalled = false;
  mesh.run(kSecond);
  EXPECT_EQ(mesh.on_disk(1, {first, issued}), 2U);
}

}  // namespace
}  // namespace meshtime
