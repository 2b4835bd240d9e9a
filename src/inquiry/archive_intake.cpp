#include "inquiry/archive_intake.h"

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/inventory.h"

namespace meshtime::inquiry {
namespace {

/// Returns every sound line, and where the list is damaged those that its seals have kept.
std::vector<Provenance> read_list(const Archive& other, ArchiveReading& reading) {
  std::vector<Provenance> lines;
  try {
    for (const Provenance& source : other.sources()) {
      reading.whole_list = reading.whole_list && !source.kind.empty();
      if (reading.whole_list) reading.listed.push_back(source);
      if (!source.kind.empty()) lines.push_back(source);
    }
  } catch (const BadInput&) {
    reading.whole_list = false;
  }
  for (const Seal& seal : reading.whole_list ? std::vector<Seal>() : seals_of(other)) {
    if (seal.manifest)
      lines.insert(lines.end(), seal.manifest->sources.begin(), seal.manifest->sources.end());
  }
  return lines;
}

/// Returns why it was not read in full, or nothing.
std::string take_volume(Intake& intake, const Archive& other, DeviceId device) {
  try {
    StoredRows volume = other.volume(device, StoreReader::Check::whole);
    intake.merge(volume, device, other.path());
    return other.lost_volume(device) ? "its file in the archive is gone or empty" : volume.breakage();
  } catch (const std::exception& error) {
    return error.what();
  }
}

void take_volumes(Intake& intake, const Archive& other, std::size_t threads, ArchiveReading& reading) {
  const std::vector<DeviceId> devices = other.devices();
  std::vector<std::string> problems(devices.size());
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { problems[job] = take_volume(intake, other, devices[job]); });
  for (std::size_t each = 0; each < devices.size(); ++each) {
    if (!problems[each].empty()) reading.problems[devices[each]] = problems[each];
  }
  for (const auto& [device, time] : reading.written) {
    if (!std::ranges::binary_search(devices, device))
      reading.problems[device] = "its folder in the archive is gone";
  }
}

/// Returns its root. What its seals cover and it lacks was not read either.
Digest hold_against_seals(const Archive& other, std::size_t threads, ArchiveReading& reading) {
  const Manifest manifest =
      make_manifest(Judge(other, threads), threads, [](DeviceId, Rows&, const Inventory&, const Dossier&) {});
  for (const auto& [device, share] : manifest.shares) {
    for (const Finding& finding : share.findings) {
      if (is_loss(finding.kind) && finding.log.boot == 0) reading.problems.emplace(device, finding.detail);
    }
  }
  return root_of(manifest);
}

}  // namespace

TakenArchive take_archive(Intake& intake, const Archive& other, std::size_t threads) {
  TakenArchive taken{{.name = other.path(),
                      .has_gateway = std::filesystem::exists(other.path() / kGatewayFile),
                      .written = other.written()}};
  taken.lines = read_list(other, taken.reading);
  Provenance itself = taken_now(kind_of_archive(taken.reading.listed), other.path());
  take_volumes(intake, other, threads, taken.reading);
  try {
    itself.digest = hold_against_seals(other, threads, taken.reading);
  } catch (const std::exception& error) {
    taken.problem = error.what();
  }
  const std::vector<Provenance> parts = unread_parts(taken.reading);
  if (parts.empty()) itself.problem = taken.problem;
  if (!parts.empty()) taken.problem = parts[0].problem;
  taken.lines.insert(taken.lines.end(), parts.begin(), parts.end());
  taken.lines.push_back(std::move(itself));
  return taken;
}

}  // namespace meshtime::inquiry
