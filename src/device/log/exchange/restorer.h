// Fetches entries that this disk has lost from the neighbours that hold them: each log's head first.
#pragma once

#include "device/log/exchange/replicator.h"

namespace meshtime {

/// Believes nothing but entries that bear their issuer's signature, so a liar can only waste a little time.
class Restorer {
 public:
  static constexpr std::size_t kMaxRepairs = 2048;
  /// A holder is given up after so many answers in a row that bring nothing.
  static constexpr int kMaxFailures = 3;
  static constexpr std::size_t kMaxErasedEnds = 64;

  /// `on_ended` hears of a holder that is given up, or has nothing more that is wanted.
  Restorer(Context& context, LogStore& store, Replicator& replicator, std::function<void(DeviceId)> on_ended)
      : context_(context), store_(store), replicator_(replicator), on_ended_(std::move(on_ended)) {}

  /// Takes a page of a neighbour's inventory, and fetches whatever it lists that this disk lacks.
  void note(const Statement& page);
  /// Whether so much is being fetched from it that its next page should wait.
  [[nodiscard]] bool is_behind(DeviceId holder) const;
  /// Asks the neighbours in turn for the lost entries of any log.
  void repair(const LogId& log);
  /// A client waits to learn if its retry key is among the entries, which until then go ahead of any backlog.
  void hurry(Uptime until) { awaited_until_ = std::max(awaited_until_, until); }
  void run();
  [[nodiscard]] Deadline next_timer() const { return tasks_.empty() || fetching_ > 0 ? Deadline() : due_; }

  /// Whether a neighbour has claimed a later head than the disk has, and is still being asked for it.
  [[nodiscard]] bool lacks_a_head() const;
  [[nodiscard]] bool busy() const { return !tasks_.empty(); }
  /// Whether entries of stamps may yet come back. A holder that is given up counts until it is gone, if more
  /// than its own word shows that they existed.
  [[nodiscard]] bool lacks_stamps() const;
  /// Whether some are coming now, from a holder that is in reach and has not been given up.
  [[nodiscard]] bool is_fetching_stamps() const;
  /// Whether they are, and at their pace so far all will be back by then. One stall does not set the pace.
  [[nodiscard]] bool will_end_by(Uptime then) const;
  /// Whether a holder in reach has some that more than its own word bears out, and none has lately come back.
  [[nodiscard]] bool is_held_up() const;
  /// The same, however lately.
  [[nodiscard]] bool has_some_in_reach() const;
  /// Where holders say that logs ended which this disk has less of. They have erased the last entries.
  [[nodiscard]] const std::set<Place>& erased_ends() const { return erased_ends_; }
  [[nodiscard]] bool needs(DeviceId holder) const;
  [[nodiscard]] std::uint64_t restored() const { return restored_; }

 private:
  struct Task {
    DeviceId holder = 0;
    LogId log;
    RangeSet held;
    bool repair = false;  ///< The holder has not said that it has these.
  };
  /// How a holder has answered since it last brought an entry.
  struct Source {
    int failures = 0;  ///< In a row.
    int strikes = 0;   ///< How often it has been given up.
    /// It is not asked until it has listed its logs again, nor before that time.
    bool resting = false;
    Uptime not_before;
    Deadline gone_at;
  };
  using Tasks = std::list<Task>;

  [[nodiscard]] RangeSet wanted(const Task& task) const;
  [[nodiscard]] bool brings_stamps(const Task& task) const;
  [[nodiscard]] bool wants_head(const Task& task) const;
  [[nodiscard]] bool is_borne_out(const Task& task) const;
  [[nodiscard]] Source source_of(DeviceId holder) const;
  void drop_ended();
  void give_up(DeviceId holder);
  void on_outcome(Tasks::iterator task, const Replicator::Outcome& outcome);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  std::function<void(DeviceId)> on_ended_;
  Tasks tasks_;
  std::map<DeviceId, Source> sources_;
  std::set<Place> erased_ends_;
  std::size_t fetching_ = 0;  ///< A request that is out, and then the writes of its entries.
  Uptime due_;
  Uptime awaited_until_;
  std::uint64_t restored_ = 0;
  Uptime last_restored_at_;
  Nanos took_ = 0;  ///< From the first to the last.
  Nanos longest_pause_ = 0;
};

}  // namespace meshtime
