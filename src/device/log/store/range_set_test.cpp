#include "device/log/store/range_set.h"

#include <gtest/gtest.h>

#include <set>

#include "common/base/random.h"

namespace meshtime {
namespace {

TEST(RangeSet, AgreesWithAPlainSet) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::array<RangeSet, 2> sets;
    std::array<std::set<Seq>, 2> plain;
    for (std::size_t i = 0; i < 30; ++i) {
      const Seq first = random.next() % 100;
      const Seq end = first + random.next() % 6;
      sets.at(i % 2).add({first, end});
      for (Seq seq = first; seq < end; ++seq) plain.at(i % 2).insert(seq);
    }
    sets[0].remove({20, 30});
    std::erase_if(plain[0], [](Seq seq) { return seq >= 20 && seq < 30; });
    for (Seq seq = 0; seq < 110; ++seq) ASSERT_EQ(sets[0].contains(seq), plain[0].contains(seq));
    for (const Seq seq : plain[1]) plain[0].erase(seq);
    EXPECT_EQ((sets[0] - sets[1]).count(), plain[0].size());
    const auto next = plain[0].lower_bound(50);
    EXPECT_EQ((sets[0] - sets[1]).run_from(50).first, next == plain[0].end() ? 50 : *next);
    EXPECT_EQ((sets[0] - sets[1]) | (sets[0] & sets[1]), sets[0]);
  }
}

TEST(RangeSet, ItForgetsNothingHoweverScattered) {
  RangeSet set;
  for (Seq seq = 3000; seq > 0; seq -= 2) set.add({seq, seq + 1});
  EXPECT_EQ(set.count(), 1500U);
  for (Seq seq = 1; seq <= 3000; ++seq) ASSERT_EQ(set.contains(seq), seq % 2 == 0);
  Writer out;
  set.write(out);
  Reader in(out.view());
  EXPECT_EQ(RangeSet::read(in), set);
}

}  // namespace
}  // namespace meshtime
