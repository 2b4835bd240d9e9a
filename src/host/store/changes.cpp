#include "host/store/changes.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/memory_rows.h"

namespace meshtime {

Bytes Changes::encode(const DiskRequest& request) {
  Writer out;
  for (const Bytes& key : request.erases) {
    out.sized(key);
    out.varint(0);
  }
  for (const Row& row : request.puts) {
    out.sized(row.key);
    out.varint(row.value.size() + 1);
    out.raw(row.value);
  }
  return out.take();
}

void Changes::replay(ByteView encoded) {
  for (Reader in(encoded); !in.rest().empty();) {
    const ByteView key = in.sized();
    const std::uint64_t length = in.varint();
    const ByteView value = in.raw(length > 0 ? length - 1 : 0);
    if (!in.ok()) return;
    std::optional<Bytes>& row = rows_[memory_key(key)];
    if (row) growth_ -= stored_size(key.size(), row->size());
    if (length == 0) {
      row.reset();
      ++erases_;
    } else {
      row.emplace(value.begin(), value.end());
      growth_ += stored_size(key.size(), value.size());
    }
  }
}

std::vector<Row> Changes::read(Database* database, const KeyRange& range, std::vector<Bytes>& damaged) const {
  std::vector<Row> rows;
  const std::string from = memory_key(range.from);
  const std::string to = memory_key(range.to);
  if (to <= from) return rows;
  const auto is_changed = [this](ByteView key) { return rows_.contains(memory_key(key)); };
  if (database != nullptr) rows = database->read(range, damaged, is_changed);
  const std::size_t older = rows.size();
  auto first = rows_.lower_bound(from);
  auto last = rows_.lower_bound(to);
  while (first != last && rows.size() - older < range.limit) {
    const auto& [key, value] = range.descending ? *--last : *first++;
    if (value) rows.push_back({Bytes(key.begin(), key.end()), *value});
  }
  std::inplace_merge(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(older), rows.end(),
                     [&](const Row& a, const Row& b) {
                       return range.descending ? as_text(b.key) < as_text(a.key)
                                               : as_text(a.key) < as_text(b.key);
                     });
  rows.resize(std::min(rows.size(), range.limit));
  return rows;
}

void Changes::write_to(Database& database, std::size_t step) const {
  std::size_t written = 0;
  for (const bool puts : {false, true}) {
    for (const auto& [name, value] : rows_) {
      if (value.has_value() != puts) continue;
      if (written % step == 0) database.begin();
      Bytes key(name.begin(), name.end());
      value ? database.put({std::move(key), *value}) : database.erase(key);
      if (++written % step != 0 && written != rows_.size()) continue;
      database.commit();
      database.checkpoint();
    }
  }
}

}  // namespace meshtime
