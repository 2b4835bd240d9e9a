// Reads a layout as people and spreadsheets save it.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/provision/sheet.h"
#include "lab/world/layout.h"

namespace meshtime::lab {
namespace {

constexpr std::array<std::string_view, 4> kColumns{"tunnel", "from", "to", "length_m"};

struct Header {
  std::size_t width = 0;
  std::array<std::size_t, kColumns.size()> columns{};
  std::optional<std::size_t> devices_at_m;
};

std::optional<Header> header_in(std::vector<std::string> cells) {
  for (std::string& cell : cells) {
    for (char& letter : cell) {
      letter = letter == ' ' || letter == '-'
                   ? '_'
                   : static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
    }
  }
  Header header{cells.size()};
  for (std::size_t i = 0; i < kColumns.size(); ++i) {
    const auto cell = std::find(cells.begin(), cells.end(), kColumns.at(i));
    if (cell == cells.end()) return std::nullopt;
    if (std::count(cell, cells.end(), *cell) > 1)
      throw BadInput(fmt::format("two columns are called {}", *cell));
    header.columns.at(i) = static_cast<std::size_t>(cell - cells.begin());
  }
  if (const auto cell = std::ranges::find(cells, "devices_at_m"); cell != cells.end())
    header.devices_at_m = static_cast<std::size_t>(cell - cells.begin());
  return header;
}

/// Numbers with spaces between them, or `none`. Absent for an empty cell.
std::optional<std::vector<double>> read_devices(std::string_view cell) {
  if (cell.empty()) return std::nullopt;
  std::vector<double> metres;
  for (std::string_view rest = cell == "none" ? "" : cell; !rest.empty();) {
    const std::string_view word = rest.substr(0, rest.find(' '));
    const std::optional<double> number = parse_number<double>(word);
    if (!number)
      throw BadInput(fmt::format("devices_at_m has '{}', which is not a plain number such as 27.5", word));
    metres.push_back(*number);
    rest = trimmed(rest.substr(word.size()));
  }
  return metres;
}

void add_row(Layout& layout, const Header& header, std::vector<std::string> cells) {
  if (cells.size() > header.width) {
    throw BadInput(fmt::format("this row has {} cells, but the header has {}", cells.size(), header.width));
  }
  cells.resize(header.width);
  const std::string& length = cells[header.columns[3]];
  const double metres = parse_number<double>(length).value_or(NAN);
  if (!std::isfinite(metres)) {
    throw BadInput(fmt::format("length_m is '{}', which is not a plain number such as 2700", length));
  }
  layout.add_tunnel(cells[header.columns[0]], cells[header.columns[1]], cells[header.columns[2]], metres,
                    header.devices_at_m ? read_devices(cells[*header.devices_at_m]) : std::nullopt);
}

/// Absent if no row is a header with this separator.
std::optional<Layout> read_rows(std::vector<SheetRow> rows, const std::string& file_name, double spacing_m) {
  Layout layout(spacing_m);
  std::optional<Header> header;
  for (SheetRow& row : rows) {
    try {
      if (header) {
        add_row(layout, *header, std::move(row.cells));
      } else {
        header = header_in(std::move(row.cells));
      }
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("{}:{}: {}", file_name, row.line, error.what()));
    }
  }
  if (!header) return std::nullopt;
  if (layout.tunnels().empty())
    throw BadInput(fmt::format("{}:{}: the layout has no tunnels", file_name, rows.back().line));
  return layout;
}

}  // namespace

Layout parse_layout(std::string_view text, const std::string& file_name, double spacing_m) {
  if (!is_utf8(text) || text.find('\0') != std::string_view::npos) {
    throw BadInput(fmt::format("{}:1: the file is not UTF-8 text; save it as CSV UTF-8", file_name));
  }
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  std::string cause = "no row has the columns tunnel, from, to and length_m";
  for (const char separator : {'|', '\t', ';', ','}) {
    if (text.find(separator) == std::string_view::npos) continue;
    std::vector<SheetRow> rows;
    try {
      rows = read_sheet(text, separator);
    } catch (const BadInput& error) {
      cause = error.what();
    }
    if (std::optional<Layout> layout = read_rows(std::move(rows), file_name, spacing_m))
      return std::move(*layout);
  }
  throw BadInput(fmt::format("{}:1: {}", file_name, cause));
}

}  // namespace meshtime::lab
