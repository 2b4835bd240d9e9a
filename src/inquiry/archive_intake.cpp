#include "inquiry/archive_intake.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/inventory.h"

namespace meshtime::inquiry {
namespace {

/// Something in an archive that was not read in full.
struct Part {
  std::string problem;
  Missed missed;
};

/// Takes every sound line, and where the list is damaged those that its seals have kept.
std::optional<Part> take_list(const Archive& other, TakenArchive& taken, ListState& state) {
  const std::optional<ListState> stated = other.state_of_sources();
  bool whole = true;
  try {
    for (const Provenance& source : other.sources()) {
      whole = whole && !source.kind.empty();
      if (whole) taken.identities.insert((state = state.after(source)).digest);
      if (!source.kind.empty()) taken.lines.push_back(source);
    }
  } catch (const BadInput&) {
    whole = false;
  }
  if (whole && (!stated || state.lines >= stated->lines)) return std::nullopt;
  for (const Seal& seal : seals_of(other)) {
    if (seal.manifest)
      taken.lines.insert(taken.lines.end(), seal.manifest->sources.begin(), seal.manifest->sources.end());
  }
  Part part{"its list of sources is damaged"};
  if (stated && state.lines < stated->lines) part.missed.identity = stated->digest;
  return part;
}

std::optional<Part> take_volume(Intake& intake, const Archive& other, DeviceId device) {
  std::string problem;
  bool has_shrunk = false;
  try {
    StoredRows volume = other.volume(device, StoreReader::Check::whole);
    intake.merge(volume, device, other.path());
    problem = other.lost_volume(device) ? "its file in the archive is gone or empty" : volume.breakage();
    const auto is_lost = [&](const LogSpan& last) { return !volume.entry(last.log, last.first); };
    has_shrunk = problem.empty() && std::ranges::any_of(other.listed(device).last_stamps(), is_lost);
    if (has_shrunk) problem = "it has lost stamps that it once had";
  } catch (const std::exception& error) {
    problem = error.what();
  }
  if (problem.empty()) return std::nullopt;
  const ContentsList list = other.contents(device);
  if (list.complete) return Part{problem, {list.contents}};
  if (has_shrunk) return Part{problem};
  try {
    StoredRows volume = other.volume(device, StoreReader::Check::whole);
    std::optional<Contents> held = contents_of_volume(volume, device, other.roster()->scheme());
    if (!volume.is_sound()) held = contents_by_keys(other.volume_file(device));
    if (held && !other.lost_volume(device)) {
      held->add(list.contents);
      return Part{problem, {held}};
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): then its contents are unknown.
  }
  return Part{problem};
}

/// Returns its root. What its seals cover and it lacks was not read either.
Digest hold_against_seals(const Archive& other, std::size_t threads, std::map<DeviceId, Part>& parts) {
  const Manifest manifest =
      take_stock(Judge(other, threads), threads, [](DeviceId, Rows&, const Inventory&, const Dossier&) {
      }).manifest;
  for (const auto& [device, share] : manifest.shares) {
    for (const Finding& finding : share.findings) {
      if (!is_loss(finding.kind) || finding.log.boot != 0 || finding.detail.ends_with(kItemsAreDamaged))
        continue;
      const ContentsList list = other.contents(device);
      const bool is_listed = list.complete && !lacking(other, list.contents).empty();
      parts.emplace(device, Part{finding.detail, {is_listed ? std::optional(list.contents) : std::nullopt}});
    }
  }
  return root_of(manifest);
}

}  // namespace

TakenArchive take_archive(Intake& intake, const Archive& other, std::size_t threads) {
  TakenArchive taken;
  ListState state;
  const std::optional<Part> list = take_list(other, taken, state);
  Provenance itself = taken_now(kind_of_archive(state), other.path());
  const std::vector<DeviceId> devices = other.devices();
  std::vector<std::optional<Part>> volumes(devices.size());
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { volumes[job] = take_volume(intake, other, devices[job]); });
  std::map<DeviceId, Part> parts;
  for (std::size_t each = 0; each < devices.size(); ++each) {
    if (const auto& part = volumes[each]) parts.emplace(devices[each], *part);
  }
  const auto mark = [&](const std::string& what, const std::string& problem, const Missed& missed) {
    if (taken.problem.empty()) taken.problem = problem;
    mark_unread(taken.lines.emplace_back(taken_now("part " + what, other.path())), problem, missed,
                intake.archive());
  };
  if (list) mark("sources", list->problem, list->missed);
  try {
    itself.digest = hold_against_seals(other, threads, parts);
  } catch (const std::exception& error) {
    if (parts.empty() && !list) mark("seals", error.what(), {});
  }
  for (const auto& [device, part] : parts)
    mark(std::to_string(device), fmt::format("device {}: {}", device, part.problem), part.missed);
  taken.lines.push_back(std::move(itself));
  return taken;
}

}  // namespace meshtime::inquiry
