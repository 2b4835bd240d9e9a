#include "device/record/bit_coder.h"

#include "device/wire/bits.h"

namespace meshtime {
namespace {

constexpr std::uint32_t kLeastRange = 1U << 24U;
/// In 256, that a number's length lies further from the scale's still. Beyond these it is written whole.
constexpr std::array<unsigned, 3> kLongerStill{96, 56, 96};
constexpr std::array<unsigned, 5> kShorterStill{150, 140, 128, 128, 128};
/// One stray number moves a scale no further than one that misses it by this.
constexpr int kMostSurprise = 6 * Scale::kPartsOfABit;

}  // namespace

BitCoder::BitCoder(ByteView bytes) : in_(bytes) {
  for (int i = 0; i <= kPadding; ++i) shift();
}

void BitCoder::shift() {
  if (!in_) out_.push_back(static_cast<std::uint8_t>(low_ >> 24U));
  if (in_ && in_->rest().empty()) require(++padding_ <= kPadding);
  low_ = low_ << 8U | (in_ ? in_->byte() : 0U);
}

void BitCoder::narrow(std::uint32_t start, std::uint32_t size) {
  low_ = in_ ? low_ - start : low_ + start;
  for (auto carried = out_.rbegin(); low_ < start && carried != out_.rend() && ++*carried == 0;) ++carried;
  for (range_ = size; range_ < kLeastRange; range_ <<= 8U) shift();
}

Bytes BitCoder::take() {
  narrow((0 - low_) % kLeastRange, kLeastRange);
  shift();
  return std::move(out_);
}

bool BitCoder::choose(bool set, unsigned in_256) {
  const std::uint32_t share = (range_ >> 8U) * in_256;
  if (in_) set = low_ < share;
  set ? narrow(0, share) : narrow(share, range_ - share);
  return set;
}

bool BitCoder::flag(bool set, Odds& odds) {
  set = choose(set, odds.in_256);
  odds.in_256 =
      static_cast<std::uint8_t>(set ? odds.in_256 + (255 - odds.in_256) / 6 : odds.in_256 - odds.in_256 / 6);
  return set;
}

std::uint64_t BitCoder::bits(std::uint64_t value, unsigned count) {
  std::uint64_t found = 0;
  while (count > 0) {
    const unsigned some = std::min(count, 8U);
    count -= some;
    const std::uint32_t share = range_ >> some;
    const auto digit = static_cast<std::uint32_t>(low_bits(in_ ? low_ / share : value >> count, some));
    narrow(digit * share, share);
    found = found << some | digit;
  }
  return found;
}

// The number's length, by its distance from the scale's, and then its bits after the leading one.
std::uint64_t BitCoder::coded(std::uint64_t value, Scale& scale) {
  const auto given = static_cast<int>(std::bit_width(value));
  const auto fraction = static_cast<unsigned>(scale.parts % Scale::kPartsOfABit);
  int length = scale.parts / Scale::kPartsOfABit;
  const bool longer = choose(given > length, length == 0 ? 8 + 7 * fraction : 96 + 4 * fraction);
  if (longer) ++length;
  std::span<const unsigned> further = longer ? std::span<const unsigned>(kLongerStill) : kShorterStill;
  for (; !further.empty() && length > 0 && choose(given != length, further[0]); further = further.subspan(1))
    length += longer ? 1 : -1;
  if (further.empty()) length = static_cast<int>(bits(static_cast<std::uint64_t>(given), 7));
  if (!require(length <= 64)) return 0;
  const int miss = std::clamp(length * Scale::kPartsOfABit - scale.parts, -kMostSurprise, kMostSurprise);
  scale.parts = static_cast<std::int16_t>(scale.parts + (miss - (miss < 0 ? 3 : 0)) / 4);
  if (length == 0) return 0;
  return std::uint64_t{1} << static_cast<unsigned>(length - 1) |
         bits(value, static_cast<unsigned>(length - 1));
}

std::int64_t BitCoder::step(std::int64_t value, std::int64_t guess, Scale& scale) {
  const std::int64_t miss = wrapped_difference(value, guess);
  const std::uint64_t folded =
      coded((static_cast<std::uint64_t>(miss) << 1U) ^ (miss < 0 ? ~0ULL : 0), scale);
  return wrapped_sum(guess, unfolded(folded));
}

std::size_t BitCoder::count(std::size_t value, std::size_t guess, Scale& scale, std::size_t most) {
  const auto found = static_cast<std::uint64_t>(
      step(static_cast<std::int64_t>(value), static_cast<std::int64_t>(guess), scale));
  return require(found <= most) ? static_cast<std::size_t>(found) : 0;
}

void BitCoder::raw(std::span<std::uint8_t> bytes) {
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(bits(byte, 8));
}

void BitCoder::sized(Bytes& bytes, int bits, std::size_t most) {
  bytes.resize(natural(bytes.size(), bits, most));
  raw(bytes);
}

}  // namespace meshtime
