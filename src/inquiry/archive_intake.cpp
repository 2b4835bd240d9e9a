#include "inquiry/archive_intake.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/inventory.h"

namespace meshtime::inquiry {
namespace {

// Each of these returns what was wrong, if anything was.

/// Takes every sound line, and where the list is damaged those that its seals have kept.
std::string take_list(const Archive& other, std::vector<Provenance>& lines) {
  try {
    lines = other.sources();
    if (std::erase_if(lines, [](const Provenance& each) { return each.kind.empty(); }) == 0) return {};
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): then none of it is sound.
  }
  for (const Seal& seal : seals_of(other)) {
    if (seal.manifest)
      lines.insert(lines.end(), seal.manifest->sources.begin(), seal.manifest->sources.end());
  }
  return "its list of sources is damaged";
}

std::string take_volume(Intake& intake, const Archive& other, DeviceId device) try {
  // The heads come first, as the volume may be past reading. Each was written after its entry.
  KeptHeads heads = other.heads(device);
  intake.take(heads, other.path());
  StoredRows volume = other.volume(device, StoreReader::Check::whole);
  intake.merge(volume, device, other.path());
  if (other.lost_volume(device)) return "its file in the archive is gone or empty";
  const auto is_lost = [&](const LogSpan& head) { return !volume.entry(head.log, head.first); };
  return volume.is_sound() && std::ranges::any_of(heads.logs(), is_lost)
             ? "it has lost stamps that it once had"
             : volume.breakage();
} catch (const std::exception& error) {
  return error.what();
}

/// What its seals cover and it lacks was not read either.
std::string hold_against_seals(const Archive& other, std::size_t threads, std::optional<Digest>& root) try {
  const Manifest manifest =
      take_stock(Judge(other, threads), threads, [](DeviceId, Rows&, const Inventory&, const Dossier&) {
      }).manifest;
  root = root_of(manifest);
  for (const auto& [device, share] : manifest.shares) {
    for (const Finding& finding : share.findings) {
      if (is_loss(finding.kind) && finding.log.boot == 0 && !finding.detail.ends_with(kItemsAreDamaged))
        return fmt::format("device {}: {}", device, finding.detail);
    }
  }
  return {};
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace

std::vector<Provenance> take_archive(Intake& intake, const Archive& other, std::size_t threads) {
  std::vector<Provenance> lines;
  Provenance itself = taken_now("archive", other.path());
  const std::vector<DeviceId> devices = other.devices();
  std::vector<std::string> problems(devices.size());
  problems.push_back(take_list(other, lines));
  if (const auto reach = line_of_reach(other.path())) lines.push_back(*reach);
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    if (const std::string problem = take_volume(intake, other, devices[job]); !problem.empty())
      problems[job] = fmt::format("device {}: {}", devices[job], problem);
  });
  problems.push_back(hold_against_seals(other, threads, itself.digest));
  std::erase(problems, "");
  if (!problems.empty()) itself.problem = problems[0];
  lines.push_back(std::move(itself));
  return lines;
}

}  // namespace meshtime::inquiry
