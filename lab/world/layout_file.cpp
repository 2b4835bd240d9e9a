// Reads a layout as people and spreadsheets save it.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>

#include "base/error.h"
#include "lab/world/layout.h"

namespace meshtime::lab {
namespace {

constexpr std::array<std::string_view, 4> kColumns{"tunnel", "from", "to", "length_m"};

struct Header {
  char separator = ',';
  std::array<std::size_t, kColumns.size()> columns{};
};

std::vector<std::string> cells_of(std::string_view line, char separator) {
  std::vector<std::string> cells(1);
  bool quoted = false;
  for (const char letter : line) {
    if (letter == '"') {
      quoted = !quoted;
    } else if (letter == separator && !quoted) {
      cells.emplace_back();
    } else {
      cells.back() += letter;
    }
  }
  for (std::string& cell : cells) {
    cell.erase(0, cell.find_first_not_of(" \t\r"));
    cell.erase(cell.find_last_not_of(" \t\r") + 1);
  }
  return cells;
}

std::optional<Header> header_in(std::string line) {
  for (char& letter : line) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  for (const char separator : {',', ';', '\t', '|'}) {
    const std::vector<std::string> cells = cells_of(line, separator);
    Header header{separator};
    for (std::size_t i = 0; i < kColumns.size(); ++i) {
      header.columns.at(i) =
          static_cast<std::size_t>(std::find(cells.begin(), cells.end(), kColumns.at(i)) - cells.begin());
    }
    if (*std::max_element(header.columns.begin(), header.columns.end()) < cells.size()) return header;
  }
  return std::nullopt;
}

void add_row(Layout& layout, const Header& header, std::string_view line) {
  std::vector<std::string> cells = cells_of(line, header.separator);
  if (std::all_of(cells.begin(), cells.end(), [](auto& cell) { return cell.empty(); })) return;
  cells.resize(*std::max_element(header.columns.begin(), header.columns.end()) + 1);
  const std::string& length = cells[header.columns[3]];
  double metres = 0;
  const auto [stop, error] = std::from_chars(length.data(), length.data() + length.size(), metres);
  if (error != std::errc{} || stop != length.data() + length.size() || !std::isfinite(metres)) {
    throw BadInput(fmt::format("length_m is '{}', which is not a plain number such as 2700", length));
  }
  layout.add_tunnel(cells[header.columns[0]], cells[header.columns[1]], cells[header.columns[2]], metres);
}

}  // namespace

Layout parse_layout(std::string_view text, const std::string& file_name, double spacing_m) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  Layout layout(spacing_m);
  std::optional<Header> header;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    try {
      if (header) add_row(layout, *header, line);
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("{}:{}: {}", file_name, number, error.what()));
    }
    if (!header) header = header_in(std::string(line));
  }
  if (!header)
    throw BadInput(fmt::format("{}:1: no row has the columns tunnel, from, to and length_m", file_name));
  if (layout.tunnels().empty()) throw BadInput(fmt::format("{}:1: the layout has no tunnels", file_name));
  return layout;
}

}  // namespace meshtime::lab
