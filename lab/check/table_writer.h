// Writes CSV files of millions of rows.
#pragma once

#include <array>
#include <charconv>
#include <concepts>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>

namespace meshtime::check {

/// Throws BadInput if the file cannot be written.
void write_file(const std::filesystem::path& path, std::string_view text);

/// Throws BadInput if the file cannot be written. Rows that `close` has not followed may be lost.
class TableWriter {
 public:
  TableWriter(const std::filesystem::path& path, std::string_view header);

  template <std::integral Integer>
  void cell(Integer value) {
    std::array<char, 24> digits{};
    buffer_.append(digits.data(), std::to_chars(digits.begin(), digits.end(), +value).ptr);
    buffer_ += ',';
  }
  /// NaN is an empty cell.
  void cell(double value);
  void cell(std::string_view text);
  template <class T>
  void cell(const std::optional<T>& value) {
    value ? cell(*value) : cell("");
  }

  template <class... Cells>
  void cells(const Cells&... values) {
    (cell(values), ...);
  }
  void end_row();
  void close();

 private:
  void flush();

  std::filesystem::path path_;
  std::ofstream file_;
  std::string buffer_;
};

}  // namespace meshtime::check
