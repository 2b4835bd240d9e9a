// Turns requests into signed entries, and answers each once its entry is synced and copied.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/lineage/copy_tracker.h"
#include "device/lineage/evidence_chooser.h"
#include "device/lineage/log_writer.h"

namespace meshtime {

class StampIssuer {
 public:
  static constexpr std::size_t kMaxWaiting = 16'384;  ///< Requests not yet answered.
  /// A checkpoint is signed this long after the first entry that the last one does not cover.
  static constexpr Nanos kCheckpointAfter = 60 * kSecond;

  StampIssuer(Context& context, LogStore& store, CopyTracker& tracker)
      : context_(context), store_(store), tracker_(tracker), writer_(context, Stream::stamps) {}

  void stamp(const StampRequest& request);
  void get(std::uint64_t ticket, const std::string& id);

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return std::min(seal_at(), checkpoint_at_); }
  [[nodiscard]] Seq entries() const { return writer_.size(); }

 private:
  /// A request, with the answer and evidence as they were when it came.
  struct Pending {
    StampRequest request;
    AnswerWithEvidence backed;
  };
  struct Batch {
    OpenedEntry sealed;
    std::vector<StampRequest> requests;
    bool synced = false;
    int copies = 0;  ///< 0 until the neighbours have answered.
  };

  void take_up(Pending pending);
  void look_up(Pending pending);
  void reissue(const StampRequest& request, const StampId& id);
  void admit(Pending pending);
  void answer(const StampRequest& request, StampResult result);
  void fail(const StampRequest& request, std::string error) { answer(request, {.error = std::move(error)}); }

  [[nodiscard]] std::size_t entry_capacity() const;
  [[nodiscard]] Counter seal_at() const;
  void seal();
  std::vector<Head> take_unlinked_heads();
  void issue(const std::shared_ptr<Batch>& batch, std::vector<Row> retry_rows);
  void release(Batch& batch);
  void sign_checkpoint();

  Context& context_;
  LogStore& store_;
  CopyTracker& tracker_;
  LogWriter writer_;
  EvidenceChooser chooser_{context_};
  MerkleTree tree_;
  std::size_t waiting_ = 0;
  std::list<Pending> unsealed_;
  /// For each retry key in progress, the later requests with the same key.
  std::map<RetryKey, std::list<Pending>> keys_in_progress_;
  std::size_t unsynced_ = 0;  ///< Entries.
  std::size_t uncopied_ = 0;
  Counter gather_from_;
  double gather_share_ = 1;
  Counter checkpoint_at_ = Counter::never();
};

}  // namespace meshtime
