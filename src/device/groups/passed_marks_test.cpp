#include "device/groups/passed_marks.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

// What a device of the first era takes from three neighbours that all tell the same bounds.
std::optional<Interval<MeshTime>> told_in(std::uint32_t era) {
  TestScene scene;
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
  EXPECT_TRUE(told_in(0));
  for (const std::uint32_t era : {1U, 2U, 300U}) EXPECT_FALSE(told_in(era)) << era;
}

}  // namespace
}  // namespace meshtime
