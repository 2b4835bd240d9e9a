#include "device/lineage/lineage.h"

#include "device/lineage/custodian.h"
#include "device/lineage/issuer.h"
#include "device/lineage/journal.h"
#include "device/lineage/pruner.h"
#include "device/lineage/roll_call.h"
#include "device/lineage/supplier.h"

namespace meshtime {

struct Lineage::Parts {
  Parts(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
      : context(std::move(identity), time, now), shelf(context, limits) {}

  void take(const BlobItem& item) { overheard.add(item); }
  void take(const AskItem& item) {
    if (item.issuer != context.self()) context.crowding.on_rival(item.issuer, context.now);
    custodian.on_ask(item);
  }
  void take(const ReceiptItem& item) { replicator.on_receipt(item); }
  void take(const NeedItem& item) { replicator.on_need(item); }
  void take(const EarshotItem& item) { holders.on_earshot(item); }
  void take(const CheckpointItem& item) { custodian.on_checkpoint(item); }

  void take(const Letter& letter) {
    if (letter.kind == Letter::Kind::query && supplier.on_query(letter)) roll_call.on_newcomer();
    if (letter.to != context.self()) return;
    if (letter.kind == Letter::Kind::decline) replicator.on_decline(letter);
    if (letter.kind == Letter::Kind::inventory) roll_call.on_inventory(letter);
    if (letter.kind == Letter::Kind::fetch) supplier.on_fetch(letter);
    if (letter.kind == Letter::Kind::supply) restorer.on_supply(letter);
  }

  Context context;
  Shelf shelf;
  Holders holders{context};
  Overheard overheard{context};
  Replicator replicator{context, holders};
  Copier copier{context, shelf, holders, replicator};
  Issuer issuer{context, shelf, copier};
  Journal journal{context, shelf};
  Custodian custodian{context, shelf, overheard};
  Supplier supplier{context, shelf};
  Restorer restorer{context, shelf, overheard};
  RollCall roll_call{context, holders, restorer, copier};
  Pruner pruner{context, shelf};
};

Lineage::Lineage(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
    : parts_(std::make_unique<Parts>(std::move(identity), time, now, limits)) {
  parts_->shelf.open([&parts = *parts_] { parts.roll_call.start(); });
  finish();
}

Lineage::~Lineage() = default;

void Lineage::finish() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  parts.replicator.on_timer();
  context.disk.pump(context.now, output_.disk);
  context.air.pump(context.ratings(), context.now, output_.frames);
  for (StampResult& result : context.results) output_.stamps.push_back(std::move(result));
  context.results.clear();
  const Counter due =
      std::min({parts.issuer.next_timer(), parts.replicator.next_timer(), parts.copier.next_timer(),
                parts.restorer.next_timer(), parts.roll_call.next_timer(), context.disk.next_timer(),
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
  if (!parts.shelf.loaded()) return;
  parts.context.now = now;
  parts.context.crowding.on_frame(turn_of(body.size(), parts.context.ratings()), now);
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
  parts_->copier.on_timer();
  parts_->restorer.on_timer();
  parts_->roll_call.on_timer();
  finish();
}

void Lineage::on_beacon(Counter now) { parts_->context.air.on_beacon(now); }

bool Lineage::head_confirmed() const { return parts_->context.head_confirmed; }

LogReport Lineage::report(Counter now) const {
  const Parts& parts = *parts_;
  LogReport report{.entries = parts.issuer.entries(),
                   .copy_bytes = parts.shelf.copy_bytes(),
                   .restored = parts.restorer.restored(),
                   .head_confirmed = head_confirmed(),
                   .restoring = parts.restorer.busy(),
                   .disk_error = std::string(parts.context.disk.failure(now))};
  for (const auto& [log, state] : parts.shelf.logs_of(parts.context.self())) {
    report.short_of_copies += state->have.count_without(state->copied);
  }
  return report;
}

}  // namespace meshtime
