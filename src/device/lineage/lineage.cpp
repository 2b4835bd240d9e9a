#include "device/lineage/lineage.h"

#include "device/lineage/copy_receiver.h"
#include "device/lineage/inventory_poll.h"
#include "device/lineage/journal.h"
#include "device/lineage/pruner.h"
#include "device/lineage/restore_server.h"
#include "device/lineage/stamp_issuer.h"

namespace meshtime {

struct Lineage::Parts {
  Parts(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
      : context(std::move(identity), time, now), store(context, limits) {}

  void take(const BlobItem& item) { cache.add(item); }
  void take(const AskItem& item) {
    if (item.issuer != context.self()) context.air_load.on_rival(item.issuer, context.now);
    receiver.on_ask(item);
  }
  void take(const ReceiptItem& item) { sender.on_receipt(item); }
  void take(const NeedItem& item) { sender.on_need(item); }
  void take(const NeighbourListItem& item) { holders.on_neighbour_list(item); }
  void take(const CheckpointItem& item) { receiver.on_checkpoint(item); }

  void take(const SignedItem& letter) {
    if (letter.kind == SignedItem::Kind::query && restore_server.on_query(letter)) poll.on_newcomer();
    if (letter.to != context.self()) return;
    if (letter.kind == SignedItem::Kind::decline) sender.on_decline(letter);
    if (letter.kind == SignedItem::Kind::inventory) poll.on_inventory(letter);
    if (letter.kind == SignedItem::Kind::fetch) restore_server.on_fetch(letter);
    if (letter.kind == SignedItem::Kind::supply) restore_client.on_supply(letter);
  }

  Context context;
  LogStore store;
  HolderTable holders{context};
  BlobCache cache{context};
  CopySender sender{context, holders};
  CopyTracker tracker{context, store, holders, sender};
  StampIssuer issuer{context, store, tracker};
  Journal journal{context, store};
  CopyReceiver receiver{context, store, cache};
  RestoreServer restore_server{context, store};
  RestoreClient restore_client{context, store, cache};
  InventoryPoll poll{context, holders, restore_client, tracker};
  Pruner pruner{context, store};
};

Lineage::Lineage(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
    : parts_(std::make_unique<Parts>(std::move(identity), time, now, limits)) {
  parts_->store.open([&parts = *parts_] { parts.poll.start(); });
  finish();
}

Lineage::~Lineage() = default;

void Lineage::finish() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  parts.sender.on_timer();
  context.disk.pump(context.now, output_.disk);
  context.air.pump(context.ratings(), context.now, output_.frames);
  for (StampResult& result : context.results) output_.stamps.push_back(std::move(result));
  context.results.clear();
  const Counter due =
      std::min({parts.issuer.next_timer(), parts.sender.next_timer(), parts.tracker.next_timer(),
                parts.restore_client.next_timer(), parts.poll.next_timer(), context.disk.next_timer(),
                context.air.next_timer()});
  next_timer_ = std::max(due, context.now);
}

void Lineage::stamp(const StampRequest& request, Counter now) {
  parts_->context.now = now;
  parts_->issuer.stamp(request);
  finish();
}

void Lineage::get(std::uint64_t ticket, const std::string& id, Counter now) {
  parts_->context.now = now;
  parts_->issuer.get(ticket, id);
  finish();
}

void Lineage::acknowledge(const Acknowledgement& acknowledgement, Counter now) {
  parts_->context.now = now;
  parts_->pruner.acknowledge(acknowledgement);
  finish();
}

void Lineage::set_credentials(RosterPtr roster, const KeyPair& key) {
  parts_->context.set_credentials(std::move(roster), key);
}

void Lineage::load_state(std::function<void(ByteView state)> done, Counter now) {
  parts_->context.now = now;
  parts_->context.disk.read({keys_under(table_key(Table::keeper), 1)},
                            [done = std::move(done)](DiskResult& result) {
                              const bool found = !result.rows.empty() && !result.rows[0].empty();
                              done(found ? ByteView(result.rows[0][0].value) : ByteView());
                            });
  finish();
}

void Lineage::keep(KeeperOutput& output, std::function<void(bool durable)> saved, Counter now) {
  Context& context = parts_->context;
  context.now = now;
  for (Bytes& trail : std::exchange(output.trails, {})) parts_->journal.add_trail(std::move(trail));
  for (const Accusation& accusation : output.accusations) {
    parts_->journal.add_accusation(accusation, context.head_confirmed ? context.time.answer(now) : Answer{});
  }
  if (auto state = std::exchange(output.save, std::nullopt)) {
    context.disk.write({{table_key(Table::keeper), std::move(*state)}}, DiskQueue::OnFailure::drop,
                       [saved = std::move(saved)](DiskResult& result) { saved(result.error.empty()); });
  }
  finish();
}

void Lineage::on_message(ByteView body, Counter now) {
  Parts& parts = *parts_;
  if (!parts.store.loaded()) return;
  parts.context.now = now;
  parts.context.air_load.on_frame(turn_of(body.size(), parts.context.ratings()), now);
  Reader in(body);
  while (const auto item = read_item(in)) std::visit([&](const auto& known) { parts.take(known); }, *item);
  finish();
}

void Lineage::on_disk(DiskResult result, Counter now) {
  parts_->context.now = now;
  parts_->context.disk.on_result(result, now);
  finish();
}

void Lineage::on_timer(Counter now) {
  if (now < next_timer_) return;
  parts_->context.now = now;
  parts_->issuer.on_timer();
  parts_->tracker.on_timer();
  parts_->restore_client.on_timer();
  parts_->poll.on_timer();
  finish();
}

void Lineage::on_beacon(Counter now) { parts_->context.air.on_beacon(now); }

bool Lineage::head_confirmed() const { return parts_->context.head_confirmed; }

LogReport Lineage::report(Counter now) const {
  const Parts& parts = *parts_;
  LogReport report{.entries = parts.issuer.entries(),
                   .copy_bytes = parts.store.copy_bytes(),
                   .restored = parts.restore_client.restored(),
                   .head_confirmed = head_confirmed(),
                   .restoring = parts.restore_client.busy(),
                   .disk_error = std::string(parts.context.disk.failure(now))};
  for (const auto& [log, state] : parts.store.logs_of(parts.context.self())) {
    report.short_of_copies += state->have.count_without(state->copied);
  }
  return report;
}

}  // namespace meshtime
