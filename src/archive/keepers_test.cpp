#include "archive/keepers.h"

#include <gmock/gmock.h>

#include "host/os/test_folder.h"

namespace meshtime::archive {
namespace {

using testing::HasSubstr;

/// Confirmed at the date `number`, on a disk of its own that is mounted where all the others are.
Keeper on_disk(std::uint64_t number) {
  return {.line = number,
          .identity = number,
          .volume = number,
          .trust = Trust::confirmed,
          .path = 1,
          .mount = 1,
          .may_be_on_root = false,
          .confirmed_ns = number,
          .found_ns = 100};
}

Keeper under_the_mount_point(std::uint64_t number) {
  Keeper keeper = on_disk(number);
  keeper.mount = 2;
  keeper.may_be_on_root = true;
  return keeper;
}

Keeper unconfirmed(Keeper keeper) {
  keeper.trust = Trust::unconfirmed;
  keeper.confirmed_ns = 0;
  return keeper;
}

struct Giver : testing::Test {
  TestFolder folder;
  Keepers keepers{{folder.path / "first", folder.path / "second"}};

  std::string admit(const Keeper& keeper) { return keepers.admit(keeper, folder.path); }
};

TEST_F(Giver, TakesDisksThatTakeTurnsAtOneMountPoint) {
  for (const std::uint64_t disk : {2U, 1U, 2U, 1U}) EXPECT_EQ(admit(on_disk(disk)), "");
  EXPECT_EQ(admit(unconfirmed(on_disk(3))), kIsUnconfirmed);
}

TEST_F(Giver, RefusesAnEarlierConfirmationThatItHasNeverMet) {
  EXPECT_EQ(admit(on_disk(2)), "");
  EXPECT_THAT(admit(under_the_mount_point(1)), HasSubstr("taken its place"));
  EXPECT_EQ(admit(under_the_mount_point(3)), "");
}

TEST_F(Giver, TakesOneOnAnotherDiskForASuccessorOnlyOnceItIsConfirmedAgain) {
  EXPECT_EQ(admit(on_disk(1)), "");
  Keeper later = on_disk(2);
  later.is_confirmed_again = false;
  EXPECT_EQ(admit(later), "");
  EXPECT_THAT(keepers.forerunners_of(later), testing::IsEmpty());
  later.is_confirmed_again = true;
  EXPECT_THAT(keepers.forerunners_of(later), testing::Contains(1));
  Keeper restored = unconfirmed(on_disk(3));
  restored.volume = 1;
  EXPECT_THAT(keepers.forerunners_of(restored), testing::AllOf(testing::Contains(1), testing::Each(1)));
  later.identity = 4;
  EXPECT_EQ(admit(later), "");
  restored.volume = later.volume;
  EXPECT_THAT(keepers.forerunners_of(restored), testing::IsSupersetOf({1, 2}));
}

TEST_F(Giver, IsNotHeldUpByADateThatHasYetToCome) {
  EXPECT_EQ(admit(under_the_mount_point(1000)), "");
  EXPECT_EQ(admit(on_disk(2)), "");
  EXPECT_THAT(admit(under_the_mount_point(1000)), HasSubstr("taken its place"));
}

TEST_F(Giver, TakesOneThatIsBegunAgainOnlyInAPlaceThatStillStands) {
  EXPECT_EQ(admit(under_the_mount_point(1)), "");
  Keeper again = unconfirmed(under_the_mount_point(1));
  again.identity = 10;
  EXPECT_EQ(admit(again), "");
  again.identity = 11;
  again.path = 2;
  EXPECT_EQ(admit(again), kIsUnconfirmed);
  EXPECT_EQ(admit(on_disk(2)), "");
  again.path = 1;
  EXPECT_THAT(admit(again), HasSubstr("taken its place"));
}

TEST_F(Giver, KeepsItsOrderWhenAnOldNoteComesBack) {
  EXPECT_EQ(admit(under_the_mount_point(1)), "");
  const std::string old = folder.read("second");
  for (const char* note : {"first", "second"}) remove(folder.path / note);
  EXPECT_EQ(admit(on_disk(2)), "");
  folder.write("second", old);
  EXPECT_THAT(admit(under_the_mount_point(1)), HasSubstr("taken its place"));
  EXPECT_EQ(admit(on_disk(2)), "");
}

TEST_F(Giver, StillKnowsWhatVersion07Did) {
  folder.write("first", "- 1 1 1\n");
  Keeper old = unconfirmed(on_disk(1));
  old.trust = Trust::of_0_7;
  EXPECT_EQ(admit(old), "");
  old.identity = old.line = old.volume = 2;
  EXPECT_EQ(admit(old), kIsUnconfirmed);
}

TEST_F(Giver, GivesNothingUpWhileANoteCannotBeRead) {
  create_directory(folder.path / "second");
  EXPECT_THROW(admit(on_disk(1)), std::system_error);
}

}  // namespace
}  // namespace meshtime::archive
