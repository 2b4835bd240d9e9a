#include "device/record/bit_coder.h"

namespace meshtime {

std::uint64_t BitCoder::bits(std::uint64_t value, unsigned count) {
  if (in_) return in_->bits(count);
  out_.bits(value, count);
  return low_bits(value, count);
}

// Elias's delta code for the bits above `order`: their count, then all of them but the leading one.
std::uint64_t BitCoder::bounded(std::uint64_t value, unsigned order, std::uint64_t most) {
  const auto above = in_ ? in_->natural(0) : static_cast<std::int64_t>(std::bit_width(value >> order));
  if (!in_) out_.natural(above, 0);
  if (!require(above <= 64 - order)) return 0;
  const unsigned count = order + static_cast<unsigned>(std::max<std::int64_t>(above - 1, 0));
  value = (above > 0 ? std::uint64_t{1} << count : 0) | bits(value, count);
  return require(value <= most) ? value : 0;
}

std::int64_t BitCoder::step(std::int64_t value, std::int64_t guess, unsigned order) {
  const std::int64_t miss = wrapped_difference(value, guess);
  const std::uint64_t folded =
      bounded((static_cast<std::uint64_t>(miss) << 1U) ^ (miss < 0 ? ~0ULL : 0), order, ~0ULL);
  return wrapped_sum(guess, unfolded(folded));
}

void BitCoder::raw(std::span<std::uint8_t> bytes) {
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(bits(byte, 8));
}

void BitCoder::sized(Bytes& bytes, unsigned order, std::size_t most) {
  bytes.resize(natural(bytes.size(), order, most));
  raw(bytes);
}

void BitCoder::finish(Reader& in) const {
  if (in_ && ok()) {
    in.raw((in_->position() + 7) / 8);
  } else {
    in.fail();
  }
}

}  // namespace meshtime
