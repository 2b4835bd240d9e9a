#include "host/linux/feed_gate.h"

#include <fmt/core.h>

#include "common/utc/utc.h"

namespace meshtime {
namespace {

/// NTP's dates repeat every 136 years, so a server that has booted in 1970 can also be read as in 2106.
constexpr Nanos kLongestEra = kSecond * 86'400 * 365 * 40;
/// For a roster that was sealed by a computer with no calendar.
constexpr TrueTime kYear2020{1'577'836'800 * kSecond};
/// Longer than another anchor may take to poll.
constexpr Nanos kMatchedWithin = 40 * kSecond;
constexpr const char* kAlone =
    "no other feed within two hops bears it out, and one feed anchors nothing: see the other anchors' status";

std::string day_of(Nanos tai_ns) { return format_utc(tai_ns).substr(0, 10); }

/// How the pulse differs from the mine's time; empty if they agree.
std::string disagreement(const FeedPulse& pulse, const Answer& answer) {
  std::optional<Interval<TrueTime>> held = answer.true_interval;
  // Unanchored mesh time is slewed towards the feeds, which takes half an hour for each second.
  if (!held && answer.interval)
    held = {{answer.interval->earliest.ns - kSecond}, {answer.interval->latest.ns + kSecond}};
  if (!held || held->overlaps({pulse.time - pulse.error, pulse.time + pulse.error})) return "";
  const double ahead_s = static_cast<double>(pulse.time - held->middle()) / kSecond;
  return fmt::format("it is about {:.2g} s {} {}", std::abs(ahead_s), ahead_s > 0 ? "ahead of" : "behind",
                     answer.true_interval ? "true time as the mine knows it" : "mesh time");
}

}  // namespace

TrueTime latest_known_date(const Roster& roster) {
  return std::max({kYear2020, roster.sealed(), roster.era().date});
}

std::string doubt_about(TrueTime time, bool from_utc, const Roster& roster) {
  if (time < std::max(roster.sealed(), kYear2020)) {
    return fmt::format("its date, {}, is before the roster was sealed at {}", day_of(time.ns),
                       format_utc(roster.sealed().ns));
  }
  if (time > latest_known_date(roster) + kLongestEra)
    return fmt::format("its date, {}, is more than 40 years after the roster's", day_of(time.ns));
  return from_utc && !utc_is_known(time.ns) ? leap_list_advice() : "";
}

void FeedGate::offer(Port& port, const FeedPulse& pulse, bool from_utc) {
  if (const std::string doubt = doubt_about(pulse.time, from_utc, port.roster()); !doubt.empty())
    return drop(doubt);
  // The device outvotes and flags a wrong feed, and it may be the others that are wrong. So this only warns.
  const Answer answer = port.answer(pulse.counter);
  if (answer.true_interval || !unmatched_since_) unmatched_since_ = pulse.counter;
  std::string problem = disagreement(pulse, answer);
  if (pulse.counter - *unmatched_since_ > kMatchedWithin)
    problem += fmt::format("{}{}", problem.empty() ? "" : "; ", kAlone);
  trouble_.note(problem);
  port.on_feed(pulse);
}

void FeedGate::drop(std::string_view why, bool last) {
  ++dropped_;
  if (last) trouble_.listen();
  trouble_.note(why);
}

void FeedGate::report(ipc::Report& report) const {
  report.counters.feed_pulses_dropped += dropped_;
  trouble_.report(report);
}

}  // namespace meshtime
