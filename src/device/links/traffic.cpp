#include "device/links/traffic.h"

#include <cstdlib>

#include "common/base/sorting.h"
#include "device/mac/hopping.h"

namespace meshtime {
namespace {

constexpr std::int64_t kHeavyTraffic = 13;  // More than a sequel has room for, or a round listens for.
constexpr std::int64_t kRoundsToClear = 48;
constexpr std::size_t kFewestSources = 5;
constexpr std::size_t kMostSources = 8;
constexpr std::size_t kWitnesses = 3;
constexpr std::int64_t kSlotsInStep = 4;
// In rounds.
constexpr std::int64_t kUnanswered = 13;
constexpr std::int64_t kTrial = 18;
constexpr std::int64_t kOutOfRange = 5;
constexpr std::int64_t kRest = 24;

// Such a device would never hear the vehicle.
bool sends_sequel_in(std::int64_t slot, DeviceId device, const Crowd& crowd, const Pace& pace) {
  return std::ranges::any_of(crowd.voices(), [&](const Crowd::Voice& voice) {
    return voice.device == device && (voice.slot + pace.encore_gap / pace.slot) % pace.slots == slot;
  });
}

}  // namespace

void Traffic::hear_sequel(std::int64_t vehicles, const Pace& pace, Counter now) {
  if (vehicles >= kHeavyTraffic) heavy_until_ = now + kRoundsToClear * pace.period;
}

void Traffic::hear_turn(DeviceId device, const BeaconTiming& timing, const Pace& pace, Counter now) {
  if (!timing.in_turn) return;
  std::erase_if(turns_, [&](const Turn& each) { return each.device == device; });
  if (turns_.size() == kWitnesses) turns_.erase(turns_.begin());
  turns_.push_back({device, now, timing.phase.value_or(timing.next_slot() * pace.slot)});
}

// It goes by the middle one, so that no one device moves its turns.
void Traffic::review_step(const std::optional<Trend>& course, const Pace& pace) {
  std::array<std::int64_t, kWitnesses> leads{};
  for (std::size_t n = 0; n < turns_.size() && course; ++n)
    leads[n] = centred(course->at(turns_[n].heard.ns) - turns_[n].phase, pace.period) / pace.slot;
  sort_all(leads);
  const std::int64_t ahead = leads[kWitnesses / 2];
  if (std::abs(ahead) <= kSlotsInStep) {
    slots_ahead_ = 0;
  } else if (std::abs(centred(ahead - slots_ahead_, pace.slots)) > kSlotsInStep) {
    slots_ahead_ = ahead;
  }
}

// Where many are in range it turns many corners, and each of them has fewer vehicles to serve.
std::size_t sources_wanted(std::size_t in_range) {
  return std::clamp<std::size_t>(2 * in_range / 5, kFewestSources, kMostSources);
}

// Each device has all that it can serve. So a vehicle lets go of one that does not answer before it tries
// another. It tries those that it has met last, as it is driving towards them.
void choose_sources(std::span<const std::unique_ptr<Contact>> contacts, const Crowd& crowd, std::int64_t slot,
                    const Pace& pace, Counter now) {
  std::size_t in_range = 0;
  std::size_t kept = 0;
  std::vector<std::pair<Nanos, std::size_t>> others;
  for (std::size_t n = 0; n < contacts.size(); ++n) {
    Contact& each = *contacts[n];
    const Nanos unheard = now - each.heard();
    const bool is_hoped_for = each.opened_within(kUnanswered * pace.period, now) ||
                              (each.source && now - each.tried_at < kTrial * pace.period);
    if (each.source && !is_hoped_for) each.tried_at = now;
    each.source = is_hoped_for && unheard < kOutOfRange * pace.period;
    in_range += unheard < 3 * pace.period ? 1U : 0U;
    kept += each.source ? 1U : 0U;
    if (!each.source && unheard < 2 * pace.period && !sends_sequel_in(slot, each.device(), crowd, pace))
      others.emplace_back(std::min(now - each.tried_at, kRest * pace.period), n);
  }
  sort_all(others);
  for (; kept < sources_wanted(in_range) && !others.empty(); ++kept, others.pop_back()) {
    Contact& next = *contacts[others.back().second];
    next.source = true;
    next.tried_at = now;
  }
}

}  // namespace meshtime
