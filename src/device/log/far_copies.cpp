#include "device/log/far_copies.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kWidestWindow = 4;
constexpr std::size_t kFurtherIfLopsided = 2;
/// A gateway so many hops off is as good as a far holder, and one a little further is no longer a journey.
constexpr int kFarHops = 5;
constexpr int kNoFurtherHops = 8;
/// Receipts would nearly double a small entry. Those of the last in a batch date the others too, and go with
/// it on mains.
constexpr std::size_t kStampsWorthReceipts = 6;
/// Lets the rest of a burst join the first entry.
constexpr Nanos kGather = 1500 * kMillisecond;
constexpr Nanos kGatewaysChance = 20 * kSecond;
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
  return places - (far_gateway ? held_once : held_twice)(state.copies, Copy::Kind::archive);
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

/// A second journey towards a busy gateway would only slow the first. So what it has yet to take goes the
/// other way, once, unless that soon ends.
RangeSet FarCopies::at_risk(const LogState& state, const RangeSet& places) const {
  return dead_end_ ? RangeSet() : places - state.archived() - held_once(state.copies, Copy::Kind::far);
}

void FarCopies::run() {
  if (!next_timer().due(context_.now)) return;
  if (!due_.due(context_.now)) return probe();
  due_.clear();
  const LogId current{context_.self(), context_.boot()};
  const std::optional<int> hops = uploader_.flowing();
  if (context_.now >= rest_until_) {
    ripe_ = hops && !(uploader_.is_crowded() && is_near_a_gateway()) ? ripening_ : store_.state(current).end;
    ripening_ = store_.state(current).end;
    rest_until_ =
        context_.now + std::max({context_.on_battery() ? kRestOnBattery : kRestOnMains, round_trip_});
    if (hops) rest_until_ = context_.now + kGatewaysChance;
  }
  std::optional<std::pair<LogId, RangeSet>> next;
  for (const auto& [log, state] : store_.own_logs()) {
    RangeSet places = owed(log, state);
    if (!places.empty()) due_ = rest_until_;
    if (log == current) places = places & RangeSet(0, ripe_);
    if (is_near_a_gateway() && (uploader_.is_crowded() || !(places - state.archived()).empty()))
      places = at_risk(state, places);
    if (context_.now < archived_at_) places = places - state.archived();
    if (!places.empty() && (!next || log == current)) next = {log, std::move(places)};
  }
  if (!next) return;
  const std::optional<DeviceId> away_from =
      hops && failures_ == 0 && !dead_end_ ? uploader_.first_relay() : avoided_;
  const auto first_hop =
      surroundings_.knows_places() ? surroundings_.furthest(away_from, {}, detour_) : std::nullopt;
  if (!first_hop) {
    due_ = rest_until_ = context_.now + (surroundings_.listened() < kLookAgain ? kGather : kLookAgain);
    return;
  }
  send(next->first, next->second, *first_hop);
  // What one archive has already is in no hurry.
  archived_at_ = (next->second - store_.state(next->first).archived()).empty()
                     ? context_.now + 3 * kGatewaysChance
                     : Uptime{};
  due_ = context_.now + 50 * kMillisecond;
}

void FarCopies::send(const LogId& log, const RangeSet& places, DeviceId first_hop) {
  const LogState& state = store_.state(log);
  const RangeSet ends = places.empty() ? state.far : places;
  const bool lopsided = is_lopsided(state, ends.first()) || is_lopsided(state, ends.end() - 1);
  const Nanos calm = 10 * context_.air.hop_time(context_.usual_bytes());
  const net::Heading heading{
      net::Heading::Rule::away, {first_hop}, 0, kDistance + (lopsided ? kFurtherIfLopsided : 0), {detour_}};
  Replicator::Job job{
      .heading = heading,
      .log = log,
      .owed = places,
      .receipts_from = context_.on_battery() ? kStampsWorthReceipts : 0,
      // A batch that is only slow must not be sent again: that would slow the rest.
      .patience = std::max((15 * kSecond + 6 * calm) * (context_.on_battery() ? 3 : 1), 4 * round_trip_)};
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
  const Nanos rest = quick || !context_.on_battery() || is_near_a_gateway()
                         ? 0
                         : std::min(3 * outcome.round_trip, kLongestRest);
  due_ = context_.now + rest;
  if (!kept) {
    avoided_ = first_hop;
    window_ = 1;
    if (++failures_ > 1)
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
  // On crowded air a relay can lose its next hop for a moment, which ends a way short but makes no dead end.
  const auto went_the_whole_way = [&](const Copy& copy) {
    return copy.kind == Copy::Kind::far && copy.short_by == 0 && !copy.way.empty() &&
           (copy.way[0] == first_hop || surroundings_.overlap(copy.way[0], first_hop) >= kOnTheSameSide);
  };
  dead_end_ = said.short_by >= kWorthAnotherCopy &&
              std::ranges::none_of(store_.state(log).copies, went_the_whole_way);
  if (said.short_by > 0) wake();
  if (said.short_by > 0) avoided_ = first_hop;
}

}  // namespace meshtime
