#include "device/steering/mesh_clock.h"

#include "common/base/error.h"

namespace meshtime {
namespace {

constexpr std::int64_t kSlewLimitPpb = 500 * kPpm;
constexpr std::int64_t kToCatchUpPpb = 40 * kPpm;
constexpr double kWorthATurnPpb = 50;
constexpr double kGainPerPpb = 0x1p32 * 1e-9;

}  // namespace

// The limit holds against true time too, which the counter may itself be off.
MeshClock::MeshClock(const Ratings& ratings)
    : limit_ppb_(kSlewLimitPpb - ratings.offset_ppb - 2 * kPpm),
      needed_ppb_(std::max(limit_ppb_, 2 * ratings.offset_ppb + kToCatchUpPpb)) {}

std::int64_t MeshClock::gain_for(double ppb) const {
  const auto most = [&](std::int64_t room) {
    return static_cast<double>(std::min(limit_ppb_ + room, needed_ppb_));
  };
  return std::llround(std::clamp(ppb, -most(headroom_.above_ppb), most(headroom_.below_ppb)) * kGainPerPpb);
}

void MeshClock::set(Counter now, MeshTime time, double ppb) {
  ensure(!is_set(), "the mesh clock is set once");
  segments_.push_back({now, {time.ns, gain_for(ppb)}});
}

void MeshClock::turn_to(std::int64_t gain, Counter now) {
  const Segment last = segments_.back();
  if (last.start > now) return;
  const Counter turn = now + kTurnDelay;
  segments_.push_back({turn, {last.ray.at(turn - last.start), gain}});
  while (now - segments_[1].start > kHistory) segments_.pop_front();
}

void MeshClock::steer(Counter now, Counter meet_at, MeshTime target, RateRange safe) {
  const Segment last = segments_.back();
  const Counter turn = now + kTurnDelay;
  if (meet_at <= turn) return;
  const auto span = static_cast<double>(meet_at - turn);
  const double ppb = (static_cast<double>(target.ns - last.ray.at(turn - last.start)) - span) * 1e9 / span;
  turn_to(gain_for(std::clamp(ppb, safe.least_ppb, safe.most_ppb)), now);
}

void MeshClock::keep_to(RateRange safe, Counter now) {
  const std::int64_t gain = gain_for(std::clamp(rate_ppb(), safe.least_ppb, safe.most_ppb));
  if (std::abs(static_cast<double>(gain) / kGainPerPpb - rate_ppb()) > kWorthATurnPpb) turn_to(gain, now);
}

Counter MeshClock::defer_turn(Counter published, Counter now) {
  if (segments_.size() < 2 || segments_.back().start <= published) return published;
  Segment& last = segments_.back();
  if (last.start - now < kTurnDelay / 2) {
    const Segment& before = segments_[segments_.size() - 2];
    last.start = now + kTurnDelay;
    last.ray.ns = before.ray.at(last.start - before.start);
  }
  return last.start;
}

std::optional<MeshTime> MeshClock::at(Counter counter) const {
  const auto segment = std::find_if(segments_.rbegin(), segments_.rend(),
                                    [&](const Segment& each) { return each.start <= counter; });
  if (segment == segments_.rend()) return std::nullopt;
  return MeshTime{segment->ray.at(counter - segment->start)};
}

double MeshClock::rate_ppb() const {
  return is_set() ? static_cast<double>(segments_.back().ray.gain) / kGainPerPpb : 0;
}

void MeshClock::describe(Outlook& outlook) const {
  const Segment& last = segments_.back();
  outlook.time_after = last.ray;
  outlook.time_before = last.ray;
  outlook.turn = last.start - outlook.base;
  if (outlook.turn <= 0 || segments_.size() < 2) return;
  const Segment& before = segments_[segments_.size() - 2];
  outlook.time_before = {before.ray.at(outlook.base - before.start), before.ray.gain};
}

}  // namespace meshtime
