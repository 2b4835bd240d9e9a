#include "device/roster/census.h"

#include <gmock/gmock.h>

#include "common/base/error.h"
#include "device/roster/rules.h"
#include "device/roster/test_mesh.h"

namespace meshtime {
namespace {

std::vector<DeviceId> take_census(TestMesh& mesh, std::uint64_t number,
                                  const std::optional<KeyPair>& signer = {}) {
  CensusReport report = mesh.at(0)
                            .census(RosterAuthority(signer.value_or(mesh.mine.authority), {})
                                        .call_census(*mesh.mine.roster, number),
                                    mesh.now)
                            .or_throw<BadInput>();
  for (; !report.finished; report = mesh.at(0).census({}, mesh.now).value) mesh.run(kSecond);
  std::vector<DeviceId> alive;
  alive.reserve(report.answers.size());
  for (const Bytes& answer : report.answers)
    alive.push_back(census_answerer(answer, number, *mesh.mine.roster).value_or(kMaxDevices));
  return alive;
}

TEST(Census, FindsTheLiveVotersAndTheDrawAmongAllThatCanBeReached) {
  TestMesh mesh(120, 2, 0.1);
  mesh.cut_before = 81;
  // The voters are then no longer the nominees.
  const RosterPtr reseated =
      RosterAuthority(mesh.mine.authority, {}).survey(*mesh.mine.roster, {{0, {1}}, {1, {0}}});
  mesh.offer(0, *reseated);
  mesh.mine.roster = reseated;
  mesh.run(1000 * kSecond);
  mesh.take_sent();
  const Roster& roster = *mesh.mine.roster;
  std::vector<DeviceId> near = all_devices(roster);
  near.resize(mesh.cut_before);
  const std::vector<DeviceId> alive = take_census(mesh, 1);
  EXPECT_THAT(alive, testing::IsSubsetOf(near));
  EXPECT_EQ(draw_voters(roster, alive), draw_voters(roster, near));
  EXPECT_EQ(live_voters(roster, alive), live_voters(roster, near));
  EXPECT_LT(mesh.take_sent(), near.size() * 120);
  mesh.run(10 * kSecond);
  mesh.take_sent();
  mesh.run(60 * kSecond);
  EXPECT_LT(mesh.take_sent(), near.size());
}

TEST(Census, ReachesDevicesThatHaveYetToHearOfItsSigner) {
  TestMesh mesh(30, 2, 0.1);
  mesh.run(1000 * kSecond);
  const RosterPtr spared =
      RosterAuthority(mesh.mine.authority, {}).name_spare(*mesh.mine.roster, test_key(90).public_key);
  mesh.offer(0, *RosterAuthority(test_key(90), {}).name_successor(*spared, test_key(91).public_key));
  EXPECT_EQ(take_census(mesh, 1, test_key(91)).size(), 30U);
}

TEST(Census, ACallerThatHasForgottenTheLastNumberIsToldIt) {
  TestMesh mesh(8, 2, 0.1);
  take_census(mesh, 500);
  mesh.run(3600 * kSecond);
  for (const DeviceId device : {0U, 1U, 2U}) mesh.start(device);
  mesh.run(kSecond);
  const auto call = [&](std::uint64_t number) {
    return census_call(mesh.mine.authority, number, *mesh.mine.roster);
  };
  CensusReport report = mesh.at(0).census(call(7), mesh.now).value;
  for (; !report.finished && report.number == 7; report = mesh.at(0).census({}, mesh.now).value)
    mesh.run(kSecond);
  ASSERT_EQ(report.number, 500U);
  EXPECT_EQ(take_census(mesh, 501).size(), 8U);

  mesh.run(3600 * kSecond);
  mesh.take_sent();
  for (int replays = 0; replays < 600; ++replays, mesh.run(kSecond / 10))
    mesh.at(4).on_message(call(7), mesh.now);
  EXPECT_LT(mesh.take_sent(), 60U);
}

TEST(Census, ANewSignerBeginsItsOwnNumbers) {
  TestMesh mesh(4, 2, 0);
  take_census(mesh, 500);
  const RosterPtr spared =
      RosterAuthority(mesh.mine.authority, {}).name_spare(*mesh.mine.roster, test_key(90).public_key);
  mesh.offer(0, *RosterAuthority(test_key(90), {}).name_successor(*spared, test_key(91).public_key));
  EXPECT_EQ(take_census(mesh, 7, test_key(91)).size(), 4U);
}

TEST(Census, CountsNoDeviceThatCannotVote) {
  TestMesh mesh(4, 1, 0);
  mesh.at(2).set_able_to_vote(false);
  EXPECT_THAT(take_census(mesh, 1), testing::UnorderedElementsAre(0, 1, 3));
}

TEST(Census, OfOneGroupLeavesOutTheRest) {
  TestMesh mesh(9, 3, 0.1);
  const auto follow = [&](DeviceId first_of_other) {
    for (DeviceId device = 0; device < 9; ++device)
      mesh.at(device).set_group(device < first_of_other ? 7 : 8);
  };
  follow(5);
  mesh.at(2).set_group(std::nullopt);
  const std::uint64_t first = census_number(0, 7);
  EXPECT_THAT(take_census(mesh, first), testing::UnorderedElementsAre(0, 1, 3, 4));
  // Those that join the group meanwhile answer too.
  follow(6);
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.at(0).census({}, mesh.now).value.answers.size(), 6U);
  EXPECT_EQ(take_census(mesh, census_number(first, std::nullopt)).size(), 9U);
}

TEST(Census, OfOneGroupTakesNothingFromAnOutsiderThatAnswers) {
  TestMesh mesh(9, 3, 0.1);
  for (DeviceId device = 0; device < 9; ++device) mesh.at(device).set_group(7);
  mesh.is_outsider = [](DeviceId sender, DeviceId hearer) { return sender >= 4 && hearer < 4; };
  const std::uint64_t first = census_number(0, 7);
  EXPECT_THAT(take_census(mesh, first), testing::UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_EQ(take_census(mesh, census_number(first, std::nullopt)).size(), 9U);
}

TEST(Census, TakesNoOldOrForeignCallAndNoAnswerToOne) {
  TestMesh mesh(3, 2, 0);
  EXPECT_THAT(take_census(mesh, 5), testing::UnorderedElementsAre(0, 1, 2));
  const CensusReport old = mesh.at(0).census({}, mesh.now).value;
  EXPECT_TRUE(mesh.at(0).census(census_call(mesh.mine.authority, 4, *mesh.mine.roster), mesh.now).problem);
  EXPECT_TRUE(mesh.at(0).census(census_call(test_key(1), 6, *mesh.mine.roster), mesh.now).problem);

  mesh.cut_before = 2;
  EXPECT_THAT(take_census(mesh, 6), testing::UnorderedElementsAre(0, 1));
  for (Bytes answer : old.answers) {
    mesh.at(0).on_message(answer, mesh.now);
    answer.at(8) = 6;
    mesh.at(0).on_message(answer, mesh.now);
  }
  EXPECT_EQ(mesh.at(0).census({}, mesh.now).value.answers.size(), 2U);
}

}  // namespace
}  // namespace meshtime
