#include "lab/sim/forecast_watch.h"

#include <algorithm>

namespace meshtime::lab {
namespace {

constexpr std::size_t kAskedPerRound = 8;
constexpr Nanos kWatchedFor = 120 * kSecond;
/// Forecasts and answers round differently.
constexpr Nanos kRounding = kMicrosecond;

/// What a forecast assures until `elapsed`: the widest of its figures up to the first that is as late.
std::optional<Nanos> assured(std::span<const Forecast> forecast, std::optional<Nanos> Forecast::*figure,
                             std::optional<Nanos> widest, Nanos elapsed) {
  for (const Forecast& step : forecast) {
    if (!widest || !(step.*figure)) break;
    widest = std::max(widest, step.*figure);
    if (step.after >= elapsed) return widest;
  }
  return std::nullopt;
}

std::optional<Nanos> half_width_of(const std::optional<Interval<MeshTime>>& interval) {
  return interval ? std::optional(interval->half_width()) : std::nullopt;
}

}  // namespace

bool ForecastWatch::check_forecast(const Word& word, Nanos now, const Answer& answer) {
  for (const bool of_group : {false, true}) {
    const auto interval = of_group ? &Answer::group_interval : &Answer::interval;
    const std::optional<Nanos> most =
        assured(word.forecast, of_group ? &Forecast::group_half_width : &Forecast::half_width,
                half_width_of(word.answer.*interval), answer.counter - word.answer.counter);
    const std::optional<Nanos> stated = half_width_of(answer.*interval);
    const bool other_group = of_group && stated && answer.group != word.answer.group;
    if (!most || other_group || (stated && *stated <= *most + kRounding)) continue;
    outcome_.broken_forecasts.push_back(
        {(kStart + word.made).ns, (kStart + now).ns, word.device, of_group, *most, stated});
    return false;
  }
  return true;
}

void ForecastWatch::ask_some(Nanos now) {
  for (std::size_t asked = 0; asked < std::min(kAskedPerRound, stations_.size()); ++asked) {
    const DeviceNumber device = next_;
    next_ = static_cast<DeviceNumber>((next_ + 1) % stations_.size());
    std::optional<KeeperReport> report = stations_[device]->report(now);
    if (!report || director_.faulty(device, now)) continue;
    outcome_.extra["forecasts_checked"] += report->forecast.empty() ? 0 : 1;
    words_.push_back(
        {device, now, report->answer, std::move(report->forecast), stations_[device]->outlook(now)});
  }
}

void ForecastWatch::note_round(std::uint32_t round, Nanos now, std::span<const DeviceAnswer> answers,
                               std::span<const std::uint32_t> components) {
  while (!words_.empty() && words_.front().made + kWatchedFor < now) words_.pop_front();
  for (Word& word : words_) {
    const auto found = std::ranges::lower_bound(answers, word.device, {}, &DeviceAnswer::device);
    word.lapsed = word.lapsed || found == answers.end() || found->device != word.device ||
                  stations_[word.device]->started() > word.made || director_.faulty(word.device, now);
    if (word.lapsed) continue;
    // A forecast is about the radio failing, not the device's own process.
    if (stations_[word.device]->paused() || !check_forecast(word, now, found->answer)) word.forecast.clear();
    if (now - word.made < word.read_page_after || found->answer.boot != word.answer.boot) continue;
    word.read_page_after = 4 * (now - word.made);
    const Answer read = word.outlook.at(found->answer.counter);
    if (read.interval || read.group_interval || read.true_interval)
      outcome_.outlooks.push_back(
          {round, {(kStart + now).ns, word.device, components[word.device], false, read}});
  }
  ask_some(now);
}

}  // namespace meshtime::lab
