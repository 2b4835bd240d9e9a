#include "device/timekeeper/make_speech.h"

#include <gtest/gtest.h>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

TEST(MakeSpeech, StaleBoundsOnTrueTimeAreSaidForAVehicleWithNoGroupButNotInTraffic) {
  const MineRules rules{
      .ratings = {.bit_rate = 250'000, .max_frame_bytes = 116, .channels = 16, .timed_frames = true}};
  for (const DeviceId count : {8U, 9U}) {
    TestScene scene(40, rules);
    std::vector<RosterEntry> vehicles;
    for (DeviceId device = 40; device < 40 + count; ++device) {
      vehicles.push_back({.key = test_key(device).public_key, .vehicle = true});
      scene.speakers[device].position.orphan = true;
    }
    scene.mine.roster = RosterAuthority(scene.mine.authority, {}).enrol(scene.roster(), vehicles);
    scene.round();
    Surveyor surveyor(TestScene::kSelf, false, rules);
    surveyor.on_pulse({scene.now.ns, {scene.time().ns, scene.time().ns + kMicrosecond}});
    Situation situation;
    situation.roster = scene.mine.roster.get();
    situation.peers = &scene.peers;
    situation.now = scene.now;
    situation.truth_silence = 600 * kSecond;
    EXPECT_EQ(make_speech(situation, surveyor, false, scene.now.ns, 0).claim.truth.has_value(), count == 8);
  }
}

}  // namespace
}  // namespace meshtime
