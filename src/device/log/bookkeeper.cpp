#include "device/log/bookkeeper.h"

namespace meshtime {

Bookkeeper::Bookkeeper(Context& shared, net::Net& carrier, CopyLimits limits)
    : context(shared),
      network(carrier),
      store(context, limits,
            {.on_loaded = [this] { on_loaded(); },
             .on_entry = [this](const LogId& log) { on_entry(log); },
             .on_damage = [this](const LogId& log) { on_damage(log); },
             .on_erased = [this](const LogId& log) { watch.tell(log.device); },
             .on_copy_lost = [this] { on_copy_lost(); },
             .on_copy_found = [this] { near.wake(); },
             .on_died_or_revived = [this] { watch.tell_all(); }}) {}

void Bookkeeper::on_loaded() {
  network.surroundings.recall(store.strays());
  keys.open();
  finder.open();
  issuer.on_loaded();
  store.has_lost_rows() ? scrubber.hurry() : scrubber.start();
  near.wake();
  sender.wake();
  archive_watch.on_roster();
}

void Bookkeeper::on_disk(DiskResult& result) {
  if (store.note_losses(result)) {
    keys.check();
    finder.note_loss();
    scrubber.hurry();
  }
  if (context.disk.has_stalled(context.now, kRecentEpoch)) pruner.on_stall();
  context.disk.on_result(result, context.now);
  if (store.note_held_up_written()) near.wake();
}

void Bookkeeper::on_entry(const LogId& log) {
  ledger.note_entries(log);
  sender.wake(log);
  if (log.boot == context.boot()) return;
  near.wake();
  archive_watch.on_restored(log);
}

void Bookkeeper::on_damage(const LogId& log) {
  restorer.repair(log);
  watch.tell(log.device);
}

void Bookkeeper::inherit(const LogId& log) {
  archive_watch.adopt(log);
  sender.wake(log);
}

void Bookkeeper::take_over(const Place& place, std::optional<DeviceId> lead) {
  ledger.note_handed_over(place, lead);
  sender.wake(place.log);
}

void Bookkeeper::take_back(const LogId& log, const RangeSet& places) {
  ledger.note_still_owed(log, places);
  if (ledger.duty_to(log) == Duty::heir) sender.wake(log);
}

void Bookkeeper::on_copy_lost() {
  near.wake();
  sender.wake();
}

void Bookkeeper::on_round(const net::Advert& advert, Nanos date) {
  archives.on_round();
  archive_watch.on_round(advert, date);
  sender.wake();
  watch.on_round(advert);
}

void Bookkeeper::on_opening() { sender.on_opening(); }

void Bookkeeper::on_shrunk(DeviceId neighbour) {
  watch.on_shrunk(neighbour);
  near.on_shrunk(neighbour);
}

void Bookkeeper::on_checkpoint(const Checkpoint& checkpoint) {
  watch.share(checkpoint);
  archive_watch.on_checkpoint(checkpoint);
}

void Bookkeeper::run_disk() {
  store.run();
  journal.run();
  if (journal.follow_last_stamp()) sender.hasten({context.self(), context.boot(), Stream::journal});
}

void Bookkeeper::run_copies() {
  near.run();
  restorer.run();
  watch.run();
  if (store.loaded()) store.set_strays(network.surroundings.strays());
  clearance.run();
  archive_watch.run();
  ledger.run();
  if (network.forwarder.take_convoy()) sender.on_convoy();
  sender.run();
  keys.run();
  scrubber.run();
  relapses.run();
  hand_over.run(near.take_unled());
  pruner.free_if_needed();
}

Deadline Bookkeeper::next_timer() const {
  return std::min({replicator.next_timer(), near.next_timer(), restorer.next_timer(), watch.next_timer(),
                   archive_watch.next_timer(), sender.next_timer(), clearance.next_timer(),
                   scrubber.next_timer(), issuer.next_timer(), finder.next_timer(), keys.next_timer(),
                   journal.next_timer(), store.next_timer()});
}

}  // namespace meshtime
