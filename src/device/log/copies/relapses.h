// Tells an issuer's holders when entries that it has called clear are exposed again.
#pragma once

#include "device/log/copies/ledger.h"
#include "device/log/exchange/replicator.h"

namespace meshtime {

/// Otherwise nobody would owe those entries if the issuer were lost before it had them clear once more.
class Relapses {
 public:
  Relapses(Context& context, const LogStore& store, Replicator& replicator, const Ledger& ledger)
      : context_(context), store_(store), replicator_(replicator), ledger_(ledger) {}

  /// About once a second.
  void run();

 private:
  struct Heir {
    DeviceId device = 0;
    std::optional<BootId> told;  ///< Its disk may have failed to save it.
  };
  /// The present log, or an earlier one that is not all clear.
  struct Watched {
    LogId log;
    Seq clear = 0;            ///< What its holders may believe.
    Seq once_clear = 0;       ///< Until it is back there, they hear of each change.
    bool has_fallen = false;  ///< At the last look. A far holder may only have been slow to answer.
    std::vector<Heir> heirs;
  };

  static void review(Watched& watched, const LogState& state, Seq owed);
  void tell(const LogId& log, const RadioPeer& holder, Seq clear);

  Context& context_;
  const LogStore& store_;
  Replicator& replicator_;
  const Ledger& ledger_;
  std::vector<Watched> watched_;
  Uptime look_at_;
};

}  // namespace meshtime
