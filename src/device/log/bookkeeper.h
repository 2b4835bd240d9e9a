// The parts that keep a device's records, joined together. To follow a stamp:
//
//   `issuer` signs it into an entry, which `store` syncs;
//   `near` has two neighbours' `holder`s sign for that, and the client is answered;
//   `mover` sends it on, through `archives` or to a far holder, as copies/debts.cpp says;
//   `watch` and `archive_watch` learn when a copy is lost, which makes it owed again;
//   `safety` says from all that whether it is exposed;
//   `pruner` erases it, once archives prove that they have it.
//
// All of them move entries through `replicator`.
#pragma once

#include "device/log/copies/clearance.h"
#include "device/log/copies/left_behind.h"
#include "device/log/copies/mover.h"
#include "device/log/copies/overdue_copies.h"
#include "device/log/copies/relapses.h"
#include "device/log/copies/safety.h"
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
  void on_round(const net::Advert& advert);
  void on_opening();
  void run_disk();
  void run_copies();
  [[nodiscard]] Deadline next_timer() const;

  Context& context;
  net::Net& network;
  LogStore store;
  Replicator replicator{context, store, network.forwarder};
  Archives archives{context, store, replicator, network.routes, network.lifeline};
  ArchiveWatch archive_watch{context, store, archives, [this](const LogId& log) { mover.wake(log); }};
  Restorer restorer{context, store, replicator, [this](DeviceId neighbour) { watch.doubt(neighbour); }};
  CatchUp catch_up{context, store, restorer, network.surroundings};
  KeyBook keys{context, store};
  TryFinder finder{context, store, keys, catch_up};
  Pruner pruner{context, store, archives, archive_watch, keys};
  Holder holder{
      context,
      store,
      pruner,
      network.forwarder,
      {.on_shrunk = [this](DeviceId neighbour) { on_shrunk(neighbour); },
       .known_for = [this](DeviceId neighbour) { return watch.known_for(neighbour); },
       .on_disk_state = [this](DeviceId asker, bool dead) { lost_issuers.note_disk(asker, dead); }}};
  FarPlaces far_places{context, store, replicator, network.surroundings};
  Safety safety{context, store, archive_watch, far_places,
                [this](DeviceId far) { return watch.is_in_doubt(far); }};
  NearCopies near{context, store, replicator, network.surroundings, holder, safety};
  OverdueCopies overdue{context, store};
  LeftBehind left_behind{context, store};
  HolderWatch watch{context, store, replicator, restorer, catch_up, network.surroundings, safety};
  Relapses relapses{context, store, replicator, safety};
  LostIssuers lost_issuers{context, store, network.surroundings, [this](const LogId& log) { inherit(log); }};
  Mover mover{context,    store,
              replicator, network.surroundings,
              archives,   archive_watch,
              watch,      lost_issuers,
              safety,     [this] {
        return issuer.sign_checkpoint(); }};
  Clearance clearance{context, watch, safety};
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
  void on_copy_lost();
  void on_shrunk(DeviceId neighbour);
  void on_checkpoint(const Checkpoint& checkpoint);
};

}  // namespace meshtime
