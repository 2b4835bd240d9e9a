// The characters of UTF-8 text, for devices too.
#pragma once

#include <optional>
#include <string_view>

namespace meshtime {

/// Takes one character off the front, as RFC 3629 encodes it.
std::optional<char32_t> take_character(std::string_view& text);
/// Control codes, line breaks, and the marks that reorder the text after them.
bool disturbs_a_line(char32_t character);

}  // namespace meshtime
