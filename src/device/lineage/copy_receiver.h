// Holds copies of neighbours' entries, and signs for them.
#pragma once

#include <map>
#include <vector>

#include "common/base/allowance.h"
#include "device/lineage/blob_cache.h"
#include "device/lineage/log_store.h"

namespace meshtime {

class CopyReceiver {
 public:
  CopyReceiver(Context& context, LogStore& store, BlobCache& cache)
      : context_(context), store_(store), cache_(cache) {}

  void on_ask(const AskItem& ask);
  void on_checkpoint(const CheckpointItem& item);

 private:
  /// One request to hold an entry.
  struct Request {
    DeviceId issuer = 0;
    Tag entry{};
    Nanos turn = 0;  ///< How long the answer waits, to let the holders named earlier speak.
    Seq seq = 0;
    Receipt receipt;  ///< Not yet signed.
  };
  struct Signed {
    Tag entry{};
    Receipt receipt;
  };

  void store_unless_held(const Request& request, PackedEntry parcel);
  void store(const Request& request, const PackedEntry& parcel, bool fork);
  void send_receipt(const Request& request, const Receipt& receipt);
  void decline(const Request& request);
  void finish(const Request& request);
  /// Rations the work that a forged or replayed ask can cause.
  bool may_repeat(DeviceId issuer);

  Context& context_;
  LogStore& store_;
  BlobCache& cache_;
  std::vector<Request> working_;  ///< Waiting for the disk.
  std::vector<Signed> lately_signed_;
  std::map<DeviceId, Allowance> repeats_;
  Allowance checkpoints_{50 * kMillisecond, 32};
};

}  // namespace meshtime
