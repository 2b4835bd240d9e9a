#include "device/record/brief.h"

#include <gtest/gtest.h>

#include "device/record/test_entries.h"

namespace meshtime {
namespace {

TEST(Brief, GivesTheEntryBackOnceTheGapsAreFilled) {
  const TestMine mine(3);
  Entry entry = untimed_entry(*mine.roster);
  entry.seq = 300;
  entry.previous = sha256({});
  entry.follows = {{5, 6, Digest{7}}};
  entry.stamps[1].label = "gas alarm";
  entry.stamps[1].answer.counter = {12 * kSecond};
  for (const bool omit : {false, true}) {
    const Bytes bytes = write_brief(entry, {omit, omit}, *mine.roster).value_or(Bytes{});
    Brief brief = read_brief(bytes, 1).value_or(Brief{});
    EXPECT_EQ(brief.omitted.previous, omit);
    if (brief.omitted.boot) brief.entry.log.boot = entry.log.boot;
    if (brief.omitted.previous) brief.entry.previous = entry.previous;
    EXPECT_EQ(encode_record(complete(brief, *mine.roster).value_or(Entry{}), 0), encode_record(entry, 0));
    for (std::size_t size = 0; size < bytes.size(); ++size)
      EXPECT_FALSE(read_brief(ByteView(bytes).first(size), 1));
  }
}

TEST(Brief, IsNotWrittenForBoundsThatTheEvidenceDoesNotGive) {
  const TestMine mine(3);
  Entry entry = untimed_entry(*mine.roster);
  entry.stamps[0].answer.interval = Interval<MeshTime>{};
  EXPECT_FALSE(write_brief(entry, {}, *mine.roster));
  entry = untimed_entry(*mine.roster);
  entry.terms.binding.reset();
  EXPECT_FALSE(write_brief(entry, {}, *mine.roster));
}

}  // namespace
}  // namespace meshtime
