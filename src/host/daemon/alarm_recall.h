// Finds the alarms that a gateway's archive took last, for a board whose own file is behind or lost.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>

#include "device/roster/roster.h"

namespace meshtime {

/// A thread reads back from the archive's end, through a day of stamps or `kMostItems`.
class AlarmRecall {
 public:
  static constexpr std::uint64_t kMostItems = 1'000'000;

  AlarmRecall(std::filesystem::path archive, RosterPtr roster);
  /// It does not wait long for a disk that has stalled.
  ~AlarmRecall();
  AlarmRecall(const AlarmRecall&) = delete;
  AlarmRecall& operator=(const AlarmRecall&) = delete;

  /// A few of the proofs found so far, unchecked.
  std::vector<Bytes> take();

 private:
  struct Shared {
    std::mutex mutex;
    std::vector<Bytes> proofs;
    std::atomic<bool> stopping = false;
  };

  static void search(const std::filesystem::path& folder, const RosterPtr& roster, Shared& shared);

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::future<void> ended_;
};

}  // namespace meshtime
