// The letters of a DXF file's names.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace meshtime::planning {

/// The name that iconv has for a file's encoding, by its `$ACADVER` and `$DWGCODEPAGE`, which may be empty.
std::string dxf_encoding(std::string_view version, std::string_view code_page);

/// As UTF-8, with its `\U+` and `\M+` escapes undone. Absent if it is no text in that encoding.
std::optional<std::string> decode_dxf_text(std::string_view stored, const std::string& encoding);

}  // namespace meshtime::planning
