// Batches between two ends that lose, repeat, damage and forget them.
#include "device/log/exchange/batch.h"

#include <gtest/gtest.h>

#include "device/log/stamps/log_writer.h"
#include "device/log/test_mesh.h"
#include "device/record/lean_bearing.h"

namespace meshtime {
namespace {

/// Device 1 writes a log of drawn entries, and device 0 reads it.
struct Ends {
  explicit Ends(std::uint64_t seed) : random(seed) {}

  bool one_in(Nanos count) { return random.below(count) == 0; }

  SharedBytes next_datum() {
    if (one_in(20))
      datum = {.charter = {.members = {{0, random.next()}, {2, 5}, {3, 6}}, .born = {50 * kSecond}}};
    for (std::size_t m = 0; m < datum.size(); ++m) {
      if (one_in(2)) continue;
      const MeshTime knee{counter / kSecond * kSecond};
      datum.lines[m] = Line{.knee = knee,
                            .counter = knee.ns + random.below(1000),
                            .after = 10 * kSecond,
                            .slope_ppb = random.below(900),
                            .exact_until = one_in(9) ? std::nullopt : std::optional(knee + 40 * kSecond),
                            .unanchored_until = knee};
    }
    return std::make_shared<const Bytes>(encode_part(Role::group, datum));
  }

  SharedBytes next_bearing() {
    const Nanos at = counter - random.below(kSecond / 2);
    Bearing bearing{.at = at, .vouchers = {{2, 31'000, 2'000}, {one_in(3) ? 0U : 3U, 30'100, 2'200}}};
    if (!one_in(9)) bearing.backed.ns = (at / kSecond - random.below(3)) * kSecond;
    if (one_in(30)) bearing.shift = random.below(kMaxCounter);
    if (one_in(30)) bearing.left_out = {{2, 5}};
    const Nanos then = (at / (4 * kSecond) - 12) * 4 * kSecond;
    for (std::size_t r = 0; r < 3; ++r) {
      if (one_in(30)) continue;
      bearing.bounds[r] = {at - 30'000 - random.below(4000), at + 30'000 + random.below(4000)};
      if (!one_in(30)) bearing.baselines[r] = {then, {then - 30'000, then + 30'000}};
    }
    const auto exact = std::make_shared<const Bytes>(encode_part(Role::group, bearing));
    return is_odd && one_in(9) ? exact : lean_part(exact, 60'000, *mesh.roster);
  }

  StoredEntry next_entry() {
    Entry entry{.stamps = std::vector<Stamp>(is_odd ? random.next() % 5 : 1)};
    for (Stamp& stamp : entry.stamps) {
      counter += random.below(kSecond);
      stamp.answer = {.counter = {counter}, .boot = 9, .era = mesh.roster->era().id()};
      stamp.digest = sha256(bytes_of(std::to_string(random.next())));
      if (!is_odd) continue;
      if (one_in(3)) stamp.digest = sha256(stamp.data.emplace(random.next() % kMaxDataBytes, 0xFF));
      if (one_in(3)) stamp.label = "gas alarm";
      stamp.urgent = one_in(9);
      // No evidence gives this, so the entry has no brief form.
      if (one_in(20)) stamp.answer.interval = Interval<MeshTime>{};
    }
    std::vector<Blob> parts{issuer.tagged(next_datum()), issuer.tagged(next_bearing())};
    if (is_odd && one_in(3)) {
      const Mark mark{{counter}, {{random.below(kSecond)}, {2 * kSecond}}};
      parts.push_back(make_blob(encode_part(mark), mesh.roster->scheme()));
      entry.notes.push_back({NoteKind::retry_keys, Bytes(17, 3)});
      entry.follows.push_back({5, 6, Digest{7}});
    }
    StoredEntry stored{writer.seal(std::move(entry), parts)};
    for (const DeviceId holder : {2U, 3U}) {
      if (is_odd && one_in(9)) continue;
      const MeshTime held{counter + random.below(kSecond / 4)};
      Receipt receipt = fitted({writer.log(), stored.parcel.seq, stored.parcel.hash, holder});
      receipt.reading.age = held.ns - counter;
      if (is_odd) receipt.interval = {held, held + 70'000};
      receipt = fitted(receipt);
      if (!is_odd || !one_in(5)) receipt.before = ends[holder];
      if (is_odd && one_in(30)) receipt = {receipt.log, receipt.seq, receipt.hash, holder, {}, {}, 1};
      receipt.signature = ed25519().sign(test_key(holder), signed_bytes(receipt));
      ends[holder] = chain_end(receipt);
      stored.receipts.push_back(receipt);
    }
    return stored;
  }

  Bytes write(std::span<const StoredEntry> entries, Form form = Form::lean) {
    if (form != Form::lean) sent.forget();
    BatchWriter batch;
    for (const StoredEntry& entry : entries) batch.add(entry, form, sent, {}, *mesh.roster);
    return batch.bytes();
  }

  Random random;
  bool is_odd = true;  ///< Or else each entry is a usual one.
  LogMesh mesh{4};
  Context issuer{{1, 9, test_key(1), mesh.roster}, mesh.nodes[1], mesh.nodes[1].air, {}};
  Context receiver{{0, 8, test_key(0), mesh.roster}, mesh.nodes[0], mesh.nodes[0].air, {}};
  LogWriter writer{issuer, Stream::stamps};
  Thread sent{writer.log()};
  Thread heard{writer.log()};
  Nanos counter = 100 * kSecond;
  Datum datum{.charter = {.members = {{0, 4}, {2, 5}, {3, 6}}, .born = {50 * kSecond}}};
  std::map<DeviceId, Digest> ends;
};

void expect_same(std::vector<StoredEntry> read, std::span<const StoredEntry> sent, const Roster& roster) {
  drop_forged_receipts(read, roster);
  ASSERT_EQ(read.size(), sent.size());
  for (std::size_t i = 0; i < sent.size(); ++i) {
    EXPECT_EQ(read[i].payload, sent[i].payload);
    EXPECT_EQ(*read[i].parcel.packed.bytes, *sent[i].parcel.packed.bytes);
    EXPECT_TRUE(
        std::ranges::equal(read[i].receipts, sent[i].receipts, {}, testimony_digest, testimony_digest));
  }
}

TEST(Batch, ComesBackByteForByteOrIsAskedForWholeWhateverBefallsItsEnds) {
  int lacked = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Ends ends(seed);
    std::vector<StoredEntry> log;
    Bytes last;
    for (int round = 0; round < 40; ++round) {
      const std::size_t first = log.size() - (ends.one_in(5) ? ends.random.next() % (log.size() % 4 + 1) : 0);
      for (Nanos left = 1 + ends.random.below(ends.one_in(6) ? 24 : 3); left > 0; --left)
        log.push_back(ends.next_entry());
      const auto entries = std::span(log).subspan(first);
      const Bytes bytes = ends.write(entries, ends.one_in(15) ? Form::packed : Form::lean);
      const Nanos fault = ends.random.below(16);
      if (fault == 0) continue;
      if (fault == 1) ends.heard = {ends.writer.log()};
      if (fault == 2) (void)read_entries(last, ends.heard, ends.receiver);
      auto read = read_entries(last = bytes, ends.heard, ends.receiver);
      lacked += read ? 0 : 1;
      if (!read) read = read_entries(ends.write(entries, Form::whole), ends.heard, ends.receiver);
      expect_same(read.value_or(std::vector<StoredEntry>()), entries, *ends.mesh.roster);
    }
  }
  EXPECT_GT(lacked, 20);
  EXPECT_LT(lacked, 100);
}

TEST(Batch, ThatIsDamagedOnItsWayGivesNoEntryOrReceiptThatWasNotSigned) {
  Ends ends(1);
  for (int round = 0; round < 300; ++round) {
    const std::vector<StoredEntry> entries{ends.next_entry(), ends.next_entry()};
    Bytes bytes = ends.write(entries, round % 4 == 0 ? Form::packed : Form::whole);
    const std::size_t place = ends.random.next() % bytes.size();
    ends.one_in(3) ? bytes.resize(place) : void(bytes[place] ^= static_cast<std::uint8_t>(1U << place % 8));
    auto read = read_entries(bytes, ends.heard, ends.receiver).value_or(std::vector<StoredEntry>());
    drop_forged_receipts(read, *ends.mesh.roster);
    for (const StoredEntry& one : read) {
      const StoredEntry& sent = entries.at(one.parcel.seq - entries[0].parcel.seq);
      EXPECT_EQ(*one.parcel.packed.bytes, *sent.parcel.packed.bytes);
      for (const Receipt& receipt : one.receipts)
        EXPECT_EQ(std::ranges::count(sent.receipts, testimony_digest(receipt), testimony_digest), 1);
    }
  }
}

TEST(Batch, OfABacklogTakesLittleMoreThanItsSignaturesAndDigests) {
  Ends ends(1);
  ends.is_odd = false;
  std::vector<StoredEntry> entries;
  while (entries.size() < 16) entries.push_back(ends.next_entry());
  const std::size_t incompressible = 16 * (sizeof(Signature) + sizeof(Digest)) + 2 * sizeof(Signature);
  // Each has a new datum and a new bearing.
  EXPECT_LT(ends.write(entries).size(), incompressible + 16 * std::size_t{48});
}

TEST(Batch, ForAnArchiveProvesAllButTheSignaturesByTheLastOfEachRun) {
  Ends ends(1);
  ends.is_odd = false;
  const std::vector<StoredEntry> sound{ends.next_entry(), ends.next_entry(), ends.next_entry()};
  const auto passes = [&](std::size_t place, Checks checks, const std::function<void(Entry&)>& change) {
    std::vector<StoredEntry> entries = sound;
    change(entries[place].entry);
    return read_entries(ends.write(entries, Form::whole), ends.heard, ends.receiver, checks).has_value();
  };
  for (std::size_t place = 0; place < sound.size(); ++place) {
    EXPECT_FALSE(passes(place, Checks::last_of_a_run, [](Entry& entry) { ++entry.stamps[0].digest[0]; }));
    EXPECT_FALSE(passes(place, Checks::each, [](Entry& entry) { ++entry.signature[0]; }));
    EXPECT_EQ(passes(place, Checks::last_of_a_run, [](Entry& entry) { ++entry.signature[0]; }), place < 2);
  }
}

}  // namespace
}  // namespace meshtime
