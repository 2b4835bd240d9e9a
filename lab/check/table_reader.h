// Reads CSV files by column name, one row at a time.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/text.h"

namespace meshtime::check {

/// Valid only during the call that it is passed to. Its accessors throw BadInput.
class TableRow {
 public:
  TableRow(const std::vector<std::string>& header, const std::vector<std::string>& cells)
      : header_(&header), cells_(&cells) {}

  [[nodiscard]] bool has(std::string_view column) const {
    return std::find(header_->begin(), header_->end(), column) != header_->end();
  }
  [[nodiscard]] const std::string& text(std::string_view column) const;

  template <class Integer>
  [[nodiscard]] Integer number(std::string_view column, int base = 10) const {
    return parse<Integer>(column, text(column), base);
  }
  /// Absent for an empty cell.
  template <class Integer>
  [[nodiscard]] std::optional<Integer> optional(std::string_view column, int base = 10) const {
    const std::string& cell = text(column);
    return cell.empty() ? std::nullopt : std::optional(parse<Integer>(column, cell, base));
  }
  [[nodiscard]] bool flag(std::string_view column) const;
  [[noreturn]] static void refuse(std::string_view column, const std::string& cell,
                                  std::string_view expected);

 private:
  template <class Integer>
  static Integer parse(std::string_view column, const std::string& cell, int base) {
    const auto value = parse_number<Integer>(cell, base);
    if (!value) refuse(column, cell, "a whole number in range");
    return *value;
  }

  const std::vector<std::string>* header_;
  const std::vector<std::string>* cells_;
};

/// Throws BadInput, naming the file, the row and the cause.
void read_table(const std::filesystem::path& path, const std::function<void(const TableRow&)>& take);

}  // namespace meshtime::check
