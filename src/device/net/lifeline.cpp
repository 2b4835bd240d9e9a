#include "device/net/lifeline.h"

#include <algorithm>

namespace meshtime::net {
namespace {

constexpr std::size_t kMostRelays = 6;

}  // namespace

const Route* Lifeline::found() const {
  return routes_.kept && context_.now < next_call_ + kNeededFor ? routes_.find(*routes_.kept) : nullptr;
}

bool Lifeline::awaits(const Advert& answer) const {
  const Route* taken = answered_ ? found() : nullptr;
  return context_.now < next_call_ + 2 * kCallsApart &&
         (taken == nullptr || answer.round > taken->advert.round);
}

bool Lifeline::is_able(const RadioPeer& peer) const {
  return !peer.vehicle && !peer.flagged && !contains(links_, peer.device) &&
         context_.now - peer.heard < 4 * context_.air.beacon_period();
}

void Lifeline::send_call(std::optional<DeviceId> to, Wish wish) {
  (void)context_.air.send({MessageKind::uplink,
                           Priority::alarms,
                           to,
                           {static_cast<std::uint8_t>(Notice::call), static_cast<std::uint8_t>(wish)}});
}

void Lifeline::send_answer(std::optional<DeviceId> to, const Route& route) {
  if (context_.is_vehicle(context_.self()) || route.advert.hops >= kMaxHops) return;
  Bytes body = encode_advert(route.advert);
  body[0] = static_cast<std::uint8_t>(Notice::answer);
  (void)context_.air.send({MessageKind::uplink, Priority::alarms, to, std::move(body)});
}

void Lifeline::call(bool seems_open) {
  if (seems_open &&
      (context_.air.is_congested(Priority::stamps) || context_.air.is_congested(Priority::exposed)))
    return;
  // A new call could gain on the last, and be taken for that one.
  call_at_ = context_.now < next_call_ ? context_.now : std::max(context_.now, next_call_ + kCallsApart / 8);
}

void Lifeline::on_call(DeviceId from, Wish wish) {
  const bool is_own = from == context_.self();
  if ((!is_own && context_.peer(from) == nullptr) || routes_.ranked().empty()) return;
  if (context_.now >= next_call_) {
    next_call_ = context_.now + kCallsApart;
    caller_ = asked_ = std::nullopt;
    links_.clear();
    answered_ = false;
  }
  if (from == asked_ && spread_at_.is_set()) spread_at_ = context_.now;
  if ((wish != Wish::relay && wish != Wish::answer) || contains(links_, from) || links_.size() >= kMaxLinks)
    return;
  links_.push_back(from);
  const Route* own = routes_.find(context_.self());
  if (const Route* way = is_archiving_() && context_.now >= aside_until_ ? own
                         : answered_                                     ? found()
                                                                         : nullptr) {
    if (!is_own) send_answer(from, *way);
    if (way != own && wish == Wish::relay && !caller_) relay(from);
  } else if (wish == Wish::answer) {
    send_call(from, Wish::listen);
  } else if (!caller_) {
    relay(from);
  }
}

// No hop is long enough to pass a gateway unheard, so a call that is needless stops at the nearest ones.
void Lifeline::relay(DeviceId from) {
  caller_ = from;
  spread_at_ = context_.now;
  for (const Route* route : routes_.ranked()) {
    const RadioPeer* peer = context_.peer(route->advert.gateway);
    if (!route->advert.archiving || peer == nullptr || !is_able(*peer)) continue;
    asked_ = peer->device;
    spread_at_ = context_.now + 2 * context_.air.beacon_period();
    return send_call(asked_, Wish::answer);
  }
}

Path Lifeline::choose_relays() const {
  const auto callers = surroundings_.heard_by(caller_.value_or(context_.self()));
  Path reached(callers.begin(), callers.end());
  reached.push_back(context_.self());
  std::vector<RadioPeer> able;
  for (const RadioPeer& peer : context_.peers()) {
    reached.push_back(peer.device);
    if (is_able(peer) && !contains(callers, peer.device)) able.push_back(peer);
  }
  Path relays;
  while (relays.size() < kMostRelays) {
    std::pair<Nanos, DeviceId> best;
    for (const RadioPeer& peer : able) {
      const Nanos beyond = std::ranges::count_if(surroundings_.heard_by(peer.device),
                                                 [&](DeviceId one) { return !contains(reached, one); });
      // Chance has a say, so that a liar that pads its list does not get every call.
      const Nanos worth = std::min<Nanos>(beyond, Surroundings::kLongestHop) * (peer.success_percent + 50) *
                          (100 + context_.random.below(50));
      best = std::max(best, {worth, peer.device});
    }
    if (best.first == 0) break;
    const auto heard = surroundings_.heard_by(relays.emplace_back(best.second));
    reached.insert(reached.end(), heard.begin(), heard.end());
  }
  return relays;
}

void Lifeline::on_answer(DeviceId from, const Route& route) {
  answered_ = true;
  routes_.kept = route.advert.gateway;
  const bool is_needless = from == asked_ && std::exchange(spread_at_, {}).is_set();
  for (const DeviceId link : links_) {
    if (link != from && link != context_.self()) send_answer(link, route);
  }
  // This gives the way to those beside it, and each relay more than one next hop.
  if (!is_needless) send_answer(std::nullopt, route);
}

void Lifeline::run() {
  if (call_at_.due(context_.now)) {
    call_at_.clear();
    on_call(context_.self(), Wish::relay);
  }
  if (!spread_at_.due(context_.now)) return;
  spread_at_.clear();
  for (const DeviceId next : choose_relays()) send_call(links_.emplace_back(next), Wish::relay);
  send_call(std::nullopt, Wish::listen);
}

}  // namespace meshtime::net
