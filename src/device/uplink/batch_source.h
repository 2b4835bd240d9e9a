// Reads logs from this device's disk: which are its own, and the entries of any as batches.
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

  /// Its reads carry `token`, and it ignores the results of others.
  BatchSource(Context& context, std::uint64_t token) : context_(context), token_(token) {}

  [[nodiscard]] bool busy() const { return static_cast<bool>(then_); }
  /// Calls `visit` for each own log on the disk, and then `done` with whether the disk could be read.
  void list_logs(std::function<void(FoundLog)> visit, std::function<void(bool)> done);
  /// As many entries from `head.first` on, and before `end`, as suit one transfer.
  void read_batch(BatchHead head, Seq end, std::function<void(std::optional<Batch>)> done);
  /// `done` gets no bytes if the log has none here.
  void read_checkpoint(const LogId& log, std::function<void(Bytes)> done);
  void on_read(DiskResult& result);

 private:
  using Then = std::function<void(DiskResult&)>;

  void read(std::vector<KeyRange> ranges, Then then);
  void list_below(Bytes bound);
  [[nodiscard]] Batch pack(const BatchHead& head, const std::vector<Row>& rows,
                           std::span<const std::vector<Row>> blob_rows) const;

  Context& context_;
  std::uint64_t token_;
  Then then_;
  std::function<void(FoundLog)> visit_;
  std::function<void(bool)> listed_;
};

}  // namespace meshtime::uplink
