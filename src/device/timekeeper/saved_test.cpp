#include "device/timekeeper/saved.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

constexpr CalendarTime kZero{1'800'000'000 * kSecond};
constexpr MeshTime kUntil{1'800'000'100 * kSecond};

// Disks in the field hold bytes like these, so they must stay readable.
constexpr std::string_view kVersion1 =
    "010f0780c09cbefc9ff1fa3180c09cbefc9ff1fa31a31300000000abcdef010c80a0d7c2bba3f1fa3180f88089b4a3f1fa"
    "3180a0d7c2bba3f1fa31f403";

Saved full() {
  return {
      .history = true,
      .lead_s = 7,
      .recall = Trend{40 * kSecond, kUntil.ns - 60 * kSecond, -1234},
      .pledge = Pledge{0xABCDEF01, 12, kUntil, {{{100 * kSecond}, {100 * kSecond + 500}}}, kUntil - kSecond}};
}

TEST(Saved, IsWrittenAsVersion1) { EXPECT_EQ(to_hex(encode_saved(full(), kZero)), kVersion1); }

TEST(Saved, ComesBackOnTheCounterOfALaterStart) {
  const Saved saved = decode_saved(from_hex(kVersion1).value_or(Bytes{}), kZero + 150 * kSecond);
  EXPECT_TRUE(saved.history);
  EXPECT_EQ(saved.lead_s, 7);
  EXPECT_EQ(saved.recall.value_or(Trend{}).at(-110 * kSecond), kUntil.ns - 60 * kSecond);
  EXPECT_EQ(saved.recall.value_or(Trend{}).ppb, -1234);
  const Pledge pledge = saved.pledge.value_or(Pledge{});
  EXPECT_EQ(std::tuple(pledge.group, pledge.number, pledge.until, pledge.unanchored_until),
            std::tuple(0xABCDEF01, 12, kUntil, kUntil - kSecond));
  EXPECT_EQ(pledge.ends,
            (Interval<Counter>{{-50 * kSecond - kMillisecond}, {-50 * kSecond + kMillisecond + 500}}));
}

TEST(Saved, BytesCutShortStillSayThatThereWasATime) {
  const Bytes bytes = encode_saved(full(), kZero);
  EXPECT_FALSE(decode_saved({}, kZero).history);
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    const Saved saved = decode_saved(ByteView(bytes).first(size), kZero);
    EXPECT_TRUE(saved.history && !saved.recall && !saved.pledge) << size;
  }
}

TEST(Saved, ACalendarDecadesOffLosesTheInstantsButNotThePledge) {
  const Saved saved = decode_saved(encode_saved(full(), kZero), CalendarTime{0});
  EXPECT_FALSE(saved.recall);
  EXPECT_EQ(saved.pledge.value_or(Pledge{}).until, kUntil);
  EXPECT_FALSE(saved.pledge.value_or(Pledge{}).ends);
}

}  // namespace
}  // namespace meshtime
