// Reads every entry on the disk in the background, so that those that are damaged or missing are fetched
// again.
#pragma once

#include "device/log/restorer.h"

namespace meshtime {

/// A log whose retry keys are in doubt goes first, without a pause, and has their rows written again.
class Scrubber {
 public:
  static constexpr Nanos kFirstPassAfter = 15 * kSecond;

  Scrubber(Context& context, LogStore& store, Restorer& restorer)
      : context_(context), store_(store), restorer_(restorer) {}

  /// Once the store is open.
  void start();
  void run();
  [[nodiscard]] Deadline next_timer() const { return due_; }
  [[nodiscard]] std::uint64_t passes() const { return passes_; }
  [[nodiscard]] bool keys_in_doubt() const { return doubted_.has_value(); }

 private:
  void on_loaded(const LogId& log, Seq next, Seq end, const std::optional<StoredEntry>& stored);

  Context& context_;
  LogStore& store_;
  Restorer& restorer_;
  Deadline due_;
  std::pair<LogId, Seq> cursor_;
  std::optional<LogId> doubted_;
  std::uint64_t keys_ = 0;  ///< Found in that log so far.
  std::uint64_t passes_ = 0;
  Nanos in_this_pass_ = 0;
};

}  // namespace meshtime
