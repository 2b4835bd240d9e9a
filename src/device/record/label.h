// What a client can have signed with a stamp: a label for people, such as "gas alarm", and the event's data.
#pragma once

#include <cstddef>
#include <string_view>

#include "common/base/bytes.h"

namespace meshtime {

inline constexpr std::size_t kMaxLabelBytes = 64;
inline constexpr std::size_t kMaxDataBytes = 256;
inline constexpr std::string_view kTooMuchData =
    "a stamp can carry at most 256 bytes: stamp a larger event by its digest";

/// Why `text` cannot be a label, or empty if it can. A label is UTF-8 that is safe to print on one line.
std::string_view label_problem(std::string_view text);

std::string to_base64(ByteView bytes);
/// Safe to print. Each backslash, and each byte that is not printable ASCII, is written as in `\x0a`.
std::string data_text(ByteView data);
/// The same, but if all of the data is UTF-8, characters beyond ASCII that are safe to print stay as they
/// are.
std::string data_for_people(ByteView data);

}  // namespace meshtime
