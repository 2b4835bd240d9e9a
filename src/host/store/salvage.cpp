#include "host/store/salvage.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/base/codec.h"
#include "host/store/database.h"
#include "host/store/sqlite_pages.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kPageOfRows = 0x0D;
constexpr std::size_t kMaxRowBytes = std::size_t{64} << 20U;  ///< An excerpt holds a roster in one row.
constexpr std::size_t kRowsPerCommit = 4096;

/// SQLite's varint, which is big-endian.
std::uint64_t number(Reader& in) {
  std::uint64_t value = 0;
  for (int i = 0; i < 8; ++i) {
    const std::uint8_t next = in.byte();
    value = value << 7U | (next & 0x7FU);
    if (next < 0x80) return value;
  }
  return value << 8U | in.byte();
}

/// How long the columns of a row are, if the bytes start as one: two blobs and an integer.
struct Columns {
  std::size_t header = 0;
  std::size_t key = 0;
  std::size_t value = 0;
  std::size_t sum = 0;
};

std::optional<Columns> columns_of(Reader in, std::uint64_t total) {
  const std::size_t before = in.rest().size();
  const std::uint64_t header = number(in);
  const std::uint64_t key = number(in);
  const std::uint64_t value = number(in);
  const std::uint64_t sum = number(in);
  const auto is_blob = [](std::uint64_t type) {
    return type >= 12 && type % 2 == 0 && type < 2 * kMaxRowBytes;
  };
  if (header != before - in.rest().size() || !is_blob(key) || !is_blob(value) || sum < 1 || sum > 4)
    return std::nullopt;
  const Columns columns{header, (key - 12) / 2, (value - 12) / 2, sum};
  return columns.header + columns.key + columns.value + columns.sum == total ? std::optional(columns)
                                                                             : std::nullopt;
}

class Salvager {
 public:
  Salvager(const std::filesystem::path& from, const std::filesystem::path& to)
      : pages_(from), fresh_(to, Database::Access::write) {}

  std::string run() {
    const std::set<std::uint32_t> unused = free_pages();
    std::vector<std::uint32_t> doubtful;
    fresh_.begin();
    for (std::uint32_t page = 2; page <= pages_.count(); ++page) {
      if (!unused.contains(page) && !take_listed(pages_.page(page))) doubtful.push_back(page);
    }
    // What follows may be out of date, so it never replaces what has been found.
    for (const std::uint32_t page : doubtful) {
      for (std::size_t age = 0; age < pages_.versions(page); ++age) take_any(pages_.page(page, age));
    }
    fresh_.commit();
    fresh_.empty_log();
    return fmt::format(
        "{} sound rows were recovered and {} damaged ones seen; rows in missing pages are lost", rows_,
        damaged_);
  }

 private:
  /// The pages of the free list, which still hold rows that were erased. Empty unless it adds up.
  [[nodiscard]] std::set<std::uint32_t> free_pages() const {
    const Bytes first = pages_.page(1);
    Reader header(ByteView(first).subspan(32));
    auto trunk = header.word<std::uint32_t>();
    const auto stated = header.word<std::uint32_t>();
    std::set<std::uint32_t> unused;
    while (trunk != 0 && trunk <= pages_.count() && unused.insert(trunk).second) {
      const Bytes list = pages_.page(trunk);
      Reader in(list);
      trunk = in.word<std::uint32_t>();
      for (auto left = in.word<std::uint32_t>(); left > 0 && in.ok(); --left)
        unused.insert(in.word<std::uint32_t>());
    }
    return unused.size() == stated ? unused : std::set<std::uint32_t>();
  }

  /// Takes the rows that a page lists. False unless it is plainly a sound page of rows.
  bool take_listed(ByteView page) {
    if (page[0] != kPageOfRows) return false;
    Reader in(page.subspan(3));
    const auto cells = in.word<std::uint16_t>();
    const auto content = in.word<std::uint16_t>();
    in.byte();
    bool sound = true;
    std::size_t lowest = page.size();
    for (std::size_t i = 0; i < cells && in.ok(); ++i) {
      const std::size_t at = std::min<std::size_t>(in.word<std::uint16_t>(), page.size());
      lowest = std::min(lowest, at);
      if (take(page.subspan(at))) continue;
      if (columns_at(page.subspan(at))) ++damaged_;
      sound = false;
    }
    return sound && lowest == content;
  }

  void take_any(ByteView page) {
    for (std::size_t at = 0; at < page.size(); ++at) take(page.subspan(at));
  }

  static std::optional<Columns> columns_at(ByteView cell) {
    Reader in(cell);
    const std::uint64_t total = number(in);
    number(in);
    return columns_of(in, total);
  }

  /// Keeps the row in the cell that starts here, if there is a sound one.
  bool take(ByteView cell) {
    const std::optional<Columns> columns = columns_at(cell);
    if (!columns) return false;
    const Bytes payload = payload_of(cell);
    Reader in(payload);
    in.raw(columns->header);
    const ByteView key = in.raw(columns->key);
    const ByteView value = in.raw(columns->value);
    if (!in.ok() || in.rest().size() != columns->sum) return false;
    std::int64_t sum = in.rest()[0] < 0x80 ? 0 : -1;
    for (const std::uint8_t next : in.rest()) sum = sum * 256 + next;
    const Row row{{key.begin(), key.end()}, {value.begin(), value.end()}};
    if (row_checksum(row) != sum) return false;
    if (fresh_.put_if_absent(row) && ++rows_ % kRowsPerCommit == 0) {
      fresh_.commit();
      fresh_.empty_log();
      fresh_.begin();
    }
    return true;
  }

  /// A cell's bytes, with those that spill into a chain of other pages.
  [[nodiscard]] Bytes payload_of(ByteView cell) const {
    Reader in(cell);
    const std::size_t total = number(in);
    number(in);
    const std::size_t size = pages_.page_bytes();
    const std::size_t least = (size - 12) * 32 / 255 - 23;
    std::size_t local = total;
    if (total > size - 35) local = least + (total - least) % (size - 4);
    if (local > size - 35) local = least;
    const ByteView start = in.raw(local);
    Bytes payload(start.begin(), start.end());
    for (auto next = in.word<std::uint32_t>();
         payload.size() < total && next != 0 && next <= pages_.count();) {
      const Bytes spill = pages_.page(next);
      Reader more(spill);
      next = more.word<std::uint32_t>();
      const ByteView piece = more.raw(std::min(total - payload.size(), size - 4));
      payload.insert(payload.end(), piece.begin(), piece.end());
    }
    return payload;
  }

  SqlitePages pages_;
  Database fresh_;
  std::size_t rows_ = 0;
  std::size_t damaged_ = 0;
};

}  // namespace

std::string salvage(const std::filesystem::path& from, const std::filesystem::path& to) {
  return Salvager(from, to).run();
}

}  // namespace meshtime
