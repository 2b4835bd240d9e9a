#include "device/timekeeper/clock_trust.h"

#include <utility>

namespace meshtime {
namespace {

// Calls may come slightly out of order with the readings that they carry.
constexpr Nanos kOutOfOrder = 100 * kMillisecond;
constexpr Nanos kLongestUnwitnessed = kOneFaultWindow - 4 * kSecond;
constexpr Nanos kLongestCheck = 30 * kSecond;
constexpr Nanos kJump = 5 * kMillisecond;  // Anything less is slewed away as soon.

}  // namespace

ClockTrust::ClockTrust(const MineRules& rules, Counter start)
    : needs_witness_(rules.tolerated_faults > 0),
      pace_(rules),
      since_(start),
      latest_(start),
      witnessed_(start) {}

Trust ClockTrust::at(Counter reading) const {
  if (reading < probation_ends_) return Trust::probation;
  if (needs_witness_ && reading - witnessed_ > kLongestUnwitnessed) return Trust::unwitnessed;
  return unchecked_ ? Trust::unchecked : Trust::trusted;
}

bool ClockTrust::went_back(Counter now) {
  const bool back = now < latest_ - kOutOfOrder;
  latest_ = back ? now : std::max(latest_, now);
  return back;
}

bool ClockTrust::lapsed(Counter now) {
  if (at(now) != Trust::unwitnessed) return false;
  witnessed_ = now;
  on_doubt();
  return true;
}

void ClockTrust::on_doubt() {
  unchecked_ = true;
  checking_since_.reset();
  measuring_ = false;
}

bool ClockTrust::finds_gap(Counter watched_since, Counter now) {
  const bool gap = needs_witness_ && measuring_ && watched_since > witnessed_;
  // An older link may only have lost a few frames.
  if (gap && now - witnessed_ < pace_.silence) return false;
  witnessed_ = std::max(witnessed_, now);
  measuring_ = true;
  return gap;
}

Counter ClockTrust::on_fault(Counter now) {
  since_ = now;
  error_.reset();
  measuring_ = false;
  probation_ends_ = witnessed_ = now + pace_.probation();
  return witnessed_;
}

bool ClockTrust::has_jumped(std::optional<MeshTime> time, Interval<MeshTime> time_line, Counter now) {
  const bool withheld = std::exchange(unchecked_, false);
  if (!time) return false;
  const Nanos most = std::max(time_line.latest - *time, *time - time_line.earliest);
  if (error_) {
    // Each of the two is within 500 ppm of true time.
    const Nanos since = now - error_->second;
    const Nanos possible = error_->first + drift(since, 1100 * kPpm);
    const bool jumped = std::max(time_line.earliest - *time, *time - time_line.latest) > possible + kJump;
    // Any later, the device is held to its promises again, and may only slew, unless it has given no time
    // since.
    if (jumped && (withheld || since + pace_.silence < kOneFaultWindow)) return true;
    // The first bounds can be so wide that they hide a jump, which could afterwards only be slewed away.
    if (withheld && most > possible + kJump) {
      checking_since_ = checking_since_.value_or(now);
      unchecked_ = now - *checking_since_ < kLongestCheck;
    }
    if (!jumped && possible < most) return false;
  }
  error_ = {most, now};
  return false;
}

}  // namespace meshtime
