#include "lab/check/tolerance.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "lab/check/parts.h"
#include "lab/check/promises.h"
#include "lab/check/timeline.h"

namespace meshtime::check {
namespace {

/// A mine has this long to mend after it starts, and after anything but a fault disturbs it.
constexpr Nanos kMending = 300 * kSecond;
constexpr Nanos kHandOver = 120 * kSecond;
/// Beside a liar the second-best path is the third-best, so some widening is the radio's doing.
constexpr double kUsualWidths = 3;
constexpr double kMostDragPpm = 1;
/// A rate is measured over this long.
constexpr Nanos kRateSpan = 100 * kSecond;
/// The rate before a fault is the median of this many parts, as one may hold the slew of a hand-over.
constexpr std::size_t kBaseParts = 5;

/// Whether something other than a tolerated fault may be widening bounds, or turning clocks, at that time.
bool excused(const Index& index, Nanos at) {
  return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
    if (event.action == "anchor_down") return event.to_ns && *event.to_ns <= at;
    const bool once = event.action == "new_era" || (event.action == "kill" && !event.to_ns);
    if (once) return event.from_ns <= at && at < event.from_ns + kMending;
    return disturbs(event) && lasts_into(event, at - kMending, at);
  });
}

/// Follows one stretch of rounds with faulty devices and nothing else amiss.
class Siege {
 public:
  Siege(const Index& index, const Round& before)
      : index_(index),
        from_(before.true_ns),
        tight_us_(std::max(in_micros(kTight), kUsualWidths * moment_of(before).half_width_p99_us)),
        unserved_(index.setup().sites.size()) {}

  void add(const Round& round, Nanos since_last) {
    std::vector<Device> sound;
    for (const Observation* seen : round.sound) sound.push_back(seen->device);
    if (sound != sound_) owed_ = well_linked(index_, round);
    sound_ = std::move(sound);
    for (const Observation* seen : round.sound) {
      const Answer& answer = seen->answer;
      const bool served =
          answer.status == Status::synchronized && half_width_us(answer.interval) <= tight_us_;
      if (!served && owed_[seen->device]) unserved_[seen->device] += since_last;
    }
    to_ = round.true_ns;
  }

  void judge(Violations& found) const {
    std::set<Nanos> onsets;
    for (const FaultRow& fault : index_.outcome().faults) {
      if (fault.from_ns <= to_ && fault.to_ns.value_or(to_) + kGrace >= from_) onsets.insert(fault.from_ns);
    }
    const Nanos allowed = static_cast<Nanos>(onsets.size()) * kHandOver + (to_ - from_) / 100;
    for (Device device = 0; device < unserved_.size(); ++device) {
      if (unserved_[device] <= allowed) continue;
      found.add(kNoService, {to_, device,
                             fmt::format("not synchronized within {:.0f} us for {:.0f} s of the last {:.0f}",
                                         tight_us_, in_seconds(unserved_[device]), in_seconds(to_ - from_))});
    }
  }

 private:
  const Index& index_;
  Nanos from_;
  Nanos to_ = 0;
  double tight_us_;
  std::vector<Device> sound_;
  std::vector<bool> owed_;
  std::vector<Nanos> unserved_;
};

/// How fast a clock ran against its own crystal between two answers, if no anchor can have set its rate.
double steering_ppm(const Answer& first, const Answer& last) {
  const Nanos span = last.counter - first.counter;
  if (!first.time || !last.time || first.boot != last.boot || span <= 0) return kNotKnown;
  if (first.true_interval || last.true_interval) return kNotKnown;
  return 1e6 * static_cast<double>(*last.time - *first.time - span) / static_cast<double>(span);
}

/// The median of that over `parts` equal parts of a sound device's answers in a span.
double steering_ppm(const Index& index, Device device, Nanos from, std::size_t parts) {
  const auto track = index.track(device, from, from + kRateSpan);
  if (track.size() < 2 || index.exempt(device, from, from + kRateSpan)) return kNotKnown;
  parts = std::min(parts, track.size() - 1);
  std::vector<double> rates;
  const auto edge = [&](std::size_t part) { return track[part * (track.size() - 1) / parts]->answer; };
  for (std::size_t part = 0; part < parts; ++part) rates.push_back(steering_ppm(edge(part), edge(part + 1)));
  return std::ranges::any_of(rates, [](double rate) { return std::isnan(rate); }) ? kNotKnown
                                                                                  : percentile(rates, 0.5);
}

bool crystals_undisturbed(const Index& index, Nanos from, Nanos to) {
  return std::ranges::none_of(index.outcome().events, [&](const Event& event) {
    const bool moves_rates = event.action == "heat" || event.action == "shock" || disturbs(event);
    return moves_rates && event.from_ns <= to && event.to_ns.value_or(event.from_ns) + kMending >= from;
  });
}

}  // namespace

void check_service(const Index& index, Violations& found) {
  if (index.setup().tolerated_faults == 0 || index.outcome().faults.empty()) return;
  std::optional<Siege> siege;
  const Round* last = nullptr;
  bool started = false;
  for (const Round& round : index.rounds()) {
    const bool besieged = started && !round.faulty.empty() && !excused(index, round.true_ns);
    if (besieged && !siege) siege.emplace(index, *last);
    if (siege && besieged) siege->add(round, round.true_ns - last->true_ns);
    if (siege && (!besieged || &round == &index.rounds().back())) {
      siege->judge(found);
      siege.reset();
    }
    started = started || round.true_ns >= index.setup().start_ns + kMending || moment_of(round).tight >= 0.99;
    last = &round;
  }
}

std::optional<Drag> greatest_drag(const Index& index) {
  const std::vector<FaultRow>& faults = index.outcome().faults;
  if (faults.empty()) return std::nullopt;
  const Nanos onset = std::ranges::min(faults, {}, &FaultRow::from_ns).from_ns;
  const Nanos base = onset - kRateSpan;
  if (base < index.setup().start_ns + kRateSpan) return std::nullopt;
  std::vector<double> before;
  for (Device device = 0; device < index.setup().sites.size(); ++device)
    before.push_back(steering_ppm(index, device, base, kBaseParts));

  std::optional<Drag> greatest;
  double last = kNotKnown;
  for (Nanos from = onset; from + kRateSpan <= index.end_ns(); from += kRateSpan) {
    if (!crystals_undisturbed(index, base, from + kRateSpan)) break;
    double sum = 0;
    double count = 0;
    for (Device device = 0; device < before.size(); ++device) {
      const double own = steering_ppm(index, device, from, 1) - before[device];
      if (std::isnan(own)) continue;
      sum += own;
      count += 1;
    }
    // One slew can fall in a single span, so a change counts as far as it shows in two running.
    const double change = count > 0 ? sum / count : kNotKnown;
    const double lasting = std::abs(last) < std::abs(change) ? last : change;
    if (!std::isnan(last + change) && (!greatest || std::abs(lasting) > std::abs(greatest->ppm)))
      greatest = {from + kRateSpan, lasting};
    last = change;
  }
  return greatest;
}

void check_drag(const Index& index, Violations& found) {
  const std::optional<Drag> drag = greatest_drag(index);
  if (index.setup().tolerated_faults == 0 || !drag || std::abs(drag->ppm) <= kMostDragPpm) return;
  found.add(kDragged, {drag->true_ns, index.outcome().faults.front().device,
                       fmt::format("by {:+.2f} ppm against the mean of the sound crystals", drag->ppm)});
}

}  // namespace meshtime::check
