// The parts that keep a device's records, joined together. To follow a stamp:
//
//   `issuer` signs it into an entry, which `store` syncs;
//   `near` has two neighbours' `holder`s sign for that, and the client is answered;
//   `sender` sends it on, through `archives` or to a far holder, as copies/debts.cpp says;
//   `watch` and `archive_watch` ask again who has it;
//   `ledger` dates their answers, and says from them whether it is exposed, and what it is owed;
//   `pruner` erases it, once archives prove that they have it.
//
// All of them move entries through `replicator`.
#pragma once

#include "device/log/copies/clearance.h"
#include "device/log/copies/hand_over.h"
#include "device/log/copies/relapses.h"
#include "device/log/copies/sender.h"
#include "device/log/exchange/scrubber.h"
#include "device/log/stamps/journal.h"
#include "device/log/stamps/stamp_issuer.h"
#include "device/net/net.h"

namespace meshtime {

/// Each part owns its state, and reaches those listed after it only by callbacks.
class Bookkeeper {
 public:
  /// The context and the network must outlive it.
  Bookkeeper(Context& shared, net::Net& carrier, CopyLimits limits);

  void on_disk(DiskResult& result);
  void on_round(const net::Advert& advert, Nanos date);
  void on_opening();
  void run_disk();
  void run_copies();
  [[nodiscard]] Deadline next_timer() const;

  Context& context;
  net::Net& network;
  LogStore store;
  Replicator replicator{context, store, network.forwarder};
  Archives archives{context, store, replicator, network.routes, network.lifeline};
  Topology topology{context, network.surroundings};
  Ledger ledger{context,  store,    network.surroundings,
                topology, archives, {.on_issuer_lost = [this](const LogId& log) { inherit(log); }}};
  ArchiveWatch archive_watch{context, store, archives, ledger,
                             [this](const LogId& log) { sender.wake(log); }};
  Restorer restorer{context, store, replicator, [this](DeviceId neighbour) { watch.doubt(neighbour); }};
  CatchUp catch_up{context, store, restorer, network.surroundings};
  KeyBook keys{context, store};
  TryFinder finder{context, store, keys, restorer, catch_up};
  Pruner pruner{context, store, archives, archive_watch, keys};
  Holder holder{
      context,
      store,
      pruner,
      network.forwarder,
      {.on_shrunk = [this](DeviceId neighbour) { on_shrunk(neighbour); },
       .known_for = [this](DeviceId neighbour, bool is_new) { return watch.known_for(neighbour, is_new); },
       .neighbour_lists =
           [this](const net::Path& but_for) { return network.surroundings.signed_lists(but_for); },
       .on_disk_state = [this](DeviceId asker, bool dead) { ledger.note_disk(asker, dead); },
       .on_handed_over = [this](const Place& place, std::optional<DeviceId> lead) { take_over(place, lead); },
       .on_still_owed = [this](const LogId& log, const RangeSet& places) { take_back(log, places); },
       .spread = [this](const LogId& log) { return ledger.spread_for_its_vehicle(log); },
       .confirm =
           [this](const Place& place, std::function<void(RangeSet)> then) {
             clearance.confirm_for_a_vehicle(place, std::move(then));
           }}};
  NearCopies near{context, store, replicator, network.surroundings, holder, ledger};
  HolderWatch watch{context, store,        replicator, restorer, catch_up, network.surroundings,
                    ledger,  archive_watch};
  HandOver hand_over{context, store, replicator, topology, archives, ledger, watch};
  Relapses relapses{context, store, replicator, ledger};
  Sender sender{context,       store,
                replicator,    network.surroundings,
                topology,      archives,
                archive_watch, watch,
                ledger,        [this] {
        return issuer.sign_checkpoint(); }};
  NearProofs near_proofs{context, store, replicator, watch};
  Clearance clearance{context, replicator, archives, ledger, watch, hand_over, near_proofs};
  Scrubber scrubber{context, store, restorer};
  Journal journal{context, store};
  StampIssuer issuer{context, store, near, watch, holder, finder, [this](const Checkpoint& checkpoint) {
                       on_checkpoint(checkpoint);
                     }};

 private:
  void on_loaded();
  void on_entry(const LogId& log);
  void on_damage(const LogId& log);
  void inherit(const LogId& log);
  void take_over(const Place& place, std::optional<DeviceId> lead);
  void take_back(const LogId& log, const RangeSet& places);
  void on_copy_lost();
  void on_shrunk(DeviceId neighbour);
  void on_checkpoint(const Checkpoint& checkpoint);
};

}  // namespace meshtime
