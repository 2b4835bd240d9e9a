#include "host/provision/sheet.h"

#include <csv.h>
#include <fmt/core.h>
#include <iconv.h>

#include <algorithm>
#include <memory>

#include "common/base/error.h"
#include "common/words/words.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxColumns = 256;
constexpr std::size_t kMaxCells = 2'000'000;

struct Progress {
  std::vector<SheetRow> rows;
  SheetRow row;
  std::size_t cells = 0;
};

void on_cell(void* text, std::size_t size, void* context) {
  std::vector<std::string>& cells = static_cast<Progress*>(context)->row.cells;
  if (cells.size() <= kMaxColumns) cells.emplace_back(trimmed({static_cast<const char*>(text), size}));
}

void on_row(int /*terminator*/, void* context) {
  auto& [rows, row, cells] = *static_cast<Progress*>(context);
  row.width = row.cells.size();
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  cells += row.cells.size();
  if (!row.cells.empty()) rows.push_back(row);
  row.cells.clear();
}

}  // namespace

std::vector<SheetRow> read_sheet(std::string_view text, char separator) {
  csv_parser parser{};
  ensure(csv_init(&parser, 0) == 0, "libcsv starts");
  const std::unique_ptr<csv_parser, void (*)(csv_parser*)> release(&parser, csv_free);
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  csv_set_blk_size(&parser, text.size() + 2);
  Progress progress;
  while (!text.empty()) {
    ++progress.row.line;
    std::size_t size = std::min(text.find_first_of("\r\n"), text.size() - 1) + 1;
    if (text.substr(size - 1).starts_with("\r\n")) ++size;
    if (csv_parse(&parser, text.data(), size, on_cell, on_row, &progress) != size) {
      throw BadInput(fmt::format("line {}: {}", progress.row.line, csv_strerror(csv_error(&parser))));
    }
    if (progress.cells > kMaxCells)
      throw BadInput(fmt::format("it has more than {} cells: split it", kMaxCells));
    text.remove_prefix(size);
  }
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  if (csv_fini(&parser, on_cell, on_row, &progress) != 0) {
    const std::size_t last = progress.rows.empty() ? 0 : progress.rows.back().line;
    throw BadInput(fmt::format("a quotation mark after line {} is never closed", last));
  }
  for (const SheetRow& row : progress.rows) {
    if (row.cells.size() <= kMaxColumns) continue;
    throw BadInput(fmt::format("line {}: more than {} columns", row.line, kMaxColumns));
  }
  return std::move(progress.rows);
}

std::string_view trimmed(std::string_view cell) {
  for (std::size_t before = 0; before != cell.size();) {
    before = cell.size();
    for (const std::string_view space : {" ", "\t", "\u00A0"}) {
      if (cell.starts_with(space)) cell.remove_prefix(space.size());
      if (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

std::string on_line(std::size_t line, std::string_view message) {
  return line == 0 ? std::string(message) : fmt::format("line {}: {}", line, message);
}

std::string as_keyword(std::string_view text) {
  std::string out;
  for (const char letter : text) {
    if (letter == ' ' || letter == '-' || letter == '_') continue;
    out += static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  }
  return out;
}

std::string checked_text(const char* what, std::string_view text, std::size_t most) {
  if (!is_utf8(text) || printable(std::string(text)) != text)
    throw BadInput(fmt::format("a {} must be one line of UTF-8 text", what));
  std::string letters = composed(text);
  if (letters.size() > most)
    throw BadInput(fmt::format("the {} '{}' is longer than {} bytes", what, text, most));
  return letters;
}

std::string csv_text(std::string_view text) {
  if (text.empty()) return {};
  std::string cell = std::string_view("=+-@\t\r").find(text[0]) == std::string_view::npos ? "\"" : "\"'";
  for (const char next : text) cell.append(next == '"' ? 2 : 1, next);
  return cell + '"';
}

bool is_utf8(std::string_view text) {
  const std::unique_ptr<void, int (*)(iconv_t)> converter(iconv_open("UTF-8", "UTF-8"), iconv_close);
  std::string copy(text);
  std::string result(text.size(), '\0');
  char* from = copy.data();
  char* to = result.data();
  std::size_t left = copy.size();
  std::size_t room = result.size();
  iconv(converter.get(), &from, &left, &to, &room);
  return left == 0;
}

}  // namespace meshtime
