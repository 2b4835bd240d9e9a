// Division that rounds the named way. It needs no type wider than 64 bits, which small processors lack.
#pragma once

#include <cstdint>

namespace meshtime {

/// floor(n / d) for d > 0.
constexpr std::int64_t divide_down(std::int64_t n, std::int64_t d) { return n / d - (n % d < 0 ? 1 : 0); }

/// ceil(n / d) for d > 0.
constexpr std::int64_t divide_up(std::int64_t n, std::int64_t d) { return n / d + (n % d > 0 ? 1 : 0); }

/// The low 64 bits of a * b / d, rounded up or down, by long division.
std::int64_t scale_long(std::int64_t a, std::int64_t b, std::int64_t d, bool up);

/// floor(a * b / d) for d > 0. Only the result need fit 64 bits.
constexpr std::int64_t scale_down(std::int64_t a, std::int64_t b, std::int64_t d) {
  std::int64_t product = 0;
  return __builtin_mul_overflow(a, b, &product) ? scale_long(a, b, d, false) : divide_down(product, d);
}

/// ceil(a * b / d), likewise.
constexpr std::int64_t scale_up(std::int64_t a, std::int64_t b, std::int64_t d) {
  std::int64_t product = 0;
  return __builtin_mul_overflow(a, b, &product) ? scale_long(a, b, d, true) : divide_up(product, d);
}

}  // namespace meshtime
