#include "stream/told.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <set>

#include "host/os/test_folder.h"

namespace meshtime::stream {
namespace {

Mark mark_of(std::uint64_t number) {
  return {number % 3 == 0 ? Matter::last_stamp : Matter::doubt, {{.device = 7, .boot = 9}, number / 2, 0}};
}

std::set<Mark> marks_of(const Told& told) {
  std::set<Mark> marks;
  for (const auto& [mark, count] : told.marks()) marks.insert(mark);
  return marks;
}

TEST(Told, AnySumOfAnyConsumerGivesItsMarksBack) {
  const TestFolder folder;
  const std::vector files{folder.path / "a file/told", folder.path / "cache/told"};
  std::ofstream(folder.path / "a file") << "so that the first takes no writes";
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): a failure must repeat.
  std::vector<std::pair<std::uint64_t, std::set<Mark>>> given{{}};
  for (int run = 0; run < 100; ++run) {
    // Two at once, so neither knows the other's steps.
    std::vector<Told> both;
    for (int each = 0; each < 2; ++each) {
      const auto& [sum, marks] = given[random() % given.size()];
      both.emplace_back(sum, files);
      ASSERT_TRUE(both.back().is_known());
      ASSERT_EQ(marks_of(both.back()), marks);
    }
    for (int step = 0; step < 10; ++step) {
      Told& told = both[random() % 2];
      told.set(mark_of(random() % 40), random() % 2 == 0);
      told.save();
      given.emplace_back(told.sum(), marks_of(told));
    }
    std::ofstream(files[1], std::ios::app) << "1234 7-00";
  }
}

TEST(Told, WithNoFileASumIsKnownOnlyByWhatStands) {
  const std::vector standing{mark_of(1), mark_of(2), mark_of(4)};
  Told first(0, {});
  first.set(standing[0], true);
  first.set(standing[1], true);
  Told same(first.sum(), {});
  EXPECT_FALSE(same.is_known());
  EXPECT_TRUE(same.identify(standing));
  EXPECT_EQ(same.sum(), first.sum());
  Told changed(first.sum(), {});
  EXPECT_FALSE(changed.identify({standing[1], standing[2]}));
  EXPECT_EQ(changed.sum(), 0);
}

TEST(Told, NoBytesInItsFileGiveFalseMarks) {
  const TestFolder folder;
  const std::vector files{folder.path / "told"};
  Told told(0, files);
  for (std::uint64_t number = 0; number < 8; ++number) told.set(mark_of(number), true);
  told.save();
  std::string whole;
  std::getline(std::ifstream(files[0]), whole, '\0');
  std::mt19937_64 random(2);  // NOLINT(bugprone-random-generator-seed): the same.
  for (int trial = 0; trial < 2000; ++trial) {
    std::string spoilt = whole;
    for (int each = 0; each <= trial % 4; ++each)
      spoilt[random() % spoilt.size()] =
          trial % 2 == 0 ? whole[random() % whole.size()] : static_cast<char>(random());
    std::ofstream(files[0]) << spoilt;
    Told again(told.sum(), files);
    again.identify({});
    for (const Mark& mark : marks_of(again)) ASSERT_TRUE(told.has(mark)) << spoilt;
  }
}

}  // namespace
}  // namespace meshtime::stream
