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
constexpr std::string_view kVersion2 =
    "020f03070380c09cbefc9ff1fa3188a0d7c2bba3f1fa310709a3136e1f80a8f6f4d99df1fa31000000000000004d00000000"
    "0000000080a0d7c2bba3f1fa31f40328a01f090a80a0d7c2bba3f1fa310880f88089b4a3f1fa31";

Saved full() {
  return {.era = {3},
          .history = true,
          .lead_s = 7,
          .recall = Recall{Counter{40 * kSecond}, {kUntil, kUntil + 9}, kUntil + 4, -1234, 55},
          .undertaking = Undertaking{77,
                                     true,
                                     true,
                                     Counter{kSecond},
                                     {kUntil, kUntil + 500},
                                     20,
                                     4000,
                                     {{{-5, 5}, {kUntil.ns}, 8}}},
          .ceiling = kUntil - kSecond,
          .tie = Tie{{kUntil.ns}, {-7, 9}}};
}

TEST(Saved, Version1ComesBackOnTheCounterOfALaterStart) {
  const Saved saved = decode_saved(from_hex(kVersion1).value_or(Bytes{}), kZero + 150 * kSecond, {});
  EXPECT_TRUE(saved.history);
  EXPECT_EQ(saved.lead_s, 7);
  const Recall recall = saved.recall.value_or(Recall{});
  EXPECT_EQ(std::tuple(recall.at, recall.guess, recall.ppb),
            std::tuple(Counter{-110 * kSecond}, kUntil - 60 * kSecond, -1234));
  // Its pledge ended at some instant in the 500 ns from then.
  const Undertaking undertaking = saved.undertaking.value_or(Undertaking{});
  EXPECT_EQ(undertaking.at, Counter{-50 * kSecond});
  EXPECT_TRUE(undertaking.bounds.holds({kUntil - 500, kUntil}));
}

TEST(Saved, ComesBackWhole) {
  const Bytes bytes = encode_saved(full(), kZero);
  const Saved saved = decode_saved(bytes, kZero + kSecond, {});
  EXPECT_EQ(saved.undertaking.value_or(Undertaking{}).at, Counter{});
  EXPECT_EQ(saved.recall.value().at, Counter{39 * kSecond});
  EXPECT_EQ(encode_saved(decode_saved(bytes, kZero, {}), kZero), bytes);
}

TEST(Saved, SoDoARecallsGroupAndPredictionAndARoughCeiling) {
  const Saved saved = decode_saved(
      encode_saved({.recall = Recall{.group = 77, .predicted_ppb = -5}, .ceiling_is_rough = true}, kZero),
      kZero, {});
  EXPECT_EQ(
      std::tuple(saved.recall.value().group, saved.recall.value().predicted_ppb, saved.ceiling_is_rough),
      std::tuple(77U, std::optional<std::int64_t>(-5), true));
}

TEST(Saved, ExtrasComeBackAndThoseOfALaterReleaseAreSkipped) {
  Saved placed = full();
  placed.recall.value().place = {130, 17, 8};
  Bytes bytes = encode_saved(placed, kZero, {}, kMillisecond);
  bytes.at(encode_saved(full(), kZero).size()) += 4;
  bytes.insert(bytes.end(), {99, 2, 0xFF, 0xFF});
  const Saved saved = decode_saved(bytes, kZero, {});
  EXPECT_EQ(encode_saved(saved, kZero, {}, saved.calendar_lag),
            encode_saved(placed, kZero, {}, kMillisecond));
}

TEST(Saved, BytesCutShortStillSayThatThereWasATime) {
  const Bytes bytes = encode_saved(full(), kZero);
  EXPECT_FALSE(decode_saved({}, kZero, {}).history);
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    const Saved saved = decode_saved(ByteView(bytes).first(size), kZero, {});
    EXPECT_TRUE(saved.history && !saved.recall && !saved.undertaking) << size;
  }
}

TEST(Saved, ACalendarDecadesOffLosesTheInstantsButNotTheUndertaking) {
  const Saved saved = decode_saved(encode_saved(full(), kZero), CalendarTime{0}, {});
  EXPECT_FALSE(saved.recall.value_or(full().recall.value_or(Recall{})).at);
  EXPECT_EQ(saved.undertaking.value_or(Undertaking{}).group, 77U);
  EXPECT_FALSE(saved.undertaking.value_or(Undertaking{}).at);
}

TEST(Saved, Version2KeepsAllButItsInstantsWhichNameNoClock) {
  Saved expected = full();
  expected.tie.reset();
  expected.recall.value().at.reset();
  expected.undertaking.value().at.reset();
  EXPECT_EQ(encode_saved(decode_saved(from_hex(kVersion2).value(), kZero, {}), kZero),
            encode_saved(expected, kZero));
}

}  // namespace
}  // namespace meshtime
