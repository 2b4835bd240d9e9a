// A run of one log's entries with their receipts, packed for the way to a gateway.
#pragma once

#include "device/record/checkpoint.h"
#include "device/record/packed.h"
#include "device/uplink/context.h"

namespace meshtime::uplink {

/// An entry longer than this cannot be sent. Only a visit with `collect` fetches it.
inline constexpr std::size_t kMaxBatchBytes = 56'000;

/// Otherwise no batch is longer than this. Each costs an answer over every hop, whatever it holds.
inline constexpr std::size_t kUsualBatchBytes = 4000;

struct BatchHead {
  LogId log;
  Seq first = 0;
  /// Earlier ones, from which a gateway that lacks the start of the log can see that it is safe.
  std::vector<Acknowledgement> acknowledgements;
  Bytes checkpoint;  ///< In its short form, or empty.
};

class BatchWriter {
 public:
  BatchWriter(const BatchHead& head, const Roster& roster);

  /// Adds the next entry, given as it is stored. False, and nothing is added, if it is damaged or would take
  /// the batch past `limit`.
  bool add(ByteView packed, std::span<const Blob> blobs, std::span<const Receipt> receipts,
           std::size_t limit);
  Bytes take() { return out_.take(); }

 private:
  const Roster& roster_;
  Writer out_;
  std::vector<Tag> sent_;
  bool empty_ = true;
};

struct OpenedBatch {
  BatchHead head;  ///< Its acknowledgements are not verified.
  Seq end = 0;
  std::vector<Row> rows;  ///< For the archive.
};

/// Takes untrusted bytes. Absent unless every entry is signed by its issuer. Receipts and a checkpoint that
/// do not verify are left out.
std::optional<OpenedBatch> open_batch(ByteView bytes, const Roster& roster);

}  // namespace meshtime::uplink
