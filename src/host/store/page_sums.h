// A checksum at the end of each page of a device's store, kept by a file layer under SQLite, so that SQLite
// never acts on a page that is not as it was written.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

namespace meshtime {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr int kPageSumBytes = 8;
/// The version of the store's format whose pages have sums.
inline constexpr int kSummedVersion = 3;

/// Pages are numbered from 1. The sum covers the number, so a page in the wrong place fails.
bool has_its_sum(std::span<const std::uint8_t> page, std::uint64_t number);

/// Flips back one bit, if that is what it takes for `is_sound` to hold. With a sum of 64 bits, a wrong repair
/// does not happen. False, with nothing changed, if no bit will do.
bool mend_one_bit(std::span<std::uint8_t> bytes, const std::function<bool()>& is_sound);

/// The name of the file layer. It fails a bad page as SQLITE_CORRUPT, and reads twice what has no sum.
const char* page_sum_layer();
/// A file control that sets a bool: whether the layer has mended a page as it read it.
inline constexpr int kAskIfMended = 0x4D54;
/// Another: whether a read has failed that was of no bad sector, and so shows no damage.
inline constexpr int kAskIfFailing = 0x4D55;
/// Another: whether each page that has been read or written is still the same in the file.
inline constexpr int kAskIfAsLeft = 0x4D56;

}  // namespace meshtime
