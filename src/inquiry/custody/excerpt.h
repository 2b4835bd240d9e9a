// Writes part of an archive as one file that opens as an archive.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline constexpr const char* kNeedsRetired =
    "the excerpt will not verify unless the retired segments of that time are attached first";
inline constexpr const char* kCoverNeedsRetired =
    "a revoked device's covered stamps will show as in doubt, unless the shelf is mounted or this span is "
    "attached first";

struct Excerpted {
  std::uint64_t records = 0;
  Cut cut;
  std::vector<Finding> missing;  ///< The losses and blind spots that may hide a selected stamp.
  std::string passed_over;       ///< Why a seal of the same contents was not used, if one was not.
  /// Its root salts no finding, so whoever guesses one that the excerpt hides can confirm it.
  bool is_guessable = false;
};

/// It holds the stretch of each log that has the selection, with its receipts and notes, every accusation,
/// the whole mine's trails around it, and the proof that nothing selected was left out. The file appears
/// whole or not at all.
Excerpted write_excerpt(const Archive& archive, const Selection& selection, const std::filesystem::path& file,
                        std::size_t threads);

}  // namespace meshtime::inquiry
