// What a power cut would leave of a folder, worked out from the writes and syncs that a test has seen.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <set>

#include "common/base/random.h"
#include "host/os/descriptor.h"
#include "host/os/test_folder.h"
#include "host/store/test_hooks.h"

namespace meshtime {

class Medium {
 public:
  static constexpr std::size_t kBlockBytes = 4096;

  /// All that is in the folder now is durable.
  explicit Medium(std::filesystem::path folder) : folder_(std::move(folder)), names_(list()) {
    for (auto& [inode, file] : files_) file.durable = file.now();
  }

  void written(const DiskCall& call) {
    const auto first = static_cast<std::size_t>(call.offset);
    for (std::size_t at = first / kBlockBytes * kBlockBytes; at < first + call.data.size(); at += kBlockBytes)
      files_[track(call.file())].dirty.insert(at);
  }
  /// After a sync that fails, Linux forgets that the blocks were to be written.
  void synced(const DiskCall& call, bool well) {
    if (call.file() == folder_ && well) names_ = list();
    if (!is_regular_file(call.file())) return;
    File& file = files_[track(call.file())];
    const std::string now = file.now();
    if (well) file.durable.resize(now.size());
    for (const std::size_t at : std::exchange(file.dirty, {})) {
      if (well && at < now.size()) file.durable.replace(at, kBlockBytes, now, at, kBlockBytes);
    }
  }

  /// Each change that was not synced lands or not, and a block that was being written may be ruined whole.
  void cut_power(Random& random, const TestFolder& image) {
    Names names = list();
    if (random.below(2) == 0) names = names_;
    for (const auto& [name, inode] : names) {
      const File& file = files_[inode];
      const std::string now = file.now();
      std::string bytes = file.durable;
      if (random.below(2) == 0) bytes.resize(now.size());
      for (const std::size_t at : file.dirty) {
        const std::size_t end = std::min({at + kBlockBytes, now.size(), bytes.size()});
        const std::int64_t fate = random.below(4);
        for (std::size_t i = at; i < end && fate > 0; ++i) {
          if (fate == 1 || (fate == 2 && i < at + 512)) bytes[i] = now[i];
          if (fate == 3) bytes[i] = static_cast<char>(random.below(256));
        }
      }
      image.write(name, bytes);
    }
  }

  /// The blocks that the next sync of the file would write.
  std::size_t dirty_blocks(const DiskCall& call) {
    return is_regular_file(call.file()) ? files_[track(call.file())].dirty.size() : 0;
  }

 private:
  using Names = std::map<std::string, ino_t>;
  struct File {
    Descriptor held;  ///< So that its inode is not used again.
    std::string durable;
    std::set<std::size_t> dirty;

    [[nodiscard]] std::string now() const {
      std::string bytes(static_cast<std::size_t>(lseek(held.get(), 0, SEEK_END)), '\0');
      syscall(SYS_pread64, held.get(), bytes.data(), bytes.size(), 0);
      return bytes;
    }
  };

  ino_t track(const std::filesystem::path& path) {
    struct stat status {};
    stat(path.c_str(), &status);
    Descriptor& held = files_[status.st_ino].held;
    if (!held) held = Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    return status.st_ino;
  }
  Names list() {
    Names names;
    for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
      if (entry.is_regular_file()) names[entry.path().filename()] = track(entry.path());
    }
    return names;
  }

  std::filesystem::path folder_;
  std::map<ino_t, File> files_;
  Names names_;
};

}  // namespace meshtime
