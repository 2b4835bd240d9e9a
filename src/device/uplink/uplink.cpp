#include "device/uplink/uplink.h"

#include "device/uplink/copy_uploader.h"
#include "device/uplink/gateway.h"
#include "device/uplink/health_reporter.h"
#include "device/uplink/health_wave.h"
#include "device/uplink/uploader.h"

namespace meshtime {

using uplink::Packet;

struct Uplink::Parts {
  Parts(Identity identity, const DeviceState& device, Counter now, CalendarTime date)
      : context(std::move(identity), device, now), calendar(date - now.ns) {}

  /// Takes on or gives up a gateway's work, as the roster says.
  void follow_roster() {
    if (!context.is_gateway(context.self())) return gateway.reset();
    if (gateway) return gateway->on_roster();
    gateway.emplace(context, calendar, [this](Packet reply) { send_back(std::move(reply)); });
    gateway->set_archiving(cable_up);
    if (collector) gateway->archiver().set_collector(collector->first, collector->second);
  }

  void send_up(Packet packet) {
    if (packet.gateway != context.self()) {
      relay.send(std::move(packet));
    } else if (gateway) {
      packet.path = {context.self()};
      gateway->on_packet(packet);
    }
  }

  void send_back(Packet reply) {
    if (reply.path.back() == context.self()) return on_reply(reply.body);
    relay.send(std::move(reply));
  }

  void on_reply(ByteView body) {
    uploader.on_reply(body);
    copies.on_reply(body);
  }

  void on_round(const uplink::Advert& advert) {
    uploader.on_round();
    copies.on_round(advert);
  }

  bool take(Packet packet) {
    if (packet.kind == Packet::Kind::reply) {
      if (!packet.path.empty()) return relay.send(std::move(packet));
      on_reply(packet.body);
      return true;
    }
    if (packet.gateway == context.self()) {
      if (gateway) gateway->on_packet(packet);
      return gateway.has_value();
    }
    if (context.is_vehicle(context.self())) return false;
    return packet.kind == Packet::Kind::health ? wave.take(std::move(packet)) : relay.send(std::move(packet));
  }

  [[nodiscard]] Health health() {
    Health health = context.state.health(context.now);
    health.backlog = uploader.backlog();
    health.roster_version = context.roster().version();
    health.archive_failing = gateway && !cable_up;
    // A vehicle's neighbours say nothing of where the mine is cut.
    const bool moves = context.is_vehicle(context.self());
    reporter.complete(health, uploader.delivered(),
                      moves ? std::vector<NeighbourReport>() : context.state.neighbours(context.now),
                      context.now.ns);
    return health;
  }

  uplink::Context context;
  CalendarTime calendar;  ///< When the counter was 0.
  HealthReporter reporter{context.boot()};
  uplink::Routes routes{context};
  uplink::Relay relay{context, routes};
  uplink::HealthWave wave{context, routes, relay};
  uplink::Uploader uploader{context, routes, relay, [this](Packet packet) { send_up(std::move(packet)); }};
  uplink::CopyUploader copies{context, routes, [this](Packet packet) { send_up(std::move(packet)); }};
  std::optional<uplink::Gateway> gateway;
  bool cable_up = false;
  std::optional<std::pair<DeviceId, KeyPair>> collector;
};

Uplink::Uplink(Identity identity, const DeviceState& device, Counter now, CalendarTime calendar)
    : parts_(std::make_unique<Parts>(std::move(identity), device, now, calendar)) {
  parts_->follow_roster();
  if (parts_->gateway) next_timer_ = now + kSecond;
}

Uplink::~Uplink() = default;

void Uplink::finish() {
  Parts& parts = *parts_;
  const auto health = [&] { return parts.health(); };
  if (const auto advert = parts.gateway ? parts.gateway->run(health) : std::nullopt) {
    parts.routes.originate(*advert);
    parts.on_round(*advert);
  }
  parts.routes.run();
  parts.relay.run();
  parts.wave.run(health);
  parts.uploader.run();
  parts.copies.run();
  next_timer_ = std::min({parts.routes.next_timer(), parts.relay.next_timer(), parts.wave.next_timer(),
                          parts.uploader.next_timer(), parts.copies.next_timer(),
                          parts.gateway ? parts.gateway->next_timer() : Counter::never()});
}

void Uplink::set_credentials(RosterPtr roster, const KeyPair& key, Counter now) {
  parts_->context.now = now;
  parts_->context.set_credentials(std::move(roster), key);
  parts_->follow_roster();
  finish();
}

void Uplink::on_advert(ByteView bytes, Counter now) {
  parts_->context.now = now;
  const std::optional<uplink::Advert> advert = uplink::decode_advert(bytes);
  const uplink::Route* begun = advert ? parts_->routes.hear(*advert) : nullptr;
  if (begun == nullptr) return;
  parts_->wave.on_round(*begun);
  parts_->on_round(*advert);
  finish();
}

Bytes Uplink::on_transfer(ByteView bytes, Counter now) {
  parts_->context.now = now;
  std::optional<Packet> packet = uplink::decode_packet(bytes);
  const bool taken = packet && parts_->take(std::move(*packet));
  finish();
  return taken ? Bytes{parts_->relay.waiting()} : Bytes();
}

void Uplink::on_transferred(std::uint64_t token, ByteView reply, Counter now) {
  parts_->context.now = now;
  parts_->relay.on_transferred(token, reply.empty() ? std::nullopt : std::optional(reply[0]));
  next_timer_ = std::min(next_timer_, parts_->relay.next_timer());
}

void Uplink::on_read(DiskResult& result, Counter now) {
  parts_->context.now = now;
  parts_->uploader.on_read(result);
  parts_->copies.on_read(result);
  finish();
}

void Uplink::on_write(const DiskRequest& request, Counter now) {
  parts_->context.now = now;
  for (const Row& row : request.puts) parts_->uploader.on_written(row);
  if (!request.puts.empty()) finish();
}

void Uplink::on_accusation(Counter now) {
  parts_->context.now = now;
  parts_->uploader.hurry_journal();
}

void Uplink::on_collected(const Acknowledgement& acknowledgement, Counter now) {
  parts_->context.now = now;
  parts_->uploader.on_collected(acknowledgement);
  finish();
}

void Uplink::on_timer(Counter now) {
  parts_->context.now = now;
  if (now >= next_timer_) finish();
}

void Uplink::set_cable(bool up, Counter now) {
  parts_->context.now = now;
  parts_->cable_up = up;
  if (parts_->gateway) parts_->gateway->set_archiving(up);
  finish();
}

void Uplink::set_collector(DeviceId collector, const KeyPair& key, Counter now) {
  parts_->context.now = now;
  parts_->collector.emplace(collector, key);
  if (parts_->gateway) parts_->gateway->archiver().set_collector(collector, key);
}

void Uplink::on_archived(std::uint64_t token, bool durable, Counter now) {
  parts_->context.now = now;
  if (parts_->gateway) parts_->gateway->archiver().on_archived(token, durable);
  finish();
}

std::optional<DeviceId> Uplink::on_cable(ByteView bytes, Counter now) {
  parts_->context.now = now;
  const std::optional<DeviceId> sender = parts_->gateway ? parts_->gateway->on_cable(bytes) : std::nullopt;
  finish();
  return sender;
}

std::optional<MineReport> Uplink::mine_report(Counter now) const {
  return parts_->gateway ? std::optional(parts_->gateway->report(now)) : std::nullopt;
}

UplinkOutput& Uplink::output() { return parts_->context.output; }

UplinkReport Uplink::report() const {
  const std::vector<const uplink::Route*> routes = parts_->routes.ranked();
  if (routes.empty()) return {.backlog = parts_->uploader.backlog()};
  return {routes[0]->advert.gateway, routes[0]->advert.hops, parts_->uploader.backlog()};
}

}  // namespace meshtime
