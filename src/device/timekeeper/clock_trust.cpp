#include "device/timekeeper/clock_trust.h"

#include <numeric>
#include <utility>
#include <vector>
#include "common/base/sorting.h"

namespace meshtime {
namespace {

// Calls may come slightly out of order with the readings that they carry.
constexpr Nanos kOutOfOrder = 100 * kMillisecond;
constexpr Nanos kLongestUnwitnessed = kOneFaultWindow - 2 * kSecond;
// Each check costs the width of a link. With these, a forecast of 30 s still fits.
constexpr Nanos kCheckGap = 20 * kSecond;
constexpr Nanos kVehicleCheckGap = 5 * kSecond;
constexpr Nanos kLongestGrace = 4 * kSecond;
constexpr Nanos kLargestSlip = kOneFaultWindow;
constexpr Nanos kLargestLoss = kSecond;  // The windows have twice that to spare.
constexpr Nanos kLongestCheck = 30 * kSecond;
constexpr Nanos kJump = 5 * kMillisecond;  // Anything less is slewed away as soon.

}  // namespace

ClockTrust::ClockTrust(const MineRules& rules, bool vehicle, Counter start)
    : liars_(liars_in_reach(rules, vehicle)),
      check_gap_(vehicle ? kVehicleCheckGap : kCheckGap),
      pace_(rules),
      since_(start),
      latest_(start),
      witnessed_(start),
      slips_turned_(start) {}

Trust ClockTrust::at(Counter reading) const {
  if (reading < probation_ends_) return Trust::probation;
  if (liars_ > 0 && reading - witnessed_ > kLongestUnwitnessed) return Trust::unwitnessed;
  return unchecked_from_ && reading >= *unchecked_from_ ? Trust::unchecked : Trust::trusted;
}

bool ClockTrust::went_back(Counter now) {
  const bool back = now < latest_ - kOutOfOrder;
  latest_ = back ? now : std::max(latest_, now);
  return back;
}

std::optional<Counter> ClockTrust::lapsed(Counter now, bool nothing_to_lose) {
  if (at(now) != Trust::unwitnessed && !(bound_to_lapse_ && nothing_to_lose)) return std::nullopt;
  const Counter from = std::min(now, std::exchange(witnessed_, now) + kLongestUnwitnessed);
  doubt_from(from);
  return from;
}

Counter ClockTrust::on_dispute(Counter now) {
  const Counter from = std::min(witnessed_, now);
  disputed_at_ = now;
  doubt_from(from);
  return from;
}

void ClockTrust::doubt_from(Counter reading) {
  unchecked_from_ = std::min(reading, unchecked_from_.value_or(reading));
  checking_since_.reset();
  found_.reset();
  measuring_ = false;
}

std::optional<Slip> ClockTrust::check(std::span<Link* const> links, Counter now) {
  bound_to_lapse_ = false;
  if (liars_ == 0) return std::nullopt;
  std::vector<Link::Watched> watched;
  for (const Link* link : links) {
    const auto each = link->since_pin();
    if (each && std::max(each->slip.ahead, each->slip.behind) < kLargestSlip) watched.push_back(*each);
  }
  if (!measuring_) {
    if (watched.empty()) return std::nullopt;
    // Nothing that it holds rests on its first link alone, which may be a liar's and end before the check.
    sort_all(watched, {}, [](const auto& each) { return each.span.earliest; });
    witnessed_.ns = std::max(witnessed_.ns, watched[std::min(liars_, watched.size() - 1)].span.earliest);
    measuring_ = watched.size() > liars_ || now.ns - watched[0].span.earliest > pace_.silence;
    return std::nullopt;
  }
  const auto newer =
      std::erase_if(watched, [&](const auto& each) { return each.span.earliest > witnessed_.ns; });
  // Neighbours that restart in turn take their links with them, so what the last of those showed is kept.
  const bool bereft = watched.empty();
  if (const Finding found = finding(watched); found.until > witnessed_) found_ = found;
  bound_to_lapse_ = bereft && !found_ && newer > 0;
  if (!found_ || (!bereft && now - witnessed_ < check_gap_)) return std::nullopt;
  const auto [until, slip] = *found_;
  found_.reset();
  for (Link* link : links) link->pin(until.ns);
  witnessed_ = until;
  note(slip, now);
  return slip;
}

bool ClockTrust::fell_behind(std::span<Link* const> links) const {
  const auto shows_it = [](const Link* link) {
    const auto watched = link->since_pin();
    return watched && watched->surely_lost > kLargestLoss;
  };
  return liars_ > 0 && std::cmp_greater(std::ranges::count_if(links, shows_it), liars_);
}

// The check stops a little short of the latest frames, so that most links have a say.
ClockTrust::Finding ClockTrust::finding(std::span<const Link::Watched> watched) const {
  Finding found{witnessed_, {kLargestSlip, kLargestSlip}};
  for (const auto& each : watched)
    found.until.ns = std::max(found.until.ns, each.span.latest - std::min(2 * pace_.period, kLongestGrace));
  for (const auto& each : watched) {
    if (each.span.latest >= found.until.ns)
      found.slip = {std::min(found.slip.ahead, each.slip.ahead),
                    std::min(found.slip.behind, each.slip.behind)};
  }
  return found;
}

void ClockTrust::note(Slip slip, Counter now) {
  static_assert((std::tuple_size_v<decltype(slips_)> - 1) * kCheckGap >= kOneFaultWindow);
  if (now - slips_turned_ >= kCheckGap) {
    std::shift_right(slips_.begin(), slips_.end(), 1);
    slips_[0] = {};
    slips_turned_ = now;
  }
  slips_[0] = slips_[0] + slip;
}

Slip ClockTrust::slip_lately() const { return std::accumulate(slips_.begin(), slips_.end(), Slip{}); }

Counter ClockTrust::on_fault(Counter now) {
  since_ = slips_turned_ = now;
  slips_ = {};
  if (unchecked_from_) unchecked_from_ = now;
  if (disputed_at_) disputed_at_ = now;
  error_.reset();
  found_.reset();
  measuring_ = false;
  probation_ends_ = witnessed_ = now + pace_.probation();
  return witnessed_;
}

bool ClockTrust::has_jumped(std::optional<MeshTime> time, Interval<MeshTime> time_line, Counter measured,
                            Counter now) {
  const std::optional<Counter> withheld = std::exchange(unchecked_from_, std::nullopt);
  if (!time) return false;
  const Nanos most = std::max(time_line.latest - *time, *time - time_line.earliest);
  if (error_) {
    // Each of the two is within 500 ppm of true time.
    const Nanos possible = error_->most + drift(now - error_->at, 1100 * kPpm);
    const bool jumped = std::max(time_line.earliest - *time, *time - time_line.latest) > possible + kJump;
    // Any later, the device is held to its promises again, and may only slew, unless it has given no time
    // since.
    if (jumped && (withheld || now - error_->measured + pace_.silence < kOneFaultWindow)) return true;
    // The first bounds can be so wide that they hide a jump, which could afterwards only be slewed away.
    if (withheld && most > possible + kJump) {
      checking_since_ = checking_since_.value_or(now);
      if (now - *checking_since_ < kLongestCheck) unchecked_from_ = withheld;
    }
    if (!jumped && possible < most) return false;
  }
  error_ = {most, now, measured};
  return false;
}

}  // namespace meshtime
