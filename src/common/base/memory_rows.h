// A disk's rows in memory, for the simulator, tests and examples.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/disk.h"
#include "common/base/text.h"

namespace meshtime {

using MemoryRows = std::map<std::string, Bytes>;

inline std::string memory_key(ByteView key) { return std::string(as_text(key)); }

inline std::vector<Row> read_range(const MemoryRows& rows, const KeyRange& range) {
  std::vector<Row> found;
  const std::string from = memory_key(range.from);
  const std::string to = memory_key(range.to);
  if (to <= from) return found;
  auto first = rows.lower_bound(from);
  auto last = rows.lower_bound(to);
  while (first != last && found.size() < range.limit) {
    const auto row = range.descending ? --last : first++;
    found.push_back({Bytes(row->first.begin(), row->first.end()), row->second});
  }
  return found;
}

inline DiskResult apply_request(MemoryRows& rows, const DiskRequest& request) {
  for (const Bytes& key : request.erases) rows.erase(memory_key(key));
  for (const Row& row : request.puts) rows[memory_key(row.key)] = row.value;
  DiskResult result{request.token};
  for (const KeyRange& range : request.reads) result.rows.push_back(read_range(rows, range));
  return result;
}

/// Keys and values together.
inline std::size_t total_bytes(const MemoryRows& rows) {
  std::size_t total = 0;
  for (const auto& [key, value] : rows) total += key.size() + value.size();
  return total;
}

}  // namespace meshtime
