#include "host/store/sqlite_pages.h"

#include <algorithm>
#include <utility>

#include "common/base/codec.h"
#include "host/store/database.h"

namespace meshtime {
namespace {

constexpr std::size_t kLogHeader = 32;
constexpr std::size_t kFrameHeader = 24;
constexpr std::size_t kOldPageBytes = 1024;  ///< Of files that version 0.1 made.

template <class Unsigned>
Unsigned field(ByteView bytes, std::size_t offset) {
  return Reader(bytes.subspan(std::min(offset, bytes.size()))).word<Unsigned>();
}

/// The running checksum of a write-ahead log.
class LogSum {
 public:
  explicit LogSum(bool big_endian) : big_endian_(big_endian) {}

  void add(ByteView bytes) {
    for (std::size_t at = 0; at + 8 <= bytes.size(); at += 8) {
      first_ += word(bytes, at) + second_;
      second_ += word(bytes, at + 4) + first_;
    }
  }
  [[nodiscard]] std::uint64_t value() const { return std::uint64_t{first_} << 32U | second_; }

 private:
  [[nodiscard]] std::uint32_t word(ByteView bytes, std::size_t at) const {
    const auto value = field<std::uint32_t>(bytes, at);
    return big_endian_ ? value : __builtin_bswap32(value);
  }

  bool big_endian_;
  std::uint32_t first_ = 0;
  std::uint32_t second_ = 0;
};

/// The salt that the log's first frames share. The header's own may be what is damaged.
std::uint64_t salt_of(const RawFile& log, std::size_t page_bytes) {
  std::vector<std::uint64_t> seen{field<std::uint64_t>(log.read(0, kLogHeader), 16)};
  for (std::size_t frame = 0; frame < 16; ++frame) {
    const auto salt = field<std::uint64_t>(log.read(kLogHeader + frame * (kFrameHeader + page_bytes), 16), 8);
    if (salt != 0 && std::find(seen.begin(), seen.end(), salt) != seen.end()) return salt;
    seen.push_back(salt);
  }
  return 0;
}

/// Asks the file's header, then the log's, and failing both sees where pages of rows begin.
std::size_t find_page_bytes(const RawFile& file, const RawFile& log) {
  for (const std::size_t stated : {std::size_t{field<std::uint16_t>(file.read(0, 18), 16)},
                                   std::size_t{field<std::uint32_t>(log.read(0, 12), 8)}}) {
    if (stated == kOldPageBytes || stated == Database::kPageBytes) return stated;
  }
  int aligned = 0;
  int others = 0;
  for (std::uint64_t at = kOldPageBytes; at < std::min<std::uint64_t>(file.size(), 1U << 20U);
       at += kOldPageBytes) {
    const auto start = field<std::uint16_t>(file.read(at, 2), 0);
    if (start == 0x0D00 || start == 0x0A00) ++(at % Database::kPageBytes == 0 ? aligned : others);
  }
  return aligned > others ? Database::kPageBytes : kOldPageBytes;
}

}  // namespace

SqlitePages::SqlitePages(const std::filesystem::path& file)
    : file_(file),
      log_(log_of(file)),
      page_bytes_(find_page_bytes(file_, log_)),
      count_(static_cast<std::uint32_t>((file_.size() + page_bytes_ - 1) / page_bytes_)) {
  read_log();
}

void SqlitePages::read_log() {
  const std::uint64_t salt = salt_of(log_, page_bytes_);
  if (salt == 0) return;
  const Bytes header = log_.read(0, kLogHeader);
  LogSum sum((header.at(3) & 1U) != 0);
  sum.add(ByteView(header).first(24));
  bool sound = sum.value() == field<std::uint64_t>(header, 24);
  const std::size_t stride = kFrameHeader + page_bytes_;
  const std::uint64_t most_pages = count_ + log_.size() / page_bytes_;
  std::vector<std::pair<std::uint32_t, std::uint64_t>> uncommitted;
  bool marked = false;
  for (std::uint64_t at = kLogHeader; at + stride <= log_.size(); at += stride) {
    Bytes frame = log_.read(at, stride);
    frame.resize(stride);
    sum.add(ByteView(frame).first(8));
    sum.add(ByteView(frame).subspan(kFrameHeader));
    // Frames of the log's earlier rounds have a lower first half of the salt, and another second half.
    const std::uint64_t difference = field<std::uint64_t>(frame, 8) ^ salt;
    sound = sound && difference == 0 && sum.value() == field<std::uint64_t>(frame, 16);
    if (difference >> 32U != 0 && difference << 32U != 0) continue;
    const auto number = field<std::uint32_t>(frame, 0);
    if (number <= most_pages) uncommitted.emplace_back(number, at + kFrameHeader);
    // A commit's last frame is repeated to fill its sector, so a run of marked frames is one commit.
    const bool follows_mark = std::exchange(marked, field<std::uint32_t>(frame, 4) != 0);
    if (!marked) continue;
    if (!sound && !follows_mark) ++hidden_commits_;
    for (const auto& [page, offset] : std::exchange(uncommitted, {})) {
      logged_[page].push_back(offset);
      count_ = std::max(count_, page);
    }
  }
}

std::size_t SqlitePages::versions(std::uint32_t number) const {
  const auto logged = logged_.find(number);
  return 1 + (logged == logged_.end() ? 0 : logged->second.size());
}

Bytes SqlitePages::page(std::uint32_t number, std::size_t age) const {
  const std::size_t in_log = versions(number) - 1;
  Bytes bytes = age < in_log ? log_.read(logged_.at(number)[in_log - 1 - age], page_bytes_)
                             : file_.read(std::uint64_t{number - 1} * page_bytes_, page_bytes_);
  bytes.resize(page_bytes_);
  return bytes;
}

}  // namespace meshtime
