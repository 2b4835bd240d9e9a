#include "inquiry/timeline/timeline.h"

#include <gtest/gtest.h>

#include <ctime>

namespace meshtime::inquiry {
namespace {

/// The processor time that it takes.
std::clock_t arrange_one_instant(std::size_t events) {
  const Answer answer{
      .counter = {kSecond}, .boot = 1, .interval = Interval<MeshTime>{{kSecond}, {2 * kSecond}}};
  std::vector<Event> batch(events, {.timing = {1, answer}});
  for (std::size_t each = 0; each < events; ++each) batch[each].id.seq = each;
  const std::clock_t began = std::clock();
  const std::vector<TimelineRow> rows = arrange(std::move(batch));
  const std::clock_t took = std::clock() - began;
  EXPECT_TRUE(rows.back().could_be_first());
  EXPECT_EQ(rows.back().unordered.size(), 1U);
  EXPECT_EQ(rows.back().unordered.at(0).last, events - 2);
  return took;
}

TEST(Timeline, ABatchOfOneInstantDoesNotTakeTheSquareOfItsSize) {
  std::clock_t apart = 0;
  for (int batch = 0; batch < 64; ++batch) apart += arrange_one_instant(256);
  EXPECT_LT(arrange_one_instant(16'384), 16 * apart);
}

}  // namespace
}  // namespace meshtime::inquiry
