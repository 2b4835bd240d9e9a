#include "device/groups/passed_marks.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

// What a device takes from three neighbours that all tell the same bounds.
std::optional<Interval<MeshTime>> told_in(EraTag era, const RosterPtr& roster = nullptr) {
  TestScene scene;
  if (roster) scene.mine.roster = roster;
  for (int round = 0; round < 10; ++round) {
    const ToldMark mark{scene.now, {scene.time() - kSecond, scene.time() + kSecond}};
    for (const DeviceId device : {10U, 11U, 12U})
      scene.speakers[device].position = {.era = era, .mine_wide = mark};
    scene.round();
  }
  return neighbours_mine_wide({.roster = &scene.roster(),
                               .neighbourhood = &scene.neighbourhood,
                               .peers = &scene.peers,
                               .self = TestScene::kSelf,
                               .now = scene.now});
}

TEST(PassedMarks, BoundsOnAnotherErasTimeAreNotTaken) {
  EXPECT_TRUE(told_in({}));
  for (const std::uint32_t era : {1U, 2U, 300U}) EXPECT_FALSE(told_in({era})) << era;
}

TEST(PassedMarks, NorAreThoseOfAnotherEraOfTheSameNumber) {
  const TestScene scene;
  const auto begun_at = [&](Nanos date) {
    return RosterAuthority(scene.mine.authority, TrueTime{date})
        .new_era(scene.roster(), std::array{0U, 1U, 2U, 3U});
  };
  const RosterPtr own = begun_at(TestScene::kAhead);
  EXPECT_TRUE(told_in(tag_of(own->era().id()), own));
  EXPECT_FALSE(told_in(tag_of(begun_at(TestScene::kAhead + 1)->era().id()), own));
}

}  // namespace
}  // namespace meshtime
