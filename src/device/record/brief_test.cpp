#include "device/record/brief.h"

#include <gtest/gtest.h>

#include "device/record/test_entries.h"

namespace meshtime {
namespace {

TEST(Brief, GivesTheEntryBackOnceTheGapsAreFilled) {
  const TestMine mine(3);
  Entry entry = untimed_entry(*mine.roster);
  name_timescales(entry, *mine.roster);
  entry.seq = 300;
  entry.previous = sha256({});
  entry.follows = {{5, 6, Digest{7}}};
  entry.stamps[1].label = "gas alarm";
  entry.stamps[1].urgent = true;
  entry.stamps[1].digest = sha256(entry.stamps[1].data.emplace(5, 0xFF));
  entry.stamps[1].answer.counter = {12 * kSecond};
  const Predecessor before{299, entry.previous, entry.terms.roster_version, {.counter = {kSecond}}};
  for (const Predecessor* given : {&before, static_cast<const Predecessor*>(nullptr)}) {
    const Bytes bytes = write_brief(entry, given, {}, *mine.roster).value_or(Bytes{});
    const auto read = [&](ByteView some, const Predecessor* known) {
      Reader in(some);
      return read_brief(in, entry.log, known, {}, *mine.roster);
    };
    EXPECT_EQ(encode_record(read(bytes, given).value_or(Entry{}), 0), encode_record(entry, 0));
    EXPECT_EQ(read(bytes, nullptr).has_value(), given == nullptr);
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(read(ByteView(bytes).first(size), given));
  }
}

TEST(Brief, CarriesUpTo32BytesOfDataInTheRoomOfADigest) {
  const TestMine mine(3);
  Entry entry = untimed_entry(*mine.roster);
  entry.stamps.resize(8, entry.stamps[0]);
  name_timescales(entry, *mine.roster);
  const std::size_t with_digests = write_brief(entry, nullptr, {}, *mine.roster).value_or(Bytes{}).size();
  for (std::size_t size = 0; size <= kMaxDataBytes; ++size) {
    for (Stamp& stamp : entry.stamps) stamp.digest = sha256(stamp.data.emplace(size, 0xA5));
    const Bytes bytes = write_brief(entry, nullptr, {}, *mine.roster).value_or(Bytes{});
    EXPECT_EQ(bytes.size() <= with_digests, size <= 32) << size;
    Reader in(bytes);
    EXPECT_EQ(read_brief(in, entry.log, nullptr, {}, *mine.roster).value_or(Entry{}).stamps, entry.stamps);
  }
}

TEST(Brief, IsNotWrittenForBoundsThatTheEvidenceDoesNotGive) {
  const TestMine mine(3);
  Entry entry = untimed_entry(*mine.roster);
  entry.stamps[0].answer.interval = Interval<MeshTime>{};
  EXPECT_FALSE(write_brief(entry, nullptr, {}, *mine.roster));
  entry = untimed_entry(*mine.roster);
  entry.terms.binding.reset();
  EXPECT_FALSE(write_brief(entry, nullptr, {}, *mine.roster));
}

}  // namespace
}  // namespace meshtime
