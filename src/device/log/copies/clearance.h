// Has a client, or a vehicle that asks for one, wait for the words on which its stamp's copies are counted.
#pragma once

#include "device/log/copies/hand_over.h"
#include "device/log/copies/near_proofs.h"

namespace meshtime {

/// Only what is said after the request counts. But a client that reads one stamp after another would then
/// cost a journey for each, so such a run is taken for one request, for a while.
class Clearance {
 public:
  /// It is longer where the archives are so far off that they could not answer in this time.
  static constexpr Nanos kUsualWait = 5 * kSecond;
  static constexpr std::size_t kMaxWaiting = 256;
  /// A run goes on while another stamp is asked for within this of the last answer,
  static constexpr Nanos kGapInARun = 20 * kMillisecond;
  /// and for no longer than this after its first.
  static constexpr Nanos kLongestRun = kSecond;

  struct Verdict {
    std::optional<bool> clear;
    int copies = 1;
  };

  Clearance(Context& context, const Replicator& replicator, Archives& archives, Ledger& ledger,
            HolderWatch& holders, HandOver& hand_over, NearProofs& near)
      : context_(context),
        replicator_(replicator),
        archives_(archives),
        ledger_(ledger),
        holders_(holders),
        hand_over_(hand_over),
        near_(near) {}

  /// Calls `then`, perhaps from within this, once the verdict is as sure as it will soon be. `at_once`,
  /// nobody is asked.
  void confirm(const StampId& stamp, bool at_once, std::function<void(const Verdict&)> then);
  /// The same, for the places of that log whose far copies have then been proved.
  void confirm_for_a_vehicle(const Place& place, std::function<void(RangeSet spread)> then);
  void run();
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Waiting {
    Place place;
    Uptime since;
    std::function<void()> then;
    bool reads_on = false;
    Uptime until;
  };
  struct Run {
    Uptime began = kLongAgo;
    Deadline ends;
    Uptime answered = kLongAgo;
    StampId last;
  };
  struct Inventory {
    Place place;
    Uptime asked = kLongAgo;
    bool is_out = false;
    Uptime rest_until;  ///< Archives that are slow or silent keep only one client waiting in a while.
  };

  [[nodiscard]] Verdict verdict(const Place& place, Uptime since) const;
  void await(Waiting one);
  /// Asks for the words that the entry lacks. Returns until when they are worth waiting for: one who is
  /// silent keeps only the first client waiting.
  Uptime seek_words(const Waiting& one);
  Uptime seek_proofs(const Waiting& one);
  Uptime seek_archives(const Waiting& one);
  [[nodiscard]] Nanos longest_wait() const;

  Context& context_;
  const Replicator& replicator_;
  Archives& archives_;
  Ledger& ledger_;
  HolderWatch& holders_;
  HandOver& hand_over_;
  NearProofs& near_;
  std::list<Waiting> waiting_;
  Deadline turn_at_;  ///< Set while some of those have been passed over.
  Run run_;
  Inventory inventory_;  ///< The last that the archives were asked for.
};

}  // namespace meshtime
