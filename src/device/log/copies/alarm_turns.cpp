#include "device/log/copies/alarm_turns.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMostFailedArchives = 2;

/// Those that no gateway has must not wait for one that is slow to take the rest.
RangeSet most_pressing(const LogState& state, const RangeSet& places) {
  const RangeSet unheard = places - state.archived();
  return unheard.empty() ? places : unheard;
}

}  // namespace

const AlarmTurns::Gateway& AlarmTurns::at(DeviceId gateway) const {
  static const Gateway untried;
  const auto found = gateways_.find(gateway);
  return found == gateways_.end() ? untried : found->second;
}

Deadline AlarmTurns::review(const LogState& state, Uptime now) {
  if (state.urgent.empty()) gateways_.clear();
  Deadline next;
  for (auto& [device, gateway] : gateways_) {
    gateway.sent = state.not_at(device, gateway.sent) & state.urgent;
    if (gateway.again_at.due(now) && !std::exchange(gateway.sent, {}).empty()) {
      ++gateway.missed;
      gateway.missed_at = now;
    }
    if (gateway.sent.empty()) gateway.again_at.clear();
    next.no_later_than(gateway.again_at);
  }
  return next;
}

void AlarmTurns::wait_only_for(const RangeSet& places) {
  for (auto& [device, gateway] : gateways_) {
    if (gateway.way == Way::in_turn) gateway.sent = gateway.sent & places;
  }
}

// One that a call has found may be out of reach, and lack them still. Its turn must run out.
void AlarmTurns::on_all_taken() {
  std::erase_if(gateways_, [](const auto& one) {
    const Gateway& gateway = one.second;
    return gateway.way == Way::in_turn || (gateway.way == Way::by_lifeline && gateway.sent.empty());
  });
}

std::optional<AlarmTurns::Turn> AlarmTurns::next(const LogState& state, const RangeSet& places,
                                                 const Archives& archives) const {
  const auto beside = [&](const net::Route* route, Way way) -> std::optional<Turn> {
    if (route == nullptr) return std::nullopt;
    const Gateway& gateway = at(route->advert.gateway);
    RangeSet unsent = state.not_at(route->advert.gateway, places - gateway.sent);
    if (way == Way::only_to_show && gateway.edition == route->advert.edition) unsent = unsent - gateway.shown;
    return unsent.empty() ? std::nullopt : std::optional(Turn{route, way, most_pressing(state, unsent)});
  };
  for (std::size_t rank = 0; rank < kMostFailedArchives; ++rank) {
    if (auto turn = beside(archives.failed_archive(rank), Way::only_to_show)) return turn;
  }
  if (auto turn = beside(archives.lifeline(), Way::by_lifeline)) return turn;
  RangeSet unsent = places;
  for (const auto& [device, gateway] : gateways_) {
    if (gateway.way == Way::in_turn) unsent = unsent - gateway.sent;
  }
  unsent = most_pressing(state, unsent);
  std::vector<const net::Route*> routes = archives.lacking(state, unsent);
  std::erase(routes, archives.lifeline());
  if (routes.empty()) return std::nullopt;
  const net::Route* route =
      std::ranges::min(routes, {}, [&](const net::Route* one) { return at(one->advert.gateway).missed_at; });
  return Turn{route, Way::in_turn, state.not_at(route->advert.gateway, unsent)};
}

void AlarmTurns::on_sent(const Turn& turn, Uptime again_at) {
  const net::Advert& advert = turn.route->advert;
  Gateway& gateway = gateways_[advert.gateway];
  if (std::exchange(gateway.edition, advert.edition) != advert.edition) gateway.shown = {};
  gateway.way = turn.way;
  gateway.sent = gateway.sent | turn.places;
  gateway.again_at.no_later_than(again_at);
}

void AlarmTurns::on_shown(DeviceId gateway, const RangeSet& places) {
  const auto found = gateways_.find(gateway);
  if (found == gateways_.end() || found->second.way != Way::only_to_show) return;
  found->second.shown = found->second.shown | places;
  found->second.sent = {};
}

bool AlarmTurns::have_failed(const Archives& archives) const {
  if (const net::Route* found = archives.lifeline()) return missed_by(found->advert.gateway) > 0;
  return archives.first() == nullptr || std::ranges::any_of(gateways_, [](const auto& one) {
           return one.second.way == Way::in_turn && one.second.missed > 0;
         });
}

}  // namespace meshtime
