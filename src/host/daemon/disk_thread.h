// The thread that waits for the disk, so that timekeeping never does.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/base/disk.h"

namespace meshtime {

/// Whatever is submitted while one commit is under way goes into the next, under one sync.
class DiskThread {
 public:
  /// Writes are refused while this much is waiting for a disk that has stalled.
  static constexpr std::size_t kMaxWaitingBytes = 4U << 20U;

  /// Called on the disk's thread with results, in the order of their requests.
  using Deliver = std::function<void(std::vector<DiskResult>)>;

  DiskThread(std::filesystem::path folder, Deliver deliver);
  /// Finishes what was submitted.
  ~DiskThread();
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;

  /// With `full`, those that write fail as on a full disk.
  void submit(std::vector<DiskRequest> requests, bool full);
  /// Runs other work that waits for the disk. It must not throw.
  void run(std::function<void()> chore);

 private:
  struct Batch {
    std::vector<DiskRequest> requests;
    std::vector<std::pair<std::size_t, const char*>> refusals;  ///< The places of emptied requests, and why.
    std::vector<std::function<void()>> chores;
    std::size_t bytes = 0;
  };

  void work(const std::filesystem::path& folder);

  Deliver deliver_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Batch waiting_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace meshtime
