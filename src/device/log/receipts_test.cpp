// A stamp's first receipts date it best. Nothing erases or replaces them before an archive has them.
#include <gmock/gmock.h>

#include "device/log/exchange/messages.h"
#include "device/log/test_collector.h"
#include "device/net/packet.h"

namespace meshtime {
namespace {

std::vector<Receipt> receipts_on(const TestDisk& disk) {
  std::vector<Receipt> receipts;
  for (const Row& row : disk.read(keys_under(table_key(Table::entries), 1000))) {
    if (parse_place(row.key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt)
      receipts.push_back(decode_receipt(row.value).value_or(Receipt{}));
  }
  return receipts;
}

bool is_receipt(ByteView key) {
  return parse_place(key).value_or(RowPlace{}).kind == RowPlace::Kind::receipt;
}

enum class Mishap : std::uint8_t { power_cut, empty_disk, bad_page };

/// Returns the receipts that the collector gets, and those that are left on any disk.
std::vector<Receipt> collect_and_free(LogMesh& mesh, const LogId& log) {
  LogMesh::Node& node = mesh.nodes[0];
  node.log->flush(node.now());
  mesh.run(kSecond);
  std::vector<Receipt> receipts = receipts_on(node.disk);
  const auto collector = static_cast<DeviceId>(mesh.nodes.size());
  EXPECT_TRUE(collect_from(mesh, log, 1, collector));
  for (LogMesh::Node& any : mesh.nodes) any.cut_off = false;
  mesh.run(100 * kSecond);
  for (const LogMesh::Node& any : mesh.nodes)
    std::ranges::copy(receipts_on(any.disk), std::back_inserter(receipts));
  return receipts;
}

TEST(ChainedReceipts, ReachTheArchiveAsTheClientGotThemUnderFewSignaturesAndKeysOfTheirTime) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    LogMesh mesh(6, seed, {5}, 2);
    mesh.loss = 0.1;
    std::vector<std::pair<Receipt, RosterPtr>> given;
    for (int step = 0; step < 150; ++step) {
      const auto holder = static_cast<DeviceId>(1 + mesh.random.below(2));
      if (step % 50 == 20) mesh.start(holder);
      if (step == 45) {
        mesh.nodes[holder].key = test_key(100);
        mesh.install(LogMesh::authority().rotate(*mesh.roster, {{{holder, test_key(100).public_key}}}));
      }
      for (const Receipt& receipt : mesh.await(mesh.stamp(0)).receipts)
        given.emplace_back(receipt, mesh.roster);
      mesh.run(100 * kMillisecond);
    }
    mesh.run(60 * kSecond);
    const std::vector<Receipt> archived = receipts_on(mesh.nodes[5].archive);
    std::set<Signature> signatures;
    for (const auto& [receipt, roster] : given) {
      const auto found = std::ranges::find(archived, testimony_digest(receipt), testimony_digest);
      ASSERT_NE(found, archived.end()) << seed;
      EXPECT_TRUE(roster->verify(found->holder, signed_bytes(*found), found->signature)) << seed;
      signatures.insert(found->signature);
    }
    EXPECT_LT(signatures.size(), given.size() / 5);
  }
}

// Two ends in a row have the same quote once in 65,536 times. Here one is rewritten on its way.
TEST(ChainedReceipts, BeginAfreshIfAHolderMistakesTheEndThatIsQuoted) {
  LogMesh mesh(3);
  std::vector<Bytes> quotes;
  mesh.nodes[1].on_packet = [&](Bytes& message) {
    Reader in(message);
    net::Packet packet = net::read_packet(in);
    std::optional<Request> request = decode_request(packet.body);
    if (!in.done() || !request || !request->wants_receipt || request->entries.at(0) % 2 == 0) return true;
    const auto quote = request->entries.begin() + 1;
    quotes.emplace_back(quote, quote + 2);
    if (quotes.size() < 2 || quotes.back() != quotes[1]) return true;
    std::ranges::copy(quotes[0], quote);
    packet.body = encode_request(*request);
    Writer out;
    net::write_packet(out, packet, true);
    message = out.take();
    return true;
  };
  for (const StampResult& result : mesh.stamp_many(0, 6)) EXPECT_EQ(result.copies, 3);
  EXPECT_GT(quotes.size(), 2U);
}

TEST(FirstReceipts, OutlastAFreeingAfterTheIssuerHasLostThem) {
  for (const Mishap mishap : {Mishap::power_cut, Mishap::empty_disk, Mishap::bad_page}) {
    for (const bool one_is_away : {false, true}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(mishap) << one_is_away);
      LogMesh mesh(6);
      const LogId log{0, mesh.nodes[0].boot};
      const StampResult issued = mesh.await(mesh.stamp(0));
      mesh.run(mishap == Mishap::bad_page ? LogMesh::kUntilAllIsWritten : kSecond);
      mesh.nodes[issued.receipts[0].holder].cut_off = one_is_away;
      if (mishap == Mishap::bad_page) mesh.salvage(0, is_receipt);
      mishap == Mishap::empty_disk ? mesh.wipe(0) : mesh.start(0);
      mesh.run(60 * kSecond);
      EXPECT_THAT(collect_and_free(mesh, log), testing::IsSupersetOf(issued.receipts));
      EXPECT_EQ(mesh.disks_with(issued), one_is_away ? 1 : 0) << "the other holders are freed";
    }
  }
}

/// The issuer and one holder lose power, and a late receipt goes to the archives in place of that holder's.
void expect_a_late_holders_receipt_to_be_kept(bool issuer_is_there) {
  LogMesh mesh(6, 1, {4, 5});
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b > 2; };
  mesh.run(30 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.stop(0);
  mesh.stop(2);
  mesh.is_parted = {};
  mesh.run(20 * kSecond);
  mesh.start(0);
  mesh.run(100 * kSecond);
  ASSERT_EQ(receipts_on(mesh.nodes[4].archive).size(), 2U);
  if (!issuer_is_there) mesh.stop(0);
  mesh.start(2);
  mesh.run(20 * kSecond);
  mesh.nodes[2].limits.bytes_per_issuer = 1;
  mesh.start(2);
  mesh.run(400 * kSecond);
  ASSERT_EQ(mesh.on_disk(2, {issued}), 0U);
  for (const DeviceId gateway : {4U, 5U})
    EXPECT_THAT(receipts_on(mesh.nodes[gateway].archive), testing::IsSupersetOf(issued.receipts))
        << "a first receipt is lost";
}

TEST(FirstReceipts, AreFetchedFromAHolderThatComesBackLate) {
  expect_a_late_holders_receipt_to_be_kept(true);
}

TEST(FirstReceipts, AreNotErasedByAHolderThatComesBackAfterItsIssuerHasGone) {
  expect_a_late_holders_receipt_to_be_kept(false);
}

TEST(FirstReceipts, AreNotReplacedByThoseOfHoldersThatHaveLostTheirDisks) {
  LogMesh mesh(3);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.wipe(1);
  mesh.wipe(2);
  mesh.run(LogMesh::kUntilAllIsWritten);
  EXPECT_EQ(mesh.disks_with(issued), 3);
  EXPECT_THAT(receipts_on(mesh.nodes[0].disk), testing::UnorderedElementsAreArray(issued.receipts));
}

TEST(FirstReceipts, AreNotCrowdedOutByThoseOfManyLaterHolders) {
  LogMesh mesh(14, 1, {1});
  mesh.nodes[1].cut_off = true;
  mesh.is_parted = [](DeviceId a, DeviceId b) { return std::min(a, b) == 0 && a + b < 12; };
  mesh.run(30 * kSecond);
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.is_parted = {};
  for (int turn = 0; turn < 5; ++turn) {
    for (const DeviceId holder : mesh.holders_of(issued)) {
      if (holder == 0) continue;
      mesh.stop(holder);
      mesh.nodes[holder].disk = {};
    }
    mesh.run(700 * kSecond);
  }
  mesh.nodes[1].cut_off = false;
  mesh.run(100 * kSecond);
  EXPECT_THAT(receipts_on(mesh.nodes[1].archive), testing::IsSupersetOf(issued.receipts));
}

TEST(FirstReceipts, ReachTheArchivesThoughTheEntryIsThereAlready) {
  for (Nanos wait = 0; wait < 12 * kSecond; wait += kSecond / 2) {
    LogMesh mesh(4, 1, {0, 3});
    mesh.nodes[0].cut_off = true;
    mesh.run(60 * kSecond);
    ASSERT_EQ(mesh.await(mesh.stamp(0)).copies, 1);
    mesh.run(wait);
    mesh.nodes[0].cut_off = false;
    mesh.run(400 * kSecond);
    for (const DeviceId gateway : {0U, 3U})
      EXPECT_EQ(receipts_on(mesh.nodes[gateway].archive).size(), 2U) << wait;
  }
}

}  // namespace
}  // namespace meshtime
