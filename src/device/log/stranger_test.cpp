// A radio with no key gains nothing by what it sends or plays again.
#include <gtest/gtest.h>

#include "device/log/exchange/batch.h"
#include "device/log/exchange/messages.h"
#include "device/log/exchange/seal.h"
#include "device/log/stamps/log_writer.h"
#include "device/log/test_collector.h"

namespace meshtime {
namespace {

void give(LogMesh& mesh, DeviceId to, DeviceId name, const net::Packet& packet) {
  Writer message;
  net::write_packet(message, packet, true);
  mesh.nodes[to].log->on_message(name, MessageKind::record, message.view(), mesh.nodes[to].now());
  mesh.run(kSecond);
}

/// Device 0 has a stamp, and requests for it come in the name of device 1.
class Fetching : public testing::Test {
 protected:
  Fetching() { mesh.run(30 * kSecond); }

  net::Packet request(std::optional<DeviceId> key) {
    net::Packet packet{.body = encode_request({.log = log, .nonce = mesh.random.next(), .span = {0, 1}})};
    net::Context sealer({1, 1, test_key(key.value_or(0)), mesh.roster}, mesh.nodes[1].air, {});
    if (key) packet.later = seal_for(0, mesh.nodes[0].boot, packet.body, sealer);
    return packet;
  }
  bool is_supplied(const net::Packet& packet) {
    const std::size_t before = mesh.nodes[0].sent_bytes;
    give(mesh, 0, 1, packet);
    return mesh.nodes[0].sent_bytes > before + 1000;
  }

  LogMesh mesh{3};
  StampResult stamp = mesh.await(mesh.stamp(1));
  LogId log = parse_stamp_id(stamp.id).value_or(StampId{}).log;
};

TEST_F(Fetching, NeedsItsSendersSealWhichCountsOnce) {
  EXPECT_FALSE(is_supplied(request(std::nullopt)));
  EXPECT_FALSE(is_supplied(request(2)));
  const net::Packet sealed = request(1);
  EXPECT_TRUE(is_supplied(sealed));
  EXPECT_FALSE(is_supplied(sealed));
}

TEST_F(Fetching, IsNotPlayedAgainAfterItsReceiverRestarts) {
  const net::Packet sealed = request(1);
  EXPECT_TRUE(is_supplied(sealed));
  mesh.start(0);
  mesh.run(30 * kSecond);
  EXPECT_FALSE(is_supplied(sealed));
  EXPECT_TRUE(is_supplied(request(1)));
}

TEST_F(Fetching, IsNotPlayedAgainOnceItIsForgottenAndItsSenderLearnsTheNewEpoch) {
  std::vector<net::Packet> tape;
  for (int i = 0; i < 300; ++i) give(mesh, 0, 1, tape.emplace_back(request(1)));
  for (const net::Packet& packet : tape) ASSERT_FALSE(is_supplied(packet));
  mesh.stop(2);
  mesh.wipe(1);
  mesh.run(15 * kSecond);
  EXPECT_EQ(mesh.on_disk(1, {stamp}), 1U);
}

TEST(Stranger, CannotEndTheHoldersDutyWithWhatTheIssuerSaidBeforeARelapse) {
  for (const bool restarts : {false, true}) {
    LogMesh mesh(40, 1, {}, 4);
    mesh.survey();
    mesh.run(30 * kSecond);
    const StampResult issued = mesh.await(mesh.stamp(4));
    mesh.run(LogMesh::kUntilAllIsWritten);
    const auto tape = mesh.sent;
    mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 12) != (b < 12); };
    mesh.wipe(mesh.holders_of(issued).back());
    mesh.run(2 * kClearWithin + LogMesh::kUntilAllIsWritten);
    mesh.stop(4);
    const DeviceId holder = issued.receipts.at(0).holder;
    if (restarts) mesh.start(holder);
    mesh.run(kSecond);
    for (const auto& [sender, parcel] : tape) {
      if (sender == 4 && parcel.to == holder)
        mesh.nodes[holder].log->on_message(4, parcel.kind, parcel.body, mesh.nodes[holder].now());
    }
    mesh.run(2 * kClearWithin);
    EXPECT_EQ(mesh.report(holder).exposed, 1U) << restarts;
  }
}

TEST(Relapse, ThatAHolderHasAcknowledgedOutlastsItsPowerCut) {
  LogMesh mesh(40, 1, {}, 4);
  mesh.survey();
  mesh.run(30 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(4));
  mesh.run(LogMesh::kUntilAllIsWritten);
  const DeviceId holder = issued.receipts.at(0).holder;
  bool is_told = false;
  mesh.nodes[holder].on_packet = [&](Bytes& message) {
    Reader in(message);
    is_told = is_told || decode_request(net::read_packet(in).body).value_or(Request{}).owed_again;
    return true;
  };
  mesh.is_parted = [](DeviceId a, DeviceId b) { return (a < 12) != (b < 12); };
  mesh.wipe(mesh.holders_of(issued).back());
  for (int second = 0; second < 300 && !is_told; ++second) mesh.run(kSecond);
  ASSERT_TRUE(is_told);
  mesh.run(kSecond);
  mesh.stop(4);
  mesh.start(holder);
  mesh.run(2 * kClearWithin);
  EXPECT_EQ(mesh.report(holder).exposed, 1U);
}

TEST(Liar, CannotHaveOneMessageFillAGatewaysMemoryWithCopiesOfItsEvidence) {
  LogMesh mesh(3, 1, {0});
  Context liar({1, 9, test_key(1), mesh.roster}, mesh.nodes[1], mesh.nodes[1].air, {});
  LogWriter writer(liar, Stream::stamps);
  const Blob part = make_blob(Bytes(9000, 7), mesh.roster->scheme());
  BatchWriter batch;
  Thread thread;
  // Each block has its own row of the evidence.
  for (int block = 0; block < 40; ++block) {
    batch.add({writer.seal({.stamps = {Stamp{}}}, {part})}, Form::packed, thread, {}, *mesh.roster);
    while (writer.size() % kBlockEntries != 0) writer.seal({}, {});
  }
  ASSERT_LT(batch.size(), kMaxMessageBytes + 3000);
  give(mesh, 0, 1,
       {.heading = {net::Heading::Rule::inward},
        .body = encode_request({.log = writer.log(), .entries = batch.bytes()})});
  EXPECT_GT(mesh.nodes[0].entries_taken, 0U);
  EXPECT_LT(mesh.nodes[0].archive.bytes(), 10 * kMaxMessageBytes);
}

/// Device 4 is the collector.
bool collect(LogMesh& mesh, const Receipt& of_the_first_entry) {
  Acknowledgement collected{of_the_first_entry.log, 0, 1, 4};
  collected.last = of_the_first_entry.hash;
  collected.signature = ed25519().sign(test_key(4), signed_bytes(collected));
  LogMesh::Node& issuer = mesh.nodes[collected.log.device];
  return issuer.log->acknowledge(collected, issuer.now()).value;
}

bool is_a_collectors_word(const Bytes& message) {
  Reader in(message);
  const std::optional<Request> request = decode_request(net::read_packet(in).body);
  return request && !request->acknowledgement.empty();
}

TEST(OldWord, OfACollectorIsVoidAfterAShortPauseOfItsHolder) {
  for (const bool pauses : {false, true}) {
    LogMesh mesh(4);
    const StampResult issued = mesh.await(mesh.stamp(3));
    mesh.run(kClearWithin);
    LogMesh::Node& holder = mesh.nodes[issued.receipts.at(0).holder];
    // The first only learns the epoch.
    std::vector<Bytes> words;
    holder.on_packet = [&](Bytes& message) {
      if (is_a_collectors_word(message)) words.push_back(message);
      return words.size() < 2;
    };
    ASSERT_TRUE(collect(mesh, issued.receipts[0]));
    mesh.run(2 * kSecond);
    ASSERT_EQ(words.size(), 2U);
    mesh.stop(3);
    std::unique_ptr<Log> frozen;
    if (pauses) std::swap(frozen, holder.log);
    mesh.run(4 * kSecond);
    if (pauses) std::swap(frozen, holder.log);
    holder.log->on_message(3, MessageKind::record, words[1], holder.now());
    mesh.run(kSecond);
    EXPECT_EQ(mesh.on_disk(holder.device, {issued}), pauses ? 1U : 0U);
  }
}

/// A holder is off while a stamp is collected, and freed everywhere else.
class LateHolder : public testing::Test {
 protected:
  void collect_without_it(const std::set<DeviceId>& gateways) {
    mesh = std::make_unique<LogMesh>(4, 1, gateways);
    mesh->run(kClearWithin);
    issued = mesh->await(mesh->stamp(3));
    mesh->run(kClearWithin);
    holder = std::max(issued.receipts.at(0).holder, issued.receipts.at(1).holder);
    mesh->stop(holder);
    ASSERT_TRUE(collect(*mesh, issued.receipts[0]));
    mesh->run(kClearWithin);
    ASSERT_EQ(mesh->holders_of(issued), std::vector{holder});
  }

  int copies_once_it_is_back() {
    mesh->start(holder);
    mesh->run(kClearWithin);
    return mesh->disks_with(issued);
  }

  std::unique_ptr<LogMesh> mesh;
  StampResult issued;
  DeviceId holder = 0;
};

TEST_F(LateHolder, IsFreedOnlyWhileTheGatewayThatHadTheStampIsHeard) {
  for (Nanos later = 0; later < kHealthPeriod; later += 5 * kSecond) {
    for (const bool dies : {false, true}) {
      collect_without_it({0});
      mesh->run(later);
      if (dies) mesh->stop(0);
      mesh->run(2 * kRecentEpoch);
      EXPECT_EQ(copies_once_it_is_back(), dies ? 1 : 0) << later;
    }
  }
}

TEST_F(LateHolder, ErasesNoLastCopyOnTheWordOfACollectorThatHasLeft) {
  collect_without_it({});
  EXPECT_GT(copies_once_it_is_back(), 0) << "the last copy is erased";
}

/// What a holder still has after each of two visits, if it cannot follow a log's links in one.
std::vector<std::size_t> left_on_a_slow_holder() {
  LogMesh mesh(3);
  std::vector<std::size_t> left;
  const std::vector<StampResult> issued = mesh.stamp_many(0, 150);
  const LogId log = issued[0].receipts.at(0).log;
  const Acknowledgement collected = collected_from(mesh, log, issued.size(), 3);
  for (int visit = 0; visit < 2; ++visit) {
    EXPECT_TRUE(mesh.nodes[0].log->acknowledge(collected, mesh.nodes[0].now()).value);
    // Its disk answers three requests a second, and each link takes two.
    for (int turn = 0; turn < 450; ++turn) {
      mesh.nodes[1].stalled = true;
      mesh.run(kSecond / 3);
      mesh.nodes[1].stalled = false;
      mesh.run(LogMesh::kSync / 40);
    }
    left.push_back(mesh.on_disk(1, issued));
  }
  return left;
}

TEST(SlowHolder, ThatCannotFollowALogsLinksInOneVisitIsFreedAtTheNext) {
  EXPECT_EQ(left_on_a_slow_holder(), (std::vector<std::size_t>{150, 0}));
}

TEST(SlowHolder, DISABLED_IsFreedAtTheFirstVisit) {
  EXPECT_LT(left_on_a_slow_holder().at(0), 75U) << "the holder still has its copies";
}

TEST(OldWord, OfACollectorThatWaitedForItsHolderToRestartIsNotSealedAgain) {
  LogMesh mesh(4, 1, {0});
  mesh.run(kClearWithin);
  const StampResult issued = mesh.await(mesh.stamp(3));
  mesh.run(kClearWithin);
  const DeviceId holder = std::max(issued.receipts.at(0).holder, issued.receipts.at(1).holder);
  std::vector<Bytes> held_up;
  mesh.nodes[holder].on_packet = [&](Bytes& message) {
    if (!is_a_collectors_word(message)) return true;
    held_up.push_back(message);
    return false;
  };
  ASSERT_TRUE(collect(mesh, issued.receipts[0]));
  mesh.run(2 * kSecond);
  mesh.nodes[0].archive = {};
  mesh.nodes[0].tallies.clear();
  mesh.start(0);
  mesh.run(22 * kSecond);
  ASSERT_EQ(mesh.nodes[3].log->uplink_report().unrefillable, 1U);
  ASSERT_EQ(held_up.size(), 1U);
  mesh.nodes[holder].on_packet = {};
  mesh.start(holder);
  mesh.run(kSecond);
  mesh.nodes[holder].log->on_message(3, MessageKind::record, held_up[0], mesh.nodes[holder].now());
  mesh.run(kClearWithin);
  EXPECT_EQ(mesh.on_disk(holder, {issued}), 1U);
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
