#include "common/base/sorting.h"

#include <numeric>
#include <utility>
#include <vector>

namespace meshtime {

void sort_places(const Sortable& sortable, bool stable) {
  std::vector<std::size_t> source(sortable.count);
  std::iota(source.begin(), source.end(), 0);
  const auto is_less = [&](std::size_t first, std::size_t second) {
    return stable && first < second ? !sortable.is_less(sortable.items, second, first)
                                    : sortable.is_less(sortable.items, first, second);
  };
  std::sort(source.begin(), source.end(), is_less);
  for (std::size_t start = 0; start < source.size(); ++start) {
    std::size_t place = start;
    for (; source[place] != start; place = std::exchange(source[place], place))
      sortable.swap(sortable.items, place, source[place]);
    source[place] = place;
  }
}

}  // namespace meshtime
