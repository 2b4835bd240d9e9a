#include "era_check.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/layout.h"
#include "device/timekeeper/saved.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

/// Null if the folder has none that can be read.
RosterPtr roster_saved_in(const fs::path& folder) try {
  return roster_or_its_copy(folder);
} catch (const std::runtime_error&) {
  return nullptr;
}

/// The last time that the device saved.
std::optional<Nanos> time_saved_in(const fs::path& folder, const Roster& held) try {
  std::vector<Bytes> damaged;
  const std::vector<Row> rows =
      StoreReader(folder / kStoreFile).read(keys_under(table_key(Table::keeper), 1), damaged);
  const Saved saved = decode_saved(rows.empty() ? Bytes() : rows[0].value, {}, held.era().id());
  return saved.recall && !saved.recall_in_doubt ? std::optional(saved.recall->bounds.earliest.ns)
                                                : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::optional<EraAhead> judge(std::uint32_t version, TrueTime date, const fs::path& folder,
                              RunningDevice* daemon, const Roster* held) {
  if (const Answer now = daemon != nullptr ? daemon->now() : Answer{};
      now.interval || now.group_interval || now.true_interval) {
    const auto lead = daemon->lead_of(date);
    return lead ? std::optional(EraAhead{version, *lead, "this device's time"}) : std::nullopt;
  }
  if (const Nanos lead = date - calendar_now(); lead >= RunningDevice::kLeap)
    return EraAhead{version, lead, "this host's date, and the device has no time to check it by"};
  if (held == nullptr || !exists(folder / kStoreFile)) return std::nullopt;  // It has never known a time.
  // The host's date may be as wrong as the authority's, so it can only speak against an era.
  const Nanos known = std::max(held->era().date.ns, time_saved_in(folder, *held).value_or(0));
  if (date.ns - known < RunningDevice::kLeap) return std::nullopt;
  return EraAhead{version, date.ns - known,
                  "the last time known to this device, which has none now to check it by"};
}

}  // namespace

std::vector<std::uint32_t> versions_that_begin_eras(const Roster& roster) {
  std::vector<std::uint32_t> versions;
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= roster.version(); ++version) {
    if (roster.at_version(version)->era().number != roster.at_version(version - 1)->era().number)
      versions.push_back(version);
  }
  return versions;
}

std::optional<EraAhead> find_era_ahead(const Roster& roster, const fs::path& folder, RunningDevice* daemon) {
  const RosterPtr held = daemon != nullptr ? daemon->roster() : roster_saved_in(folder);
  for (const std::uint32_t version : versions_that_begin_eras(roster)) {
    const RosterPtr then = roster.at_version(version);
    // A device on another branch stays there until the merge.
    if (held && (includes(*held, *then) || !includes(*then, *held))) continue;
    if (const auto ahead = judge(version, then->era().date, folder, daemon, held.get())) return ahead;
  }
  return std::nullopt;
}

void require_no_era_ahead(const Roster& roster, const fs::path& folder, RunningDevice* daemon,
                          std::uint32_t confirmed) {
  const auto ahead = find_era_ahead(roster, folder, daemon);
  if (!ahead || ahead->version >= confirmed) return;
  const Era era = roster.at_version(ahead->version)->era();
  throw BadInput(fmt::format(
      "nothing is installed, as the roster's era {} is dated {}, which is {} s ahead of {}. That could never "
      "be taken back. Set the authority's clock and sign another era, or if the date is right, run `meshtime "
      "roster install` with --era-ahead",
      era.number, zone().format(era.date.ns), ahead->lead / kSecond, ahead->of));
}

}  // namespace meshtime::cli
