// Finds the alarms in a gateway's archive, however they got there: before a crash, or by `collect`.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <future>
#include <mutex>

#include "device/roster/roster.h"

namespace meshtime {

/// A thread reads back from the archive's end, through a day of stamps or `kMostItems`, and then follows it.
class AlarmRecall {
 public:
  static constexpr std::uint64_t kMostItems = 1'000'000;

  struct Found {
    Bytes proof;             ///< Unchecked.
    bool was_there = false;  ///< When the archive was first seen.
  };

  AlarmRecall(std::filesystem::path archive, RosterPtr roster, bool follows);
  /// It does not wait long for a disk that has stalled.
  ~AlarmRecall();
  AlarmRecall(const AlarmRecall&) = delete;
  AlarmRecall& operator=(const AlarmRecall&) = delete;

  /// A few of those found so far. `roster` is the gateway's now.
  std::vector<Found> take(RosterPtr roster);

 private:
  struct Shared {
    std::mutex mutex;
    std::condition_variable changed;
    RosterPtr roster;
    std::vector<Found> found;
    bool stopping = false;
  };
  class Follower;

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::future<void> ended_;
};

}  // namespace meshtime
