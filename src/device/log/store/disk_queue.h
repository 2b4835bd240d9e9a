// The device's reads and writes, in order, with writes that wait together sharing one sync.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "common/base/deadline.h"
#include "common/base/disk.h"

namespace meshtime {

class DiskQueue {
 public:
  using Done = std::function<void(DiskResult& result)>;

  /// How long rows that nobody waits for may stay in memory, in the hope of sharing a sync.
  static constexpr Nanos kIdleFlush = 150 * kSecond;
  /// The same for rows that only others could give again.
  static constexpr Nanos kPromptFlush = 2 * kSecond;
  static constexpr Nanos kRetryAfter = kSecond;
  /// A disk that leaves a request unanswered for this long has stalled.
  static constexpr Nanos kStalledAfter = 20 * kSecond;

  /// What becomes of the rows of a write that fails. `done` hears of the failure either way.
  enum class OnFailure : std::uint8_t {
    drop,
    keep,  ///< They go with every later write, so no later write succeeds without them.
  };

  void write(std::vector<Row> rows, OnFailure on_failure, Done done);
  /// Adds rows to those that a write which has just failed keeps.
  void keep_too(std::vector<Row> rows);
  /// Replaces a waiting row of the same key. It is tried until it is written, so only a power cut loses it.
  /// False if too many are waiting.
  [[nodiscard]] bool write_lazily(Row row, Uptime now, Nanos within = kIdleFlush);
  void flush() {
    if (!lazy_.empty()) open_write(true);
  }
  /// Erases `keys` and puts the rows `with` in one step, without the rows that are held up or waiting.
  void write_alone(std::vector<Bytes> keys, std::vector<Row> with, Done done);
  /// Sees every earlier write that succeeds, and the rows that wait to be written lazily.
  void read(std::vector<KeyRange> ranges, Done done);

  /// See `DiskRequest::losses_noted`.
  void note_losses(std::uint32_t losses) { waiting_.push_back({Kind::alone, {.losses_noted = losses}}); }

  /// Whether a write is about to start, which more rows can join at no cost.
  [[nodiscard]] bool has_open_write() const {
    return !waiting_.empty() && waiting_.back().kind == Kind::write;
  }

  /// Appends the requests that may start now.
  void pump(Uptime now, std::vector<DiskRequest>& out);
  void on_result(DiskResult& result, Uptime now);
  [[nodiscard]] Deadline next_timer() const;

  /// Why writes are failing; empty once it is worth trying again.
  [[nodiscard]] std::string_view failure(Uptime now) const;
  /// Why rows that must be kept are not yet on the disk; empty if none are waiting. Any write tries them
  /// again.
  [[nodiscard]] std::string_view blockage() const { return kept_.empty() ? std::string_view() : error_; }
  /// One of the rows that are held up, which no read can see. Null if none has this key.
  [[nodiscard]] const Row* blocked_row(const Bytes& key) const;
  /// The rows in a range that wait to be written lazily.
  [[nodiscard]] std::vector<Row> lazy_rows(const KeyRange& range) const;
  /// Why the latest read failed; empty if it did not.
  [[nodiscard]] std::string_view read_failure() const { return read_error_; }
  /// Why the disk is not sound, for an operator; empty if it is.
  [[nodiscard]] std::string_view trouble(Uptime now) const;
  [[nodiscard]] bool has_stalled(Uptime now, Nanos after = kStalledAfter) const {
    return !running_.empty() && now - running_.front().started > after;
  }
  /// Writes are failing, and nothing says that the disk has room.
  [[nodiscard]] bool is_full(Uptime now) const;
  /// As of the latest result that said.
  [[nodiscard]] std::optional<std::uint64_t> free_bytes() const { return free_bytes_; }

 private:
  enum class Kind : std::uint8_t { read, write, alone };
  using Lazy = std::map<std::string, Row>;  ///< By key.
  struct Job {
    Kind kind = Kind::read;
    DiskRequest request;
    std::vector<Row> kept;
    std::vector<Done> done;
    Lazy lazy;  ///< Those of its rows that wait again if it fails.
    Uptime started;
  };

  Job& open_write(bool with_lazy);
  /// No older value of this row may be written from now on.
  void supersede(const Bytes& key);
  void on_written(Job& job, const DiskResult& result, Uptime now);

  std::list<Job> waiting_;
  std::list<Job> running_;
  Lazy lazy_;
  bool lazy_failed_ = false;  ///< They then go by themselves, so that they make no other write fail.
  std::vector<Row> kept_;
  std::uint64_t last_token_ = 0;
  bool writing_ = false;
  Deadline flush_at_;
  Uptime failing_until_;
  std::string error_;
  std::string read_error_;
  std::optional<std::uint64_t> free_bytes_;
};

}  // namespace meshtime
