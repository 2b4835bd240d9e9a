// The log that a device keeps of itself: trails, accusations with their evidence, and the heads of its log of
// stamps.
#pragma once

#include <map>

#include "device/log/stamps/log_writer.h"
#include "device/log/stamps/waiting_trails.h"
#include "device/log/store/log_store.h"
#include "device/record/signed_head.h"

namespace meshtime {

struct KeeperOutput;

/// While the disk is full or stalled it leaves trails out, so that the log itself has no gap. Accusations and
/// clearings wait.
class Journal {
 public:
  /// To spare the air, this many trails share a signature, or half as many if a write is made anyway.
  static constexpr std::size_t kTrailsPerWrite = 6;

  Journal(Context& context, LogStore& store)
      : context_(context), store_(store), writer_(context, Stream::journal) {}

  /// Of both kinds. They are saved at once, and signed later.
  void take_trails(KeeperOutput& output);
  /// The journal never calls a flag cleared while it is up. So that a liar cannot fill the disk by mending
  /// and lying again, a clearing waits until the ration would pay for the next accusation, which takes its
  /// place. Each is owed a far copy.
  void add_accusation(const Accusation& accusation, const Answer& answer);
  /// Signs the trails that wait, if at least so many of them are not dense.
  void write_trails(std::size_t least = 0);
  /// Writes them, and a dated head. Nothing may be stamped after a closing one.
  void sign_head(SignedHead::Occasion occasion);
  /// Signs a head once an archive has the newest stamp and no other has followed it for a while, to show that
  /// the device ran on. True if it has, and that should be sent.
  bool follow_last_stamp();
  [[nodiscard]] bool is_closed() const { return closed_; }
  /// Writes the accusations and clearings that have waited. True if there were any.
  bool run();
  [[nodiscard]] Deadline next_timer() const { return due_; }

 private:
  struct Accused {
    Uptime paid_at;  ///< When it will have its whole ration again.
    bool logged_as_flagged = false;
    std::optional<Note> accusation;  ///< These wait, in this order.
    std::optional<Note> clearing;

    [[nodiscard]] Uptime can_pay_at() const;
  };

  /// How many entries of stamps this start has signed.
  [[nodiscard]] Seq stamped() const { return store_.state({context_.self(), context_.boot()}).end; }
  [[nodiscard]] bool writable() const;
  /// Signs the trails that earlier starts left unsigned.
  void inherit_trails();
  void add_trail(Note trail);
  void save_trails(Nanos within = DiskQueue::kPromptFlush);
  void add(std::vector<Note> notes, bool far);

  Context& context_;
  LogStore& store_;
  LogWriter writer_;
  WaitingTrails trails_;
  Bytes early_links_;  ///< See `KeeperOutput`.
  std::size_t unsynced_ = 0;
  std::map<DeviceId, Accused> accused_;
  Deadline due_;
  std::optional<std::pair<Uptime, Seq>> last_asked_;
  Seq stamped_ = 0;    ///< When it last looked,
  Deadline quiet_at_;  ///< and when those want a head after them.
  bool inherited_ = false;
  bool closed_ = false;
};

}  // namespace meshtime
