// Fetches entries that this disk has lost from the neighbours that hold them: each log's head first.
#pragma once

#include "device/log/replicator.h"

namespace meshtime {

/// Believes nothing but entries that bear their issuer's signature, so a liar can only waste a little time.
class Restorer {
 public:
  static constexpr std::size_t kMaxTasks = 2048;
  /// A holder is given up after so many answers in a row that bring nothing.
  static constexpr int kMaxFailures = 3;

  /// `on_abandoned` hears of a holder that is given up.
  Restorer(Context& context, LogStore& store, Replicator& replicator,
           std::function<void(DeviceId)> on_abandoned)
      : context_(context), store_(store), replicator_(replicator), on_abandoned_(std::move(on_abandoned)) {}

  /// Fetches whatever of this log the holder has and this disk lacks. Retry keys wait for it if it is
  /// `vital`.
  void add(DeviceId holder, const LogHolding& holding, bool vital);
  /// Asks the neighbours in turn for the lost entries of any log.
  void repair(const LogId& log);
  void run();
  [[nodiscard]] Deadline next_timer() const { return tasks_.empty() || fetching_ > 0 ? Deadline() : due_; }

  /// Whether a neighbour has claimed a later head than the disk has, and is still being asked for it.
  [[nodiscard]] bool lacks_a_head() const;
  [[nodiscard]] bool busy() const { return !tasks_.empty(); }
  [[nodiscard]] bool is_vital() const { return std::ranges::any_of(tasks_, &Task::vital); }
  [[nodiscard]] std::uint64_t restored() const { return restored_; }

 private:
  struct Task {
    DeviceId holder = 0;
    LogHolding holding;
    bool vital = false;
    bool repair = false;  ///< The holder has not said that it has these.
    int failures = 0;     ///< In a row.
  };
  using Tasks = std::list<Task>;

  [[nodiscard]] RangeSet wanted(const Task& task) const;
  [[nodiscard]] bool wants_head(const Task& task) const;
  void on_outcome(Tasks::iterator task, const Replicator::Outcome& outcome);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  std::function<void(DeviceId)> on_abandoned_;
  Tasks tasks_;
  std::size_t fetching_ = 0;  ///< A request that is out, and then the writes of its entries.
  Uptime due_;
  std::uint64_t restored_ = 0;
};

}  // namespace meshtime
