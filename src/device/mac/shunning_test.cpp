#include "device/mac/shunning.h"

#include <gtest/gtest.h>

#include <bit>

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr MineRules kRules{.ratings = {.bit_rate = 250'000, .max_frame_bytes = 116, .channels = 16}};

/// One device's turns, as one neighbour hears them.
struct Sender {
  /// How many of them fail, where those on the `faded` places do and any other does by chance.
  int run(int count, unsigned faded, double loss = 0) {
    int failed = 0;
    for (int n = 0; n < count; ++n, time += pace.period) {
      const std::int64_t place = hopping.beacon_place(3, time, 0, shunning.shunned());
      const bool fails = (faded >> place & 1U) != 0 || random.unit() < loss;
      failed += fails ? 1 : 0;
      shunning.review();
      // A jam drops each attempt at a turn.
      for (int left = weight == Shunning::kAtRadio ? 3 : 1; left > 0; --left)
        shunning.note(place, fails, failures, weight);
    }
    return failed;
  }

  Pace pace{kRules};
  Hopping hopping{pace, kRules.ratings.channels};
  Shunning shunning{hopping.beacon_channels()};
  Failures failures{};
  Random random{1};
  Nanos time = 0;
  int weight = Shunning::kOnLink;
};

TEST(Shunning, FindsTheTwoGoodChannelsAgainWhenTheFadesMove) {
  Sender sender;
  for (const unsigned faded : {0b001111U, 0b111100U, 0b101011U}) {
    sender.run(240, faded);
    EXPECT_EQ(sender.shunning.shunned(), faded);
    EXPECT_EQ(sender.run(60, faded), 0);
  }
}

TEST(Shunning, LeavesAJamHoweverLongTheOtherChannelsWereJammedBefore) {
  Sender sender;
  sender.weight = Shunning::kAtRadio;
  for (const unsigned jammed : {0b001111U, 0b110000U, 0b111111U, 0b111100U, 0b100111U, 0b011110U}) {
    sender.run(jammed == 0b111111U ? 3000 : 400, jammed);
    if (jammed != 0b111111U) {
      EXPECT_EQ(sender.run(60, jammed), 0) << jammed;
    }
  }
}

TEST(Shunning, TakesEveryChannelBackInTheEnd) {
  Sender sender;
  sender.weight = Shunning::kAtRadio;
  sender.run(400, 0b001111);
  ASSERT_EQ(sender.shunning.shunned(), 0b001111);
  sender.run(12'000, 0);
  EXPECT_EQ(sender.shunning.shunned(), 0);
}

TEST(Shunning, LinksThatFadeOnOppositeChannelsEachKeepOne) {
  Shunning shunning(6);
  const std::array<unsigned, 2> faded{0b001111U, 0b110000U};
  std::array<Failures, 2> links{};
  const Sender sender;
  for (int turn = 0; turn < 900; ++turn) {
    const std::int64_t place =
        sender.hopping.beacon_place(3, turn * sender.pace.period, 0, shunning.shunned());
    for (std::size_t n = 0; n < links.size(); ++n) {
      shunning.note(place, (faded.at(n) >> place & 1U) != 0, links.at(n), Shunning::kOnLink);
      ASSERT_NE(faded.at(n) | shunning.shunned(), 0b111111U) << "link " << n << " in turn " << turn;
    }
    shunning.review(shunning.last_hope_of(links[0]) | shunning.last_hope_of(links[1]));
  }
}

TEST(Shunning, PassesOverOrdinaryLoss) {
  Sender sender;
  sender.run(2000, 0, 0.1);
  EXPECT_EQ(sender.shunning.shunned(), 0);
}

TEST(Shunning, KeepsTwoChannelsWhenAllFail) {
  Sender sender;
  for (int n = 0; n < 200; ++n) {
    sender.run(1, 0b111111);
    ASSERT_LE(std::popcount(sender.shunning.shunned()), 4);
  }
}

TEST(Shunning, ANeighbourThatKnowsNothingOfItStillHearsEveryChannelInUse) {
  const Sender sender;
  for (std::uint8_t shunned = 0; shunned < 0b111111; ++shunned) {
    int heard = 0;
    for (Nanos time = 0; time < sender.hopping.cycle(); time += sender.pace.period) {
      const std::int64_t place = sender.hopping.beacon_place(3, time, 0, shunned);
      EXPECT_EQ(shunned >> place & 1U, 0U);
      heard += place == sender.hopping.beacon_place(3, time, 0, 0) ? 1 : 0;
    }
    EXPECT_EQ(heard, 6 - std::popcount(shunned));
  }
}

TEST(Shunning, ALostLinkBringsBackFadedChannelsButNotJammedOnes) {
  Shunning shunning(6);
  Failures jammed{};
  Failures faded{};
  for (int turn = 0; turn < 3 * Shunning::kRest; ++turn) {
    shunning.note(0, true, jammed, Shunning::kAtRadio);
    shunning.note(1, true, faded, Shunning::kOnLink);
    shunning.review();
  }
  ASSERT_EQ(shunning.shunned(), 0b11);
  shunning.start_afresh();
  EXPECT_EQ(shunning.shunned(), 0b01);
}

}  // namespace
}  // namespace meshtime
