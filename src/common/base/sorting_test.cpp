#include "common/base/sorting.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

TEST(Sorting, ByPlacesBreaksTiesAsTheLibraryDoes) {
  Random random(1);
  std::less<> less;
  auto key = &std::pair<std::int64_t, int>::first;
  for (int size = 0; size < 200; ++size) {
    std::vector<std::pair<std::int64_t, int>> items(static_cast<std::size_t>(size));
    for (int place = 0; auto& item : items) item = {random.below(7), place++};
    auto expected = items;
    const bool stable = size % 2 == 0;
    stable ? std::ranges::stable_sort(expected, less, key) : std::ranges::sort(expected, less, key);
    sort_by_places(items, less, key, stable);
    EXPECT_EQ(items, expected);
  }
}

}  // namespace
}  // namespace meshtime
