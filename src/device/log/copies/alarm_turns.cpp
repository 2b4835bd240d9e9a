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

RangeSet AlarmTurns::Gateway::taken_up() const {
  RangeSet places = behind;
  for (const Batch& batch : batches) places = places | batch.places;
  return places;
}

void AlarmTurns::Gateway::rest(const RangeSet& places, Uptime until) {
  resting = resting | places;
  rests_until.no_later_than(until);
}

void AlarmTurns::Gateway::miss(const Batch& batch, Uptime now) {
  ++missed;
  missed_at = now;
  elsewhere = batch.archived;
  from = behind.end() > batch.places.end() ? batch.places.end() : 0;
  // One silence may be a lost frame, or a bad relay.
  if (++silences > 1) rest(taken_up(), batch.again_at);
  batches.clear();
}

const AlarmTurns::Gateway& AlarmTurns::at(DeviceId gateway) const {
  static const Gateway untried;
  const auto found = gateways_.find(gateway);
  return found == gateways_.end() ? untried : found->second;
}

AlarmTurns::Batch* AlarmTurns::find(const Ticket& ticket) {
  const auto gateway = gateways_.find(ticket.gateway);
  if (gateway == gateways_.end()) return nullptr;
  const auto batch = std::ranges::find(gateway->second.batches, ticket.number, &Batch::number);
  return batch == gateway->second.batches.end() ? nullptr : &*batch;
}

Deadline AlarmTurns::review(const LogState& state, Uptime now) {
  if (state.urgent.empty()) {
    *this = {};
    return {};
  }
  Deadline next;
  for (auto& [device, gateway] : gateways_) {
    for (Batch& batch : gateway.batches) batch.places = state.not_at(device, batch.places) & state.urgent;
    std::erase_if(gateway.batches, [now, answered_at = gateway.answered_at](const Batch& batch) {
      return batch.places.empty() || (batch.answer_by.due(now) && answered_at > batch.sent_at);
    });
    const auto late =
        std::ranges::find_if(gateway.batches, [&](const Batch& batch) { return batch.answer_by.due(now); });
    if (late != gateway.batches.end()) gateway.miss(*late, now);
    if (gateway.batches.empty()) gateway.behind = {};
    if (gateway.rests_until.due(now)) gateway.resting = {};
    if (gateway.resting.empty()) gateway.rests_until.clear();
    for (const Batch& batch : gateway.batches) next.no_later_than(batch.answer_by);
    next.no_later_than(gateway.rests_until);
  }
  return next;
}

void AlarmTurns::note_stranded(const LogState& state, const Archives& archives, Uptime now) {
  const RangeSet unheard = state.urgent - state.archived();
  if (const RangeSet out = (stranded_ & state.urgent) - unheard; !out.empty()) {
    got_out_ = got_out_since(now - kGoneAfter) | out;
    got_out_at_ = now;
  }
  stranded_ = !unheard.empty() && have_failed(archives) ? unheard : stranded_ & unheard;
}

void AlarmTurns::wait_only_for(const RangeSet& places) {
  for (auto& [device, gateway] : gateways_) {
    if (gateway.way != Way::in_turn) continue;
    gateway.resting = gateway.resting & places;
    for (Batch& batch : gateway.batches) batch.places = batch.places & places;
  }
}

// One that a call has found may be out of reach, and lack them still. Its turn must run out.
void AlarmTurns::on_all_taken() {
  std::erase_if(gateways_, [](const auto& one) {
    const Gateway& gateway = one.second;
    return gateway.way == Way::in_turn ||
           (gateway.way == Way::by_lifeline && gateway.batches.empty() && gateway.resting.empty());
  });
}

std::optional<AlarmTurns::Turn> AlarmTurns::turn_at(const net::Route* route, Way way, const LogState& state,
                                                    const RangeSet& places) const {
  if (route == nullptr) return std::nullopt;
  const Gateway& gateway = at(route->advert.gateway);
  RangeSet unsent = state.not_at(route->advert.gateway, places - gateway.taken_up() - gateway.resting);
  if (way == Way::only_to_show && gateway.edition == route->advert.edition) unsent = unsent - gateway.shown;
  if (unsent.empty()) return std::nullopt;
  return Turn{route, way, most_pressing(state, unsent), gateway.from};
}

std::optional<AlarmTurns::Turn> AlarmTurns::next(const LogState& state, const RangeSet& places,
                                                 const Archives& archives) const {
  for (std::size_t rank = 0; rank < kMostFailedArchives; ++rank) {
    if (auto turn = turn_at(archives.failed_archive(rank), Way::only_to_show, state, places)) return turn;
  }
  if (auto turn = turn_at(archives.lifeline(), Way::by_lifeline, state, places)) return turn;
  RangeSet unsent = places;
  for (const auto& [device, gateway] : gateways_) {
    if (gateway.way == Way::in_turn) unsent = unsent - gateway.taken_up();
  }
  const auto rank = [&, archived = state.archived()](const Turn& turn) {
    return std::pair(archived.contains(turn.places.first()), at(turn.route->advert.gateway).missed_at);
  };
  std::optional<Turn> best;
  for (const net::Route* route : archives.lacking(state, unsent)) {
    auto turn = route == archives.lifeline() ? std::nullopt : turn_at(route, Way::in_turn, state, unsent);
    if (turn && (!best || rank(*turn) < rank(*best))) best = std::move(turn);
  }
  return best;
}

void AlarmTurns::on_begun(const Ticket& ticket, const Turn& turn, Uptime again_at) {
  const std::uint16_t edition = turn.route->advert.edition;
  Gateway& gateway = gateways_[ticket.gateway];
  if (std::exchange(gateway.edition, edition) != edition) gateway.shown = {};
  gateway.way = turn.way;
  gateway.batches.push_back({ticket.number, turn.places, again_at});
}

void AlarmTurns::on_sent(const Ticket& ticket, const RangeSet& places, const LogState& state, Uptime now,
                         Nanos wait) {
  Batch* batch = find(ticket);
  if (batch == nullptr) return;
  Gateway& gateway = gateways_[ticket.gateway];
  const bool answers = gateway.silences == 0 && now - gateway.answered_at < wait;
  if (!answers || gateway.batches.size() >= kBatchesOut)
    gateway.behind = gateway.behind | (batch->places - places);
  batch->places = batch->places & places;
  batch->archived = state.urgent & state.archived();
  batch->sent_at = now;
  batch->answer_by = now + wait;
}

void AlarmTurns::on_ended(const Ticket& ticket, const Archives::Result& result, Uptime now) {
  const auto found = gateways_.find(ticket.gateway);
  if (found == gateways_.end()) return;
  Gateway& gateway = found->second;
  Batch* batch = find(ticket);
  // The device had too many requests out to send it.
  if (batch != nullptr && !batch->answer_by.is_set())
    gateway.rest(std::exchange(batch->places, {}), now + kSecond);
  if (result.shown_by && gateway.way == Way::only_to_show) {
    gateway.shown = gateway.shown | result.sent;
    if (batch != nullptr) batch->places = {};
  } else if (!result.answered || result.sent.empty()) {
    return;
  }
  gateway.answered_at = now;
  gateway.silences = 0;
  gateway.missed_at = {};
  gateway.from = 0;
  gateway.behind = gateway.resting = {};
}

bool AlarmTurns::have_failed(const Archives& archives) const {
  if (const net::Route* found = archives.lifeline()) return at(found->advert.gateway).silences > 0;
  return archives.first() == nullptr || std::ranges::any_of(gateways_, [](const auto& one) {
           return one.second.way == Way::in_turn && one.second.silences > 0;
         });
}

}  // namespace meshtime
