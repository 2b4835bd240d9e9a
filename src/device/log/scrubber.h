// Reads every entry on the disk in the background, and has those that are damaged or missing fetched again.
#pragma once

#include "device/log/restore_client.h"

namespace meshtime {

class Scrubber {
 public:
  static constexpr Nanos kFirstPassAfter = 15 * kSecond;

  Scrubber(Context& context, LogStore& store, RestoreClient& restorer)
      : context_(context), store_(store), restorer_(restorer), due_(context.now + kFirstPassAfter) {}

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return due_; }
  [[nodiscard]] std::uint64_t passes() const { return passes_; }
  [[nodiscard]] std::uint64_t checked() const { return checked_; }

 private:
  void on_loaded(const LogId& log, RangeSet::Range span, Seq seq, bool whole);
  /// Between one entry and the next.
  [[nodiscard]] Nanos pause() const;

  Context& context_;
  LogStore& store_;
  RestoreClient& restorer_;
  Counter due_;
  std::pair<LogId, Seq> cursor_;
  std::uint64_t passes_ = 0;
  std::uint64_t checked_ = 0;
  Nanos in_this_pass_ = 0;
};

}  // namespace meshtime
