#include "host/store/old_formats.h"

#include <fmt/core.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/base/codec.h"
#include "common/base/memory_rows.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

template <class Unsigned>
Unsigned field(ByteView bytes, std::size_t offset) {
  return Reader(bytes.subspan(offset)).word<Unsigned>();
}

// See section 4 of SQLite's "Database File Format".
constexpr std::size_t kWalHeader = 32;
constexpr std::size_t kFrameHeader = 24;
constexpr std::size_t kFrameBytes = kFrameHeader + kOldPageBytes;

/// The salt that the log's first frames share. The header's own may be what is damaged.
std::uint64_t salt_of(const RawFile& wal) {
  const Bytes start = wal.read(kWalHeader, 16 * kFrameBytes);
  std::set<std::uint64_t> seen;
  for (std::size_t at = 0; at < start.size(); at += kFrameBytes) {
    const auto salt = field<std::uint64_t>(start, at + 8);
    if (salt != 0 && !seen.insert(salt).second) return salt;
  }
  return 0;
}

constexpr std::size_t kBlocks = 128;
constexpr std::size_t kBlockHeader = 30;
constexpr std::size_t kPayloadBytes = kPageBytes - kBlockHeader;

/// Empty if it is damaged.
Bytes block_of(const Bytes& log, std::size_t number) {
  if ((number + 1) * kPageBytes > log.size()) return {};
  Bytes block(&log[number * kPageBytes], &log[number * kPageBytes] + kPageBytes);
  if (std::ranges::count(block, 0) + 1 >= std::ssize(block)) return Bytes(kPageBytes);
  const auto is_sound = [&] {
    return field<std::uint64_t>(block, 0) == XXH3_64bits(&block[8], kPageBytes - 8);
  };
  return mend_one_bit(block, is_sound) ? block : Bytes();
}

std::uint64_t lap_of(const Bytes& block) { return block.empty() ? 0 : field<std::uint64_t>(block, 8); }

/// The commit that starts in the first of the blocks, if all of it is there.
std::optional<Bytes> whole_commit(std::span<const Bytes> blocks) {
  const std::size_t length = field<std::uint32_t>(blocks[0], 24);
  Bytes commit;
  for (auto block = blocks.begin(); block != blocks.end() && !block->empty() && commit.size() < length;
       ++block)
    commit.insert(commit.end(), block->begin() + kBlockHeader, block->end());
  commit.resize(std::min(commit.size(), length));
  if (XXH3_64bits(commit.data(), commit.size()) != field<std::uint64_t>(blocks[0], 16)) return std::nullopt;
  return commit;
}

/// With no value, the row is erased.
using Changes = std::map<std::string, std::optional<Bytes>>;

void decode_commit(ByteView commit, Changes& changes) {
  for (Reader in(commit); !in.rest().empty() && in.ok();) {
    std::optional<Bytes>& row = changes[memory_key(in.sized())] = std::nullopt;
    if (const std::uint64_t length = in.varint(); length > 0) {
      const ByteView value = in.raw(length - 1);
      row.emplace(value.begin(), value.end());
    }
  }
}

void commit_changes(const Changes& changes, bool only_add, Database& database) {
  // A few at a time, as the disk may have little room for the journal.
  constexpr int kRowsPerCommit = 8;
  for (auto next = changes.begin(); next != changes.end();) {
    database.begin();
    for (int rows = 0; rows < kRowsPerCommit && next != changes.end(); ++rows, ++next) {
      const Row row{{next->first.begin(), next->first.end()}, next->second.value_or(Bytes())};
      if (!only_add) next->second ? void(database.put(row)) : database.erase(row.key);
      if (only_add && next->second) database.put_if_absent(row);
    }
    database.commit();
  }
}

}  // namespace

OldWal read_old_wal(const std::filesystem::path& wal) {
  const RawFile file(wal);
  const std::uint64_t salt = salt_of(file);
  if (salt == 0 || field<std::uint32_t>(file.read(0, kWalHeader), 8) == kPageBytes) return {};
  const Bytes bytes = file.read(0, file.size());
  const ByteView header = ByteView(bytes).first(kWalHeader);
  std::uint32_t first = 0;
  std::uint32_t second = 0;
  const auto sum_with = [&](ByteView words) {
    const auto word = [&](std::size_t at) {
      const auto value = field<std::uint32_t>(words, at);
      return (header[3] & 1U) != 0 ? value : __builtin_bswap32(value);
    };
    for (std::size_t at = 0; at < words.size(); at += 8) {
      first += word(at) + second;
      second += word(at + 4) + first;
    }
    return std::uint64_t{first} << 32U | second;
  };
  bool sound = sum_with(header.first(24)) == field<std::uint64_t>(header, 24);
  OldWal found;
  std::map<std::uint32_t, Bytes> uncommitted;
  for (std::uint64_t at = kWalHeader; at + kFrameBytes <= file.size(); at += kFrameBytes) {
    const ByteView frame = ByteView(bytes).subspan(at, kFrameBytes);
    const ByteView page = frame.subspan(kFrameHeader);
    sum_with(frame.first(8));
    // Frames of the log's earlier rounds differ in both halves of the salt.
    const std::uint64_t difference = field<std::uint64_t>(frame, 8) ^ salt;
    sound = sum_with(page) == field<std::uint64_t>(frame, 16) && sound && difference == 0;
    if (difference >> 32U != 0 && difference << 32U != 0) continue;
    const auto number = field<std::uint32_t>(frame, 0);
    if (number < 1U << 23U) uncommitted[number].assign(page.begin(), page.end());
    if (field<std::uint32_t>(frame, 4) == 0) continue;
    // A commit's last frame is repeated to fill its sector.
    if (!sound && uncommitted.size() > 1) ++found.hidden_commits;
    uncommitted.merge(found.pages);
    found.pages = std::exchange(uncommitted, {});
  }
  return found;
}

std::filesystem::path commit_log_of(std::filesystem::path file) { return file += "-log"; }

std::string replay_commit_log(const std::filesystem::path& log, Database& database) {
  const RawFile file(log);
  const Bytes bytes = file.read(0, std::min<std::uint64_t>(file.size(), kBlocks * kPageBytes));
  std::vector<Bytes> blocks;
  blocks.reserve(kBlocks);
  for (std::size_t number = 0; number < kBlocks; ++number) blocks.push_back(block_of(bytes, number));
  const std::uint64_t lap = lap_of(std::ranges::max(blocks, {}, lap_of));
  Changes changes;
  std::size_t end = 0;
  std::size_t lost = 0;
  for (std::size_t at = 0; at < kBlocks && lap > 0; at = std::max(at + 1, end)) {
    const auto commit =
        lap_of(blocks[at]) == lap ? whole_commit(std::span(blocks).subspan(at)) : std::nullopt;
    if (!commit) continue;
    decode_commit(*commit, changes);
    lost += at - end;
    end = at + std::max<std::size_t>(1, (commit->size() + kPayloadBytes - 1) / kPayloadBytes);
  }
  // Without its first block, this may be an old lap, from behind a newer one that is gone.
  commit_changes(changes, lap_of(blocks[0]) != lap, database);
  while (end < kBlocks && lap > 0 && lap_of(blocks[end]) == lap) ++end;
  if (lap > 0 && lost == 0 && (end == kBlocks || !blocks[end].empty())) return {};
  return fmt::format("{} is damaged or cut short: some of its commits may be lost", log.string());
}

}  // namespace meshtime
