#include "device/record/testimony.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr Nanos kToday = 1'800'000'000 * kSecond;
constexpr EraId kEra{1, {5, 6}};

/// A holder whose counter is 5 s ahead of the issuer's, in a mine whose time gains `gain_ppm` on both.
Answer holder_answer(Counter theirs, std::int64_t gain_ppm, Nanos half_width) {
  const Nanos time = kToday + theirs.ns + theirs.ns / 1'000'000 * gain_ppm;
  return {.counter = theirs + 5 * kSecond,
          .era = kEra,
          .interval = {{{time - half_width}, {time + half_width}}},
          .group = 9,
          .group_interval = {{{time - 90'000}, {time + 90'000}}},
          .true_interval = {{{time - 3 * half_width}, {time + half_width}}}};
}

template <class T>
void expect_just_holds(const std::optional<Interval<T>>& outer, const std::optional<Interval<T>>& inner) {
  if (!outer || !inner) FAIL();
  EXPECT_EQ(outer->hull(*inner), *outer);
  EXPECT_LE(outer->width(), inner->width() + 10 * kMicrosecond);
}

TEST(Testimony, HoldsTheHoldersOwnBoundsAtEveryStampAndFitsASmallFrame) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    const std::int64_t gain_ppm = random.below(1000) - 500;
    const Nanos half_width = 1 + random.below(round % 2 == 0 ? kMillisecond : 30 * kSecond);
    const auto own = [&](Counter theirs) { return holder_answer(theirs, gain_ppm, half_width); };
    Entry entry{.stamps = std::vector<Stamp>(1 + random.next() % 20), .era = kEra};
    for (Stamp& stamp : entry.stamps) stamp.answer = own({100 * kSecond + random.below(kSecond)});
    const Counter arrival{107 * kSecond};

    const Receipt receipt = testify(entry, {}, 3999, own(arrival), own);
    Writer witness;
    write_witness(witness, receipt);
    EXPECT_LE(witness.view().size(), kMaxWitnessBytes);
    EXPECT_EQ(decode_receipts(encode_receipts(std::array{receipt})), std::vector{receipt});
    for (std::size_t i = 0; i < entry.stamps.size(); ++i) {
      const Counter reading = entry.stamps[i].answer.counter;
      const ReadingBounds said = bounds_at_stamp(receipt, entry, i);
      if (said.interval || half_width < 100 * kMillisecond)
        expect_just_holds(said.interval, own(reading).interval);
      expect_just_holds(said.group_interval, own(reading).group_interval);
      expect_just_holds(said.true_interval, own(reading).true_interval);
      EXPECT_GE(said.age, arrival - reading);
      EXPECT_LE(said.age, arrival - reading + 4 * kMillisecond);
    }
  }
}

TEST(Testimony, SaysNothingOfAnotherGroupOrOfAReadingThatItCannotPlace) {
  const auto own = [](Counter theirs) {
    return theirs.ns > 0 ? std::optional(holder_answer(theirs, 0, 1000)) : std::nullopt;
  };
  Entry entry{.stamps = {{.answer = holder_answer({}, 0, 1)}}, .era = kEra};
  entry.stamps[0].answer.group = 10;
  const Answer on_arrival = holder_answer({6 * kSecond}, 0, 1000);
  EXPECT_TRUE(testify(entry, {}, 2, on_arrival, own).reading.interval);
  EXPECT_FALSE(testify(entry, {}, 2, on_arrival, own).reading.group_interval);
  entry.stamps.emplace_back();
  EXPECT_EQ(testify(entry, {}, 2, on_arrival, own).reading, ReadingBounds{});
  EXPECT_TRUE(testify(entry, {}, 2, on_arrival, own).interval);
}

TEST(Testimony, SaysNothingOfMeshTimeInAnotherEraOfTheSameNumber) {
  const auto own = [](Counter theirs) { return holder_answer(theirs, 0, 1000); };
  // A holder that lacks the entry's roster cannot name its era at all.
  for (const EraId era : {EraId{1, {5, 7}}, EraId{}}) {
    const Receipt receipt =
        testify({.stamps = {{.answer = own({})}}, .era = era}, {}, 2, own({kSecond}), own);
    EXPECT_FALSE(receipt.interval || receipt.reading.interval);
    EXPECT_TRUE(receipt.reading.true_interval);
  }
}

}  // namespace
}  // namespace meshtime
