#include "device/log/log.h"

#include "device/health/health_reporter.h"
#include "device/log/copies/clearance.h"
#include "device/log/copies/left_behind.h"
#include "device/log/copies/mover.h"
#include "device/log/copies/overdue_copies.h"
#include "device/log/exchange/scrubber.h"
#include "device/log/gateway/archiver.h"
#include "device/log/stamps/journal.h"
#include "device/log/stamps/stamp_issuer.h"
#include "device/net/net.h"

namespace meshtime {

/// Connects the parts. Each owns its state, and reaches those listed after it only by callbacks.
struct Log::Parts {
  Parts(Identity identity, Owner given, Uptime now, CopyLimits limits, LogOutput& out)
      : owner(std::move(given)),
        output(out),
        context(std::move(identity), owner.time, owner.air, now),
        store(context, limits,
              {.on_loaded = [this] { on_loaded(); },
               .on_entry = [this](const LogId& log) { on_entry(log); },
               .on_damage = [this](const LogId& log) { on_damage(log); },
               .on_erased = [this](const LogId& log) { watch.tell(log.device); },
               .on_copy_lost = [this] { on_copy_lost(); },
               .on_copy_found = [this] { near.wake(); }}) {}

  void on_loaded() {
    keys.open();
    issuer.on_loaded();
    store.has_lost_rows() ? scrubber.hurry() : scrubber.start();
    near.wake();
    mover.wake();
    archive_watch.on_roster();
  }

  void on_disk(DiskResult& result) {
    if (store.note_losses(result)) {
      keys.check();
      scrubber.hurry();
    }
    context.disk.on_result(result, context.now);
    if (store.note_held_up_written()) near.wake();
  }

  /// Only a read that succeeds shows whether there is a saved state.
  void read_state() {
    state_at.clear();
    context.disk.read({keys_under(table_key(Table::keeper), 1)}, [this](DiskResult& result) {
      const bool passed_over = result.skipped_rows && store.loaded();
      if (result.rows.empty() && !passed_over) return void(state_at = context.now + DiskQueue::kRetryAfter);
      const Bytes absent = result.skipped_rows || result.losses > 0 ? Bytes{0} : Bytes();
      std::exchange(on_state,
                    {})(result.rows.empty() || result.rows[0].empty() ? absent : result.rows[0][0].value);
    });
  }

  void on_entry(const LogId& log) {
    mover.wake(log);
    if (log.boot == context.boot()) return;
    near.wake();
    archive_watch.on_restored(log);
  }

  void on_damage(const LogId& log) {
    restorer.repair(log);
    watch.tell(log.device);
  }

  void inherit(const LogId& log) {
    archive_watch.adopt(log);
    mover.wake(log);
  }

  void on_copy_lost() {
    near.wake();
    mover.wake();
  }

  void on_packet(net::Packet packet) {
    if (packet.topic != net::Packet::Topic::request) return replicator.on_reply(packet);
    if (packet.heading.rule != net::Heading::Rule::inward) return holder.on_request(std::move(packet));
    if (archiver) archiver->on_request(std::move(packet));
  }

  void on_round(const net::Advert& advert) {
    archives.on_round();
    archive_watch.on_round(advert);
    mover.wake();
    watch.on_round(advert);
  }

  void on_shrunk(DeviceId neighbour) {
    watch.on_shrunk(neighbour);
    near.on_shrunk(neighbour);
  }

  void on_checkpoint(const Checkpoint& checkpoint) {
    watch.share(checkpoint);
    archive_watch.on_checkpoint(checkpoint);
  }

  /// Takes on or gives up a gateway's work, as the roster says.
  void follow_roster() {
    gateway_count.reset();
    if (!context.is_gateway(context.self())) archiver.reset();
    network.follow_roster();
    if (!network.gateway) return;
    if (!archiver)
      archiver.emplace(context, network.gateway->peers, network.forwarder, output.archive,
                       RadioPartners(context, replicator, network.routes));
    network.gateway->set_archiving(cable_up);
    if (collector) archiver->set_collector(collector->first, collector->second);
  }

  /// It counts no further than two.
  [[nodiscard]] int gateways() const {
    if (gateway_count) return *gateway_count;
    int count = 0;
    for (DeviceId device = 0; count < 2 && device < context.roster().size(); ++device)
      count += context.is_gateway(device) ? 1 : 0;
    return gateway_count.emplace(count);
  }

  [[nodiscard]] UplinkReport uplink_report() const {
    UplinkReport report;
    if (const std::vector<const net::Route*> routes = network.routes.ranked(); !routes.empty())
      report = {routes[0]->advert.gateway, routes[0]->advert.hops};
    for (const auto& [log, state] : store.own_logs()) {
      if (log.stream != Stream::stamps || gateways() == 0) continue;
      report.backlog += (state.stored - state.archived()).count();
      report.archived += state.archived().count();
      const RangeSet gone = archive_watch.has_heard_a_gateway() ? state.unrefillable() : RangeSet();
      report.unrefillable += gone.count();
      for (const RangeSet::Range range : gone.ranges()) {
        if (report.gone.size() < UplinkReport::kMaxGone)
          report.gone.push_back({log.boot, range.first, range.end});
      }
    }
    return report;
  }

  [[nodiscard]] Health health(HealthReporter& memory) {
    Health health = owner.health();
    const UplinkReport uplink = uplink_report();
    health.backlog = uplink.backlog;
    const Mover::Exposure exposure = mover.exposure(context.now);
    // Whoever reads this from a mine's only gateway takes that gateway's word already.
    health.exposed_for = gateways() == 1 ? exposure.oldest_unarchived : exposure.oldest;
    health.unrefillable = uplink.unrefillable;
    health.roster_version = context.roster().version();
    health.archive_failing =
        network.gateway &&
        (!cable_up || archive_faulty || context.now < refilling_until || (archiver && archiver->is_behind()));
    // A vehicle's neighbours say nothing of where the mine is cut.
    const bool moves = context.is_vehicle(context.self());
    memory.complete(health, uplink.archived, moves ? std::vector<NeighbourReport>() : owner.neighbours(),
                    context.now.ns);
    return health;
  }

  [[nodiscard]] Checkup checkup(bool in_detail) {
    // Reports name the neighbours in turn, and an answer must not take one of their turns.
    HealthReporter aside = reporter;
    return {context.self(), health(aside), in_detail ? std::optional(owner.details()) : std::nullopt};
  }

  [[nodiscard]] Nanos date() const {
    const std::optional<MeshTime> time = context.time.answer(context.time.counter()).time;
    return time ? time->ns : owner.calendar().ns;
  }

  void run() {
    if (state_at.due(context.now)) read_state();
    store.run();
    journal.run();
    network.run();
    replicator.run();
    if (archiver) archiver->run();
    near.run();
    restorer.run();
    watch.run();
    clearance.run();
    archive_watch.run();
    lost_issuers.run();
    if (network.forwarder.take_convoy()) mover.on_convoy();
    mover.run();
    keys.run();
    scrubber.run();
    overdue.run();
    left_behind.run();
    pruner.free_if_needed();
    network.forwarder.run();
  }

  [[nodiscard]] Deadline next_timer() const {
    return std::min({network.next_timer(), replicator.next_timer(),
                     archiver ? archiver->next_timer() : Deadline(), near.next_timer(), restorer.next_timer(),
                     watch.next_timer(), archive_watch.next_timer(), mover.next_timer(),
                     clearance.next_timer(), scrubber.next_timer(), issuer.next_timer(), finder.next_timer(),
                     keys.next_timer(), journal.next_timer(), store.next_timer(), state_at,
                     context.disk.next_timer()});
  }

  Owner owner;
  LogOutput& output;
  Context context;
  LogStore store;
  net::Net network{context,
                   {.on_packet = [this](net::Packet packet) { on_packet(std::move(packet)); },
                    .on_round = [this](const net::Advert& advert) { on_round(advert); },
                    .on_opening = [this] { mover.on_opening(); },
                    .health = [this] { return health(reporter); },
                    .date = [this] { return date(); },
                    .checkup = [this](bool in_detail) { return checkup(in_detail); }}};
  Replicator replicator{context, store, network.forwarder};
  Archives archives{context, store, replicator, network.routes};
  ArchiveWatch archive_watch{context, store, archives, [this](const LogId& log) { mover.wake(log); }};
  Restorer restorer{context, store, replicator, [this](DeviceId neighbour) { watch.doubt(neighbour); }};
  CatchUp catch_up{context, store, restorer, network.surroundings};
  KeyBook keys{context, store};
  TryFinder finder{context, store, keys, catch_up};
  Pruner pruner{context, store, archives, archive_watch, keys};
  Holder holder{context,
                store,
                pruner,
                network.forwarder,
                {.on_shrunk = [this](DeviceId neighbour) { on_shrunk(neighbour); },
                 .known_for = [this](DeviceId neighbour) { return watch.known_for(neighbour); }}};
  NearCopies near{context, store, replicator, network.surroundings, holder};
  OverdueCopies overdue{context, store};
  LeftBehind left_behind{context, store};
  HolderWatch watch{context, store, replicator, restorer, catch_up, network.surroundings};
  LostIssuers lost_issuers{context, store, network.surroundings, [this](const LogId& log) { inherit(log); }};
  Mover mover{
      context, store, replicator, network.surroundings, archives, archive_watch, watch, lost_issuers, [this] {
        return issuer.sign_checkpoint();
      }};
  Clearance clearance{context, store, watch, mover};
  Scrubber scrubber{context, store, restorer};
  Journal journal{context, store};
  StampIssuer issuer{context, store, near, watch, holder, finder, [this](const Checkpoint& checkpoint) {
                       on_checkpoint(checkpoint);
                     }};
  std::optional<Archiver> archiver;
  HealthReporter reporter{context.boot()};
  std::function<void(ByteView)> on_state;
  Deadline state_at;                         ///< When the timekeeper's state is read again.
  mutable std::optional<int> gateway_count;  ///< By the roster, once that has been searched.
  bool cable_up = false;
  bool archive_faulty = false;
  Uptime refilling_until;  ///< By then the devices will have said what the archive has lost.
  std::optional<std::pair<DeviceId, KeyPair>> collector;
};

Log::Log(Identity identity, Owner owner, Uptime now, CopyLimits limits)
    : parts_(std::make_unique<Parts>(std::move(identity), std::move(owner), now, limits, output_)) {
  parts_->follow_roster();
  parts_->store.open();
  parts_->context.disk.pump(now, output_.disk);
  next_timer_ = now;
}

Log::~Log() = default;

Log::Parts& Log::begin(Uptime now) {
  parts_->context.enter(now);
  parts_->network.surroundings.on_awake();
  parts_->issuer.note_counter();
  return *parts_;
}

void Log::finish() {
  Parts& parts = *parts_;
  Context& context = parts.context;
  parts.run();
  if (context.disk.has_open_write()) parts.journal.write_trails(Journal::kTrailsPerWrite / 2);
  context.disk.pump(context.now, output_.disk);
  for (StampResult& result : std::exchange(context.results, {})) {
    if (const auto id = parse_stamp_id(result.id); id && id->log.device == context.self())
      result.clear = parts.clearance.verdict({id->log, id->seq});
    output_.stamps.push_back(std::move(result));
  }
  for (CableMessage& message : std::exchange(context.cable, {})) output_.cable.push_back(std::move(message));
  next_timer_ = std::max<Deadline>(parts.next_timer(), context.now);
}

void Log::stamp(const StampRequest& request, Uptime now) {
  begin(now).issuer.stamp(request);
  finish();
}

void Log::get(std::uint64_t ticket, const std::string& id, Uptime now) {
  Parts& parts = begin(now);
  const StampId stamp = parse_stamp_id(id).value_or(StampId{});
  parts.clearance.confirm({stamp.log, stamp.seq}, [&parts, ticket, id] { parts.issuer.get(ticket, id); });
  finish();
}

Checked<bool> Log::acknowledge(const Acknowledgement& acknowledgement, Uptime now) {
  Parts& parts = begin(now);
  if (!verify_acknowledgement(acknowledgement, parts.context.roster()))
    return Problem("the acknowledgement is not signed by a collector in this device's roster");
  if (const std::string error = parts.pruner.take_error(); !error.empty())
    return Problem("the device could not erase records: ", error);
  // A collector learns how an erase ended by asking for it again.
  if (!parts.store.loaded() || parts.pruner.is_freeing(acknowledgement.log, acknowledgement.first) ||
      !parts.pruner.free(acknowledgement, {}, {}))
    return false;
  if (acknowledgement.log.device == parts.context.self()) parts.watch.on_collected();
  finish();
  return true;
}

void Log::set_credentials(RosterPtr roster, const KeyPair& key, Uptime now) {
  begin(now).context.set_credentials(std::move(roster), key);
  parts_->follow_roster();
  parts_->store.drop_unqualified();
  parts_->archive_watch.on_roster();
  next_timer_ = now;
}

void Log::load_state(std::function<void(ByteView state)> done, Uptime now) {
  begin(now).on_state = std::move(done);
  parts_->read_state();
  finish();
}

void Log::keep(KeeperOutput& output, std::function<void(bool durable)> saved, Uptime now) {
  Parts& parts = begin(now);
  Context& context = parts.context;
  parts.journal.take_trails(output);
  for (const Accusation& accusation : output.accusations) {
    parts.journal.add_accusation(
        accusation, context.head_confirmed ? context.time.answer(context.time.counter()) : Answer{});
  }
  if (auto state = std::exchange(output.save, std::nullopt)) {
    parts.store.save_state({table_key(Table::keeper), std::move(*state)}, std::move(saved));
  }
  finish();
}

void Log::flush(Uptime now, bool closing) {
  begin(now).journal.sign_head(closing ? SignedHead::Occasion::closing : SignedHead::Occasion::asked);
  parts_->store.begin_collection();
  finish();
}

void Log::on_message(DeviceId from, MessageKind kind, ByteView body, Uptime now) {
  begin(now).network.on_message(from, kind, body);
  finish();
}

void Log::on_delivery(const Delivery& delivery, Uptime now) {
  begin(now).network.on_delivery(delivery);
  finish();
}

void Log::on_room(Uptime now) {
  if (begin(now).network.forwarder.lacks_room()) finish();
}

void Log::on_disk(DiskResult result, Uptime now) {
  begin(now).on_disk(result);
  finish();
}

void Log::on_timer(Uptime now) {
  Parts& parts = begin(now);
  parts.context.note_common_parts(parts.context.air.beacon_period());
  if (!next_timer_.due(now) && !parts.watch.is_due() && !parts.network.surroundings.next_timer().due(now))
    return;
  parts.finder.run();
  if (!parts.journal.is_closed()) parts.issuer.run();
  finish();
}

void Log::set_cable(bool up, Uptime now) {
  begin(now).cable_up = up;
  if (parts_->network.gateway) parts_->network.gateway->set_archiving(up);
  finish();
}

void Log::set_archive_faulty(bool faulty) { parts_->archive_faulty = faulty; }

void Log::set_collector(DeviceId collector, const KeyPair& key) {
  parts_->collector.emplace(collector, key);
  parts_->follow_roster();
}

void Log::inherit(const Log& last, Uptime now) {
  parts_->collector = last.parts_->collector;
  parts_->archive_faulty = last.parts_->archive_faulty;
  parts_->follow_roster();
  set_cable(last.parts_->cable_up, now);
}

void Log::on_archived(std::uint64_t token, const std::optional<LogHolding>& holding, Uptime now) {
  if (Parts& parts = begin(now); parts.archiver) parts.archiver->on_archived(token, holding);
  finish();
}

void Log::on_archive_changed(Uptime now) {
  parts_->refilling_until = now + kHealthPeriod * 5 / 2;
  if (Parts& parts = begin(now); parts.network.gateway) parts.network.gateway->on_archive_changed();
  finish();
}

bool Log::ask_to_admit(std::span<const PublicKey> keys, Uptime now) {
  const bool sent = begin(now).network.joining.pass_on(keys);
  finish();
  return sent;
}

std::vector<JoinRequest> Log::take_join_requests() { return parts_->network.joining.take_requests(); }

std::optional<DeviceId> Log::on_cable(ByteView bytes, Uptime now) {
  Parts& parts = begin(now);
  if (!parts.network.gateway || !parts.archiver) return std::nullopt;
  const std::optional<net::CablePeers::Heard> heard = parts.network.gateway->peers.hear(bytes);
  if (!heard) return std::nullopt;
  if (heard->topic == net::CablePeers::Topic::knocks) parts.network.joining.on_cable(heard->body);
  if (heard->topic == net::CablePeers::Topic::health)
    parts.network.gateway->table.merge(heard->from, heard->body, heard->delay);
  if (heard->topic == net::CablePeers::Topic::request)
    parts.archiver->on_partner_request(heard->from, heard->body);
  if (heard->topic == net::CablePeers::Topic::answer)
    parts.archiver->on_partner_answer(heard->from, heard->body);
  if (heard->topic == net::CablePeers::Topic::bulletin)
    output_.bulletins.push_back({heard->from, {heard->body.begin(), heard->body.end()}});
  if (parts.network.errands) parts.network.errands->on_cable(heard->from, heard->topic, heard->body);
  finish();
  return heard->from;
}

void Log::use_network(const std::function<void(net::Net&)>& use, Uptime now) {
  use(begin(now).network);
  finish();
}

const net::Net& Log::network() const { return parts_->network; }

std::optional<MineReport> Log::mine_report(Uptime now) const {
  if (!parts_->network.gateway || !parts_->archiver) return std::nullopt;
  MineReport report = parts_->network.gateway->report(now);
  report.archived = parts_->archiver->archived();
  return report;
}

bool Log::head_confirmed() const { return parts_->context.head_confirmed; }

bool Log::is_clear(const LogId& log, Seq seq) const { return parts_->mover.is_clear(log, seq); }

UplinkReport Log::uplink_report() const { return parts_->uplink_report(); }

LogReport Log::report(Uptime now) const {
  const Parts& parts = *parts_;
  const std::string_view trouble = parts.context.disk.trouble(now);
  const Mover::Exposure exposure = parts.mover.exposure(now);
  LogReport report{.entries = parts.issuer.entries(),
                   .copy_bytes = parts.store.copy_bytes(),
                   .restored = parts.restorer.restored(),
                   .head_confirmed = head_confirmed(),
                   .restoring = parts.restorer.busy(),
                   .disk_error = std::string(trouble.empty() ? parts.store.read_trouble() : trouble),
                   .own_bytes = parts.store.own_bytes(),
                   .short_of_far_copy = exposure.owed_afar,
                   .issued_short = parts.issuer.issued_short(),
                   .in_doubt = parts.issuer.in_doubt(),
                   .full_neighbours = parts.near.full_neighbours(),
                   .declined = parts.holder.declined(),
                   .declining = parts.holder.is_declining(),
                   .scrub_passes = parts.scrubber.passes(),
                   .repaired = parts.store.repaired(),
                   .overdue_copies = parts.overdue.count(),
                   .exposed = exposure.entries,
                   .exposed_for = exposure.oldest};
  for (const auto& [log, state] : parts.store.logs()) {
    report.damaged += state.damaged().count();
    if (log.device == parts.context.self() && log.stream == Stream::stamps)
      report.short_of_copies += (state.short_of_copies() | state.erased_by_holders()).count();
  }
  return report;
}

}  // namespace meshtime
