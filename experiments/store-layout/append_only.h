// The design that lost: one file of checksummed commits that is only added to, with its rows in memory.
// It never compacts, so it cannot give space back. A real one would keep only keys and offsets in memory.
#pragma once

#include <fcntl.h>
#include <unistd.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <filesystem>
#include <functional>
#include <span>

#include "common/base/codec.h"
#include "common/base/memory_rows.h"
#include "host/os/descriptor.h"
#include "host/os/folder.h"

namespace meshtime {

class AppendOnly {
 public:
  AppendOnly(std::filesystem::path folder, std::function<void(const std::string&)> report)
      : folder_(std::move(folder)), report_(std::move(report)) {}

  std::vector<DiskResult> apply(std::span<const DiskRequest> requests) {
    std::vector<DiskResult> results;
    try {
      if (!file_) load();
      for (const DiskRequest& request : requests) {
        if (writes(request)) append(request);
        results.push_back(apply_request(rows_, request));
      }
    } catch (const std::system_error& error) {
      file_ = {};
      results.resize(requests.size(), {.error = error.what()});
    }
    return results;
  }
  void tidy() {}

 private:
  static constexpr std::size_t kBlock = 4096;
  static constexpr std::size_t kSum = 8;
  static constexpr std::size_t kHeader = 6;  // Blocks of the commit before this one, and its length.
  static constexpr std::size_t kPayload = kBlock - kSum - kHeader;

  bool is_sound(ByteView block, std::size_t number) const {
    return Reader(block).word<std::uint64_t>() == XXH3_64bits_withSeed(&block[kSum], kBlock - kSum, number);
  }

  /// Empty if it is damaged past one bit, at two readings.
  Bytes read_block(std::size_t number) const {
    for (int tries = 0; tries < 2; ++tries) {
      Bytes block(kBlock);
      if (pread(file_.get(), block.data(), kBlock, static_cast<off_t>(number * kBlock)) < 0)
        throw_errno("read");
      for (std::size_t bit = 0; bit < 8 * kBlock; ++bit) {
        if (bit == 0 && is_sound(block, number)) return block;
        block[bit / 8] ^= static_cast<std::uint8_t>(1U << (bit % 8));
        if (is_sound(block, number)) return block;
        block[bit / 8] ^= static_cast<std::uint8_t>(1U << (bit % 8));
      }
    }
    return {};
  }

  void load() {
    file_ = Descriptor(open((folder_ / "store.db").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    sync_folder(folder_);
    rows_.clear();
    end_ = 0;
    Bytes commit;
    const auto blocks = (static_cast<std::size_t>(lseek(file_.get(), 0, SEEK_END)) + kBlock - 1) / kBlock;
    for (std::size_t number = 0; number < blocks; ++number) {
      const Bytes block = read_block(number);
      if (block.empty()) continue;
      Reader in(ByteView(block).subspan(kSum));
      const std::size_t part = in.word<std::uint16_t>();
      const std::size_t length = in.word<std::uint32_t>();
      if (part == 0) commit.clear();
      if (commit.size() != part * kPayload) continue;
      commit.insert(commit.end(), in.rest().begin(), in.rest().end());
      if (commit.size() < length) continue;
      commit.resize(length);
      if (number - part != end_) report_("commits are lost");
      end_ = number + 1;
      replay(commit);
    }
  }

  void replay(ByteView commit) {
    for (Reader in(commit); !in.rest().empty();) {
      const std::string key = memory_key(in.sized());
      const std::uint64_t length = in.varint();
      const ByteView value = in.raw(length > 0 ? length - 1 : 0);
      length == 0 ? void(rows_.erase(key)) : rows_[key].assign(value.begin(), value.end());
    }
  }

  void append(const DiskRequest& request) {
    Writer commit;
    for (const Bytes& key : request.erases) {
      commit.sized(key);
      commit.varint(0);
    }
    for (const Row& row : request.puts) {
      commit.sized(row.key);
      commit.varint(row.value.size() + 1);
      commit.raw(row.value);
    }
    const ByteView all = commit.view();
    for (std::size_t at = 0; at < all.size(); at += kPayload, ++end_) {
      Writer body;
      body.word(static_cast<std::uint16_t>(at / kPayload));
      body.word(static_cast<std::uint32_t>(all.size()));
      body.raw(all.subspan(at, std::min(kPayload, all.size() - at)));
      body.raw(Bytes(kBlock - kSum - body.view().size()));
      Writer block;
      block.word(XXH3_64bits_withSeed(body.view().data(), kBlock - kSum, end_));
      block.raw(body.view());
      if (pwrite64(file_.get(), block.view().data(), kBlock, static_cast<off_t>(end_ * kBlock)) != kBlock)
        throw_errno("write");
    }
    if (fdatasync(file_.get()) != 0) throw_errno("sync");
  }

  std::filesystem::path folder_;
  std::function<void(const std::string&)> report_;
  Descriptor file_;
  MemoryRows rows_;
  std::size_t end_ = 0;
};

}  // namespace meshtime
