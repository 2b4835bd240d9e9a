#include "device/net/health_wave.h"

#include <algorithm>

namespace meshtime::net {
namespace {

/// Odd and even rounds take turns, so no liar silences a device twice running.
Lane lane_of(const Route& route) { return {static_cast<std::uint8_t>(1 + route.advert.round % 2)}; }

}  // namespace

Counter HealthWave::turn_in(const Route& route) const {
  // One that must step sideways goes half a turn early, to catch its neighbour's packet.
  const std::optional<Step> step = routes_.step(route.advert.gateway, lane_of(route), {});
  const Nanos turn = route.advert.turn();
  const auto offset =
      static_cast<Nanos>(mix(context_.self() ^ route.advert.round) % static_cast<std::uint64_t>(turn / 4));
  // Devices beyond the stated depth report at once.
  return route.heard + std::max(route.advert.depth - route.advert.hops, 2) * turn + offset -
         (step && step->sideways ? turn / 2 : 0);
}

void HealthWave::on_round(const Route& route) {
  if (routes_.ranked().front() == &route) plan_report(route);
}

void HealthWave::plan_report(const Route& route) {
  overdue_at_ = route.heard + Routes::kOverdueAfter;
  seen_.clear();
  if (report_at_ != Counter::never()) return;
  report_to_ = route.advert.gateway;
  // By then the rest of the round's adverts are in, and its turn can be worked out.
  report_at_ = context_.now + route.advert.turn();
}

bool HealthWave::take(Packet packet) {
  const Route* route = routes_.find(packet.gateway);
  if (route == nullptr || held_bytes_ + packet.body.size() > kMaxHeldBytes) return false;
  // Only a round's own hop counts are sure to lead inward.
  if (packet.round != static_cast<std::uint8_t>(route->advert.round)) return false;
  Writer unseen;
  read_reports(packet.body, [&](const Report& report) {
    const auto digest = Reader(context_.roster().scheme().digest(report.bytes)).word<std::uint64_t>();
    const bool is_new = seen_.size() >= kMaxSeen || seen_.insert(digest).second;
    // What comes sideways may be coming back from a dead end.
    if (is_new || packet.lane.sideways) unseen.raw(report.bytes);
  });
  packet.body = unseen.take();
  if (packet.body.empty()) return true;
  // It can join this device's own packet if that goes inward anyway.
  const std::optional<Step> step = routes_.step(packet.gateway, lane_of(*route), {});
  packet.lane = {lane_of(*route).number, packet.lane.sideways && step && step->sideways};
  // Reports that have missed this turn go on at once, to catch up with the wave.
  hold(std::move(packet), std::max(turn_in(*route), context_.now));
  return true;
}

void HealthWave::hold(Packet packet, Counter send_at) {
  held_bytes_ += packet.body.size();
  for (Held& held : held_) {
    if (!merge_reports(held.packet, packet, context_.transfer_bytes())) continue;
    held.send_at = std::min(held.send_at, send_at);
    return;
  }
  held_.push_back({std::move(packet), send_at});
}

void HealthWave::report(const Route& route, const Health& health) {
  Writer out;
  out.varint(context_.self());
  write_health(out, health);
  out.word(
      static_cast<std::uint32_t>(context_.mac(route.key, covered_bytes(route.advert.round, out.view()))));
  hold({.kind = Packet::Kind::health,
        .gateway = route.advert.gateway,
        .lane = lane_of(route),
        .round = static_cast<std::uint8_t>(route.advert.round),
        .depth = route.advert.hops,
        .body = out.take()},
       context_.now);
}

void HealthWave::send(Packet packet) {
  const std::optional<Step> step = routes_.step(packet.gateway, packet.lane, {});
  relay_.send(packet);
  if (!step || !step->avoided) return;
  // This lane may not rest on that relay, so another gets the same. The copies soon meet, and become one.
  packet.path = {step->to};
  relay_.send(std::move(packet));
}

void HealthWave::run(const std::function<Health()>& own) {
  if (context_.now >= overdue_at_) {
    // Its gateway may have died with the last report, so another is told at once.
    overdue_at_ = Counter::never();
    const std::vector<const Route*> routes = routes_.ranked();
    if (!routes.empty() && context_.now - routes[0]->heard < Routes::kOverdueAfter) plan_report(*routes[0]);
  }
  if (context_.now >= report_at_) {
    const Route* route = routes_.find(report_to_);
    report_at_ = route != nullptr ? turn_in(*route) : Counter::never();
    if (route != nullptr)
      relay_.expect_wave({report_at_ - 4 * route->advert.turn(), report_at_ + 4 * route->advert.turn()});
    if (route != nullptr && context_.now >= report_at_) {
      report_at_ = Counter::never();
      report(*route, own());
    }
  }
  for (auto held = held_.begin(); held != held_.end();) {
    if (held->send_at > context_.now) {
      ++held;
      continue;
    }
    held_bytes_ -= held->packet.body.size();
    send(std::move(held->packet));
    held = held_.erase(held);
  }
}

Counter HealthWave::next_timer() const {
  Counter next = std::min(report_at_, overdue_at_);
  for (const Held& held : held_) next = std::min(next, held.send_at);
  return next;
}

}  // namespace meshtime::net
