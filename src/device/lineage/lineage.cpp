#include "device/lineage/lineage.h"

#include "common/base/error.h"
#include "device/lineage/archive_news.h"
#include "device/lineage/far_checker.h"
#include "device/lineage/far_copier.h"
#include "device/lineage/inventory_poll.h"
#include "device/lineage/journal.h"
#include "device/lineage/restore_server.h"
#include "device/lineage/scrubber.h"
#include "device/lineage/stamp_issuer.h"

namespace meshtime {

/// Connects the parts. Each owns its state, and reaches those listed after it only by callbacks.
struct Lineage::Parts {
  Parts(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
      : context(std::move(identity), time, now), store(context, limits) {}

  void begin(Counter now) {
    context.now = now;
    holders.on_awake();
  }

  void take(const PieceItem& piece) {
    if (piece.urgent && !piece.named.empty() && piece.from != context.self())
      context.air_load.on_rival(piece.from, context.now);
    outgoing.on_piece(piece);
    incoming.on_piece(piece);
  }
  void take(const AnswerItem& answer) { outgoing.on_answer(answer); }
  void take(const NeighbourListItem& item) { holders.on_neighbour_list(item); }
  void take(const CheckpointItem& item) { receiver.on_checkpoint(item.bytes); }
  void take(const SignedItem& letter) {
    if (letter.kind == SignedItem::Kind::query && restore_server.on_query(letter)) poll.on_newcomer();
    if (letter.to != context.self()) return;
    if (letter.kind == SignedItem::Kind::inventory) poll.on_inventory(letter);
    if (letter.kind == SignedItem::Kind::fetch) restore_server.on_fetch(letter);
    if (letter.kind == SignedItem::Kind::supply) restore_client.on_supply(letter);
  }

  void on_transfer(DeviceId from, ByteView message, TransferReceiver::Respond respond) {
    const auto topic = static_cast<TransferTopic>(message[0]);
    const ByteView body = message.subspan(1);
    if (topic == TransferTopic::copy) return receiver.on_copy(from, body, std::move(respond));
    if (topic == TransferTopic::uplink && uplink) return respond(uplink(from, body));
    if (topic == TransferTopic::routed) router.on_message(body);
    const auto item = topic == TransferTopic::letter ? decode_item(body) : std::nullopt;
    if (item && std::holds_alternative<SignedItem>(*item)) take(std::get<SignedItem>(*item));
    respond(Bytes());
  }

  void on_errand(const std::vector<DeviceId>& path, std::size_t short_by, ByteView request,
                 std::function<void(Bytes)> respond) {
    if (request.empty()) return;
    if (static_cast<Errand>(request[0]) == Errand::keep) {
      return keep_far_copies(context, receiver, path, short_by, request, std::move(respond));
    }
    if (static_cast<Errand>(request[0]) == Errand::check)
      return respond(answer_far_check(context, store, request));
    respond(news.on_news(request) ? Bytes{1} : Bytes());
  }

  Context context;
  LogStore store;
  HolderTable holders{context};
  TransferSender outgoing{context};
  TransferReceiver incoming{context, std::bind_front(&Parts::on_transfer, this)};
  Router router{context, holders, outgoing, std::bind_front(&Parts::on_errand, this)};
  CopySender sender{context, holders, outgoing};
  CopyReceiver receiver{context, store};
  CopyTracker tracker{context, store, holders, sender};
  FarCopier far{context, store, tracker, router, holders, [this] { return issuer.sign_checkpoint(); }};
  FarChecker far_checker{context, store, router, [this] { far.wake(); }};
  RestoreServer restore_server{context, store, outgoing};
  RestoreClient restore_client{context, store, holders, outgoing};
  InventoryPoll poll{context, holders, restore_client, tracker};
  Scrubber scrubber{context, store, restore_client};
  Journal journal{context, store};
  StampIssuer issuer{context,
                     store,
                     tracker,
                     {.on_settled = [this] { far.wake(); },
                      .on_damage = [this](const LogId& log) { restore_client.repair(log); }}};
  Pruner pruner{context, store};
  ArchiveNews news{context, store, pruner, holders, router};
  UplinkHandler uplink;
};

Lineage::Lineage(Identity identity, const TimeSource& time, Counter now, CopyLimits limits)
    : parts_(std::make_unique<Parts>(std::move(identity), time, now, limits)) {
  parts_->store.open([&parts = *parts_] {
    parts.poll.start();
    parts.far.wake();
  });
  parts_->news.open();
  finish();
}

Lineage::~Lineage() = default;

void Lineage::finish() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  parts.incoming.on_timer();
  parts.outgoing.on_timer();
  parts.pruner.free_if_needed();
  if (context.disk.has_open_write()) parts.journal.write_trails();
  context.disk.pump(context.now, output_.disk);
  context.air.pump(context.ratings(), context.now, output_.frames);
  for (StampResult& result : context.results) output_.stamps.push_back(std::move(result));
  context.results.clear();
  const Counter due =
      std::min({parts.issuer.next_timer(), parts.sender.next_timer(), parts.tracker.next_timer(),
                parts.restore_client.next_timer(), parts.poll.next_timer(), parts.holders.next_timer(),
                parts.incoming.next_timer(), parts.outgoing.next_timer(), parts.router.next_timer(),
                parts.far.next_timer(), parts.far_checker.next_timer(), parts.scrubber.next_timer(),
                parts.news.next_timer(), context.disk.next_timer(), context.air.next_timer()});
  next_timer_ = std::max(due, context.now);
}

void Lineage::stamp(const StampRequest& request, Counter now) {
  parts_->begin(now);
  parts_->issuer.stamp(request);
  finish();
}

void Lineage::get(std::uint64_t ticket, const std::string& id, Counter now) {
  parts_->begin(now);
  parts_->issuer.get(ticket, id);
  finish();
}

void Lineage::acknowledge(const Acknowledgement& acknowledgement, Counter now) {
  Parts& parts = *parts_;
  parts.begin(now);
  if (!verify_acknowledgement(acknowledgement, parts.context.roster())) {
    throw NotProven("the acknowledgement is not signed by a collector in this device's roster");
  }
  if (const std::string error = parts.pruner.take_error(); !error.empty()) {
    throw NotProven("the device could not erase records: " + error);
  }
  const LogId& log = acknowledgement.log;
  // A collector learns how an erase ended by asking for it again.
  if (!parts.store.loaded() || parts.pruner.is_freeing(log, acknowledgement.first) ||
      !parts.pruner.free(log, {acknowledgement.first, acknowledgement.end})) {
    throw BadInput("the device is too busy to free space: send the acknowledgement again later");
  }
  parts.news.announce(log, acknowledgement.first, ArchiveNews::Kind::collected,
                      encode_acknowledgement(acknowledgement));
  finish();
}

void Lineage::release(const LogId& log, Seq end, ByteView proof, Counter now) {
  parts_->begin(now);
  const LogState* state = parts_->store.find(log);
  if (state != nullptr && state->archived.gap_from(0).first < end) {
    parts_->store.mark_archived(log, {0, end});
    parts_->news.announce(log, 0, ArchiveNews::Kind::uplinked, proof);
  }
  finish();
}

void Lineage::spare_far_copy(const LogId& log, Seq first, Seq end, Counter now) {
  parts_->context.now = now;
  if (first < end) parts_->store.update(log, [&](LogState& state) { state.far.add({first, end}); });
}

void Lineage::delay_far_copies(Counter until) { parts_->far.delay_until(until); }

std::vector<LogSpan> Lineage::copies_of(DeviceId issuer) const {
  std::vector<LogSpan> spans;
  for (const Stream stream : {Stream::stamps, Stream::journal}) {
    for (const auto& [log, state] : parts_->store.logs_of(issuer, stream)) {
      if (const auto first = state->have.first_without(state->archived, 0))
        spans.push_back({log, *first, state->end});
    }
  }
  return spans;
}

void Lineage::read(std::vector<KeyRange> ranges, std::function<void(DiskResult& result)> done, Counter now) {
  parts_->begin(now);
  parts_->context.disk.read(std::move(ranges), std::move(done));
  next_timer_ = now;
}

void Lineage::write_lazily(Row row, Counter now) {
  parts_->context.disk.write_lazily(std::move(row), now);
  next_timer_ = std::min(next_timer_, parts_->context.disk.next_timer());
}

void Lineage::send(DeviceId neighbour, ByteView body, bool urgent,
                   std::function<void(std::optional<ByteView> reply)> done, Counter now) {
  Writer message = start_message(TransferTopic::uplink);
  message.raw(body);
  parts_->outgoing.send(neighbour, message.take(), std::move(done), urgent);
  next_timer_ = now;
}

void Lineage::on_uplink(UplinkHandler handler) { parts_->uplink = std::move(handler); }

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
  parts_->begin(now);
  for (Bytes& trail : std::exchange(output.trails, {})) parts_->journal.add_trail(std::move(trail));
  for (const Accusation& accusation : output.accusations) {
    parts_->journal.add_accusation(accusation, context.head_confirmed ? context.time.answer(now) : Answer{});
    parts_->far.wake();
  }
  if (auto state = std::exchange(output.save, std::nullopt)) {
    context.disk.write({{table_key(Table::keeper), std::move(*state)}}, DiskQueue::OnFailure::drop,
                       [saved = std::move(saved)](DiskResult& result) { saved(result.error.empty()); });
  }
  finish();
}

void Lineage::flush(Counter now) {
  parts_->begin(now);
  parts_->journal.write_trails();
  parts_->context.disk.flush();
  finish();
}

void Lineage::on_message(ByteView body, Counter now) {
  Parts& parts = *parts_;
  if (!parts.store.loaded()) return;
  parts.begin(now);
  parts.context.air_load.on_frame(turn_of(body.size(), parts.context.ratings()), now);
  if (const auto item = decode_item(body)) std::visit([&](const auto& known) { parts.take(known); }, *item);
  finish();
}

void Lineage::on_disk(DiskResult result, Counter now) {
  parts_->begin(now);
  parts_->context.disk.on_result(result, now);
  finish();
}

void Lineage::on_timer(Counter now) {
  Parts& parts = *parts_;
  parts.begin(now);
  parts.context.note_common_parts(parts.context.beacon_period());
  next_timer_ = std::min(next_timer_, parts.holders.next_timer());
  if (now < next_timer_) return;
  parts.issuer.on_timer();
  parts.sender.on_timer();
  parts.tracker.on_timer();
  parts.restore_client.on_timer();
  parts.poll.on_timer();
  parts.holders.on_timer();
  parts.router.on_timer();
  parts.far_checker.on_timer();
  parts.far.on_timer();
  parts.scrubber.on_timer();
  parts.news.on_timer();
  finish();
}

Counter Lineage::awake_until() const {
  return std::max({parts_->incoming.awake_until(), parts_->outgoing.awake_until(),
                   parts_->context.air_load.awake_until()});
}

bool Lineage::head_confirmed() const { return parts_->context.head_confirmed; }

LogReport Lineage::report(Counter now) const {
  const Parts& parts = *parts_;
  const auto declined_at = parts.receiver.last_declined();
  LogReport report{.entries = parts.issuer.entries(),
                   .copy_bytes = parts.store.copy_bytes(),
                   .restored = parts.restore_client.restored(),
                   .head_confirmed = head_confirmed(),
                   .restoring = parts.restore_client.busy(),
                   .disk_error = std::string(parts.context.disk.failure(now)),
                   .own_bytes = parts.store.own_bytes(),
                   .short_of_far_copy = parts.far.backlog(),
                   .issued_short = parts.issuer.issued_short(),
                   .in_doubt = parts.issuer.in_doubt(),
                   .declined = parts.receiver.declined(),
                   .declining = declined_at && now - *declined_at < 60 * kSecond,
                   .scrub_passes = parts.scrubber.passes(),
                   .repaired = parts.store.repaired()};
  for (const auto& [log, state] : parts.store.logs()) {
    report.damaged += state.damaged.count_without({});
    const bool own_stamps = log.device == parts.context.self() && log.stream == Stream::stamps;
    if (own_stamps) report.short_of_copies += state.have.count_without(state.copied);
  }
  for (const HolderTable::Holder* holder : parts.holders.in_reach()) {
    if (holder->declined != Counter::never()) report.full_neighbours.push_back(holder->device);
  }
  return report;
}

}  // namespace meshtime
