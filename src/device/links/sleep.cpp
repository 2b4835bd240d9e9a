#include "device/links/sleep.h"

#include <cstdlib>

#include "common/base/extremes.h"

#include <utility>

namespace meshtime {
namespace {

// While groups form and merge, it listens throughout: until it has been calm for a while, but not for ever.
constexpr std::int64_t kCalmRounds = 24;
constexpr std::int64_t kSearchRounds = 160;
constexpr std::int64_t kRestlessRounds = 1000;  // The same, in company.
constexpr std::int64_t kWarningRounds = 4;

// Mean rounds between scans.
constexpr std::int64_t kUsualScan = 120;
constexpr std::int64_t kBereavedScan = 24;  // A heal will show first where neighbours went missing.
constexpr std::int64_t kLonelyScan = 16;
constexpr std::int64_t kLostScan = 4;
constexpr Nanos kDay = 86'400 * kSecond;

// Where no records have moved for this many rounds, it keeps only some of its own windows. A caller that
// tries them all soon finds one.
constexpr std::int64_t kQuietRounds = 256;

constexpr Nanos kGuard = 100 * kMicrosecond;
constexpr std::int64_t kInStepPpb = 50 * kPpm;
constexpr std::int64_t kOutOfStepPpb = 1000 * kPpm;  // Two groups may slew opposite ways.

// Joins windows that overlap, and cuts off the past.
void tidy(ListeningPlan& plan, Counter now) {
  std::sort(plan.begin(), plan.end(),
            [](const auto& one, const auto& other) { return one.earliest < other.earliest; });
  std::size_t kept = 0;
  for (const Interval<Counter>& window : plan) {
    if (window.latest <= now) continue;
    if (kept > 0 && window.earliest <= plan[kept - 1].latest) {
      plan[kept - 1].latest = std::max(plan[kept - 1].latest, window.latest);
    } else {
      plan[kept++] = {std::max(window.earliest, now), window.latest};
    }
  }
  plan.resize(kept);
}

}  // namespace

Sleep::Sleep(const MineRules& rules, Counter now, std::uint64_t seed)
    : pace_(rules),
      random_(seed),
      awake_until_(now + kWarningRounds * pace_.period),
      unsettled_(now),
      calm_at_(now),
      scanned_(now),
      scan_share_(random_.unit()),
      most_seen_(now) {}

bool Sleep::stay_awake(Counter until) {
  const bool longer = until > awake_until_;
  if (longer) awake_until_ = until;
  return longer;
}

bool Sleep::listen_for_records(Counter until, Counter now) {
  if (until > now) calls_likely_until_ = now + kQuietRounds * pace_.period;
  return std::max(std::exchange(records_until_, until), now) != std::max(until, now);
}

void Sleep::scan_within(std::int64_t rounds, Counter now) {
  if (static_cast<double>(now - scanned_) < scan_share_ * static_cast<double>(rounds * pace_.period)) return;
  stay_awake(now + pace_.period + pace_.lateness);
  scanned_ = now;
  scan_share_ = 0.5 + random_.unit();
}

void Sleep::review(const Contacts& contacts, const Windows& windows, bool placed, Counter now) {
  std::size_t present = 0;
  std::size_t missing = 0;
  std::size_t out_of_step = 0;
  for (const auto& contact : contacts.all()) {
    if (contact->rhythm.slot() == kNoSlot || !contact->proven(pace_, now)) continue;
    ++present;
    missing += now - contact->heard() > 2 * pace_.period ? 1U : 0U;
    out_of_step += windows.in_step(*contact) ? 0U : 1U;
  }
  const bool lost = missing >= 3 && 2 * missing >= present;
  if (!placed || out_of_step >= 2) unsettle(now);
  const bool calm = now - unsettled_ > kCalmRounds * pace_.period;
  if (calm) calm_at_ = now;
  sleeps_ = calm || now - calm_at_ > (present < 2 ? kSearchRounds : kRestlessRounds) * pace_.period;
  if (!sleeps_) stay_awake(now + kWarningRounds * pace_.period);

  if (present >= most_neighbours_ || now - most_seen_ > kDay) {
    most_neighbours_ = std::max(present + 1, most_neighbours_) - 1;
    most_seen_ = now;
  }
  const bool bereaved = present + 2 <= most_neighbours_ && now - most_seen_ > 2 * pace_.silence;
  scan_within(lost ? kLostScan : !calm ? kLonelyScan : bereaved ? kBereavedScan : kUsualScan, now);
}

ListeningPlan Sleep::plan(const Contacts& contacts, const Windows& windows, const RoundClock& clock,
                          Counter speaks_at, Counter now) const {
  const Counter horizon = now + pace_.period * 8 / 5;
  if (awake_until_ >= horizon) return {{now, Counter::never()}};
  ListeningPlan plan;
  plan.reserve(2 * contacts.all().size() +
               static_cast<std::size_t>((horizon - now) / Windows::call_gap(pace_)) * 2 + 4);
  plan.push_back({now, std::max(awake_until_, records_until_)});
  plan.push_back({horizon, Counter::never()});
  // Where a frame is stamped as it is queued, the time taken to wake would count as delay.
  plan.push_back({speaks_at, speaks_at + kGuard});
  const auto every = [&](const RoundClock& by, Nanos phase, Nanos step, Nanos before, Nanos after,
                         Counter from) {
    for (Counter at = next_phase(by, phase, step, from - after); at < horizon;
         at = next_phase(by, phase, step, at + step / 2)) {
      plan.push_back({at - before, at + after});
    }
  };

  Highest<Nanos> lags(0);
  for (const auto& contact : contacts.all()) {
    if (!windows.is_expected(*contact)) continue;
    const Rhythm& rhythm = contact->rhythm;
    const bool in_step = windows.in_step(*contact);
    const Nanos lag = rhythm.lag(clock, pace_);
    if (in_step) lags.add(std::abs(lag));
    const Nanos doubt =
        kGuard + drift(now + pace_.period - rhythm.observed(), in_step ? kInStepPpb : kOutOfStepPpb);
    // A lag may only mean that its last beacons waited for the air.
    const Nanos before = doubt + (in_step ? std::max<Nanos>(lag, 0) : pace_.slot);
    const Counter from = std::max(now, rhythm.observed() + pace_.lateness + pace_.slot);
    every(rhythm.clock(clock), rhythm.slot() * pace_.slot, pace_.period, before, doubt + pace_.lateness,
          from);
    if (const auto former = rhythm.former(clock, pace_, now))
      every(*former, rhythm.slot() * pace_.slot, pace_.period, doubt, doubt + pace_.lateness, now);
  }
  const Nanos guard = kGuard + lags.without(1);
  every(clock, 0, pace_.window_gap, guard, Windows::kOpen + guard, now);
  const auto calls = std::ssize(plan);
  const Nanos call_gap = Windows::call_gap(pace_) * (now < calls_likely_until_ ? 1 : Windows::kCallsPerGap);
  every(clock, Windows::call_phase(contacts.self().device, pace_), call_gap, guard,
        Windows::kOpenForCalls + guard, now);
  plan.erase(std::remove_if(plan.begin() + calls, plan.end(),
                            [&](const auto& window) { return windows.is_near_own_beacon(window.earliest); }),
             plan.end());
  tidy(plan, now);
  return plan;
}

}  // namespace meshtime
