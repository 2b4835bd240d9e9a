// Has the neighbours that signed for an entry prove that they have it. A liar may sign, and keep nothing.
#pragma once

#include "device/log/copies/holder_watch.h"

namespace meshtime {

class NearProofs {
 public:
  /// The most entries that one proof covers.
  static constexpr Seq kLongestRun = 32;

  NearProofs(Context& context, LogStore& store, Replicator& replicator, const HolderWatch& watch)
      : context_(context), store_(store), replicator_(replicator), watch_(watch) {}

  /// Asks those that have not proved an own entry since then, and with `reads_on` those around it too.
  /// Returns since when the last of them has been asked, or `kLongAgo` if none is worth waiting for.
  Uptime seek(const Place& place, Uptime since, bool reads_on);
  /// This disk, and the neighbours that have proved it since then.
  [[nodiscard]] int copies_of(const Place& place, Uptime since) const;

 private:
  struct Proof {
    DeviceId holder = 0;
    LogId log;
    RangeSet::Range asked;
    RangeSet proven;
    Uptime asked_at;
  };
  struct Question {
    Uptime asked_at;
    bool is_out = true;  ///< Otherwise it went unanswered.
  };

  /// Null unless that holder was asked about the entry since then, and has answered.
  [[nodiscard]] const Proof* find(DeviceId holder, const Place& place, Uptime since) const;
  /// The entries to ask about with one that is on this disk, and that the holder has not been asked about
  /// since.
  [[nodiscard]] RangeSet::Range run_around(DeviceId holder, const Place& place, Uptime since) const;
  void ask(DeviceId holder, const LogId& log, RangeSet::Range span);
  void on_answer(Proof proof, std::uint64_t nonce, const Replicator::Outcome& outcome);
  /// Takes this disk's entries from `left` out of what the holder has given. Nothing may remain.
  void check(Proof proof, RangeSet left, std::uint64_t nonce, std::uint64_t rest);
  void conclude(Proof proof, const RangeSet& lacking);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const HolderWatch& watch_;
  std::vector<Proof> proofs_;  ///< The latest last.
  std::map<DeviceId, Question> questions_;
};

}  // namespace meshtime
