// A table as a spreadsheet saves it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace meshtime {

struct SheetRow {
  std::size_t line = 0;            ///< Where the row ends in the file, from 1.
  std::vector<std::string> cells;  ///< Less any empty ones at its end,
  std::size_t width = 0;           ///< which this counts.
};

/// The rows of CSV text that are not empty, with cells trimmed. Throws BadInput, naming the line.
std::vector<SheetRow> read_sheet(std::string_view text, char separator);

/// `line 3: message`, or only the message for line 0.
std::string on_line(std::size_t line, std::string_view message);
std::string_view trimmed(std::string_view cell);
/// Lower case, without spaces, hyphens and underscores.
std::string as_keyword(std::string_view text);
/// A cell, quoted, and never taken for a formula by a spreadsheet.
std::string csv_text(std::string_view text);
bool is_utf8(std::string_view text);
/// Throws BadInput unless it is one line of UTF-8, of at most so many bytes.
std::string checked_text(const char* what, std::string_view text, std::size_t most);

}  // namespace meshtime
