#include "device/record/record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/base/error.h"
#include "common/base/random.h"
#include "device/record/label.h"
#include "device/record/layout.h"
#include "device/record/test_disk.h"
#include "device/record/test_entries.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

Nanos any_time(Random& random) { return static_cast<Nanos>(random.next()) >> random.below(64); }

template <class T>
std::optional<Interval<T>> any_interval(Random& random) {
  if (random.below(3) == 0) return std::nullopt;
  return Interval<T>{{any_time(random)}, {any_time(random)}};
}

Entry any_entry(Random& random, const Roster& roster) {
  Entry entry{{1, random.next()}, random.next() % 1000, sha256({}), {{random.next(), 5}}, terms_of(roster)};
  if (random.below(2) == 0) entry.terms.binding.reset();
  for (std::int64_t part = random.below(4); part >= 0; --part) {
    entry.parts.push_back(
        std::make_shared<const Bytes>(random.next() % 300, static_cast<std::uint8_t>(part)));
  }
  entry.stamps.resize(1 + random.next() % 5);
  for (Stamp& stamp : entry.stamps) {
    stamp.answer = {static_cast<Status>(random.below(3)),
                    static_cast<Reason>(random.below(3)),
                    {any_time(random)},
                    entry.log.boot,
                    {},
                    std::nullopt,
                    any_interval<MeshTime>(random),
                    random.below(2) == 0,
                    random.next() % 2,
                    any_interval<MeshTime>(random),
                    any_interval<TrueTime>(random)};
    if (random.below(2) == 0) stamp.answer.time = MeshTime{any_time(random)};
    if (entry.version() > 1) {
      stamp.answer.era.number = static_cast<std::uint32_t>(random.below(2) * 200);
      stamp.label = random.below(2) == 0 ? "" : "gas alarm \u00e5";
    }
    stamp.parts.assign(random.next() % 2, static_cast<std::uint8_t>(random.next() % entry.parts.size()));
  }
  return entry;
}

std::vector<Blob> blobs_of(const Entry& entry) {
  std::vector<Blob> blobs{{{}, std::make_shared<const Bytes>(pack_terms(entry.terms))}};
  for (const SharedBytes& part : entry.parts) blobs.push_back({{}, part});
  for (Blob& blob : blobs) blob.tag = tag_of(*blob.bytes, ed25519());
  return blobs;
}

void store(TestDisk& disk, const Entry& entry) {
  disk.put({entry_key(entry.log, entry.seq), pack_entry(entry, blobs_of(entry))});
  for (const Blob& blob : blobs_of(entry)) disk.put({blob_key(entry.log, entry.seq, blob.tag), *blob.bytes});
}

TEST(Record, AnyEntryComesBackExactlyFromBothForms) {
  const TestMine mine(3);
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    const Entry entry = any_entry(random, *mine.roster);
    const Bytes record = encode_record(entry, entry.stamps.size() - 1);
    EXPECT_EQ(decode_record(record).entry.stamps, entry.stamps);
    TestDisk disk;
    store(disk, entry);
    EXPECT_EQ(find_record(disk.view(), to_string(decode_record(record).id())), record);
  }
}

TEST(Record, WhateverUnpacksIsAWellFormedRecord) {
  const TestMine mine(3);
  Random random(2);
  for (int round = 0; round < 5000; ++round) {
    const Entry entry = any_entry(random, *mine.roster);
    Bytes packed = pack_entry(entry, blobs_of(entry));
    packed[random.next() % packed.size()] = static_cast<std::uint8_t>(random.next());
    if (const auto damaged = unpack_entry(packed, blobs_of(entry))) {
      EXPECT_EQ(decode_record(encode_record(*damaged, 0)).entry.stamps, damaged->stamps);
    }
  }
}

TEST(Label, IsOneLineOfUtf8) {
  for (const char* good : {"", "gas alarm", "\u74e6\u65af <b>&", "\U0001F525"})
    EXPECT_EQ(label_problem(good), "");
  for (const char* bad : {"a\nb", "\x1b[2J", "\xc2\x9b", "\xe2\x80\xa8", "\xc0\xaf", "\xed\xa0\x80",
                          "\xe2\x82", "\x80", "\xf4\x90\x80\x80"}) {
    EXPECT_NE(label_problem(bad), "") << bad;
  }
  EXPECT_NE(label_problem(std::string(kMaxLabelBytes + 1, 'a')), "");
}

TEST(Ids, OnlyWellFormedOnesParse) {
  EXPECT_EQ(parse_stamp_id("17-9F3A6C01D2E4B587-42-3"), (StampId{{17, 0x9f3a6c01d2e4b587}, 42, 3}));
  for (const char* bad :
       {"", "1-2-3-4", "1-0000000000000002-3", "1-0000000000000002-3-64", "1-0000000000000002--3-4",
        "1-0000000000000002-3-4-", "4294967296-0000000000000002-3-4"}) {
    EXPECT_FALSE(parse_stamp_id(bad)) << bad;
  }
}

TEST(DiskReader, RowsOfVersion1GiveTheSameRecordAndReceipts) {
  const auto sample = [](const std::string& name) {
    return std::ifstream(MESHTIME_SOURCE_DIR "/tests/records/stored." + name, std::ios::binary);
  };
  const auto whole = [&](const std::string& name) {
    std::ifstream file = sample(name);
    return Bytes(std::istreambuf_iterator<char>(file), {});
  };
  TestDisk disk;
  std::ifstream rows = sample("rows");
  for (std::string key, value; rows >> key >> value;)
    disk.put({from_hex(key).value_or(Bytes{}), from_hex(value).value_or(Bytes{})});
  EXPECT_EQ(find_record(disk.view(), to_string(decode_record(whole("record")).id())), whole("record"));
  std::vector<Receipt> receipts;
  walk_log(disk.view(), list_logs(disk.view()).at(0),
           {.on_receipt = [&](const Receipt& receipt) { receipts.push_back(receipt); }});
  EXPECT_EQ(encode_receipts(receipts), whole("record.receipts"));
}

TEST(DiskReader, NamesDamagedPlacesAndVisitsTheRest) {
  const TestMine mine(3);
  TestDisk disk;
  Entry entry = untimed_entry(*mine.roster);
  for (entry.seq = 0; entry.seq < 1500; ++entry.seq) store(disk, entry);
  disk.put({entry_key(entry.log, 3), {1, 2, 3}});
  const std::string refused = memory_key(entry_key(entry.log, 700));
  const DiskView view = [&](const KeyRange& range) {
    std::vector<Row> rows = disk.read(range);
    for (const Row& row : rows) {
      if (memory_key(row.key) == refused) throw std::runtime_error("bad checksum");
    }
    return rows;
  };
  std::size_t whole = 0;
  std::vector<Seq> damaged;
  walk_log(view, list_logs(view).at(0),
           {.on_entry = [&](const Entry&) { ++whole; },
            .on_damage = [&](const LogId&, Seq seq, const std::string&) { damaged.push_back(seq); }});
  EXPECT_EQ(whole, 1498U);
  EXPECT_THAT(damaged, testing::ElementsAre(3, 700));
}

TEST(DiskReader, AnEntryThatIsErasedWhileItIsReadIsNotDamaged) {
  const TestMine mine(3);
  TestDisk disk;
  const Entry entry = untimed_entry(*mine.roster);
  store(disk, entry);
  const DiskView view = [&](const KeyRange& range) {
    std::vector<Row> rows = disk.read(range);
    disk.rows.clear();
    return rows;
  };
  std::size_t damaged = 0;
  walk_log(view, {entry.log, 0, 1}, {.on_damage = [&](const LogId&, Seq, const std::string&) { ++damaged; }});
  EXPECT_EQ(damaged, 0U);
}

// The eight leaves and their root are the test vectors of Certificate Transparency.
TEST(Checkpoint, TheTreeIsThatOfRfc6962) {
  MerkleTree tree;
  for (const char* leaf :
       {"", "00", "10", "2021", "3031", "40414243", "5051525354555657", "606162636465666768696a6b6c6d6e6f"}) {
    tree.append(entry_hash(from_hex(leaf).value_or(Bytes{}), ed25519()), ed25519());
    if (tree.size() == 7) {
      EXPECT_EQ(to_hex(tree.root(ed25519())),
                "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c");
    }
  }
  EXPECT_EQ(to_hex(tree.root(ed25519())), "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");
}

TEST(Checkpoint, BecomesASignedNoteOnlyIfItVerifies) {
  const TestMine mine(3);
  Checkpoint checkpoint{{1, 7}, 12, sha256({})};
  const std::string text = checkpoint_text(checkpoint, mine.roster->authority());
  checkpoint.signature = ed25519().sign(test_key(1), bytes_of(text));
  EXPECT_EQ(decode_checkpoint(encode_checkpoint(checkpoint)), checkpoint);
  EXPECT_THAT(checkpoint_note(checkpoint, *mine.roster).value_or(SignedNote{}).text,
              testing::StartsWith(text + "\n\u2014 meshtime/"));
  ++checkpoint.size;
  EXPECT_FALSE(checkpoint_note(checkpoint, *mine.roster));
}

}  // namespace
}  // namespace meshtime
