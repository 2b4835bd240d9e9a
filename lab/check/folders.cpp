#include "lab/check/folders.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "common/base/error.h"
#include "lab/check/manifest.h"
#include "lab/check/tables.h"

namespace meshtime::check {
namespace {

auto identity(const Setup& setup) {
  return std::tuple(setup.scenario, setup.seed, setup.start_ns, setup.duration_ns, setup.sites.size());
}

/// A host may list all the devices that an event chose, or only its own.
void merge_events(const std::vector<Event>& more, std::vector<Event>& events) {
  std::vector<bool> matched(events.size());
  for (const Event& event : more) {
    std::size_t i = 0;
    const auto key = [](const Event& e) {
      return std::tie(e.action, e.from_ns, e.to_ns, e.detail, e.values);
    };
    while (i < matched.size() && (matched[i] || key(events[i]) != key(event))) ++i;
    if (i == matched.size()) {
      events.push_back(event);
      continue;
    }
    matched[i] = true;
    std::set<Device> devices(events[i].devices.begin(), events[i].devices.end());
    devices.insert(event.devices.begin(), event.devices.end());
    events[i].devices.assign(devices.begin(), devices.end());
  }
}

void merge_manifest(const Outcome& part, Outcome& whole) {
  for (std::size_t i = 0; i < part.setup.sites.size(); ++i) {
    if (!part.setup.sites[i].terms.empty()) whole.setup.sites[i].terms = part.setup.sites[i].terms;
  }
  merge_events(part.events, whole.events);
  whole.radio.device_seconds += part.radio.device_seconds;
  for (const auto total : {&RadioTotals::time_frames, &RadioTotals::time_bytes, &RadioTotals::all_frames,
                           &RadioTotals::all_bytes}) {
    whole.radio.*total += part.radio.*total;
  }
  const std::uint64_t changes = whole.rates.count + part.rates.count;
  for (const auto& [device, change] : part.rates.furthest) whole.rates.add(change);
  whole.rates.count = changes;
  const auto append = [&](auto list) { std::ranges::copy(part.*list, std::back_inserter(whole.*list)); };
  append(&Outcome::processes);
  append(&Outcome::power);
  append(&Outcome::losses);
  append(&Outcome::exposures);
  append(&Outcome::broken_forecasts);
  if (whole.untimed.empty()) whole.untimed = part.untimed;
  for (const std::string& note : part.notes) {
    if (std::find(whole.notes.begin(), whole.notes.end(), note) == whole.notes.end())
      whole.notes.push_back(note);
  }
  for (const auto& [name, value] : part.extra) {
    double& kept = whole.extra.try_emplace(name, value).first->second;
    kept = std::max(kept, value);
  }
}

void require_no_row_twice(const Outcome& outcome) {
  std::vector<std::pair<std::uint32_t, Device>> keys;
  keys.reserve(outcome.answers.size());
  for (const AnswerRow& row : outcome.answers) keys.emplace_back(row.round, row.seen.device);
  std::sort(keys.begin(), keys.end());
  const auto twice = std::adjacent_find(keys.begin(), keys.end());
  if (twice == keys.end()) return;
  throw BadInput(fmt::format("device {} answers twice in round {}: each folder must hold other devices",
                             twice->second, twice->first));
}

}  // namespace

Outcome read_folders(std::span<const std::filesystem::path> folders) {
  if (folders.empty()) throw BadInput("no output folder was named");
  Outcome whole = read_manifest(folders.front());
  for (const std::filesystem::path& folder : folders.subspan(1)) {
    const Outcome part = read_manifest(folder);
    if (identity(part.setup) != identity(whole.setup)) {
      throw BadInput(
          fmt::format("{} and {} are not parts of one run: their scenario, seed, times or size differ",
                      folders.front().string(), folder.string()));
    }
    merge_manifest(part, whole);
  }
  for (const std::filesystem::path& folder : folders) read_tables(folder, whole);
  require_no_row_twice(whole);
  std::set<std::tuple<Device, Nanos, std::string>> listed;
  std::erase_if(whole.faults, [&](const FaultRow& fault) {
    return !listed.emplace(fault.device, fault.from_ns, fault.kind).second;
  });
  return whole;
}

Judgement write_folder(Outcome outcome, const std::filesystem::path& folder) {
  Recorder recorder(outcome.setup, folder);
  std::deque<AnswerRow> answers = std::exchange(outcome.answers, {});
  std::stable_sort(answers.begin(), answers.end(),
                   [](const AnswerRow& a, const AnswerRow& b) { return a.round < b.round; });
  recorder.outcome() = std::move(outcome);
  for (; !answers.empty(); answers.pop_front()) recorder.add(answers.front());
  return recorder.finish();
}

}  // namespace meshtime::check
