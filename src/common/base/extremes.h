// The few most extreme of a stream of values, for rules that outvote a liar.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <utility>

namespace meshtime {

/// Keeps the first N values in the order `Before`. Places that no value has beaten hold `otherwise`.
template <class T, std::size_t N, class Before>
class Extremes {
 public:
  explicit constexpr Extremes(T otherwise) { kept_.fill(otherwise); }

  constexpr void add(T value) {
    for (T& place : kept_) {
      if (Before{}(value, place)) std::swap(value, place);
    }
  }
  /// The most extreme value once `dropped` others are set aside.
  [[nodiscard]] constexpr T without(std::size_t dropped) const { return kept_[dropped]; }
  [[nodiscard]] constexpr const std::array<T, N>& all() const { return kept_; }

 private:
  std::array<T, N> kept_{};
};

template <class T, std::size_t N = 2>
using Highest = Extremes<T, N, std::greater<>>;
template <class T, std::size_t N = 2>
using Lowest = Extremes<T, N, std::less<>>;

}  // namespace meshtime
