// Looks after the rows that find a stamp by its retry key: that none is missing, and that those of erased
// entries do not fill the disk.
#pragma once

#include "device/log/exchange/messages.h"
#include "device/log/store/log_store.h"

namespace meshtime {

/// The index says how many rows each log should have. Where the disk has fewer, they are written again from
/// the entries.
class KeyBook {
 public:
  /// So many keys of the latest erased entries stay. A full disk keeps those that take a sixth of the most
  /// room that it has had, and no fewer than the second number.
  static constexpr std::uint64_t kKeysKept = 65'536;
  static constexpr std::uint64_t kFewestKeysKept = 4096;
  /// Clients repeat a request until it is answered, so retries come this soon after a try or its loss.
  static constexpr Nanos kRetriesWithin = 3600 * kSecond;

  KeyBook(Context& context, LogStore& store) : context_(context), store_(store) {}

  /// Once the store is open.
  void open();
  /// Whenever it may have lost rows.
  void check();
  /// Each key of an entry on the disk has its row.
  [[nodiscard]] bool is_whole() const { return stage_ == Stage::whole; }
  void note_erased(const LogId& log, Seq entries);
  /// Until when a retry may come whose key it has had to forget.
  [[nodiscard]] Uptime forgetful_until() const { return forgetful_until_; }
  void run();
  [[nodiscard]] Deadline next_timer() const { return busy_ ? Deadline() : due_; }

 private:
  enum class Stage : std::uint8_t { unopened, count, rewrite, recount, whole };
  /// Orders erased entries by age, a few at a time: their log's `order`, and their place in it.
  using Age = std::pair<std::uint64_t, Seq>;
  struct Count {
    RangeSet places;  ///< Known when the count began.
    std::uint64_t order = 0;
    std::uint64_t expected = 0;
    Seq in_doubt_from = 0;  ///< `expected` may leave out the keys from here on.
    std::uint64_t found = 0;
    std::uint64_t found_in_doubt = 0;
  };
  struct Tally {
    std::map<LogId, Count> logs;
    std::map<Age, std::uint64_t> erased;
    bool whole = false;  ///< No read failed.

    /// Absent unless the key is of an erased entry. A row that cannot be read counts as the oldest.
    [[nodiscard]] std::optional<Age> age_of(const Row& row, const LogStore& store) const;
  };
  using TallyPtr = std::shared_ptr<Tally>;

  /// Neither calls back once `check` has been called again.
  void scan(std::function<void(const std::vector<Row>&)> visit, std::function<void(bool whole)> then);
  void count(std::function<void(const TallyPtr&)> then);
  void on_count(const Tally& tally);
  void rewrite_next();
  [[nodiscard]] std::uint64_t most_kept() const;
  void forget_oldest(const TallyPtr& tally, std::uint64_t kept);
  [[nodiscard]] bool may_be_retried(const StampId& id) const;
  void go_on(Stage stage, Nanos after);

  Context& context_;
  LogStore& store_;
  Stage stage_ = Stage::unopened;
  bool busy_ = false;  ///< A read is out.
  Deadline due_;
  std::uint64_t checks_ = 0;
  Deadline give_up_at_;
  std::vector<Place> short_;  ///< Of rows, from these places on.
  Uptime sweep_at_;
  std::uint64_t erased_keys_ = 0;  ///< At most.
  /// Where this start's log ended at `dated_at_`, and at least `kRetriesWithin` before that.
  Seq dated_end_ = 0;
  Seq old_end_ = 0;
  Uptime dated_at_;
  Uptime forgetful_until_;
};

}  // namespace meshtime
