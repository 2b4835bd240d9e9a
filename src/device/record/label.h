// A stamp's label: a few words for people, such as "gas alarm", signed with the stamp.
#pragma once

#include <cstddef>
#include <string_view>

namespace meshtime {

inline constexpr std::size_t kMaxLabelBytes = 64;

/// Why `text` cannot be a label, or empty if it can. A label is UTF-8 that is safe to print on one line.
std::string_view label_problem(std::string_view text);

}  // namespace meshtime
