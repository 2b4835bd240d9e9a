// Asks the far holders now and then what they still have, so that lost or damaged far copies are made again.
#pragma once

#include <map>

#include "device/lineage/log_store.h"
#include "device/lineage/router.h"

namespace meshtime {

class FarChecker {
 public:
  static constexpr Nanos kCheckEvery = 3600 * kSecond;
  /// After a holder has not answered, or more was missing than is made again at once.
  static constexpr Nanos kCheckAgainAfter = 300 * kSecond;
  /// A holder is given up after so many checks in a row without its answer.
  static constexpr int kMostSilences = 3;

  /// `on_owed` is called when entries are owed a far copy again.
  FarChecker(Context& context, LogStore& store, Router& router, std::function<void()> on_owed);

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return due_; }

 private:
  /// The check of one log.
  struct Check {
    LogId log;
    std::vector<Route> to_ask;
    RangeSet unproven;  ///< Had a far copy when the check began, and no holder has yet shown one.
    bool complete = true;
  };

  void start_next_log();
  void ask_next_holder();
  void on_silence(const Route& route);
  void finish_log();

  Context& context_;
  LogStore& store_;
  Router& router_;
  std::function<void()> on_owed_;
  std::vector<LogId> logs_;  ///< Still to be checked in this pass.
  Check check_;
  std::map<std::pair<LogId, DeviceId>, int> silences_;
  bool unfinished_ = false;  ///< The next pass should come soon.
  Counter due_;
};

/// The far holder's side: the signed answer to a check. Empty if the request is malformed.
Bytes answer_far_check(const Context& context, const LogStore& store, ByteView request);

}  // namespace meshtime
