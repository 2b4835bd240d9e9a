#include "host/store/commit_log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <span>

#include "common/base/codec.h"
#include "host/os/folder.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kBlocks = 128;
constexpr std::size_t kSumBytes = 8;
constexpr std::size_t kHeaderBytes = kSumBytes + 8 + 8 + 4 + 2;
constexpr std::size_t kPayloadBytes = kBlockBytes - kHeaderBytes;

struct Block {
  enum class State : std::uint8_t { blank, sound, bad };
  State state = State::blank;
  std::uint64_t lap = 0;
  std::uint64_t commit_sum = 0;
  std::size_t commit_bytes = 0;
  std::size_t part = 0;
  Bytes payload;
};

std::uint64_t sum_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
std::size_t blocks_for(std::size_t bytes) {
  return std::max<std::size_t>(1, (bytes + kPayloadBytes - 1) / kPayloadBytes);
}
bool is_sound(ByteView block) {
  return Reader(block).word<std::uint64_t>() == sum_of(block.subspan(kSumBytes));
}

/// Tries each bit in turn. The sum has 64 bits, so a wrong repair does not happen.
bool mend_one_bit(Bytes& block) {
  for (std::uint8_t& byte : block) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      byte ^= static_cast<std::uint8_t>(1U << bit);
      if (is_sound(block)) return true;
      byte ^= static_cast<std::uint8_t>(1U << bit);
    }
  }
  return false;
}

Block parse_block(Bytes bytes) {
  if (bytes.size() != kBlockBytes) return {Block::State::bad};
  const auto set =
      static_cast<std::size_t>(std::count_if(bytes.begin(), bytes.end(), [](auto b) { return b != 0; }));
  if (set <= 1) return {};
  if (!is_sound(bytes) && !mend_one_bit(bytes)) return {Block::State::bad};
  Reader in(ByteView(bytes).subspan(kSumBytes));
  Block block{Block::State::sound, in.word<std::uint64_t>(), in.word<std::uint64_t>(),
              in.word<std::uint32_t>(), in.word<std::uint16_t>()};
  block.payload.assign(in.rest().begin(), in.rest().end());
  return block;
}

/// The commit that starts at the first of the blocks, if all of it is there.
std::optional<Bytes> whole_commit(std::span<const Block> blocks, std::uint64_t lap) {
  const Block& first = blocks.front();
  if (first.state != Block::State::sound || first.lap != lap || first.part != 0) return std::nullopt;
  Bytes commit;
  for (const Block& block : blocks.first(std::min(blocks.size(), blocks_for(first.commit_bytes))))
    commit.insert(commit.end(), block.payload.begin(), block.payload.end());
  commit.resize(std::min(commit.size(), first.commit_bytes));
  return sum_of(commit) == first.commit_sum ? std::optional(std::move(commit)) : std::nullopt;
}

/// Whether damage, rather than a write that never landed, may have cost the commit that starts here.
bool is_damaged_tail(std::span<const Block> blocks, std::uint64_t lap) {
  for (const Block& block : blocks) {
    if (block.state == Block::State::bad) return true;
    if (block.state == Block::State::blank || block.lap != lap) break;
  }
  return false;
}

}  // namespace

std::filesystem::path commit_log_of(std::filesystem::path file) { return file += "-log"; }

LoggedCommits read_commit_log(const std::filesystem::path& log) {
  const RawFile file(log);
  LoggedCommits found;
  std::vector<Block> blocks;
  for (std::size_t i = 0; i < kBlocks; ++i) {
    blocks.push_back(parse_block(file.read(i * kBlockBytes, kBlockBytes)));
    found.lap = std::max(found.lap, blocks.back().lap);
  }
  std::size_t lost = 0;
  for (std::size_t at = 0; at < kBlocks; ++at) {
    const std::optional<Bytes> commit = whole_commit(std::span(blocks).subspan(at), found.lap);
    if (!commit) continue;
    found.changes.replay(*commit);
    // A lap's first block only marks its start.
    lost += at - std::min(at, std::max<std::size_t>(found.blocks, 1));
    found.blocks = at + blocks_for(commit->size());
    at = found.blocks - 1;
  }
  if (lost > 0) {
    found.damage.push_back(fmt::format("{} is damaged: the commits in {} of its {} blocks in use are lost",
                                       log.string(), lost, found.blocks));
  }
  if (found.lap == 0) {
    found.damage.push_back(fmt::format("{} is damaged throughout: any commits in it are lost", log.string()));
  } else if (is_damaged_tail(std::span(blocks).subspan(found.blocks), found.lap)) {
    found.damage.push_back(
        fmt::format("{} is damaged or cut short after block {}: its last commits may be lost", log.string(),
                    found.blocks));
  }
  return found;
}

void CommitLog::create(const std::filesystem::path& log) {
  const std::filesystem::path draft = std::filesystem::path(log) += ".new";
  try {
    std::filesystem::remove(draft);
    allocate_file(draft, kBlocks * kBlockBytes);
    CommitLog(draft, {}).next_lap();
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  std::filesystem::rename(draft, log);
  sync_folder(log.parent_path());
}

CommitLog::CommitLog(std::filesystem::path log, const LoggedCommits& found)
    : path_(std::move(log)),
      file_(open(path_.c_str(), O_RDWR | O_CLOEXEC)),
      lap_(found.lap),
      blocks_(found.blocks) {
  if (!file_) throw_errno("cannot open " + path_.string());
  // Linux charges a write with the whole of the cached folio that it touches, and reading ahead makes large
  // ones.
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

bool CommitLog::has_room(std::size_t bytes) const { return blocks_ + blocks_for(bytes) <= kBlocks; }
bool CommitLog::nearly_full() const { return blocks_ >= kBlocks - kBlocks / 16; }

void CommitLog::append(ByteView commit) {
  const std::size_t count = blocks_for(commit.size());
  const std::uint64_t commit_sum = sum_of(commit);
  for (std::size_t part = 0; part < count; ++part) {
    const ByteView rest = commit.subspan(part * kPayloadBytes);
    Writer body;
    body.word(lap_);
    body.word(commit_sum);
    body.word(static_cast<std::uint32_t>(commit.size()));
    body.word(static_cast<std::uint16_t>(part));
    body.raw(rest.first(std::min(rest.size(), kPayloadBytes)));
    body.raw(Bytes(kBlockBytes - kSumBytes - body.view().size()));
    Writer block;
    block.word(sum_of(body.view()));
    block.raw(body.view());
    errno = ENOSPC;
    const auto offset = static_cast<off64_t>((blocks_ + part) * kBlockBytes);
    if (pwrite64(file_.get(), block.view().data(), kBlockBytes, offset) != kBlockBytes)
      throw_errno("cannot write " + path_.string());
  }
  if (fdatasync(file_.get()) != 0) throw_errno("cannot sync " + path_.string());
  blocks_ += count;
}

void CommitLog::next_lap() {
  ++lap_;
  blocks_ = 0;
  append({});
}

}  // namespace meshtime
