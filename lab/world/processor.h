// With `work_takes_time`: when a device's signatures, checks and key agreements are done, and what waits for
// them.
#pragma once

#include <deque>
#include <vector>

#include "device/node/device.h"
#include "lab/world/oscillator.h"
#include "lab/world/power.h"

namespace meshtime::lab {

/// For one start of a device. It meters the thread that calls it.
class Processor {
 public:
  /// The oscillator must outlive it. It begins with the check of the roster.
  Processor(const PowerSettings& power, const Oscillator& oscillator, Nanos started);

  /// What this thread asks of a `MeteredScheme` from here on is the device's work, given to it at `now`.
  void begin(Nanos now);
  /// As `Identity::work_done_at`.
  Counter done_at();
  /// Takes away the writes and replies that must wait, and puts back those that are due by `now`.
  void pace(DeviceOutput& output, Nanos now);
  /// When `pace` is next due, or `kForever`.
  [[nodiscard]] Nanos next_release() const { return held_.empty() ? kForever : held_.front().until; }

 private:
  struct Held {
    Nanos until = 0;
    std::vector<DiskRequest> disk;
    std::vector<StampResult> stamps;
    std::vector<ArchiveBatch> archive;
    std::vector<CableMessage> cable;
  };

  void add(const Work& work);

  const Oscillator* oscillator_;
  Nanos started_;
  Nanos sign_;
  Nanos verify_;
  CryptoMeter meter_;
  Nanos now_;
  Nanos done_ = 0;
  Counter done_reading_;
  std::deque<Held> held_;
};

}  // namespace meshtime::lab
