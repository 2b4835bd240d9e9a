// A disk in memory, for tests.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "record/disk_reader.h"

namespace meshtime {

struct TestDisk {
  static std::string text(const Bytes& key) { return {key.begin(), key.end()}; }

  void put(const Row& row) { rows[text(row.key)] = row.value; }

  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const {
    std::vector<Row> found;
    for (auto row = rows.lower_bound(text(range.from)); row != rows.end() && row->first < text(range.to);
         ++row) {
      if (!range.descending && found.size() == range.limit) break;
      found.push_back({Bytes(row->first.begin(), row->first.end()), row->second});
    }
    if (range.descending) std::reverse(found.begin(), found.end());
    found.resize(std::min(found.size(), range.limit));
    return found;
  }

  DiskResult apply(const DiskRequest& request) {
    for (const Bytes& key : request.erases) rows.erase(text(key));
    for (const Row& row : request.puts) put(row);
    DiskResult result{request.token};
    for (const KeyRange& range : request.reads) result.rows.push_back(read(range));
    return result;
  }

  [[nodiscard]] DiskView view() const {
    return [this](const KeyRange& range) { return read(range); };
  }

  [[nodiscard]] std::size_t bytes() const {
    std::size_t total = 0;
    for (const auto& [key, value] : rows) total += key.size() + value.size();
    return total;
  }

  std::map<std::string, Bytes> rows;
};

}  // namespace meshtime
