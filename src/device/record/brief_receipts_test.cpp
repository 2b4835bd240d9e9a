#include "device/record/brief_receipts.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/record/test_entries.h"

namespace meshtime {
namespace {

/// Two holders' receipts for a log. Each begins a new chain once in `breaks`.
std::vector<Receipt> chains(Seq entries, Nanos breaks, Random& random) {
  std::vector<Receipt> receipts;
  for (Seq seq = 0; seq < entries; ++seq) {
    for (const DeviceId holder : {0U, 2U}) {
      const MeshTime held{random.below(kSecond)};
      Receipt receipt = fitted({{1, 7}, seq, Digest{9}, holder, Interval<MeshTime>{held, held + 70'000}});
      receipt.reading.age = random.below(300'000) * kMicrosecond;
      if (seq > 0 && random.below(breaks) != 0) receipt.before = chain_end(receipts[receipts.size() - 2]);
      if (receipt.before == Digest{} && random.below(breaks) == 0) receipt.version = 2;
      receipt.signature = ed25519().sign(test_key(holder), signed_bytes(receipt));
      receipts.push_back(receipt);
    }
  }
  return receipts;
}

std::vector<Receipt> after_a_journey(const std::vector<Receipt>& receipts, std::size_t* bytes = nullptr) {
  BitCoder out;
  ReceiptCoder sender;
  for (const Receipt& each : receipts) sender.code(out, {&each, 1}, {each.log, each.seq}, each.hash);
  sender.finish(out);
  const Bytes batch = out.take();
  if (bytes != nullptr) *bytes = batch.size();
  BitCoder in(batch);
  ReceiptCoder receiver;
  for (const Receipt& each : receipts) receiver.code(in, {}, {each.log, each.seq}, each.hash);
  std::vector<Receipt> arrived = receiver.finish(in);
  EXPECT_TRUE(in.done());
  return arrived;
}

TEST(ReceiptRuns, AnyChoiceOfReceiptsArrivesSayingTheSameAndEachVerifiesAlone) {
  const TestMine mine(3);
  Random random(1);
  for (const Nanos breaks : {2, 5, 1000}) {
    std::vector<Receipt> sent = chains(50, breaks, random);
    for (int journey = 0; journey < 4; ++journey) {
      const std::vector<Receipt> arrived = after_a_journey(sent);
      ASSERT_EQ(arrived.size(), sent.size());
      for (std::size_t i = 0; i < sent.size(); ++i) {
        EXPECT_EQ(testimony_digest(arrived[i]), testimony_digest(sent[i]));
        EXPECT_TRUE(
            verify_receipt(decode_receipt(encode_receipt(arrived[i])).value_or(Receipt{}), *mine.roster));
      }
      sent = arrived;
      std::erase_if(sent, [&](const Receipt&) { return random.below(6) == 0; });
    }
  }
}

TEST(ReceiptRuns, OneSignatureProvesSixteenTestimoniesAndNoOther) {
  const TestMine mine(3);
  Random random(1);
  std::size_t bytes = 0;
  const std::vector<Receipt> arrived = after_a_journey(chains(16, 1000, random), &bytes);
  EXPECT_LT(bytes, 2 * sizeof(Signature) + 32 * std::size_t{16});
  const std::vector<std::function<void(Receipt&)>> changes{
      [](Receipt& r) { r.reading.age = 0; },  [](Receipt& r) { ++r.seq; },
      [](Receipt& r) { ++r.hash[0]; },        [](Receipt& r) { r.before = {}; },
      [](Receipt& r) { r.later.pop_back(); }, [](Receipt& r) { r.version = 2; }};
  for (const auto& change : changes) {
    Receipt forged = arrived.at(10);
    change(forged);
    EXPECT_FALSE(verify_receipt(forged, *mine.roster));
  }
}

TEST(ReceiptRuns, AHolderGivesBackAReceiptOfTheFirstVersion) {
  Receipt old{.holder = 2, .interval = Interval<MeshTime>{{1001}, {2002}}, .version = 1};
  Writer out;
  write_short_receipt(out, old, {});
  Reader in(out.view());
  EXPECT_EQ(read_short_receipt(in, {}, {}), old);
  EXPECT_TRUE(in.done());
}

TEST(ReceiptRuns, AHolderCannotPadItsReceipt) {
  for (const std::size_t padding : {0U, 1U}) {
    Writer out;
    write_short_receipt(out, {.later = std::vector<Digest>(padding)}, {});
    Reader in(out.view());
    read_short_receipt(in, {}, {});
    EXPECT_EQ(in.done(), padding == 0);
  }
}

}  // namespace
}  // namespace meshtime
