#include "device/log/copies/assess.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr Seq kEntries = 12;

RangeSet any_places(Random& random, double share) {
  RangeSet places;
  for (Seq seq = 0; seq < kEntries; ++seq) {
    if (random.unit() < share) places.add({seq, seq + 1});
  }
  return places;
}

LogState any_state(Random& random) {
  LogState state{.end = kEntries, .stored = any_places(random, 0.9), .collected = any_places(random, 0.1)};
  state.entrusted = any_places(random, 0.5);
  state.withdrawn = any_places(random, 0.5) & state.collected;
  for (DeviceId device = 0; device < 4; ++device) {
    state.copies.push_back({.device = device,
                            .kind = device == 0 ? Copy::Kind::collector : Copy::Kind::archive,
                            .held = any_places(random, 0.4),
                            .said = Uptime{random.below(100)}});
  }
  return state;
}

/// By the manual's words, for one entry.
bool is_vouched_for(const LogState& state, Seq seq, Uptime since) {
  int words = state.collected.contains(seq) && !state.withdrawn.contains(seq) ? 2 : 0;
  for (const Copy& copy : state.copies) {
    if (copy.held.contains(seq) && copy.said >= since) words += copy.kind == Copy::Kind::collector ? 2 : 1;
  }
  return words >= 2;
}

TEST(Assess, AnEntryIsExposedUnlessRecentWordsOrAProofSayOtherwise) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const LogState state = any_state(random);
    const RangeSet proven = any_places(random, 0.3);
    const Facts facts{.state = state,
                      .duty = trial % 2 == 0 ? Duty::issuer : Duty::heir,
                      .spread = {proven, proven, proven | any_places(random, 0.3)},
                      .recent_from = Uptime{random.below(100)}};
    const Assessment need = assess(facts);
    for (Seq seq = 0; seq < kEntries; ++seq) {
      const bool is_mine = state.stored.contains(seq) && (need.own || state.entrusted.contains(seq));
      const bool is_underground = is_mine && !is_vouched_for(state, seq, kLongAgo);
      ASSERT_EQ(need.exposed.contains(seq),
                is_mine && !proven.contains(seq) && !is_vouched_for(state, seq, facts.recent_from));
      ASSERT_EQ(need.unspread.contains(seq), is_underground && !facts.spread.enough.contains(seq));
      ASSERT_TRUE(seq >= need.first_owed || !is_underground || proven.contains(seq));
    }
  }
}

TEST(Assess, OnceACollectorHasLeftHoldersFreeOnlyWhatAGatewayHasJustVouchedFor) {
  LogState state{.collected = {0, 4}};
  state.copies.push_back({.kind = Copy::Kind::archive, .held = {0, 2}, .said = Uptime{10}});
  EXPECT_EQ(freeable_at_holders(state, Uptime{10}, true), RangeSet(0, 4));
  EXPECT_EQ(freeable_at_holders(state, Uptime{11}, true), RangeSet(2, 4));
  EXPECT_EQ(freeable_at_holders(state, Uptime{10}, false), RangeSet(0, 2));
  EXPECT_EQ(freeable_at_holders(state, Uptime{11}, false), RangeSet());
}

}  // namespace
}  // namespace meshtime
