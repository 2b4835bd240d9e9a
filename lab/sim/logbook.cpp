#include "lab/sim/logbook.h"

#include <algorithm>
#include <cmath>

namespace meshtime::lab {

void RateWatch::note(double against_counter, double oscillator_ppm, check::RateChange when) {
  when.against_counter_ppb = against_counter * 1e9;
  when.against_true_ppb = ((1 + against_counter) * (1 + oscillator_ppm * 1e-6) - 1) * 1e9;
  const double ppb = std::max(std::abs(when.against_counter_ppb), std::abs(when.against_true_ppb));
  if (ppb <= furthest_ppb_) return;
  furthest_ppb_ = ppb;
  furthest_ = when;
}

void RateWatch::see(const Outlook& outlook, Counter now, double oscillator_ppm, check::RateChange when) {
  outlook_ = outlook;
  follow(now, oscillator_ppm, when);
}

bool RateWatch::see_unchanged(const Answer& ahead, Counter now, double oscillator_ppm,
                              check::RateChange when) {
  if (!ahead.time || outlook_.at(ahead.counter).time != ahead.time) return false;
  follow(now, oscillator_ppm, when);
  return true;
}

void RateWatch::follow(Counter now, double oscillator_ppm, check::RateChange when) {
  constexpr double kGainUnit = 0x1p-32;
  constexpr Nanos kRounding = 4;
  const std::optional<MeshTime> time = outlook_.at(now).time;
  if (!time) return;
  ++count_;
  if (now - outlook_.base < outlook_.turn)
    note(static_cast<double>(outlook_.time_before.gain) * kGainUnit, oscillator_ppm, when);
  note(static_cast<double>(outlook_.time_after.gain) * kGainUnit, oscillator_ppm, when);
  if (last_) {
    Nanos elapsed = now - last_->counter;
    const Nanos advance = *time - last_->time;
    // Across a jump in the counter, a clock can keep to that or to true time, but not to both.
    const Nanos truly = when.true_ns - last_->true_ns;
    const bool jumped = std::abs(elapsed - truly) > kMillisecond + truly / 1000;
    if (jumped && std::abs(advance - truly) < std::abs(advance - elapsed)) {
      elapsed = truly;
      oscillator_ppm = 0;
    }
    const Nanos gained = advance - elapsed;
    const Nanos beyond_rounding = gained - std::clamp(gained, -kRounding, kRounding);
    note(static_cast<double>(beyond_rounding) / static_cast<double>(std::max<Nanos>(elapsed, 1)),
         oscillator_ppm, when);
  }
  last_ = {now, *time, when.true_ns};
}

}  // namespace meshtime::lab
