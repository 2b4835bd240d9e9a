// One small simulated accident with real signatures, and its archive, which the tests share.
#pragma once

#include <mutex>

#include "host/os/test_folder.h"
#include "inquiry/intake/intake.h"
#include "inquiry/judge/audit.h"
#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"

namespace meshtime::inquiry {

inline constexpr lab::DeviceNumber kBrokenClock = 8;
inline constexpr lab::DeviceNumber kLiar = 12;

class Accident {
 public:
  static const Accident& get() {
    static const Accident accident;
    return accident;
  }

  /// Collects every disk but the lost ones into a new archive.
  [[nodiscard]] Archive collect(const std::filesystem::path& folder,
                                const std::set<lab::DeviceNumber>& lost = {}) const {
    Archive::create(folder, *roster);
    Archive made(folder);
    Intake intake(made);
    for (lab::DeviceNumber device = 0; device < scenario.devices(); ++device) {
      StoredRows rows(disk(device));
      if (!lost.contains(device)) intake.take(rows, "a disk");
    }
    return made;
  }

  [[nodiscard]] std::filesystem::path disk(lab::DeviceNumber device) const {
    return folder_.path / std::to_string(device);
  }
  [[nodiscard]] KeyPair key(DeviceId device) const { return cast.key_of(cast.number_of(device), ed25519()); }
  /// Of every disk, and not reconciled.
  [[nodiscard]] const Archive& archive() const { return *archive_; }

  lab::Scenario scenario = lab::parse_scenario(R"(
      duration_s = 520
      settle_s = 60
      mine.vehicles = 1
      anchor = {where = "portal", devices = 3}
      load = {stamps_per_s = 5, zipf = 0}
      event = [
        {at_s = 100, do = "kill", devices = [16], for_s = 5},
        {at_s = 130, do = "clock_fault", devices = [8], step_us = 3000, rate_ppm = 0, for_s = 1},
        {at_s = 150, do = "burst", where = "drive@660", radius_m = 100, stamps_each = 5, within_s = 0.2},
        {at_s = 151, do = "kill", devices = [22]},
        {at_s = 151, do = "cut", where = ["drive@765"], for_s = 240},
        {at_s = 250, do = "lie", how = "offset", devices = [12], offset_us = 5000, for_s = 80},
        {at_s = 160, do = "anchor_down", for_s = 200},
        {at_s = 170, do = "heat", where = "drive@900", radius_m = 130, ppb_s = 5, for_s = 100}])",
                                               "tunnel,from,to,length_m\ndrive,portal,,990\n");
  lab::Cast cast{scenario};
  RosterPtr roster = cast.roster(ed25519());
  std::deque<check::StampRow> stamps;

 private:
  Accident() {
    lab::SimOptions options{.cores = lab::make_device, .liars = lab::make_liar, .real_signatures = true};
    options.keep_disk = [&](const Roster& /*roster*/, lab::DeviceNumber device, const DiskView& rows) {
      VolumeWriter file(disk(device), ed25519());
      for (const Row& row : rows({.to = {0xFF}, .limit = ~std::size_t{0}})) file.put(row);
      file.commit();
    };
    stamps = lab::simulate(scenario, options).outcome.stamps;
    archive_ = std::make_unique<Archive>(collect(folder_.path / "archive"));
  }

  TestFolder folder_;
  std::unique_ptr<Archive> archive_;
};

/// In order.
inline std::vector<Finding> findings_in(const Archive& archive, AuditCounts& counts) {
  std::vector<Finding> findings;
  std::mutex mutex;
  audit(archive, {.threads = 2}, counts, [&](Finding finding) {
    const std::lock_guard lock(mutex);
    findings.push_back(std::move(finding));
  });
  std::sort(findings.begin(), findings.end());
  return findings;
}

}  // namespace meshtime::inquiry
