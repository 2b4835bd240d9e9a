#include "host/store/salvage.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <set>

#include "common/base/codec.h"
#include "host/store/old_formats.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kPageOfRows = 0x0D;
constexpr std::size_t kMaxRowBytes = std::size_t{64} << 20U;  ///< An excerpt holds a roster in one row.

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

/// Asks the header, unless it makes no sense, or all the pages of rows and of the index begin otherwise.
std::size_t page_bytes_of(const RawFile& file) {
  const std::size_t stated = Reader(file.read(16, 2)).word<std::uint16_t>();
  if (stated == kPageBytes) return stated;
  int aligned = 0;
  int between = 0;
  for (std::uint64_t at = 0; at < std::min<std::uint64_t>(file.size(), 1U << 20U); at += kOldPageBytes) {
    const auto start = Reader(file.read(at, 2)).word<std::uint16_t>();
    if (start == 0x0D00 || start == 0x0A00) ++(at % kPageBytes == 0 ? aligned : between);
  }
  const bool large = stated == kOldPageBytes ? aligned > 1 + 8 * between : aligned > between;
  return large ? kPageBytes : kOldPageBytes;
}

class Salvager {
 public:
  Salvager(const std::filesystem::path& from, const std::function<bool(const Row&)>& to)
      : file_(from), logged_(read_old_wal(log_of(from)).pages), page_bytes_(page_bytes_of(file_)), to_(to) {
    if (page_bytes_ != kOldPageBytes) logged_.clear();
    count_ = static_cast<std::uint32_t>((file_.size() + page_bytes_ - 1) / page_bytes_);
    if (!logged_.empty()) count_ = std::max(count_, logged_.rbegin()->first);
    for (std::uint32_t page = 1; page_bytes_ == kPageBytes && page <= count_ && !summed_; ++page)
      summed_ = has_its_sum(read_page(page), page);
  }

  std::string run() {
    const std::set<std::uint32_t> unused = free_pages();
    std::vector<std::uint32_t> doubtful;
    for (std::uint32_t page = 2; page <= count_; ++page) {
      if (unused.contains(page)) continue;
      const Bytes bytes = read_page(page);
      summed_ && !has_its_sum(bytes, page) ? doubtful.push_back(page) : take_rows(bytes);
    }
    // These may be old pages in the wrong place, so they come last, and replace nothing.
    for (const std::uint32_t page : doubtful) take_rows(read_page(page));
    return fmt::format(
        "{} sound rows were recovered and {} damaged ones seen; rows in missing pages are lost", rows_,
        damaged_);
  }

 private:
  [[nodiscard]] Bytes read_page(std::uint32_t page) const {
    if (const auto newer = logged_.find(page); newer != logged_.end()) return newer->second;
    Bytes bytes = file_.read(std::uint64_t{page - 1} * page_bytes_, page_bytes_);
    if (summed_) mend_one_bit(bytes, [&] { return has_its_sum(bytes, page); });
    return bytes;
  }

  /// The pages of the free list, which still hold rows that were erased. Empty unless it adds up.
  [[nodiscard]] std::set<std::uint32_t> free_pages() const {
    const Bytes first = read_page(1);
    Reader header(ByteView(first).subspan(32));
    auto trunk = header.word<std::uint32_t>();
    const auto stated = header.word<std::uint32_t>();
    std::set<std::uint32_t> unused;
    while (trunk != 0 && trunk <= count_ && unused.insert(trunk).second) {
      const Bytes list = read_page(trunk);
      Reader in(list);
      trunk = in.word<std::uint32_t>();
      for (auto left = in.word<std::uint32_t>(); left > 0 && in.ok(); --left)
        unused.insert(in.word<std::uint32_t>());
    }
    return unused.size() == stated ? unused : std::set<std::uint32_t>();
  }

  /// Takes only the cells that a page of rows lists, since a value may hold bytes that look like a cell. No
  /// page that holds the rest of a value starts within one bit of a page of rows.
  void take_rows(ByteView page) {
    if (std::popcount(static_cast<unsigned>(page[0] ^ kPageOfRows)) > 1) return;
    Reader in(page.subspan(3));
    const auto cells = in.word<std::uint16_t>();
    const auto content = in.word<std::uint16_t>();
    in.byte();
    // The count is too low if the cells do not yet reach down to where they are said to start.
    std::size_t lowest = page.size();
    for (std::size_t i = 0; (i < cells || lowest > content) && in.ok(); ++i) {
      const std::size_t at = std::min<std::size_t>(in.word<std::uint16_t>(), page.size());
      if (at < page.size() - in.rest().size() && i >= cells) break;
      lowest = std::min(lowest, at);
      if (!take(page.subspan(at)) && columns_at(page.subspan(at))) ++damaged_;
    }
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
    if (to_(row)) ++rows_;
    return true;
  }

  /// A cell's bytes, with those that spill into a chain of other pages.
  [[nodiscard]] Bytes payload_of(ByteView cell) const {
    Reader in(cell);
    const std::size_t total = number(in);
    number(in);
    const std::size_t size = page_bytes_ - (summed_ ? kPageSumBytes : 0);
    const std::size_t least = (size - 12) * 32 / 255 - 23;
    std::size_t local = total;
    if (total > size - 35) local = least + (total - least) % (size - 4);
    if (local > size - 35) local = least;
    const ByteView start = in.raw(local);
    Bytes payload(start.begin(), start.end());
    for (auto next = in.word<std::uint32_t>(); payload.size() < total && next != 0 && next <= count_;) {
      const Bytes spill = read_page(next);
      Reader more(spill);
      next = more.word<std::uint32_t>();
      const ByteView piece = more.raw(std::min(total - payload.size(), size - 4));
      payload.insert(payload.end(), piece.begin(), piece.end());
    }
    return payload;
  }

  RawFile file_;
  std::map<std::uint32_t, Bytes> logged_;
  std::size_t page_bytes_;
  const std::function<bool(const Row&)>& to_;
  std::uint32_t count_ = 0;
  bool summed_ = false;
  std::size_t rows_ = 0;
  std::size_t damaged_ = 0;
};

}  // namespace

std::string salvage(const std::filesystem::path& from, const std::function<bool(const Row&)>& take) {
  return Salvager(from, take).run();
}

std::string salvage(const std::filesystem::path& from, Database& to) {
  return salvage(from, [&](const Row& row) { return to.put_if_absent(row); });
}

}  // namespace meshtime
