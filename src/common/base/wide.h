// 128-bit sums and products, for hosts and tools. The device keeps to `rounding.h`.
#pragma once

#include <concepts>
#include <cstdint>

namespace meshtime {

__extension__ using Wide = __int128;

/// floor(n / d) for d > 0.
constexpr std::int64_t divide_down(std::same_as<Wide> auto n, std::int64_t d) {
  return static_cast<std::int64_t>(n / d - (n % d < 0 ? 1 : 0));
}

/// ceil(n / d) for d > 0.
constexpr std::int64_t divide_up(std::same_as<Wide> auto n, std::int64_t d) { return -divide_down(-n, d); }

}  // namespace meshtime
