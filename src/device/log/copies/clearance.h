// Has a client, or a vehicle that asks for one, wait for the fresh words on which its stamp could be called
// clear.
#pragma once

#include "device/log/copies/hand_over.h"

namespace meshtime {

class Clearance {
 public:
  static constexpr Nanos kLongestWait = 5 * kSecond;
  static constexpr std::size_t kMaxWaiting = 256;

  Clearance(Context& context, const Ledger& ledger, HolderWatch& holders, HandOver& hand_over,
            ArchiveWatch& archives)
      : context_(context), ledger_(ledger), holders_(holders), hand_over_(hand_over), archives_(archives) {}

  /// Calls `then`, perhaps from within this, once `Ledger::is_clear` is as sure as it will soon be.
  void confirm(const Place& place, std::function<void()> then);
  void run();
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Waiting {
    Place place;
    std::function<void()> then;
    Uptime until;
  };

  /// Asks for the words that the entry lacks. Returns until when they are worth waiting for: one who is
  /// silent keeps only the first client waiting.
  Uptime seek_words(const Place& place);

  Context& context_;
  const Ledger& ledger_;
  HolderWatch& holders_;
  HandOver& hand_over_;
  ArchiveWatch& archives_;
  std::list<Waiting> waiting_;
};

}  // namespace meshtime
