// A table as a spreadsheet saves it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace meshtime {

struct SheetRow {
  std::size_t line = 0;  ///< Where the row ends in the file, from 1.
  std::vector<std::string> cells;
};

/// The rows of CSV text that are not empty, with cells trimmed. Throws BadInput, naming the line.
std::vector<SheetRow> read_sheet(std::string_view text, char separator);

bool is_utf8(std::string_view text);

}  // namespace meshtime
