#include "device/net/health/health_wave.h"

#include <algorithm>

#include "device/net/health/reports.h"

namespace meshtime::net {
namespace {

/// Odd and even rounds take turns, so no liar silences a device twice running.
Lane lane_of(const Route& route) { return {static_cast<std::uint8_t>(1 + route.advert.round % 2)}; }

}  // namespace

ReportBundle ReportBundle::decode(ByteView body) {
  Reader in(body);
  return {in.byte(), in.byte(), read_shortened(in)};
}

Uptime HealthWave::turn_in(const Route& route) const {
  // One that must send sideways goes half a turn early, to catch its neighbour's packet.
  const std::optional<Step> step = routes_.step(route.advert.gateway, lane_of(route), {});
  const Nanos turn = route.advert.turn();
  const auto offset =
      static_cast<Nanos>(mix(context_.self() ^ route.advert.round) % static_cast<std::uint64_t>(turn / 4));
  // The wave starts once the advert has reached the far end. Devices beyond that report at once.
  const Nanos outward = std::min(route.advert.depth * context_.air.beacon_period(), kHealthPeriod / 2);
  return route.began + outward + (route.advert.depth - route.advert.hops) * turn + offset -
         (step && (step->sideways || step->avoided) ? turn / 2 : 0);
}

void HealthWave::on_round(const Route& route) {
  if (routes_.ranked().front() == &route) plan_report(route);
}

void HealthWave::plan_report(const Route& route) {
  overdue_at_ = route.heard + Routes::kOverdueAfter;
  seen_.clear();
  brought_.clear();
  if (report_at_.is_set()) return;
  report_to_ = route.advert.gateway;
  // By then the rest of the round's adverts are in, and its turn can be worked out.
  report_at_ = context_.now + route.advert.turn();
}

void HealthWave::take(const Packet& packet) {
  const Route* route = context_.is_vehicle(context_.self()) ? nullptr : routes_.find(packet.heading.gateway);
  ReportBundle bundle = ReportBundle::decode(packet.body);
  if (route == nullptr || packet.behind.empty()) return;
  // Only a round's own hop counts are sure to lead inward.
  if (bundle.round != static_cast<std::uint8_t>(route->advert.round)) return;
  const bool sideways = packet.heading.lane.sideways;
  Writer unseen;
  read_reports(bundle.reports, [&](const Report& report) {
    const auto digest = Reader(context_.scheme().digest(report.bytes)).word<std::uint64_t>();
    const bool is_new = seen_.size() >= kMaxSeen || seen_.insert(digest).second;
    // What comes sideways may be coming back from a dead end, but if it does so again, it is going round.
    if (is_new || (sideways && seen_.insert(~digest).second)) unseen.raw(report.bytes);
  });
  bundle.reports = unseen.take();
  if (bundle.reports.empty()) return;
  const DeviceId from = packet.behind.front();
  std::size_t& brought = brought_[from];
  brought = std::min(brought + bundle.reports.size(), kSharedBytes + 1);
  // It can join this device's own packet if that goes inward anyway.
  const std::optional<Step> step = routes_.step(route->advert.gateway, lane_of(*route), {});
  // Reports that have missed this turn go on at once, to catch up with the wave.
  hold({route->advert.gateway,
        {lane_of(*route).number, sideways && step && step->sideways},
        std::move(bundle),
        std::max(turn_in(*route), context_.now),
        brought > kSharedBytes ? Forwarder::Cause(from) : std::nullopt});
  shed_excess();
}

void HealthWave::shed_excess() {
  while (held_bytes_ > kMaxHeldBytes) {
    std::map<Forwarder::Cause, std::size_t> bytes;
    for (const Held& held : held_) bytes[held.cause] += held.bundle.reports.size();
    const auto most = std::ranges::max_element(bytes, {}, &decltype(bytes)::value_type::second);
    const auto first = std::ranges::find(held_, most->first, &Held::cause);
    held_bytes_ -= first->bundle.reports.size();
    held_.erase(first);
  }
}

void HealthWave::hold(Held more) {
  const Bytes& reports = more.bundle.reports;
  held_bytes_ += reports.size();
  const auto way = [](const Held& one) {
    return std::tie(one.gateway, one.lane.sideways, one.bundle.round, one.cause);
  };
  for (Held& held : held_) {
    if (way(held) != way(more) || held.bundle.reports.size() + reports.size() > context_.usual_bytes())
      continue;
    held.bundle.reports.insert(held.bundle.reports.end(), reports.begin(), reports.end());
    held.bundle.depth = std::max(held.bundle.depth, more.bundle.depth);
    held.send_at = std::min(held.send_at, more.send_at);
    return;
  }
  held_.push_back(std::move(more));
}

void HealthWave::report(const Route& route, Health health) {
  if (health.status != Status::synchronized)
    health.made = static_cast<std::uint8_t>(std::min<Nanos>((context_.now - route.heard) / kReportUnit, 255));
  const Advert& advert = route.advert;
  if (const auto step = routes_.step(advert.gateway, {}, {})) health.via = step->to;
  Writer out;
  out.varint(context_.self());
  write_health(out, health);
  out.word(static_cast<std::uint32_t>(context_.mac(route.key, covered_bytes(advert.round, out.view()))));
  hold({advert.gateway,
        lane_of(route),
        {static_cast<std::uint8_t>(advert.round), advert.hops, out.take()},
        context_.now});
}

void HealthWave::send(const Held& held) {
  Writer out;
  out.byte(held.bundle.round);
  out.byte(held.bundle.depth);
  write_shortened(out, held.bundle.reports);
  Packet packet{.topic = Packet::Topic::health,
                .priority = Priority::health,
                .heading = {.rule = Heading::Rule::inward, .gateway = held.gateway, .lane = held.lane},
                .body = out.take()};
  forwarder_.send_for(held.cause, packet);
  const std::optional<Step> step = routes_.step(held.gateway, held.lane, {});
  if (!step || !step->avoided || context_.air.can_call(held.gateway)) return;
  // This lane may not rest on that relay, so another gets the same. The copies soon meet, and become one.
  packet.behind = {step->to};
  forwarder_.send_for(held.cause, std::move(packet));
}

void HealthWave::run(const std::function<Health()>& own) {
  if (overdue_at_.due(context_.now)) {
    // Its gateway may have died with the last report, so another is told at once.
    overdue_at_.clear();
    const std::vector<const Route*> routes = routes_.ranked();
    if (!routes.empty() && context_.now - routes[0]->heard < Routes::kOverdueAfter) plan_report(*routes[0]);
  }
  if (report_at_.due(context_.now)) {
    const Route* route = routes_.find(report_to_);
    report_at_ = route != nullptr ? turn_in(*route) : Deadline();
    if (route != nullptr && report_at_.due(context_.now)) {
      report_at_.clear();
      report(*route, own());
    }
  }
  held_.remove_if([&](const Held& held) {
    if (held.send_at > context_.now) return false;
    held_bytes_ -= held.bundle.reports.size();
    send(held);
    return true;
  });
}

Deadline HealthWave::next_timer() const {
  Deadline next = std::min(report_at_, overdue_at_);
  for (const Held& held : held_) next.no_later_than(held.send_at);
  return next;
}

}  // namespace meshtime::net
