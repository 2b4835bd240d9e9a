// The last entry that an archive has had of each log of stamps, kept outside its volume. If that is lost, or
// an older one is put back, the issuer's own signature still shows how far the log went.
#pragma once

#include "common/base/memory_rows.h"
#include "inquiry/rows.h"

namespace meshtime::inquiry {

/// Keeps it in the folder of its device's heads, unless a later one is there. The caller holds the volume's
/// lock. It is not synced, and may fail: a log with no head has an open tail.
void keep_head(const std::filesystem::path& folder, const Entry& entry);

/// Those in a folder that are soundly signed by the device, as a source of logs.
class KeptHeads final : public Rows {
 public:
  KeptHeads(const std::filesystem::path& folder, DeviceId device, const RosterPtr& roster);

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& /*damaged*/) override {
    return read_range(rows_, range);
  }

 private:
  MemoryRows rows_;
};

}  // namespace meshtime::inquiry
