// The pages of an SQLite file and its write-ahead log, read by hand for when SQLite refuses them or passes
// over damage in silence. The layout is that of SQLite's "Database File Format", sections 1 and 4.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "host/store/raw_file.h"

namespace meshtime {

class SqlitePages {
 public:
  /// Changes nothing. Throws std::system_error.
  explicit SqlitePages(const std::filesystem::path& file);

  [[nodiscard]] std::size_t page_bytes() const { return page_bytes_; }
  /// Pages are numbered from 1 to this.
  [[nodiscard]] std::uint32_t count() const { return count_; }
  /// How many states of a page there are, in the log and the file.
  [[nodiscard]] std::size_t versions(std::uint32_t number) const;
  /// A page, `age` states before its latest. What is missing of it reads as zeros.
  [[nodiscard]] Bytes page(std::uint32_t number, std::size_t age = 0) const;
  /// Commits in the log that SQLite would drop, as it takes the first bad byte for the log's end. A power cut
  /// leaves at most one.
  [[nodiscard]] int hidden_commits() const { return hidden_commits_; }

 private:
  void read_log();

  RawFile file_;
  RawFile log_;
  std::size_t page_bytes_ = 0;
  std::uint32_t count_ = 0;
  std::map<std::uint32_t, std::vector<std::uint64_t>>
      logged_;  ///< Each page's offsets in the log, oldest first.
  int hidden_commits_ = 0;
};

}  // namespace meshtime
