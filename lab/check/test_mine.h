// A made-up run that keeps every promise, for tests to spoil.
#pragma once

#include <functional>

#include "lab/check/analysis.h"

namespace meshtime::check::test {

inline constexpr Nanos kStart = 1'800'000'000 * kSecond;
inline constexpr Device kDevices = 10;

constexpr Nanos at(double seconds) { return kStart + static_cast<Nanos>(seconds * 1e9); }

/// Puts the clock `offset` from true time, in the middle of both its intervals.
inline void place(Observation& seen, Nanos offset, Nanos half_width = 100 * kMicrosecond) {
  const MeshTime time{seen.true_ns + offset};
  seen.answer.time = time;
  seen.answer.interval = seen.answer.group_interval = {time - half_width, time + half_width};
}

inline Observation sound(Device device, Nanos true_ns) {
  Observation seen{true_ns, device};
  seen.answer = {.status = Status::synchronized,
                 .reason = Reason::none,
                 .counter = {true_ns - kStart},
                 .boot = 7,
                 .group = 1};
  place(seen, 0);
  return seen;
}

inline void silence(Observation& seen) {
  seen.answer = {.counter = seen.answer.counter, .boot = seen.answer.boot};
}

/// Ten devices in one tunnel, asked every 2 s. Within a round, each is asked `stagger` after the one before.
inline Outcome calm_run(int seconds = 200, Nanos stagger = 0) {
  Outcome run;
  run.setup = {.scenario = "calm",
               .mode = "sim",
               .seed = 1,
               .start_ns = kStart,
               .duration_ns = seconds * kSecond,
               .settle_ns = 20 * kSecond};
  run.setup.tunnels = {{"decline", "portal", "", 30.0 * (kDevices - 1)}};
  for (Device device = 0; device < kDevices; ++device) {
    run.setup.sites.push_back({.tunnel = "decline", .metres = 30.0 * device, .depth = (device + 3) / 4});
    for (Device other = 0; other < kDevices; ++other) {
      if (other != device && other + 4 >= device && other <= device + 4)
        run.setup.sites.back().neighbours.push_back(other);
    }
  }
  for (std::uint32_t round = 0; round < static_cast<std::uint32_t>(seconds / 2); ++round) {
    for (Device device = 0; device < kDevices; ++device) {
      run.answers.push_back({round, sound(device, at(2.0 * round) + stagger * device)});
    }
  }
  return run;
}

/// The answer of the round at an even second.
inline Observation& answer(Outcome& run, std::size_t second, Device device) {
  return run.answers.at(second / 2 * kDevices + device).seen;
}

/// Changes every answer in [from, to) seconds.
inline void during(Outcome& run, double from, double to, const std::function<void(Observation&)>& change) {
  for (AnswerRow& row : run.answers) {
    if (row.seen.true_ns >= at(from) && row.seen.true_ns < at(to)) change(row.seen);
  }
}

inline StampRow& add_stamp(Outcome& run, Device device, double second) {
  return run.stamps.emplace_back(StampRow{sound(device, at(second)), at(second) + 10 * kMillisecond, false,
                                          std::to_string(run.stamps.size()), 3, true});
}

inline void add_lie(Outcome& run, Device device, const std::string& how, double offset_us, double from,
                    double to) {
  run.events.push_back({"lie", at(from), at(to), {device}, how, {{"offset_us", offset_us}}});
  run.faults.push_back({device, at(from), at(to), how});
  during(run, from, to + 60, [&](Observation& seen) { seen.faulty |= seen.device == device; });
}

}  // namespace meshtime::check::test
