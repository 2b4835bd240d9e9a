#include "lab/check/table_reader.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "common/base/error.h"

namespace meshtime::check {
namespace {

/// Gathers libcsv's cells into rows. No exception may cross that library, so a failure waits in `error`.
struct Parser {
  explicit Parser(const std::function<void(const TableRow&)>& take_row) : take(&take_row) {
    csv_init(&state, CSV_STRICT | CSV_STRICT_FINI);
  }
  Parser(const Parser&) = delete;
  Parser& operator=(const Parser&) = delete;
  ~Parser() { csv_free(&state); }

  static void on_cell(void* text, std::size_t size, void* self) {
    Parser& parser = *static_cast<Parser*>(self);
    if (parser.filled == parser.cells.size()) parser.cells.emplace_back();
    parser.cells[parser.filled++].assign(size == 0 ? "" : static_cast<const char*>(text), size);
  }

  static void on_row(int /*terminator*/, void* self) {
    Parser& parser = *static_cast<Parser*>(self);
    parser.cells.resize(parser.filled);
    parser.filled = 0;
    if (!parser.error.empty()) return;
    try {
      parser.finish_row();
      ++parser.row;
    } catch (const BadInput& bad) {
      parser.error = bad.what();
    }
  }

  void finish_row() {
    if (header.empty()) {
      header = cells;
    } else if (cells.size() != header.size()) {
      throw BadInput(fmt::format("{} cells, but the header has {}", cells.size(), header.size()));
    } else {
      (*take)(TableRow(header, cells));
    }
  }

  const std::function<void(const TableRow&)>* take;
  csv_parser state{};
  std::vector<std::string> header;
  std::vector<std::string> cells;
  std::size_t filled = 0;
  std::size_t row = 1;
  std::string error;
};

}  // namespace

const std::string& TableRow::text(std::string_view column) const {
  const auto found = std::find(header_->begin(), header_->end(), column);
  if (found == header_->end()) throw BadInput(fmt::format("the header has no column '{}'", column));
  return (*cells_)[static_cast<std::size_t>(found - header_->begin())];
}

bool TableRow::flag(std::string_view column) const {
  const std::string& cell = text(column);
  if (cell != "0" && cell != "1") refuse(column, cell, "0 or 1");
  return cell == "1";
}

void TableRow::refuse(std::string_view column, const std::string& cell, std::string_view expected) {
  throw BadInput(fmt::format("{} is '{:.40}', not {}", column, cell, expected));
}

void read_table(const std::filesystem::path& path, const std::function<void(const TableRow&)>& take) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw BadInput(fmt::format("cannot read {}", path.string()));
  Parser parser(take);
  std::string block(std::size_t{1} << 20U, '\0');
  bool parsed = true;
  while (file && parsed && parser.error.empty()) {
    file.read(block.data(), static_cast<std::streamsize>(block.size()));
    const auto size = static_cast<std::size_t>(file.gcount());
    parsed = csv_parse(&parser.state, block.data(), size, Parser::on_cell, Parser::on_row, &parser) == size;
  }
  parsed = parsed && csv_fini(&parser.state, Parser::on_cell, Parser::on_row, &parser) == 0;
  if (parser.error.empty() && !parsed) parser.error = "a quotation mark is out of place";
  if (parser.error.empty() && (file.bad() || parser.header.empty())) parser.error = "empty or unreadable";
  if (!parser.error.empty())
    throw BadInput(fmt::format("{}, row {}: {}", path.string(), parser.row, parser.error));
}

}  // namespace meshtime::check
