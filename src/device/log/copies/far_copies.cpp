#include "device/log/copies/far_copies.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kWidestWindow = 4;
constexpr std::size_t kFurtherIfLopsided = 2;
/// A gateway so many hops off is as good as a far holder, and one a little further is no longer a journey.
constexpr int kFarHops = 5;
constexpr int kNoFurtherHops = 8;
/// Within so many, an upload takes less air than a far copy, however busy the gateway is.
constexpr int kNearHops = 3;
/// Lets the rest of a burst join the first entry.
constexpr Nanos kGather = 1500 * kMillisecond;
constexpr Nanos kGatewaysChance = 20 * kSecond;
constexpr Nanos kSlowGatewaysChance = 30 * kSecond;
/// Between batches that are not full. Each costs a dozen messages, whatever it holds.
constexpr Nanos kRestOnMains = 5 * kSecond;
constexpr Nanos kRestOnBattery = 30 * kSecond;
constexpr Nanos kLookAgain = 30 * kSecond;
constexpr Nanos kLongestRest = 300 * kSecond;
constexpr Nanos kBetweenProbesOnMains = 60 * kSecond;
constexpr Nanos kBetweenProbesOnBattery = 600 * kSecond;
/// In quarters of the range: a way must lead this much further to be worth another copy.
constexpr std::size_t kWorthAnotherCopy = 4;
/// In the units of `Surroundings::overlap`.
constexpr double kOnTheSameSide = 2;
/// One batch in so many sees whether a dead end is still one.
constexpr int kBatchesPerRetry = 16;
/// On slow air, entries that an archive has rest for so many times their round trip.
constexpr Nanos kRestPerArchivedTrip = 20;

}  // namespace

void FarCopies::wake() {
  if (!due_.is_set()) due_ = std::max(rest_until_, context_.now + kGather);
  probe_at_.no_later_than(context_.now +
                          (context_.on_battery() ? kBetweenProbesOnBattery : kBetweenProbesOnMains));
}

RangeSet FarCopies::stopped_short(const LogState& state, std::size_t short_by) {
  RangeSet nearer;
  RangeSet as_far;
  for (const Copy& copy : state.copies) {
    if (copy.kind != Copy::Kind::far) continue;
    RangeSet& set = copy.short_by > short_by ? nearer : as_far;
    set = set | copy.held;
  }
  return nearer.empty() ? nearer
                        : (nearer & state.far & state.stored) - as_far - safely_archived(state.copies);
}

void FarCopies::probe() {
  probe_at_.clear();
  const LogStore::Logs logs = store_.own_logs();
  const auto log = std::ranges::find_if(
      logs, [&](const auto& one) { return !stopped_short(one.second, kWorthAnotherCopy - 1).empty(); });
  if (log == logs.end()) return;
  probe_at_ = context_.now + (context_.on_battery() ? kBetweenProbesOnBattery : kBetweenProbesOnMains);
  if (const auto first_hop = surroundings_.furthest(avoided_, {}, detour_)) send(log->first, {}, *first_hop);
}

RangeSet FarCopies::owed(const LogId& log, const LogState& state) const {
  const RangeSet places = state.sendable() - state.far - replicator_.in_flight(log, net::Heading::Rule::away);
  const bool far_gateway = uploader_.flowing().value_or(0) >= kFarHops;
  return places - (far_gateway ? uploader_.at_surface(log) : held_twice(state.copies, Copy::Kind::archive));
}

std::uint64_t FarCopies::backlog() const {
  if (!surroundings_.furthest(std::nullopt, {}, 0)) return 0;
  std::uint64_t count = 0;
  for (const auto& [log, state] : store_.own_logs())
    count += log.stream == Stream::stamps ? owed(log, state).count() : 0;
  return count;
}

/// Whether the entry may have no first holder well behind it.
bool FarCopies::is_lopsided(const LogState& state, Seq seq) const {
  std::vector<DeviceId> holders;
  for (const Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::near && copy.held.contains(seq)) holders.push_back(copy.device);
  }
  return holders.size() < kWantedReceipts || surroundings_.overlap(holders[0], holders[1]) >= 3;
}

bool FarCopies::is_near_a_gateway() const {
  return uploader_.flowing().value_or(net::kMaxHops) <= kNoFurtherHops;
}

bool FarCopies::ends_short(const LogState& state, DeviceId first_hop, std::size_t by) const {
  bool any = false;
  for (const Copy& copy : state.copies) {
    if (copy.kind != Copy::Kind::far || copy.way.empty() ||
        (copy.way[0] != first_hop && surroundings_.overlap(copy.way[0], first_hop) < kOnTheSameSide))
      continue;
    // On crowded air a relay can lose its next hop for a moment, which ends a way short but makes no dead
    // end.
    if (copy.short_by < by) return false;
    any = true;
  }
  return any;
}

std::optional<DeviceId> FarCopies::choose_way(const LogState& state, RangeSet& places) {
  const auto away_from = [&](std::optional<DeviceId> side) {
    return surroundings_.furthest(side, {}, detour_);
  };
  // So near a busy gateway, a copy towards it would only slow the upload that makes the same journey.
  if (uploader_.is_slow() && is_near_a_gateway() && failures_ <= 1) {
    const std::optional<DeviceId> inward = uploader_.first_relay();
    const std::optional<DeviceId> outward = away_from(inward);
    places = places - held_once(state.copies, Copy::Kind::far);
    const bool worth_it = outward && inward && outward != inward &&
                          surroundings_.overlap(*outward, *inward) < kOnTheSameSide && !places.empty() &&
                          !ends_short(state, *outward, 1);
    return worth_it ? outward : std::nullopt;
  }
  // What has stopped short on one side goes the other way, and only what has.
  const RangeSet tried = held_once(state.copies, Copy::Kind::far) - held_twice(state.copies, Copy::Kind::far);
  const auto first_try = std::ranges::find_if(state.copies, [&](const Copy& copy) {
    return copy.kind == Copy::Kind::far && !copy.way.empty() && (copy.held & tried).contains(places.first());
  });
  const bool again = first_try != state.copies.end();
  places = places - (again ? tried - first_try->held : tried);
  if (failures_ > 1) return away_from(avoided_);
  if (again) return away_from(first_try->way[0]);
  if (!uploader_.flowing()) return away_from(avoided_);
  // The way to a gateway is the busiest, so it is taken only from a dead end.
  const std::optional<DeviceId> outward = away_from(uploader_.first_relay());
  return outward && ends_short(state, *outward, 1) && context_.random.below(kBatchesPerRetry) != 0
             ? away_from(outward)
             : outward;
}

void FarCopies::run() {
  if (!next_timer().due(context_.now)) return;
  if (!due_.due(context_.now)) return probe();
  due_.clear();
  const LogId current{context_.self(), context_.boot()};
  const std::optional<int> hops = uploader_.flowing();
  if (context_.now >= rest_until_) {
    const bool at_once = !hops || (uploader_.is_slow() && is_near_a_gateway() && *hops > kNearHops);
    ripe_ = at_once ? store_.state(current).end : ripening_;
    ripening_ = store_.state(current).end;
    rest_until_ =
        context_.now + std::max({context_.on_battery() ? kRestOnBattery : kRestOnMains, round_trip_});
    if (hops) rest_until_ = context_.now + (uploader_.is_slow() ? kSlowGatewaysChance : kGatewaysChance);
  }
  std::optional<std::pair<LogId, RangeSet>> next;
  for (const auto& [log, state] : store_.own_logs()) {
    RangeSet places = owed(log, state);
    if (!places.empty()) due_ = rest_until_;
    if (log == current) places = places & RangeSet(0, ripe_);
    const RangeSet at_risk = places - uploader_.at_surface(log);
    if (context_.now < archived_at_ || (is_near_a_gateway() && (uploader_.is_slow() || !at_risk.empty())))
      places = at_risk;
    if (!places.empty() && (!next || log == current)) next = {log, std::move(places)};
  }
  if (!next) return;
  const auto first_hop =
      surroundings_.knows_places() ? choose_way(store_.state(next->first), next->second) : std::nullopt;
  if (!first_hop) {
    const bool soon = surroundings_.listened() < kLookAgain || next->second.empty();
    due_ = rest_until_ = context_.now + (soon ? kGather : kLookAgain);
    return;
  }
  send(next->first, next->second, *first_hop);
  // What one archive has already is in no hurry.
  if ((next->second - uploader_.at_surface(next->first)).empty())
    archived_at_ = context_.now + 3 * kGatewaysChance;
  due_ = context_.now + 50 * kMillisecond;
}

void FarCopies::send(const LogId& log, const RangeSet& places, DeviceId first_hop) {
  const LogState& state = store_.state(log);
  const RangeSet ends = places.empty() ? state.far : places;
  const bool lopsided = is_lopsided(state, ends.first()) || is_lopsided(state, ends.end() - 1);
  const Nanos calm = 10 * context_.air.hop_time(context_.usual_bytes());
  // Among a gateway's queues a batch can be lost, and a sleeper's usual wait for that would be over a minute.
  const bool hurried = failures_ == 0 && is_near_a_gateway() && !(places - uploader_.at_surface(log)).empty();
  const net::Heading heading{
      net::Heading::Rule::away, {first_hop}, 0, kDistance + (lopsided ? kFurtherIfLopsided : 0), {detour_}};
  Replicator::Job job{
      .heading = heading,
      .log = log,
      .owed = places,
      .load = context_.on_battery() ? Replicator::Load::bare : Replicator::Load::whole,
      // A batch that is only slow must not be sent again: that would slow the rest.
      .patience =
          std::max((15 * kSecond + 6 * calm) * (context_.on_battery() && !hurried ? 3 : 1), 4 * round_trip_)};
  // If the entries behind these are buried, a checkpoint shows that they existed.
  if (places.count() > 1 && log == LogId{context_.self(), context_.boot()}) {
    if (!checkpoint_ || checkpoint_->size < state.end) checkpoint_ = sign_checkpoint_();
    job.request.checkpoint = encode_checkpoint(*checkpoint_);
  }
  ++out_;
  replicator_.start(std::move(job), [this, log, first_hop](const Replicator::Outcome& outcome) {
    on_outcome(log, first_hop, outcome);
  });
}

void FarCopies::on_outcome(const LogId& log, DeviceId first_hop, const Replicator::Outcome& outcome) {
  --out_;
  const Statement said = outcome.statements.empty() ? Statement{} : outcome.statements[0];
  const bool kept = !said.way.empty() && said.way.front() == first_hop && said.way.back() == said.signer &&
                    !watch_.is_distrusted(said.signer) && 4 * said.way.size() + said.short_by >= kDistance &&
                    said.logs.size() == 1 &&
                    ((outcome.sent & said.covers(log)) - said.logs[0].held).empty() &&
                    (outcome.sent.empty() || said.logs[0].held.contains(outcome.sent.first()));
  round_trip_ = std::min(outcome.round_trip, kLongestRest / 4) / (kept ? 1 : 3);
  const bool quick = !outcome.crowded &&
                     outcome.round_trip < 2 * kSecond + 10 * context_.air.hop_time(context_.usual_bytes());
  // Slow air is shared with others who are sending theirs.
  const bool rests = !quick && context_.on_battery() && !is_near_a_gateway() && !uploader_.is_slow();
  const Nanos rest = rests ? std::min(3 * outcome.round_trip, kLongestRest) : 0;
  due_ = context_.now + rest;
  if (!quick && !outcome.sent.empty() && (outcome.sent - uploader_.at_surface(log)).empty()) {
    const Nanos archived_rest = std::min(kRestPerArchivedTrip * outcome.round_trip, 2 * kLongestRest);
    archived_at_ = std::max(archived_at_, context_.now + archived_rest);
  }
  if (!kept) {
    avoided_ = first_hop;
    window_ = 1;
    if (++failures_ > 1 || is_near_a_gateway())
      detour_ = static_cast<std::uint8_t>(1 + context_.random.below(net::Lane::kCount - 1));
    due_ = context_.now + std::clamp(kSecond << std::min(failures_, 10), rest, kLongestRest);
    return;
  }
  failures_ = 0;
  // The best way may have mended.
  if (context_.random.below(4) == 0) detour_ = 0;
  window_ = quick ? std::min(window_ + 1, kWidestWindow) : 1;
  // Of a way that ends short, the second try is as far as the mine allows.
  const RangeSet again = held_once(store_.state(log).copies, Copy::Kind::far);
  const Copy* known = store_.state(log).copy_at(said.signer, Copy::Kind::far);
  const RangeSet held = said.logs[0].held | (known == nullptr ? RangeSet() : known->held - said.covers(log));
  store_.note_copy(log, {said.signer, Copy::Kind::far, held, said.way, said.short_by});
  store_.note_far(log, said.short_by == 0 ? held : outcome.sent & held & again);
  for (const auto& [own, state] : store_.own_logs())
    store_.owe_far(own, stopped_short(state, said.short_by + kWorthAnotherCopy - 1));
  if (said.short_by > 0) wake();
  if (said.short_by > 0) avoided_ = first_hop;
}

}  // namespace meshtime
