#include "common/base/codec.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

TEST(Codec, NumbersOfEverySizeComeBack) {
  Random random(1);
  for (unsigned shift = 0; shift < 64; ++shift) {
    for (const std::uint64_t value :
         {UINT64_MAX >> shift, random.next() >> shift, std::uint64_t{1} << shift}) {
      const auto half = static_cast<std::int64_t>(value / 2);
      Writer out;
      out.varint(value);
      out.zigzag(half);
      out.zigzag(-half);
      out.word(value);
      Reader in(out.view());
      EXPECT_EQ(in.varint(value), value);
      EXPECT_EQ(in.zigzag(half), half);
      EXPECT_EQ(in.zigzag(half), -half);
      EXPECT_EQ(in.word<std::uint64_t>(), value);
      EXPECT_TRUE(in.done());
    }
  }
}

TEST(Codec, PaddedOversizeAndUnfinishedVarintsAreRefused) {
  for (const char* hex : {"8000", "ff00", "ffffffffffffffffff02", "ffffffffffffffffff8100", "80", ""}) {
    const Bytes bytes = from_hex(hex).value_or(Bytes{1});
    Reader in(bytes);
    EXPECT_EQ(in.varint(), 0U) << hex;
    EXPECT_FALSE(in.ok()) << hex;
  }
}

TEST(Codec, AFieldPastItsLimitSpoilsAllThatFollows) {
  for (const std::int64_t value : {-101, 101}) {
    Writer out;
    out.zigzag(value);
    out.byte(7);
    Reader in(out.view());
    EXPECT_EQ(in.zigzag(100), 0);
    EXPECT_EQ(in.byte(), 0);
    EXPECT_FALSE(in.done());
  }
}

TEST(Hex, TakesEitherCaseAndNothingElse) {
  EXPECT_EQ(from_hex("00aBff"), (Bytes{0, 0xAB, 0xFF}));
  EXPECT_EQ(to_hex(Bytes{0, 0xAB, 0xFF}), "00abff");
  for (const char* text : {"0", "0x", "-1", "+1", " 1", "g0"}) EXPECT_FALSE(from_hex(text)) << text;
}

}  // namespace
}  // namespace meshtime
