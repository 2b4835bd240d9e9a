// All that a vehicle does for its entries once two fixed devices have signed for them.
#pragma once

#include "device/log/copies/holder_watch.h"

namespace meshtime {

/// Its holders send them on, and it could drive away at once. But it gives one the other's receipt, so that
/// one journey will do. And as one fall may take both, it asks after them until the entries are at the
/// surface, and finds new holders in place of those that do not answer.
class HandOver {
 public:
  static constexpr Nanos kFirstReview = 2 * kClearWithin;
  static constexpr Nanos kLongestReview = 1800 * kSecond;
  /// So many entries are owed their near copies at a time.
  static constexpr Seq kEntriesAtATime = 256;

  HandOver(Context& context, LogStore& store, Replicator& replicator, const Topology& topology,
           const Archives& archives, Ledger& ledger, const HolderWatch& watch)
      : context_(context),
        store_(store),
        replicator_(replicator),
        topology_(topology),
        archives_(archives),
        ledger_(ledger),
        watch_(watch) {}

  /// Called at least once for each beacon, with what `NearCopies::take_unled` gives.
  void run(const RangeSet& unled);
  /// Asks a holder to have its far copy of the entry proved, unless it is being asked already. Returns since
  /// when it has been.
  Uptime ask_to_assure(DeviceId holder, const Place& place);
  /// The entries that have not got out, and for which two holders no longer answer.
  [[nodiscard]] RangeSet unanswered(const LogId& log) const;

 private:
  /// A holder whose answer is wanted, or has lately been.
  struct Contact {
    Deadline wanted_since;  ///< Not set while it answers, or is in reach, or nobody is.
    int silences = 0;       ///< In a row, by ways that the map shows.
    std::map<LogId, Uptime> asked;
    Uptime heard;
    /// It has answered since then, with no far copy of entries that the other holder has got out. It may have
    /// lost its disk, and have them only as another's far copy.
    std::map<LogId, Uptime> idle_since;

    void note_heard(Uptime then) {
      wanted_since.clear();
      heard = std::max(heard, then);
    }
  };

  /// The holders of an entry, the lead first.
  [[nodiscard]] static net::Path holders_of(const LogState& state, Seq seq, DeviceId vehicle);
  void pass_receipts(const LogId& log);
  /// Asks a holder which of the exposed entries it has got beyond a fall.
  void ask_after(const LogId& log);
  /// Asks the one whose assurance is the oldest, if that is worth renewing.
  void renew_an_assurance();
  /// False if there is no way to it.
  bool ask(DeviceId holder, const LogId& log, RangeSet still_owed);
  void on_answer(DeviceId holder, const LogId& log, const RangeSet& held, const Statement* said);
  void forget_the_archived();
  /// Those of the places that are old enough to have got out, and that two holders do not answer for.
  [[nodiscard]] RangeSet abandoned(const LogId& log, const RangeSet& places) const;
  void review();
  /// Finds new holders for the next few of the places that `wanted` gives. False if there are none.
  bool copy_again(const std::function<RangeSet(const LogId&)>& wanted);

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const Topology& topology_;
  const Archives& archives_;
  Ledger& ledger_;
  const HolderWatch& watch_;
  Uptime started_ = context_.now;
  Uptime look_at_;
  Seq passed_ = 0;  ///< Of the present log. Nothing before it is tried again.
  RangeSet unled_;
  Deadline pass_at_ = Uptime{};
  Deadline ask_at_ = Uptime{};  ///< Neither is set while its request is out.
  Uptime renew_at_;
  std::map<DeviceId, Contact> contacts_;
  std::map<DeviceId, Uptime> assuring_;  ///< The holders whose assurance is awaited.
  std::map<LogId, RangeSet> again_;      ///< They have had new holders, which are not known to be lost.
  Uptime review_at_ = context_.now + kFirstReview / 2;
  Nanos doubts_every_ = kFirstReview;
  Uptime doubts_at_ = context_.now + doubts_every_;
  Uptime trim_at_;
  Place cursor_;
};

}  // namespace meshtime
