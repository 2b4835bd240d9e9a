// The fixed seeds whose mines, as drawn with channels, do not mend. The README's known issues name them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace meshtime::lab {

inline constexpr std::array<std::uint64_t, 2> kOpenSeeds{52, 118};

inline bool is_open_seed(std::uint64_t seed) { return std::ranges::count(kOpenSeeds, seed) > 0; }

}  // namespace meshtime::lab
