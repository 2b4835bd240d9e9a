// The deterministic simulator, as a library.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>

#include "device/record/disk_reader.h"
#include "lab/check/recorder.h"
#include "lab/sim/core.h"
#include "lab/world/liar.h"

namespace meshtime::lab {

struct SimOptions {
  CoreFactory cores;  ///< Such as `make_device`.
  LiarFactory liars;  ///< Needed only for `lie` events.
  /// Makes records that the real tools can verify. Off, as the first 120 s of one-tunnel.toml then cost 21.2
  /// s of processor in place of 1.5. Turn it on to collect a run's disks, as --keep-disks does. See
  /// journal/lab/simulator-threads.md.
  bool real_signatures = false;
  /// The most threads to use; 0 for as many as there are cores. Neither this nor `region_size` changes a
  /// result.
  std::size_t threads = 1;
  std::size_t region_size = 0;  ///< Devices that one thread runs at a time; 0 to let it choose.
  /// Called between epochs, with the time simulated so far and the threads in use.
  std::function<void(Nanos, std::size_t)> progress;
  /// In each round, `probe` gets the report of each of the `watched` devices that is running.
  std::vector<DeviceNumber> watched;
  std::function<void(Nanos, DeviceNumber, const KeeperReport&)> probe;
  /// In each round, gets what the first gateway knows of the mine.
  std::function<void(Nanos, const MineReport&)> see_mine;
  /// After the run, gets each device's disk. It is called from several threads.
  std::function<void(const Roster&, DeviceNumber, const DiskView&)> keep_disk;
};

struct SimResult {
  check::Judgement judgement;
  check::Outcome outcome;
};

/// Runs the scenario, checks the promises, and writes the output files unless `folder` is empty. Throws
/// BadInput. Simulations share nothing, so many may run at once.
SimResult simulate(const Scenario& scenario, const SimOptions& options,
                   const std::filesystem::path& folder = {});

/// Each branch is the `trunk` with further events. What comes before the first of those is run once. Then
/// each goes on in a process of its own, in turn, and writes to the folder of its name in `folder`. `verdict`
/// is called in that process. Returns how many gave it false, or failed. The caller must have no other
/// thread.
std::size_t simulate_branches(const Scenario& trunk, std::span<const Scenario> branches,
                              const SimOptions& options, const std::filesystem::path& folder,
                              const std::function<bool(const Scenario&, const SimResult&)>& verdict);

}  // namespace meshtime::lab
