#include "device/evidence/history.h"

#include <gtest/gtest.h>

namespace meshtime {
namespace {

Bearing some_bearing(Nanos at) {
  Bearing bearing{
      .freedom = {1, 2, 3}, .own = 2, .at = at, .vouchers = {{7, 100, 200}}, .left_out = {{9, 3}}};
  bearing.rules.ratings.tick_ns = 1 + at / (50 * kSecond);
  bearing.bounds[1] = {kMaxTime - 9, kMaxTime};
  bearing.baselines[3] = {at - kSecond, {-kMaxCounter, 5}, 11};
  bearing.ageing = {at - 4, at + kSecond / 2, std::make_shared<const RulerBaselines>(), {5, 6}};
  bearing.own_feed = 300;
  return bearing;
}

TEST(History, GivesBackEveryFieldOfABearingThatItHasPacked) {
  History history;
  std::weak_ptr<const Bearing> first;
  for (Nanos at = 0; at < 100 * kSecond; at += kSecond) {
    const auto bearing = std::make_shared<const Bearing>(some_bearing(at));
    if (at == 0) first = bearing;
    history.add({.truth = bearing}, {at});
  }
  EXPECT_TRUE(first.expired());
  for (Nanos at = 0; at < 100 * kSecond; at += kSecond) {
    const Bearing& kept = *history.at({at + 1}).truth;
    const Bearing made = some_bearing(at);
    const auto fields = [](const Bearing& b) {
      const Sample baseline = b.baselines[3].value_or(Sample{});
      return std::tuple(b.rules, b.freedom.slope_ppb, b.freedom.shock_ppb, b.freedom.wander_ppb_s, b.own,
                        baseline.x, baseline.y, baseline.lag, b.ageing.since, b.ageing.whole_until,
                        b.ageing.slip, b.ageing.younger != nullptr, encode_part(Role::truth, b));
    };
    EXPECT_TRUE(fields(kept) == fields(made)) << at;
  }
}

TEST(History, KeepsYoungerBaselinesOnlyForBearingsThatServedLongEnoughToAge) {
  History history;
  std::vector<std::weak_ptr<const RulerBaselines>> younger;
  for (const Nanos at : {Nanos{0}, kSecond / 4, kSecond}) {
    const auto bearing = std::make_shared<const Bearing>(some_bearing(at));
    younger.emplace_back(bearing->ageing.younger);
    history.add({.truth = bearing}, {at});
  }
  EXPECT_TRUE(younger[0].expired());
  EXPECT_FALSE(younger[1].expired());
  EXPECT_EQ(history.at({kSecond - 1}).truth->ageing.younger, younger[1].lock());
}

TEST(History, GivesTheSamePointerWhileAnybodyHoldsIt) {
  History history;
  for (Nanos at = 0; at < 5; ++at)
    history.add({.truth = std::make_shared<const Bearing>(some_bearing(at))}, {at});
  const auto held = history.at({1}).truth;
  EXPECT_EQ(history.at({2}).truth->at, 2);
  EXPECT_EQ(history.at({1}).truth, held);
  EXPECT_EQ(history.at({-1}).truth, nullptr);
}

}  // namespace
}  // namespace meshtime
