#include "device/roster/rules.h"

#include <algorithm>

#include "common/base/codec.h"
#include "device/roster/roles.h"

namespace meshtime {
namespace {

/// One fewer than a third of 31 would allow, which leaves room to replace a voter in one step.
constexpr std::size_t kMaxFaultyVoters = 9;

}  // namespace

Problem check_rules(const MineRules& rules) {
  Problem first;
  const auto within = [&](const char* rule, std::int64_t value, std::int64_t least, std::int64_t most,
                          const char* unit) {
    if (!first && (value < least || value > most))
      first = Problem(rule, " must be from ", least, " to ", most, " ", unit, ", not ", value);
  };
  const Ratings& rated = rules.ratings;
  within("the oscillator's offset", rated.offset_ppb, 0, 200 * kPpm, "ppb");
  within("the oscillator's shock", rated.shock_ppb, 0, 400 * kPpm, "ppb");
  within("the oscillator's wander", rated.wander_ppb_s, 0, 100 * kPpm, "ppb/s");
  within("a vehicle's wander", rated.vehicle_wander_ppb_s, 0, 100 * kPpm, "ppb/s");
  within("the tick", rated.tick_ns, 1, 10 * kMillisecond, "ns");
  within("the fixed delay", rated.fixed_delay_ns, 0, kSecond, "ns");
  if (rated.bit_rate != 0) within("a bit rate other than 0", rated.bit_rate, 1'000, 1'000 * kSecond, "bit/s");
  within("the largest frame", rated.max_frame_bytes, 80, 65'000, "bytes");
  within("the number of channels", rated.channels, 1, 256, "in all");
  within("the time to switch", rated.switch_ns, 0, 100 * kMillisecond, "ns");
  within("the time to detect a frame", rated.detect_ns, 0, 100 * kMillisecond, "ns");
  within("the number of tolerated faults", rules.tolerated_faults, 0, 1, "in a neighbourhood");
  within("the frame budget", rules.frames_per_ks, 100, 20'000, "frames per 1,000 s");
  within("the calendar's tick", rules.calendar_tick, 1, 60 * kSecond, "ns");
  if (!first && rules.calendar > CalendarKind::battery) return Problem("the kind of calendar is not known");
  return first;
}

bool can_vote(const Roster& roster, DeviceId device) {
  const std::optional<RosterEntry> entry = roster.entry(device);
  return entry && !entry->vehicle && !entry->revoked && !entry->parked;
}

bool is_voter(const Roster& roster, DeviceId device) {
  return std::find(roster.voters().begin(), roster.voters().end(), device) != roster.voters().end();
}

bool has_a_vote(const Roster& roster, DeviceId device) {
  return is_voter(roster, device) && !is_listed_as(&RosterEntry::revoked, device, roster);
}

Digest ticket_of(const PublicKey& authority, DeviceId device, const Scheme& scheme) {
  Writer out;
  out.raw(authority);
  out.word(device);
  return scheme.digest(out.view());
}

Seats seats_of(std::vector<DeviceId> voters, const MineRules& rules) {
  const bool tolerant = rules.tolerated_faults != 0 && !voters.empty();
  const std::size_t faulty = tolerant ? std::min((voters.size() - 1) / 3, kMaxFaultyVoters) : 0;
  return {std::move(voters), faulty};
}

bool quorums_intersect(const Seats& a, const Seats& b) {
  std::size_t everyone = a.voters.size();
  for (const DeviceId voter : b.voters) {
    if (std::find(a.voters.begin(), a.voters.end(), voter) == a.voters.end()) ++everyone;
  }
  // The shared voters sit in both seatings, so the lesser limit on faults holds for them.
  return a.quorum() + b.quorum() > everyone + std::min(a.faulty, b.faulty);
}

}  // namespace meshtime
