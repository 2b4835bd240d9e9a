#include "device/record/bit_coder.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "common/base/time.h"

namespace meshtime {
namespace {

/// Codes drawn fields, and expects a reader to find the same.
void code_fields(BitCoder& coder, std::uint64_t seed) {
  Random random(seed);
  Odds odds;
  Scale scale;
  const auto given = [&](auto value) { return coder.is_reading() ? decltype(value){} : value; };
  for (Nanos left = random.below(200); left > 0; --left) {
    const bool set = random.below(1 + static_cast<Nanos>(seed % 50)) == 0;
    ASSERT_EQ(coder.flag(given(set), odds), set);
    // Long runs of ones make carries.
    const auto count = static_cast<unsigned>(random.below(65));
    const std::uint64_t word = count == 0 ? 0 : (seed % 3 == 0 ? ~0ULL : random.next()) >> (64 - count);
    ASSERT_EQ(coder.bits(given(word), count), word);
    const auto number = static_cast<std::int64_t>(random.next()) >> random.below(64);
    ASSERT_EQ(coder.step(given(number), INT64_MAX * (left % 2), scale), number);
  }
}

TEST(BitCoder, GivesAnyFieldsBackAndKnowsWhereTheyEnd) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    BitCoder out;
    code_fields(out, seed);
    Bytes bytes = out.take();
    BitCoder in(bytes);
    code_fields(in, seed);
    ASSERT_TRUE(in.done()) << seed;
    bytes.push_back(0);
    BitCoder longer(bytes);
    code_fields(longer, seed);
    ASSERT_FALSE(longer.done()) << seed;
  }
}

TEST(BitCoder, SpendsUnderATenthOfABitOnWhatNeverChanges) {
  BitCoder out;
  Odds odds;
  Scale scale(20);
  for (int i = 0; i < 4000; ++i) {
    out.flag(true, odds);
    out.step(7, 7, scale);
  }
  EXPECT_LT(out.take().size(), 100U);
}

}  // namespace
}  // namespace meshtime
