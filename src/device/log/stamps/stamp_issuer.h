// Turns requests into signed entries, and answers each once its entry is synced and copied.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/log/copies/holder_watch.h"
#include "device/log/copies/near_copies.h"
#include "device/log/stamps/evidence_chooser.h"
#include "device/log/stamps/log_writer.h"

namespace meshtime {

class StampIssuer {
 public:
  static constexpr std::size_t kMaxWaiting = 16'384;  ///< Requests not yet answered.

  struct Events {
    /// False while the disk may yet get back the first stamp of a retry key.
    std::function<bool()> keys_known;
    /// Why not, for a client.
    std::function<std::string()> keys_awaited;
    /// Grows as entries and keys come back.
    std::function<std::uint64_t()> restored;
    std::function<void()> on_damaged_key;
    /// A key that is asked for rests on one holder's word.
    std::function<void()> on_hearsay;
    std::function<void(const Checkpoint&)> on_checkpoint;
  };

  StampIssuer(Context& context, LogStore& store, NearCopies& near, const HolderWatch& watch,
              const Holder& holder, Events events)
      : context_(context),
        store_(store),
        near_(near),
        watch_(watch),
        holder_(holder),
        events_(std::move(events)),
        writer_(context, Stream::stamps) {}

  /// At each call. A counter that has stepped below zero has had negative readings, even once it is past
  /// them.
  void note_counter();
  void stamp(StampRequest request);
  void get(std::uint64_t ticket, const std::string& id);
  /// Of this start's log, as far as it is on the disk.
  Checkpoint sign_checkpoint();

  void run();
  [[nodiscard]] Deadline next_timer() const { return std::min({seal_at(), checkpoint_at_, unpark_at_}); }
  [[nodiscard]] Seq entries() const { return writer_.size(); }
  [[nodiscard]] std::uint64_t issued_short() const { return issued_short_; }
  [[nodiscard]] std::uint64_t in_doubt() const { return in_doubt_; }

 private:
  /// A request, with the answer and evidence as they were when it came.
  struct Pending {
    StampRequest request;
    AnswerWithEvidence backed;
    Uptime came;
    std::string
        refusal;  ///< Why it gets no new stamp. It is told so once its retry key is known to be unused.
    bool rechecked = false;  ///< The rows of retry keys have been checked for its sake.
  };
  struct Batch {
    OpenedEntry sealed;
    std::vector<StampRequest> requests;
  };

  void take_up(Pending pending);
  void look_up(Pending pending);
  void on_looked_up(Pending pending, bool known, const DiskResult& result);
  void reissue(const StampRequest& request, const StampId& id);
  void admit(Pending pending);
  void put_out(std::uint64_t ticket, StampResult result);
  /// Answers the request, and those that repeat it.
  void answer(const StampRequest& request, StampResult result);
  void fail(const StampRequest& request, std::string error) { answer(request, {.error = std::move(error)}); }

  /// Answers with a stamp whose copies have just been sought.
  void answer(const StampRequest& request, const OpenedEntry& open, std::size_t index, const Copied& copied);
  void leave_in_doubt(const StampRequest& request, const StampId& id, const std::string& cause);
  /// Takes up again the requests whose keys could not be told to be new.
  void unpark();

  [[nodiscard]] bool is_overloaded() const;
  /// Why no entry can be logged now; empty if one can.
  [[nodiscard]] std::string_view disk_fault() const;
  [[nodiscard]] Deadline seal_at() const;
  void seal();
  void grow_tree();
  [[nodiscard]] bool is_withheld(const StampId& id) const;
  void issue(const std::shared_ptr<Batch>& batch);

  Context& context_;
  LogStore& store_;
  NearCopies& near_;
  const HolderWatch& watch_;
  const Holder& holder_;
  Events events_;
  LogWriter writer_;
  EvidenceChooser chooser_{context_};
  MerkleTree tree_;
  std::list<Digest> leaves_;  ///< Of the entries that follow the tree's.
  RangeSet withheld_;         ///< Places that go to no neighbour until the disk has taken them.
  Counter lowest_;            ///< The counter has never read less.
  std::size_t waiting_ = 0;
  /// The tickets of requests that will get no new stamp, and so do not count as waiting.
  std::multiset<std::uint64_t> only_looking_;
  std::list<Pending> unsealed_;
  /// For each retry key in progress, the later requests with the same key.
  std::map<RetryKey, std::list<Pending>> keys_in_progress_;
  std::map<RetryKey, std::uint64_t>
      admitted_keys_;           ///< Those being given a stamp, with the request's ticket.
  std::size_t unsynced_ = 0;    ///< Entries.
  std::list<Uptime> uncopied_;  ///< When each was sealed.
  std::uint64_t issued_short_ = 0;
  std::uint64_t in_doubt_ = 0;
  std::list<Pending> parked_;
  Deadline unpark_at_;
  std::uint64_t restored_ = 0;  ///< When the parked keys were last looked up,
  Uptime looked_up_at_;         ///< and when that was.
  Uptime paid_at_;  ///< Entries are rationed on a battery. From then on, the whole ration is there.
  double gather_share_ = 1;
  Deadline checkpoint_at_;
};

}  // namespace meshtime
