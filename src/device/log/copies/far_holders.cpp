#include "device/log/copies/far_holders.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kExploreEveryOnMains = 60 * kSecond;
constexpr Nanos kExploreEveryOnBattery = 600 * kSecond;
/// After about so many batches the best way is sought afresh, as a better one may have mended.
constexpr int kBatchesPerWay = 16;
constexpr Nanos kUsualHops = FarHolders::kDistance / net::Surroundings::kLongestHop + 1;
constexpr std::size_t kMaxKnownWays = 4;

}  // namespace

Terrain FarHolders::terrain() const {
  return {.on_battery = context_.on_battery(),
          .leads_on = !surroundings_.knows_places() || surroundings_.furthest(std::nullopt, {}, 0),
          .best_short_by = known_.empty() ? std::nullopt : std::optional(known_[0].end.short_by),
          .has_other_side =
              [this](const Copy& copy) { return copy.device != ring_end_ && opposite(copy.way[0]); },
          .has_mate = [this](const Copy& copy) { return way_to_mate(copy) != nullptr; },
          .leads_past = [this](const Copy& copy) { return leads_past(copy); }};
}

bool FarHolders::leads_past(const Copy& copy) const {
  return !surroundings_.branches() && !moves() && std::ranges::any_of(known_, [&](const Known& one) {
    return one.end.short_by + kWorthAnotherCopy <= copy.short_by && one.end.device != copy.device &&
           !surroundings_.are_opposite(one.way.first_hop, copy.way[0]);
  });
}

// Around a cut that has just healed, lists of neighbours can put two on different sides that are not.
bool FarHolders::lead_apart(const net::Path& one, const net::Path& other) const {
  const auto hops_to = [&](const net::Path& way) {
    return surroundings_.surveyed_hops(context_.self(), way.back());
  };
  return std::ranges::find_first_of(one, other) == one.end() &&
         surroundings_.are_opposite(one[0], other[0]) &&
         surroundings_.surveyed_hops(one.back(), other.back()) + 1 >= hops_to(one) + hops_to(other);
}

bool FarHolders::are_mates(const Copy& one, const Copy& other) const {
  if (!one.stopped_short() || !other.stopped_short()) return false;
  if (!surroundings_.branches())
    return !moves() && one.short_by + other.short_by <= distance(false) && lead_apart(one.way, other.way);
  const std::size_t reach =
      2 * distance(false) - std::min(one.short_by + other.short_by, 2 * distance(false));
  const auto hops = static_cast<std::size_t>(surroundings_.surveyed_hops(one.device, other.device));
  // All hops but the last are as long as those of the two ways.
  return hops > 0 && (hops - 1) * reach / (one.way.size() + other.way.size()) + 1 >= kDistance;
}

const FarHolders::Way* FarHolders::way_to_mate(const Copy& copy) const {
  const auto found = std::ranges::find_if(known_, [&](const Known& one) { return are_mates(one.end, copy); });
  return found == known_.end() ? nullptr : &found->way;
}

std::optional<DeviceId> FarHolders::opposite(DeviceId first_hop, std::uint8_t detour) const {
  for (const std::uint8_t by : {detour, std::uint8_t{0}}) {
    const std::optional<DeviceId> other = surroundings_.furthest(first_hop, {}, by);
    if (other && surroundings_.are_opposite(first_hop, *other)) return other;
  }
  return std::nullopt;
}

// Among loops, another way of as many hops can be shorter by nearly one.
std::size_t FarHolders::distance(bool backed) const {
  constexpr std::size_t kHop = net::Surroundings::kLongestHop;
  return kDistance + (moves() ? kHop : 0) + (surroundings_.branches() ? kHop : backed ? 0 : kHop / 2);
}

FarHolders::Way FarHolders::whole_way(DeviceId first_hop, std::uint8_t detour) const {
  return {first_hop, detour, distance(opposite(first_hop).has_value())};
}

std::optional<FarHolders::Way> FarHolders::way_for(const LogState& state, RangeSet& places,
                                                   const Terrain& terrain,
                                                   std::optional<DeviceId> inward) const {
  if (!surroundings_.knows_places()) return std::nullopt;
  const Copy* tried = nullptr;
  RangeSet all_tried;
  for (const Copy& copy : state.copies) {
    if (!copy.stopped_short() || terrain.outdoes(copy)) continue;
    if (const Way* way = copy.held.contains(places.first()) ? way_to_mate(copy) : nullptr) return *way;
    all_tried = all_tried | copy.held;
    if (copy.held.contains(places.first()) && (tried == nullptr || copy.short_by < tried->short_by))
      tried = &copy;
  }
  places = tried != nullptr ? places & tried->held : places - all_tried;
  if (tried != nullptr) {
    const std::optional<DeviceId> other = opposite(tried->way[0], detour_);
    if (!other) return std::nullopt;
    // Among loops the two sides may meet, and a vehicle has moved between them, so their distances do not
    // add.
    return Way{*other, detour_, surroundings_.branches() || moves() ? distance(false) : tried->short_by,
               true};
  }
  // One failure outward must not leave a device with only the way that its uploads take.
  const auto leads_out = [&](const Known& one) {
    return surroundings_.are_opposite(one.way.first_hop, *inward);
  };
  if (inward && terrain.gateway_flows && progress_.failures() == 0 &&
      std::ranges::none_of(known_, leads_out)) {
    if (const std::optional<DeviceId> outward = opposite(*inward, detour_))
      return whole_way(*outward, detour_);
  }
  if (!known_.empty() && context_.peer(known_[0].way.first_hop) != nullptr) return known_[0].way;
  const std::optional<DeviceId> first_hop = surroundings_.furthest(avoided_ ? avoided_ : inward, {}, detour_);
  return first_hop ? std::optional(whole_way(*first_hop, detour_)) : std::nullopt;
}

// A vehicle may drive up to its far holder, so it first leaves a copy where the way begins.
void FarHolders::send(Replicator::Job job, const Way& way, std::function<void()> done) {
  if (job.owed.empty() || !moves()) return send_along(std::move(job), way, std::move(done));
  job.heading = {net::Heading::Rule::away, {way.first_hop}};
  progress_.begin(job, 1, replicator_.calm_hop(), context_.now);
  replicator_.start(job, [this, job, way,
                          done = std::move(done)](const Replicator::Outcome& outcome) mutable {
    progress_.on_ended();
    const Statement* said = outcome.by(way.first_hop);
    job.owed = said != nullptr && said->logs.size() == 1 ? outcome.sent & said->logs[0].held : RangeSet();
    job.owed.empty() ? conclude(way, std::nullopt, done) : send_along(std::move(job), way, std::move(done));
  });
}

void FarHolders::send_along(Replicator::Job job, const Way& way, std::function<void()> done) {
  job.heading = {net::Heading::Rule::away, {way.first_hop}, 0, way.onward, {way.detour}};
  progress_.begin(job, kUsualHops, replicator_.calm_hop(), context_.now);
  const LogId log = job.log;
  replicator_.start(
      std::move(job), [this, log, way, done = std::move(done)](const Replicator::Outcome& outcome) {
        const bool came_this_way = !outcome.statements.empty() && !outcome.statements[0].way.empty() &&
                                   outcome.statements[0].way[0] == way.first_hop;
        const auto end = came_this_way ? note(log, outcome, way) : std::nullopt;
        progress_.on_ended();
        if (end && !outcome.sent.empty()) progress_.on_round_trip(outcome.round_trip);
        conclude(way, end, done);
      });
}

void FarHolders::conclude(const Way& way, const std::optional<Copy>& end, const std::function<void()>& done) {
  end ? progress_.on_answer(context_.now) : progress_.on_failure(context_.now, context_.random);
  if (!end || end->short_by > 0 || way.onward >= kDistance) learn(way, end);
  if (done) done();
  on_ended_();
}

void FarHolders::learn(const Way& way, const std::optional<Copy>& end) {
  std::erase_if(known_, [&](const Known& old) {
    return (old.way.first_hop == way.first_hop && old.way.detour == way.detour) ||
           (end && old.end.device == end->device) || context_.peer(old.way.first_hop) == nullptr;
  });
  if (end) {
    const auto place = std::ranges::lower_bound(known_, end->short_by, {},
                                                [](const Known& one) { return one.end.short_by; });
    known_.insert(place, {whole_way(way.first_hop, way.detour), *end});
    known_.resize(std::min(known_.size(), kMaxKnownWays));
  } else {
    detour_ = static_cast<std::uint8_t>(1 + context_.random.below(net::Lane::kCount - 1));
  }
  if (!end || end->short_by > 0) return void(avoided_ = way.first_hop);
  explored_ = 0;
  if (context_.random.below(way.detour == 0 ? kBatchesPerWay : kBatchesPerWay / 4) != 0) return;
  known_.clear();
  avoided_.reset();
  detour_ = 0;
}

// Finding each sleeper awake takes about twice as long again as the hop itself.
Nanos FarHolders::queued() const {
  return std::max<Nanos>(0, progress_.round_trip() - 3 * kUsualHops * replicator_.calm_hop());
}

Nanos FarHolders::explore(const LogId& log) {
  const auto detour = static_cast<std::uint8_t>(context_.random.below(net::Lane::kCount));
  if (const auto first_hop = surroundings_.furthest(avoided_, {}, detour))
    send({.priority = Priority::health, .log = log}, whole_way(*first_hop, detour));
  explored_ = std::min(explored_ + 1, 10);
  return std::min(2 * kSecond << explored_,
                  context_.on_battery() ? kExploreEveryOnBattery : kExploreEveryOnMains);
}

void FarHolders::ride_on(Replicator::Job& upload, DeviceId inward) {
  if (moves()) return;
  const Way way = whole_way(inward, 0);
  upload.heading.onward = way.onward;
  upload.on_the_way = [this, way, log = upload.log](const Replicator::Outcome& outcome) {
    note(log, outcome, way);
    on_ended_();
  };
}

std::optional<Copy> FarHolders::note(const LogId& log, const Replicator::Outcome& outcome, const Way& way) {
  if (outcome.statements.empty()) return std::nullopt;
  const Statement& said = outcome.statements[0];
  const bool far_enough = !said.way.empty() && said.way.back() == said.signer &&
                          net::Surroundings::kLongestHop * said.way.size() + said.short_by >= way.onward &&
                          said.short_by <= way.onward;
  if (!far_enough || watch_.is_distrusted(said.signer) || said.logs.size() != 1) return std::nullopt;
  const RangeSet kept = outcome.sent & said.logs[0].held;
  if (kept != (outcome.sent & said.covers(log)) || kept.empty() != outcome.sent.empty()) return std::nullopt;

  const Copy* known = store_.state(log).copy_at(said.signer, Copy::Kind::far);
  const RangeSet held = said.logs[0].held | (known == nullptr ? RangeSet() : known->held - said.covers(log));
  const auto is_completed = [&](const Copy& first) {
    return first.stopped_short() && first.short_by <= way.onward && (kept - first.held).empty() &&
           lead_apart(first.way, said.way);
  };
  const bool is_enough = said.short_by == 0 && (!way.completes || way.onward >= distance(false) ||
                                                std::ranges::any_of(store_.state(log).copies, is_completed));
  const std::size_t short_by =
      is_enough ? 0 : said.short_by + std::max(distance(false), way.onward) - way.onward;
  if (short_by > 0 && way.completes && known != nullptr && (kept - known->held).empty())
    ring_end_ = said.signer;
  // The end of a way is still that, though it was far enough to complete another.
  const std::size_t ends_short_by =
      short_by == 0 && way.completes && known != nullptr ? known->short_by : short_by;
  store_.note_copy(log, {said.signer, Copy::Kind::far, held, said.way, ends_short_by});
  const Copy end{said.signer, Copy::Kind::far, {}, said.way, short_by};
  RangeSet clear = short_by == 0 ? kept : RangeSet();
  for (const Copy& other : store_.state(log).copies) {
    if (are_mates(end, other)) clear = clear | (held & other.held);
  }
  if (!clear.empty()) store_.note_far(log, clear);
  return end;
}

}  // namespace meshtime
