#include "lab/check/table_writer.h"

#include <fmt/format.h>

#include <cerrno>
#include <cmath>
#include <system_error>

#include "common/base/error.h"

namespace meshtime::check {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{1} << 20U;

void require_written(const std::ofstream& file, const std::filesystem::path& path) {
  if (file) return;
  throw BadInput(fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(errno)));
}

}  // namespace

void write_file(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file(path, std::ios::binary);
  file << text;
  file.close();
  require_written(file, path);
}

TableWriter::TableWriter(const std::filesystem::path& path, std::string_view header)
    : path_(path), file_(path, std::ios::binary), buffer_(header) {
  require_written(file_, path_);
  buffer_ += '\n';
}

void TableWriter::cell(double value) {
  if (!std::isnan(value)) buffer_ += fmt::format("{:.12g}", value);
  buffer_ += ',';
}

void TableWriter::cell(std::string_view text) {
  if (text.find_first_of(",\"\r\n") == std::string_view::npos) {
    buffer_ += text;
  } else {
    buffer_ += '"';
    for (const char next : text) buffer_.append(next == '"' ? 2 : 1, next);
    buffer_ += '"';
  }
  buffer_ += ',';
}

void TableWriter::end_row() {
  buffer_.back() = '\n';
  if (buffer_.size() >= kBufferBytes) flush();
}

void TableWriter::close() {
  flush();
  file_.close();
  require_written(file_, path_);
}

void TableWriter::flush() {
  file_ << buffer_;
  buffer_.clear();
  require_written(file_, path_);
}

}  // namespace meshtime::check
