// Turns requests into signed entries, and answers each once its entry is synced and copied.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/log/copy_tracker.h"
#include "device/log/evidence_chooser.h"
#include "device/log/log_writer.h"

namespace meshtime {

class StampIssuer {
 public:
  static constexpr std::size_t kMaxWaiting = 16'384;  ///< Requests not yet answered.
  /// A checkpoint is signed this long after the first entry that the last one does not cover.
  static constexpr Nanos kCheckpointAfter = 60 * kSecond;

  struct Events {
    std::function<void()> on_settled;  ///< An entry's first copies are made, or given up for now.
    std::function<void(const LogId&)> on_damage;
  };

  StampIssuer(Context& context, LogStore& store, CopyTracker& tracker, Events events)
      : context_(context),
        store_(store),
        tracker_(tracker),
        events_(std::move(events)),
        writer_(context, Stream::stamps) {}

  void stamp(const StampRequest& request);
  void get(std::uint64_t ticket, const std::string& id);
  /// Of this start's log, as it stands.
  Checkpoint sign_checkpoint();

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return std::min(seal_at(), checkpoint_at_); }
  [[nodiscard]] Seq entries() const { return writer_.size(); }
  [[nodiscard]] std::uint64_t issued_short() const { return issued_short_; }
  [[nodiscard]] std::uint64_t in_doubt() const { return in_doubt_; }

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
    std::optional<Copied> copied;
  };

  void take_up(Pending pending);
  void look_up(Pending pending);
  void reissue(const StampRequest& request, const StampId& id);
  void admit(Pending pending);
  void answer(const StampRequest& request, StampResult result);
  void fail(const StampRequest& request, std::string error) { answer(request, {.error = std::move(error)}); }

  /// Answers with a stamp whose copies have just been sought.
  void answer(const StampRequest& request, const OpenedEntry& open, std::size_t index, const Copied& copied);
  void leave_in_doubt(const StampRequest& request, const StampId& id, const std::string& cause);
  void load(const StampId& id, LogStore::Loaded done);

  [[nodiscard]] std::size_t most_waiting() const;
  [[nodiscard]] Counter seal_at() const;
  void seal();
  std::vector<Head> take_unlinked_heads();
  void issue(const std::shared_ptr<Batch>& batch, std::vector<Row> retry_rows);
  void release(Batch& batch);

  Context& context_;
  LogStore& store_;
  CopyTracker& tracker_;
  Events events_;
  LogWriter writer_;
  EvidenceChooser chooser_{context_};
  MerkleTree tree_;
  std::size_t waiting_ = 0;
  std::list<Pending> unsealed_;
  /// For each retry key in progress, the later requests with the same key.
  std::map<RetryKey, std::list<Pending>> keys_in_progress_;
  std::size_t unsynced_ = 0;  ///< Entries.
  std::size_t uncopied_ = 0;
  std::uint64_t issued_short_ = 0;
  std::uint64_t in_doubt_ = 0;
  Counter gather_from_;
  double gather_share_ = 1;
  Counter checkpoint_at_ = Counter::never();
};

}  // namespace meshtime
