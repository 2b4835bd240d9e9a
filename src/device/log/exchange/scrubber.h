// Reads every entry on the disk in the background, so that those that are damaged or missing are fetched
// again.
#pragma once

#include "device/log/exchange/restorer.h"

namespace meshtime {

class Scrubber {
 public:
  static constexpr Nanos kFirstPassAfter = 15 * kSecond;

  Scrubber(Context& context, LogStore& store, Restorer& restorer)
      : context_(context), store_(store), restorer_(restorer) {}

  /// Once the store is open.
  void start() { due_ = context_.now + kFirstPassAfter; }
  /// The disk has lost rows, so a whole pass is made at once, without a pause.
  void hurry();
  void run();
  [[nodiscard]] Deadline next_timer() const { return reading_ ? Deadline() : due_; }
  [[nodiscard]] std::uint64_t passes() const { return passes_; }

 private:
  Context& context_;
  LogStore& store_;
  Restorer& restorer_;
  Deadline due_;
  Place cursor_;
  /// Of that log when its turn began. One that grows as fast as it is read must not keep the others waiting.
  std::optional<Seq> end_;
  bool reading_ = false;
  bool hurried_ = false;
  bool start_over_ = false;
  std::uint64_t passes_ = 0;
  Nanos in_this_pass_ = 0;
};

}  // namespace meshtime
