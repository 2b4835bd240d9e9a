// What the lab sees of where entries of stamps are kept. It watches disks and cables, and asks no device.
#pragma once

#include <deque>
#include <vector>

#include "common/base/disk.h"
#include "common/base/time.h"
#include "device/record/ids.h"
#include "lab/world/layout.h"

namespace meshtime::lab {

/// How often the lab asks each device about its exposed stamps, and how long after a start it begins.
inline constexpr Nanos kExposurePeriod = 10 * kSecond;

/// One thing that befell one entry.
struct Custody {
  enum class Kind : std::uint8_t {
    saved,     ///< The device's disk has it, durably.
    erased,    ///< It has it no more.
    archived,  ///< The archive has it whole.
    dated,     ///< The archive has a receipt by `witness` that dates it.
  };

  Kind kind = Kind::saved;
  LogId log;
  Seq seq = 0;
  DeviceId witness = 0;
  DeviceNumber device = 0;
  Nanos at = 0;
};

/// A device's answer to `get`.
struct Told {
  DeviceNumber device = 0;
  Nanos asked = 0;
  Nanos answered = 0;
  std::string id;
  int copies = 0;
  bool clear = false;
};

/// What the rows that a gateway has put into the archive add to it.
std::vector<Custody> custody_of_archived(const std::vector<Row>& rows, DeviceNumber gateway, Nanos at);

/// Follows one device's requests to its disk, and their results.
class WriteWatch {
 public:
  explicit WriteWatch(DeviceNumber device) : device_(device) {}

  void on_request(const DiskRequest& request);
  /// What that request has changed.
  std::vector<Custody> on_result(const DiskResult& result, Nanos at);
  void lose_power() { unfinished_.clear(); }

 private:
  struct Write {
    std::uint64_t token = 0;
    std::vector<Custody> changes;
  };

  DeviceNumber device_;
  std::deque<Write> unfinished_;
};

}  // namespace meshtime::lab
