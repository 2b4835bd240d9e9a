#include "host/provision/folder.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/format.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/provision/keys.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

std::optional<KeyPair> read_next_key(const fs::path& folder) {
  if (!exists(folder / kNextKeyFile)) return std::nullopt;
  return read_key(folder / kNextKeyFile);
}

/// True if the two are versions of one history.
bool related(const Roster& a, const Roster& b) {
  const std::uint32_t common = std::min(a.version(), b.version());
  return a.at_version(common)->head() == b.at_version(common)->head();
}

}  // namespace

RosterPtr load_roster_or_draft(const fs::path& file, const Scheme& scheme) {
  MappedFile mapped = map_file(file, roster_format::kMaxFileBytes);
  try {
    return open_roster(mapped.bytes, std::move(mapped.owner), scheme);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
  }
}

RosterPtr load_roster(const fs::path& file, const Scheme& scheme) {
  RosterPtr roster = load_roster_or_draft(file, scheme);
  if (roster->version() == roster_format::kDraftVersion) {
    throw BadInput(fmt::format("{} is a draft: finish it with `meshtime roster seal`", file.string()));
  }
  return roster;
}

void save_roster(const fs::path& file, const Roster& roster) {
  publish_file(file, roster_bytes(roster), Publish::replace);
}

DeviceFiles load_device(const fs::path& folder, const Scheme& scheme) {
  DeviceFiles files{.key = read_key(folder / kKeyFile),
                    .roster = load_roster(folder / kRosterFile, scheme),
                    .next_key = read_next_key(folder)};
  const auto device = find_device(*files.roster, files.key.public_key);
  if (!device) {
    throw BadInput(fmt::format("the key {} in {} is not in the roster: enrol it, then install the new roster",
                               to_hex(files.key.public_key), folder.string()));
  }
  files.device = *device;
  if (is_live(*files.roster, *device, files.key.public_key)) return files;
  if (!files.next_key || !is_live(*files.roster, *device, files.next_key->public_key)) {
    throw BadInput(fmt::format("the key of device {} in {} has been {}", *device, folder.string(),
                               files.roster->keys(*device).front().revoked ? "revoked" : "retired"));
  }
  files.key = *files.next_key;
  return files;
}

KeyPair newest_key(const fs::path& folder) {
  const auto lock = lock_file(folder / kRosterLockFile);
  return read_key(folder / (exists(folder / kNextKeyFile) ? kNextKeyFile : kKeyFile));
}

void update_folder(const fs::path& folder, const Roster& roster) {
  const auto lock = lock_file(folder / kRosterLockFile);
  const KeyPair key = read_key(folder / kKeyFile);
  const fs::path file = folder / kRosterFile;
  const RosterPtr held = exists(file) ? load_roster(file) : nullptr;
  if (held && !related(*held, roster)) {
    throw BadInput(
        fmt::format("{} belongs to another mine, or to another history of this one", file.string()));
  }
  if (!held || held->version() < roster.version()) save_roster(file, roster);

  const std::optional<KeyPair> next = read_next_key(folder);
  if (!next) return;
  const auto device = find_device(roster, key.public_key);
  if (device && !is_live(roster, *device, key.public_key) && is_live(roster, *device, next->public_key)) {
    rename_durably(folder / kNextKeyFile, folder / kKeyFile);
  }
}

}  // namespace meshtime
