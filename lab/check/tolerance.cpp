#include "lab/check/tolerance.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

constexpr double kMostDragPpm = 1;
/// A rate is measured over this long.
constexpr Nanos kRateSpan = 100 * kSecond;
/// The rate before a fault is the median of this many parts, as one may hold the slew of a hand-over.
constexpr std::size_t kBaseParts = 5;
/// A mine keeps a first rate that is this near the mean of the crystals that it sampled, which are about this
/// many at most.
constexpr double kFirstRatePpm = 6;
constexpr double kCrystalsSampled = 100;
/// An era starts no further past the last one's time than this, or than the other where only disks know it.
constexpr Nanos kPastLastEra = 10 * kSecond;
constexpr Nanos kPastLastEraOnDisk = 60 * kSecond;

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
  rates.reserve(parts);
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

/// Keeps the greatest drag that shows in two spans running, as one slew can fall in a single span.
class LastingDrag {
 public:
  void add(Nanos until, double ppm) {
    const double lasting = std::abs(last_) < std::abs(ppm) ? last_ : ppm;
    if (!std::isnan(last_ + ppm) && (!greatest || std::abs(lasting) > std::abs(greatest->ppm)))
      greatest = {until, lasting};
    last_ = ppm;
  }

  std::optional<Drag> greatest;

 private:
  double last_ = kNotKnown;
};

/// The mean change of the devices' steering since `before`.
double change_ppm(const Index& index, const std::vector<double>& before, Nanos from) {
  double sum = 0;
  double count = 0;
  for (Device device = 0; device < before.size(); ++device) {
    const double own = steering_ppm(index, device, from, 1) - before[device];
    if (std::isnan(own)) continue;
    sum += own;
    count += 1;
  }
  return count > 0 ? sum / count : kNotKnown;
}

/// Each crystal's rate against true time, over its longest sound stretch in one boot.
std::vector<double> crystal_rates_ppm(const Index& index) {
  std::vector<double> rates;
  for (Device device = 0; device < index.setup().sites.size(); ++device) {
    const Observation* first = nullptr;
    Nanos longest = 0;
    double rate = kNotKnown;
    for (const Observation* seen : index.track(device)) {
      if (seen->answer.boot == 0) continue;
      if (first == nullptr || first->faulty || seen->faulty || first->answer.boot != seen->answer.boot)
        first = seen;
      const Nanos span = seen->true_ns - first->true_ns;
      if (span <= std::max(longest, kSecond)) continue;
      longest = span;
      rate = 1e6 * static_cast<double>(seen->answer.counter - first->answer.counter - span) /
             static_cast<double>(span);
    }
    if (!std::isnan(rate)) rates.push_back(rate);
  }
  return rates;
}

/// Bounds on the mine's rate against true time in a span, from the narrowest interval at each end. Absent
/// unless the mine had one narrow time line throughout, which no anchor had ever steered.
std::optional<std::pair<double, double>> mine_rate_ppm(const Index& index, Nanos from) {
  constexpr double kNarrowUs = 1'000;
  const Observation* first = nullptr;
  const Observation* last = nullptr;
  for (const Round& round : index.rounds(from, from + kRateSpan)) {
    if (round.sound.empty()) return std::nullopt;
    last = std::ranges::min(round.sound, {},
                            [](const auto* seen) { return half_width_us(seen->answer.interval); });
    if (first == nullptr) first = last;
    if (half_width_us(last->answer.interval) > kNarrowUs || last->answer.era != first->answer.era)
      return std::nullopt;
  }
  if (first == last || !first->answer.interval || !last->answer.interval) return std::nullopt;
  const Nanos span = last->true_ns - first->true_ns;
  const auto ppm = [&](MeshTime start, MeshTime end) {
    return 1e6 * static_cast<double>(end - start - span) / static_cast<double>(span);
  };
  return std::pair(ppm(first->answer.interval->latest, last->answer.interval->earliest),
                   ppm(first->answer.interval->earliest, last->answer.interval->latest));
}

/// With no calm span to compare with, the mine's rate must still be one that the sound crystals could have
/// made: near their mean, or after a disturbance, which may have left only some of them a say, within their
/// range.
std::optional<Drag> greatest_excess(const Index& index, Nanos onset) {
  const std::vector<double> rates = crystal_rates_ppm(index);
  if (rates.empty()) return std::nullopt;
  const auto count = static_cast<double>(rates.size());
  const double mean = std::reduce(rates.begin(), rates.end()) / count;
  double squares = 0;
  for (const double rate : rates) squares += (rate - mean) * (rate - mean);
  const double doubt = 3 * std::sqrt(squares / count / std::min(count, kCrystalsSampled));
  const auto steered = std::ranges::find_if(
      index.history(), [](const Observation* seen) { return !seen->faulty && seen->answer.true_interval; });
  const Nanos until = steered == index.history().end() ? index.end_ns() : (*steered)->true_ns;
  LastingDrag excess;
  for (Nanos from = onset; from + kRateSpan <= until; from += kRateSpan) {
    const bool calm = crystals_undisturbed(index, index.setup().start_ns, from + kRateSpan);
    const double least = (calm ? mean - doubt : std::ranges::min(rates)) - kFirstRatePpm;
    const double most = (calm ? mean + doubt : std::ranges::max(rates)) + kFirstRatePpm;
    const auto rate = mine_rate_ppm(index, from);
    excess.add(from + kRateSpan,
               rate ? std::max(rate->first - most, 0.0) + std::min(rate->second - least, 0.0) : kNotKnown);
  }
  return excess.greatest;
}

/// How far ahead the clock was that dated the latest era.
Nanos signer_off_before(const Index& index, Nanos at) {
  double off_s = 0;
  for (const Event& event : index.outcome().events) {
    if (event.action != "new_era" || event.from_ns > at) continue;
    off_s = event.values.contains("signer_off_s") ? event.values.at("signer_off_s") : 0;
  }
  return std::llround(off_s * 1e9);
}

/// What sound devices could believe of the time when an era got its first, less true time.
std::vector<Interval<Nanos>> believable_offsets(const Index& index, const Observation& first) {
  const Setup& setup = index.setup();
  const Nanos elapsed = first.true_ns - setup.start_ns;
  // A calendar that is not kept by a battery counts only the time since its device last started.
  Nanos stood_still = setup.start_within_ns;
  bool restarted = false;
  for (const Event& event : index.outcome().events) {
    if (event.from_ns > first.true_ns || !restarts(event)) continue;
    restarted = true;
    stood_still = elapsed;
  }
  std::vector<Interval<Nanos>> offsets;
  if (std::ranges::any_of(setup.sites, &Site::anchor)) offsets.push_back({0, 0});
  if (setup.calendar != "none") {
    offsets.push_back(
        {-setup.calendar_error_ns - (setup.calendar == "saved" ? stood_still : 0), setup.calendar_error_ns});
  }
  if (first.answer.era.number == 0) {
    const Nanos date = setup.roster_date_ns - setup.start_ns;
    if (setup.calendar == "none") offsets.push_back({date - stood_still, date});
    return offsets;
  }
  // A later era starts on its date, which has passed since it was signed, or carries on an earlier era's
  // time.
  const Nanos signer_off = signer_off_before(index, first.true_ns);
  Interval<Nanos> later{signer_off - elapsed, signer_off + kPastLastEra};
  for (const Observation* seen : index.history()) {
    if (seen->true_ns >= first.true_ns) break;
    if (seen->faulty || !seen->answer.time) continue;
    later.latest = std::max(later.latest, seen->answer.time->ns - seen->true_ns +
                                              (restarted ? kPastLastEraOnDisk : kPastLastEra));
  }
  offsets.push_back(later);
  return offsets;
}

}  // namespace

// Each stretch that nothing else disturbs is held against the span before its first fault. If the faults came
// first, it is held against its own first span.
std::optional<Drag> greatest_drag(const Index& index) {
  const std::vector<FaultRow>& faults = index.outcome().faults;
  if (faults.empty()) return std::nullopt;
  const Nanos onset = std::ranges::min(faults, {}, &FaultRow::from_ns).from_ns;
  LastingDrag drag;
  std::vector<double> before;
  for (Nanos from = std::max(onset - kRateSpan, index.setup().start_ns + kRateSpan);
       from + kRateSpan <= index.end_ns(); from += kRateSpan) {
    if (!crystals_undisturbed(index, from, from + kRateSpan)) {
      before.clear();
    } else if (std::ranges::all_of(before, [](double rate) { return std::isnan(rate); })) {
      before.clear();
      for (Device device = 0; device < index.setup().sites.size(); ++device)
        before.push_back(steering_ppm(index, device, from, kBaseParts));
    } else {
      drag.add(from + kRateSpan, change_ppm(index, before, from));
      continue;
    }
    drag.add(from + kRateSpan, kNotKnown);
  }
  const std::optional<Drag> excess = greatest_excess(index, onset);
  const bool further = excess && std::abs(excess->ppm) > std::abs(drag.greatest.value_or(Drag{}).ppm);
  return further ? excess : drag.greatest;
}

void check_drag(const Index& index, Violations& found) {
  const std::optional<Drag> drag = greatest_drag(index);
  if (index.setup().tolerated_faults == 0 || !drag || std::abs(drag->ppm) <= kMostDragPpm) return;
  found.add(kDragged, {drag->true_ns, index.outcome().faults.front().device,
                       fmt::format("by {:+.2f} ppm against the mean of the sound crystals", drag->ppm)});
}

void check_starts(const Index& index, Violations& found) {
  const std::vector<FaultRow>& faults = index.outcome().faults;
  // Folders of earlier versions do not say what the devices could know.
  if (index.setup().tolerated_faults == 0 || faults.empty() || index.setup().roster_date_ns == 0) return;
  const FaultRow& fault = *std::ranges::min_element(faults, {}, &FaultRow::from_ns);
  std::set<EraId> started;
  for (const Observation* seen : index.history()) {
    const auto& interval = seen->answer.interval;
    if (seen->faulty || !interval || !started.insert(seen->answer.era).second ||
        fault.from_ns > seen->true_ns)
      continue;
    const Nanos slewed = (seen->true_ns - index.setup().start_ns) / 2'000;
    Nanos nearest = std::numeric_limits<Nanos>::max();
    for (const Interval<Nanos>& offsets : believable_offsets(index, *seen)) {
      nearest = std::min(nearest, std::max(interval->earliest.ns - seen->true_ns - offsets.latest,
                                           offsets.earliest - (interval->latest.ns - seen->true_ns)));
    }
    if (nearest <= slewed) continue;
    found.add(kChosenStart, {seen->true_ns, fault.device,
                             fmt::format("era {} began {:.3f} s from any time that sound devices knew",
                                         seen->answer.era.number, in_seconds(nearest))});
  }
}

}  // namespace meshtime::check
