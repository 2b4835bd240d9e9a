// Connects a gateway's board of alarms to its device and its disk.
#pragma once

#include "host/daemon/alarm_board.h"
#include "host/daemon/alarm_recall.h"
#include "host/daemon/disk_thread.h"
#include "host/daemon/platform.h"
#include "host/daemon/roster_courier.h"

namespace meshtime {

class AlarmDesk {
 public:
  AlarmDesk(const std::filesystem::path& folder, Device& device, Platform& platform, DiskThread& disk);
  /// Saves the board, so `disk` must outlive it.
  ~AlarmDesk();
  AlarmDesk(const AlarmDesk&) = delete;
  AlarmDesk& operator=(const AlarmDesk&) = delete;

  /// Call before the device's batches and messages for the cable are taken.
  void run();
  ipc::Alarms list();
  /// Null unless the device has been a gateway.
  [[nodiscard]] const RosterCourier* courier() const { return courier_ ? &*courier_ : nullptr; }

 private:
  [[nodiscard]] bool is_gateway() const;
  /// The newest that any gateway on the cable has.
  [[nodiscard]] const Roster& roster() const;
  void review(HostTime now);
  void carry_roster(std::span<const Bulletin> heard, HostTime now);
  void save(HostTime now);

  std::filesystem::path file_;
  Device& device_;
  Platform& platform_;
  DiskThread& disk_;
  AlarmBoard board_;
  std::optional<AlarmRecall> recall_;     ///< Present once the device has been a gateway.
  std::optional<RosterCourier> courier_;  ///< The same.
  HostTime recall_by_;
  /// The board's `changes` at the last save that succeeded.
  std::shared_ptr<std::atomic<std::uint64_t>> saved_ =
      std::make_shared<std::atomic<std::uint64_t>>(UINT64_MAX);
  HostTime save_at_;
  std::weak_ptr<const Bytes> saving_;  ///< Alive until that is done.
};

}  // namespace meshtime
