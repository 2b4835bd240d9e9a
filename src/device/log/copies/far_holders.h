// Sends entries to holders so far off that one fall cannot bury every copy, and notes what they have taken.
#pragma once

#include "device/log/copies/holder_watch.h"
#include "device/log/copies/progress.h"
#include "device/log/copies/topology.h"

namespace meshtime {

/// The topology says where each request goes, and learns from where it ends.
class FarHolders {
 public:
  /// `on_ended` is called after each request.
  FarHolders(Context& context, LogStore& store, Replicator& replicator, Topology& topology,
             HolderWatch& watch, Ledger& ledger, std::function<void()> on_ended)
      : context_(context),
        store_(store),
        replicator_(replicator),
        topology_(topology),
        watch_(watch),
        ledger_(ledger),
        on_ended_(std::move(on_ended)) {}

  /// Sends some of what the job owes, unless all is hemmed in by now. Uploads begin at `inward`.
  void send(Replicator::Job job, std::optional<DeviceId> inward, std::function<void()> done);
  /// Has an upload leave a copy with the relay that is far enough along.
  void ride_on(Replicator::Job& upload, DeviceId inward);
  /// Now and then looks for more room, for entries that are hemmed in. It is `pressing` if no archive has
  /// them. Returns when to call again.
  Uptime explore(bool pressing);
  /// Fills in the map, while a far copy awaits its proof. About once a second.
  void run();
  /// From then on, ways are tried as if none had failed.
  void reopen(Uptime then);

  /// About how long batches have lately stood in queues.
  [[nodiscard]] Nanos queued() const;
  [[nodiscard]] const Progress& progress() const { return progress_; }

 private:
  /// Tells the topology where it has ended, and returns what was said there. Null if it failed.
  const Statement* conclude(const net::Heading& heading, const Replicator::Outcome& outcome);
  /// False unless the holder has all that was sent.
  bool note(const LogId& log, const net::Heading& heading, const Statement& said, const RangeSet& sent);
  /// Sends a request with no entries.
  void scout(const net::Heading& heading, bool asks_for_lists);
  void fetch_lists();

  Context& context_;
  LogStore& store_;
  Replicator& replicator_;
  Topology& topology_;
  HolderWatch& watch_;
  Ledger& ledger_;
  std::function<void()> on_ended_;
  Progress progress_;
  Nanos last_trip_ = 0;  ///< Of the last batch, or 0 if that is not known.
  int explored_ = 0;     ///< Ways tried since the last opening, or since entries last got clear.
  Uptime explored_at_;
  Uptime look_at_;
  Deadline fetch_at_ = Uptime{};  ///< Not set while lists are being fetched.
  int fetched_in_vain_ = 0;       ///< In a row.
};

}  // namespace meshtime
