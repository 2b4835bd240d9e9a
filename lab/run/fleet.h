// One host's device processes: starting, freezing, killing and measuring them.
#pragma once

#include <sys/types.h>

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "lab/run/child.h"
#include "lab/run/logbook.h"
#include "lab/run/mine_folder.h"

namespace meshtime::lab::processes {

/// For the main thread only, since a process dies with the thread that started it. Calls about another
/// host's devices do nothing. Its destructor leaves no process.
class Fleet {
 public:
  /// Every device is due to start. All the arguments but `devices` must outlive it.
  Fleet(const Scenario& scenario, const Board& board, const MineFolder& folder, Logbook& logbook,
        std::span<const DeviceNumber> devices);
  ~Fleet();
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;

  /// Starts a few of the processes that are due, and says whether more are. Throws std::system_error.
  bool start_some();
  [[nodiscard]] int news_fd() const { return news_.get(); }
  /// What the processes have said, less the greetings of those that have since ended.
  std::vector<News> take_news();
  /// The devices whose processes have ended since the last call.
  std::vector<DeviceNumber> reap();
  /// Starts the lost devices that somebody has asked for.
  void take_start_requests();

  /// Each `power_off` or `freeze` lasts until its own `power_on` or `thaw`.
  void power_off(DeviceNumber device, std::uint32_t kill, const Happening& event);
  void power_on(DeviceNumber device);
  /// Tells it to stop, unless it has been told. True once it has, and it then waits for its `power_off`.
  bool stop_cleanly(DeviceNumber device);
  [[nodiscard]] bool has(DeviceNumber device) const { return members_.contains(device); }
  void freeze(DeviceNumber device);
  void thaw(DeviceNumber device);
  void keep_old_disk(DeviceNumber device, std::uint32_t kill);

  /// True if the device should be answering, although it may be frozen or have crashed.
  [[nodiscard]] bool running(DeviceNumber device, Nanos at) const;
  [[nodiscard]] bool frozen(DeviceNumber device) const { return members_.at(device).freezes > 0; }
  [[nodiscard]] std::size_t loaded() const { return loaded_; }

  /// CPU time counts from now on.
  void start_metering();
  /// Logs each device's CPU time and private memory.
  void log_costs();
  /// Sends every process this signal, kills those that outlast `patience`, and waits for all.
  void stop(int signal, Nanos patience);

 private:
  struct Member {
    pid_t pid = 0;
    Nanos switch_on = 0;
    int offs = 0;
    int freezes = 0;
    bool listening = false;
    bool dying = false;  ///< The lab has ended its process.
    bool stopping = false;
    bool lost = false;
    bool crashed = false;
    std::vector<std::pair<std::uint32_t, Happening>> kills;  ///< Whose effect on the disk is still to come.
    entry::Cost cost;
    Nanos metered_cpu = 0;
    Nanos metered_at = 0;
  };

  Member* find(DeviceNumber device);
  pid_t spawn(DeviceNumber device);
  void ended(DeviceNumber device, int status);
  void settle(DeviceNumber device);
  void meter(Member& member);

  const Board* board_;
  const MineFolder* folder_;
  Logbook* logbook_;
  std::optional<Nursery> nursery_;
  Descriptor news_;
  Descriptor inherited_news_;
  Descriptor inherited_board_;
  std::map<DeviceNumber, Member> members_;
  std::map<pid_t, DeviceNumber> processes_;
  std::deque<DeviceNumber> due_;
  std::size_t loaded_ = 0;
  bool metering_ = false;
};

}  // namespace meshtime::lab::processes
