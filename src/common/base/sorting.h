// Sorting for the device core. Where size counts, every type shares one copy of each algorithm.
#pragma once

#include <algorithm>
#include <functional>

namespace meshtime {

/// Items that are known only by their places.
struct Sortable {
  void* items;
  std::size_t count;
  bool (*is_less)(void* items, std::size_t first, std::size_t second);
  void (*swap)(void* items, std::size_t first, std::size_t second);
};

/// Leaves them exactly as `std::sort` or `std::stable_sort` would, ties included.
void sort_places(const Sortable& sortable, bool stable);

template <class Range, class Less, class Key>
void sort_by_places(Range& range, Less& less, Key& key, bool stable) {
  struct Items {
    std::ranges::range_value_t<Range>* at;
    Less& less;
    Key& key;
  } items{std::data(range), less, key};
  const auto is_less = [](void* given, std::size_t first, std::size_t second) -> bool {
    const Items& each = *static_cast<Items*>(given);
    return each.less(std::invoke(each.key, each.at[first]), std::invoke(each.key, each.at[second]));
  };
  const auto swap = [](void* given, std::size_t first, std::size_t second) {
    std::swap(static_cast<Items*>(given)->at[first], static_cast<Items*>(given)->at[second]);
  };
  sort_places({&items, std::size(range), is_less, swap}, stable);
}

#ifdef __OPTIMIZE_SIZE__
inline constexpr bool kSortsByPlaces = true;
#else
inline constexpr bool kSortsByPlaces = false;
#endif

template <class Range, class Less = std::less<>, class Key = std::identity>
void sort_all(Range& range, Less less = {}, Key key = {}) {
  if constexpr (kSortsByPlaces) return sort_by_places(range, less, key, false);
  std::ranges::sort(range, less, key);
}

template <class Range, class Less = std::less<>, class Key = std::identity>
void stable_sort_all(Range& range, Less less = {}, Key key = {}) {
  if constexpr (kSortsByPlaces) return sort_by_places(range, less, key, true);
  std::ranges::stable_sort(range, less, key);
}

}  // namespace meshtime
