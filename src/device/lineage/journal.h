// The log that a device keeps for itself alone: trails, and accusations with their evidence.
#pragma once

#include <map>

#include "common/base/allowance.h"
#include "device/lineage/log_store.h"
#include "device/lineage/log_writer.h"

namespace meshtime {

/// While the disk is full or stalled it leaves notes out, so that the log itself has no gap.
class Journal {
 public:
  Journal(Context& context, LogStore& store)
      : context_(context), store_(store), writer_(context, Stream::journal) {}

  void add_trail(Bytes trail);
  /// Rationed for each accused, so that a liar cannot fill the disk by mending and lying again.
  void add_accusation(const Accusation& accusation, const Answer& answer);

 private:
  struct Accused {
    Allowance allowance{300 * kSecond, 8};
    bool logged_as_flagged = false;
  };

  bool add(Note note);

  Context& context_;
  LogStore& store_;
  LogWriter writer_;
  std::size_t unsynced_ = 0;
  std::map<DeviceId, Accused> accused_;
};

}  // namespace meshtime
