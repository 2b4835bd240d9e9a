#include "device/timekeeper/dense_trails.h"

#include <bit>

#include "device/timekeeper/make_trail.h"
#include "device/wire/bits.h"

namespace meshtime {
namespace {

constexpr unsigned kHopBits = 4;
constexpr unsigned kRoundBits = 7;
constexpr unsigned kLengthBits = 5;
static_assert(TrailCall::kMostHops + 1 == 1U << kHopBits && TrailCall::kMostRounds == 1U << kLengthBits);

// Two sensors ten hops apart each call half of the way.
constexpr std::int64_t kStampHops = 5;
constexpr Nanos kAroundStamp = kSecond;
constexpr Nanos kAfterLoss = 50 * kSecond;  // By then a new group is tight.
constexpr int kTurnsToTell = 2;
// Against the sweep, a call goes a hop in each round.
constexpr std::int64_t kRoundsKept = 10;
constexpr std::size_t kMostLinks = 12;
constexpr float kUsualOver = 32;  // Gaps.

// On average, dense trails add at most a quarter to the bytes of a journal.
constexpr Nanos kTrailCost = kTrailGap;
constexpr Nanos kEntryCost = 8 * kTrailCost;
constexpr Nanos kWholeRation = 160 * kTrailCost;

// Fades and runs of losses silence one link often, and two now and then. A fall takes a whole side at once.
std::optional<Counter> lost_neighbours(const Neighbourhood& neighbourhood, Interval<Counter> last_heard) {
  int steady = 0;
  int lost = 0;
  for (const auto& each : neighbourhood.all()) {
    if (each->vehicle || std::popcount(each->heard_bits) <= 12) continue;
    ++steady;
    lost += last_heard.contains(each->slot_heard) ? 1 : 0;
  }
  return lost >= std::clamp(steady / 2, 2, 3) ? std::optional(last_heard.earliest) : std::nullopt;
}

std::vector<DenseLink> links_at(Nanos counter, const Neighbourhood& neighbourhood) {
  std::vector<DenseLink> links;
  for (const auto& each : neighbourhood.all()) {
    // So dense trails that follow each other also show that no frame between them broke the ratings.
    const bool doubted = each->contradicted && counter - each->contradicted->ns < kTrailGap;
    const auto link = doubted ? std::nullopt : trail_link(neighbourhood, *each, {counter});
    if (!link || link->when.width() > kDenseGap || std::abs(link->theirs) > kMaxCounter) continue;
    links.push_back(link->at(counter, each->link.freedom()));
  }
  const auto width = [](const DenseLink& link) { return link.theirs.width(); };
  while (links.size() > kMostLinks) links.erase(std::ranges::max_element(links, {}, width));
  return links;
}

}  // namespace

BeaconExtra TrailCall::extra() const {
  const std::int64_t length = std::min(rounds.width(), kMostRounds - 1);
  BitWriter out;
  out.bits(static_cast<std::uint64_t>(hops), kHopBits);
  out.bits(static_cast<std::uint64_t>(rounds.latest), kRoundBits);
  out.bits(static_cast<std::uint64_t>(length), kLengthBits);
  return {BeaconExtra::dense_trails, out.take()};
}

std::optional<TrailCall> TrailCall::from(const BeaconExtra& extra, std::int64_t round) {
  BitReader in(extra.body);
  const auto hops = static_cast<std::int64_t>(in.bits(kHopBits));
  const std::int64_t last = nearest_with(in.bits(kRoundBits), kRoundBits, round);
  const auto length = static_cast<std::int64_t>(in.bits(kLengthBits));
  if (extra.kind != BeaconExtra::dense_trails || !in.ok() || hops == 0 || last > round + kMostRounds)
    return std::nullopt;
  return TrailCall{hops, {last - length, last}};
}

std::optional<Counter> BurstWatch::on_stamp(Counter at) {
  if (std::abs(at - run_from_) > kDenseGap) {
    const float gaps = static_cast<float>(std::abs(at - run_from_)) / static_cast<float>(kDenseGap);
    usual_ = (usual_ * kUsualOver + static_cast<float>(run_)) / (kUsualOver + gaps);
    run_from_ = at;
    run_ = 0;
  }
  return static_cast<float>(++run_) >= 3 + 6 * usual_ ? std::optional(run_from_) : std::nullopt;
}

DenseTrails::DenseTrails(BootId boot, bool vehicle, const Pace& pace)
    : boot_(boot), vehicle_(vehicle), period_(pace.period), silence_(pace.silence), ration_(kWholeRation) {}

bool DenseTrails::remembers(Counter at) const {
  return last_turn_ &&
         Interval<Counter>{*last_turn_, *last_turn_}.widened(kRoundsKept * kDenseGap).contains(at);
}

bool DenseTrails::keep_around(Counter at) {
  if (remembers(at)) stamped_ = stamped_.value_or(Interval<Counter>{at, at}).hull({at, at});
  return remembers(at);
}

void DenseTrails::on_stamp(Counter at, bool urgent) {
  if (!remembers(at)) return;
  const auto burst = bursts_.on_stamp(at);
  if (!burst && !urgent) return;
  const Interval<Counter> span = Interval<Counter>{at, at}.hull({burst.value_or(at), burst.value_or(at)});
  stamped_ = span.hull(stamped_.value_or(span));
  if (burst) stamped_cause_ = Cause::seen;
}

Interval<std::int64_t> DenseTrails::rounds_around(Interval<Counter> span) const {
  return {round_at(span.earliest - kAroundStamp), round_at(span.latest + kAroundStamp) + 1};
}

void DenseTrails::want(TrailCall call, Cause cause) {
  const auto is_in = [&](const Made& each) { return call.rounds.contains(each.round); };
  const bool has_more = call.rounds.latest > last_made_ || std::ranges::any_of(recent_, is_in);
  if (wanted_) {
    wanted_ = wanted_->hull(call.rounds);
    cause_ = std::max(cause_, cause);
  } else if (ration_ < kEntryCost + (cause == Cause::seen ? kEntryCost : kWholeRation / 2)) {
    return;
  } else if (has_more) {
    wanted_ = call.rounds;
    cause_ = cause;
    ration_ -= kEntryCost;
  }
  if (call.hops == 0 || (call.hops <= told_.hops && told_.rounds.holds(call.rounds))) return;
  if (!wanted_) ration_ -= kTrailCost;
  told_ =
      turns_to_tell_ == 0 ? call : TrailCall{std::max(call.hops, told_.hops), call.rounds.hull(told_.rounds)};
  turns_to_tell_ = kTurnsToTell;
}

void DenseTrails::heed_events(const View& view) {
  if (const auto span = std::exchange(stamped_, std::nullopt))
    want({kStampHops, rounds_around(*span)}, std::exchange(stamped_cause_, Cause::asked));
  if (!std::exchange(was_at_home_, view.at_home && !view.orphan)) return;
  const Counter silent_from = view.now - silence_;
  // All that have lost their datum see that for themselves.
  if (view.orphan) want({0, rounds_around({silent_from - silence_, silent_from + kAfterLoss})}, Cause::seen);
  if (vehicle_) return;
  if (const auto lost = lost_neighbours(view.neighbourhood, {silent_from - 2 * period_, silent_from}))
    want({TrailCall::kMostHops, rounds_around({*lost, silent_from + kAfterLoss})}, Cause::seen);
}

void DenseTrails::heed_calls(const View& view) {
  for (const auto& each : view.neighbourhood.all()) {
    if (each->flag || each->renewed <= last_turn_) continue;
    for (const BeaconExtra& extra : each->beacon.extras) {
      if (const auto call = TrailCall::from(extra, round_at(view.now)))
        want({vehicle_ ? 0 : call->hops - 1, call->rounds}, Cause::asked);
    }
  }
}

// A trail waits for frames after its instant, both ways, even if one or two are lost.
void DenseTrails::make(const View& view) {
  const std::int64_t due = round_at(view.now - 7 * period_ / 2);
  if (std::abs(due - last_made_) > kRoundsKept) {
    last_made_ = due;
    recent_.clear();
    if (wanted_) wanted_ = {due, due};
  }
  while (last_made_ < due) {
    const Nanos counter = divide_down(course_.solve(++last_made_ * kDenseGap), kMicrosecond) * kMicrosecond;
    DenseTrail trail{last_made_, counter, links_at(counter, view.neighbourhood)};
    if (!trail.links.empty() && last_made_ >= 0)
      recent_.push_back({last_made_, encode(DenseNote{boot_, {std::move(trail)}})});
  }
  std::erase_if(recent_, [&](const Made& each) { return each.round <= due - kRoundsKept; });
}

std::optional<TrailCall> DenseTrails::on_turn(const View& view) {
  if (!view.course && !last_turn_) return std::nullopt;
  course_ = view.course.value_or(course_);
  ration_ = std::min(kWholeRation,
                     ration_ + std::clamp<Nanos>(view.now - last_turn_.value_or(view.now), 0, silence_));
  make(view);
  heed_events(view);
  heed_calls(view);
  last_turn_ = view.now;
  if (turns_to_tell_ == 0) return std::nullopt;
  --turns_to_tell_;
  return told_;
}

bool DenseTrails::take(std::vector<Bytes>& out) {
  if (!wanted_) return false;
  const Interval<std::int64_t> wanted = *wanted_;
  const auto affords = [&] { return ration_ - kTrailCost >= (cause_ == Cause::seen ? 0 : kWholeRation / 4); };
  for (Made& each : recent_) {
    if (!wanted.contains(each.round) || !affords()) continue;
    ration_ -= kTrailCost;
    out.push_back(std::exchange(each.body, {}));
  }
  std::erase_if(recent_, [](const Made& each) { return each.body.empty(); });
  if (last_made_ >= wanted.latest || !affords()) wanted_.reset();
  return !wanted_;
}

void DenseTrails::forget() {
  recent_.clear();
  stamped_.reset();
  last_turn_.reset();
  if (wanted_) wanted_ = {last_made_, last_made_};
}

}  // namespace meshtime
