// Reads every entry on the disk in the background, so that those that are damaged or missing are fetched
// again.
#pragma once

#include "device/log/exchange/restorer.h"

namespace meshtime {

class Scrubber {
 public:
  static constexpr Nanos kFirstPassAfter = 15 * kSecond;
  /// A pass says how far it has got after each so many entries: an hour's worth on a battery.
  static constexpr std::uint64_t kEntriesPerMark = 8192;

  Scrubber(Context& context, LogStore& store, Restorer& restorer)
      : context_(context), store_(store), restorer_(restorer) {}

  /// Once the store is open. It goes on with a pass that a stop has cut short.
  void start();
  /// The disk has lost rows, so a whole pass is made at once, without a pause.
  void hurry();
  void run();
  [[nodiscard]] Deadline next_timer() const { return reading_ ? Deadline() : due_; }
  [[nodiscard]] std::uint64_t passes() const { return passes_; }

 private:
  void mark(const Place& place);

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
  std::uint64_t unmarked_ = 0;  ///< Entries read since the last mark.
  Place marked_;
};

}  // namespace meshtime
