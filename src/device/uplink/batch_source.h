// Reads this device's own logs from its disk: which there are, and their entries as batches.
#pragma once

#include <functional>

#include "device/record/layout.h"
#include "device/uplink/batch.h"

namespace meshtime::uplink {

/// One job at a time. A job whose read fails ends with nothing.
class BatchSource {
 public:
  struct FoundLog {
    LogId log;
    Seq end = 0;
    Bytes progress;
    Bytes checkpoint;
  };
  struct Batch {
    Bytes bytes;  ///< Empty if the first entry is missing or cannot be sent.
    Seq end = 0;  ///< The place to go on from.
  };

  explicit BatchSource(Context& context) : context_(context) {}

  [[nodiscard]] bool busy() const { return static_cast<bool>(then_); }
  /// Calls `visit` for each log on the disk, and then `done` with whether the disk could be read.
  void list_logs(std::function<void(FoundLog)> visit, std::function<void(bool)> done);
  /// As many entries from `head.first` on, and before `end`, as suit one transfer.
  void read_batch(BatchHead head, Seq end, std::function<void(std::optional<Batch>)> done);
  void on_read(DiskResult& result);

 private:
  using Then = std::function<void(DiskResult&)>;

  void read(std::vector<KeyRange> ranges, Then then);
  void list_below(Bytes bound);
  [[nodiscard]] Batch pack(const BatchHead& head, const std::vector<Row>& rows,
                           std::span<const std::vector<Row>> blob_rows) const;

  Context& context_;
  Then then_;
  std::function<void(FoundLog)> visit_;
  std::function<void(bool)> listed_;
};

}  // namespace meshtime::uplink
