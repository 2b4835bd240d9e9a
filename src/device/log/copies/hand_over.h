// All that a vehicle does for its entries once two fixed devices have signed for them.
#pragma once

#include "device/log/copies/holder_watch.h"

namespace meshtime {

/// Its holders send them on, and it could drive away at once. But it gives one the other's receipt, so that
/// one journey will do. And as one fall may take both, it finds new holders for entries of which it never
/// learns that they are out.
class HandOver {
 public:
  static constexpr Nanos kFirstReview = 2 * kClearWithin;
  static constexpr Nanos kLongestReview = 1800 * kSecond;
  static constexpr Seq kEntriesPerReview = 256;

  HandOver(Context& context, LogStore& store, Replicator& replicator, const Topology& topology,
           const Archives& archives, Ledger& ledger, const HolderWatch& watch)
      : context_(context),
        store_(store),
        replicator_(replicator),
        topology_(topology),
        archives_(archives),
        ledger_(ledger),
        watch_(watch) {}

  /// Called at least once for each beacon.
  void run();
  /// Asks a holder to have its far copy of the entry proved, unless it is being asked already. Returns since
  /// when it has been.
  Uptime ask_to_assure(DeviceId holder, const Place& place);

 private:
  /// The holders of an entry, the lead first.
  [[nodiscard]] static net::Path holders_of(const LogState& state, Seq seq, DeviceId vehicle);
  void pass_receipts(const LogId& log);
  /// Asks a holder which of the exposed entries it has got beyond a fall.
  void ask_after(const LogId& log);
  void note_relapses(const LogId& log);
  void forget_the_archived();
  /// A few at a time, as a vehicle must not copy its whole history at each stop. False if none is in doubt.
  bool copy_again();

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  const Topology& topology_;
  const Archives& archives_;
  Ledger& ledger_;
  const HolderWatch& watch_;
  Uptime look_at_;
  Seq passed_ = 0;  ///< Of the present log. Nothing before it is tried again.
  Deadline pass_at_ = Uptime{};
  Deadline ask_at_ = Uptime{};                          ///< Neither is set while its request is out.
  std::map<LogId, RangeSet> out_;                       ///< At the surface, at the last look.
  std::map<std::pair<LogId, DeviceId>, Uptime> asked_;  ///< The holders that have been since the last review.
  std::set<DeviceId> met_;                              ///< Those that have answered, or been in reach.
  std::map<DeviceId, Uptime> assuring_;                 ///< The holders whose assurance is awaited.
  Nanos review_every_ = kFirstReview;
  Uptime review_at_ = context_.now + review_every_;
  Uptime trim_at_;
  Place cursor_;
};

}  // namespace meshtime
