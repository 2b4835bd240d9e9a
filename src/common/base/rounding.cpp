#include "common/base/rounding.h"

#include <bit>

namespace meshtime {
namespace {

constexpr unsigned kDigitBits = 32;
constexpr std::uint64_t kLowDigit = 0xFFFF'FFFF;

/// Brings down one digit, as in Knuth's algorithm D. The divisor's top bit is set, and `rest` is less than
/// it.
std::uint64_t next_digit(std::uint64_t& rest, std::uint64_t digit, std::uint64_t divisor) {
  const std::uint64_t top = divisor >> kDigitBits;
  std::uint64_t guess = rest / top;
  for (std::uint64_t left = rest % top;
       left <= kLowDigit &&
       (guess > kLowDigit || guess * (divisor & kLowDigit) > (left << kDigitBits | digit));
       left += top) {
    --guess;
  }
  rest = (rest << kDigitBits | digit) - guess * divisor;
  return guess;
}

}  // namespace

std::int64_t scale_long(std::int64_t a, std::int64_t b, std::int64_t d, bool up) {
  const auto size = [](std::int64_t n) {
    return n < 0 ? 0 - static_cast<std::uint64_t>(n) : static_cast<std::uint64_t>(n);
  };
  const std::uint64_t x = size(a);
  const std::uint64_t y = size(b);
  const std::uint64_t one =
      (x >> kDigitBits) * (y & kLowDigit) + ((x & kLowDigit) * (y & kLowDigit) >> kDigitBits);
  const std::uint64_t other = (x & kLowDigit) * (y >> kDigitBits) + (one & kLowDigit);
  const std::uint64_t high =
      (x >> kDigitBits) * (y >> kDigitBits) + (one >> kDigitBits) + (other >> kDigitBits);

  const auto by = static_cast<std::uint64_t>(d);
  const int shift = std::countl_zero(by);
  const std::uint64_t divisor = by << shift;
  const std::uint64_t low = x * y << shift;
  std::uint64_t rest = (high % by) << shift | x * y >> (64 - shift);
  std::uint64_t quotient = next_digit(rest, low >> kDigitBits, divisor) << kDigitBits;
  quotient |= next_digit(rest, low & kLowDigit, divisor);

  const bool negative = (a < 0) != (b < 0);
  if (rest != 0 && up != negative) ++quotient;
  return static_cast<std::int64_t>(negative ? 0 - quotient : quotient);
}

}  // namespace meshtime
