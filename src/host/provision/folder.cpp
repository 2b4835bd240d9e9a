#include "host/provision/folder.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/format.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/provision/keys.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

/// One that is damaged counts as none, as the live key may be sound.
std::optional<KeyPair> read_next_key(const fs::path& folder) try {
  if (!exists(folder / kNextKeyFile)) return std::nullopt;
  return read_key(folder / kNextKeyFile);
} catch (const BadInput&) {
  return std::nullopt;
}

/// Whether a roster's file, however damaged, still names an authority that is far from this one's.
bool names_another_authority(const fs::path& file, const Roster& roster) {
  constexpr std::size_t kMagicBytes = 4;
  constexpr std::size_t kAuthorityAt = kMagicBytes + 1 + sizeof(std::uint32_t);
  std::string start(kAuthorityAt + sizeof(PublicKey), '\0');
  std::ifstream(file, std::ios::binary).read(start.data(), std::ssize(start));
  // Zeros are what a bad sector or a short file leaves, and name nobody.
  const auto differs = [](std::uint8_t wanted, std::uint8_t found) { return found != wanted && found != 0; };
  const auto differing = [&](std::size_t at, ByteView expected) {
    return std::inner_product(expected.begin(), expected.end(), bytes_of(start).subspan(at).begin(),
                              std::size_t{0}, std::plus(), differs);
  };
  return differing(0, ByteView(roster_bytes(roster)).first(kMagicBytes)) <= 1 &&
         differing(kAuthorityAt, roster.authority()) > sizeof(PublicKey) / 2;
}

[[noreturn]] void refuse_as_foreign(const fs::path& file) {
  throw BadInput(
      fmt::format("{} belongs to another mine. To move a device to another "
                  "mine, collect its records and empty its whole folder",
                  file.string()));
}

/// A damaged one is moved aside, not lost, as it may be the only copy of a later version.
RosterPtr sound_roster_or_none(const fs::path& file, const Roster& successor) {
  if (!exists(file)) return nullptr;
  try {
    load_roster_or_draft(file);
  } catch (const BadInput&) {
    if (names_another_authority(file, successor)) refuse_as_foreign(file);
    rename_durably(file, fs::path(file) += ".damaged");
    return nullptr;
  }
  return load_roster(file);
}

bool holds(const fs::path& file, const Roster& roster) try {
  return std::ranges::equal(map_file(file, roster_format::kMaxFileBytes).bytes, roster_bytes(roster));
} catch (const BadInput&) {
  return false;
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

LiveKey read_live_key(const fs::path& file, const Roster& roster) {
  const KeyPair key = read_key(file);
  const auto device = roster.holder(key.public_key);
  if (!device) {
    throw BadInput(fmt::format("the key {} in {} is not in the roster: enrol it, then install the new roster",
                               to_hex(key.public_key), file.string()));
  }
  if (is_live(roster, *device, key.public_key)) return {*device, key};
  if (const fs::path next = fs::path(file) += ".next"; exists(next)) {
    if (const KeyPair successor = read_key(next); is_live(roster, *device, successor.public_key))
      return {*device, successor};
  }
  throw BadInput(fmt::format("the key of device {} in {} has been {}", *device, file.string(),
                             roster.keys(*device).front().revoked ? "revoked" : "retired"));
}

RosterPtr roster_or_its_copy(const fs::path& folder, const Scheme& scheme) {
  const fs::path file = folder / kRosterFile;
  try {
    return load_roster(file, scheme);
  } catch (const BadInput&) {
    // It may have been moved aside, with no room or time to write it again.
    const fs::path damaged = exists(file) ? file : fs::path(file) += ".damaged";
    if (!exists(damaged) || !exists(folder / kRosterCopyFile)) throw;
    try {
      RosterPtr copy = load_roster(folder / kRosterCopyFile, scheme);
      if (!names_another_authority(damaged, *copy)) return copy;
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): the first file's fault is the one to tell.
    }
    throw;
  }
}

void write_first_key(const fs::path& folder, const KeyPair& key) {
  write_key(folder / kKeyFile, key);
  publish_file(folder / kUnstartedFile, {}, Publish::replace);
}

bool take_unstarted_mark(const fs::path& folder) try {
  if (!fs::remove(folder / kUnstartedFile)) return false;
  sync_folder_of(folder / kUnstartedFile);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

void pin_authority(const fs::path& folder, const PublicKey& authority,
                   const std::optional<PublicKey>& signer) {
  const std::string lines = to_hex(authority) + '\n' + (signer ? to_hex(*signer) + '\n' : "");
  publish_file(folder / kAuthorityFile, bytes_of(lines), Publish::replace);
}

static std::optional<PublicKey> pinned_key(const fs::path& folder, bool second) {
  const fs::path file = folder / kAuthorityFile;
  if (std::error_code denied; !exists(file, denied)) return std::nullopt;
  std::string text;
  std::ifstream lines(file);
  lines >> text;
  if (second && !(lines >> text)) return std::nullopt;
  try {
    return parse_public_key(text);
  } catch (const BadInput&) {
    throw BadInput(fmt::format("{} is damaged: run `meshtime join --authority` again", file.string()));
  }
}

std::optional<PublicKey> pinned_authority(const fs::path& folder) { return pinned_key(folder, false); }
std::optional<PublicKey> pinned_signer(const fs::path& folder) { return pinned_key(folder, true); }

bool awaits_roster(const fs::path& folder) {
  std::error_code denied;
  return !exists(folder / kRosterFile, denied) && !exists(folder / kRosterCopyFile, denied) &&
         pinned_authority(folder);
}

DeviceFiles load_device(const fs::path& folder, const Scheme& scheme) {
  read_key(folder / kKeyFile);  // The key is made first, so its lack is the first thing to tell.
  const RosterPtr roster = roster_or_its_copy(folder, scheme);
  const auto [device, key] = read_live_key(folder / kKeyFile, *roster);
  return {device, key, roster, read_next_key(folder)};
}

LiveKey read_collector_key(const std::filesystem::path& file, const Roster& roster) {
  const LiveKey live = read_live_key(file, roster);
  if (!roster.entry(live.device).value_or(RosterEntry{}).collector)
    throw BadInput(fmt::format("{} is not the key of a collector", file.string()));
  return live;
}

KeyPair newest_key(const fs::path& folder) {
  const auto lock = lock_file(folder / kRosterLockFile);
  return read_key(folder / (exists(folder / kNextKeyFile) ? kNextKeyFile : kKeyFile));
}

void update_folder(const fs::path& folder, const Roster& roster) {
  const auto lock = lock_file(folder / kRosterLockFile);
  const KeyPair key = read_key(folder / kKeyFile);
  const fs::path file = folder / kRosterFile;
  const RosterPtr held = sound_roster_or_none(file, roster);
  if (held && last_shared_version(*held, roster) == 0) refuse_as_foreign(file);
  if (held && have_parted(*held, roster))
    throw BadInput(
        fmt::format("{} is another branch of that roster: see `meshtime roster merge`", file.string()));
  if (!held || held->version() < roster.version()) {
    save_roster(file, roster);
    try {
      if (exists(folder / kRosterCopyFile)) save_roster(folder / kRosterCopyFile, roster);
    } catch (const std::runtime_error&) {
      remove(folder /
             kRosterCopyFile);  // An old one is worse than none. The daemon's next start tries again.
    }
  }

  const std::optional<KeyPair> next = read_next_key(folder);
  if (!next) return;
  const auto device = roster.holder(key.public_key);
  if (device && !is_live(roster, *device, key.public_key) && is_live(roster, *device, next->public_key)) {
    rename_durably(folder / kNextKeyFile, folder / kKeyFile);
  }
}

void keep_two_rosters(const fs::path& folder) {
  const RosterPtr roster = roster_or_its_copy(folder, ed25519());
  if (!holds(folder / kRosterFile, *roster)) return update_folder(folder, *roster);
  if (holds(folder / kRosterCopyFile, *roster)) return;
  const auto lock = lock_file(folder / kRosterLockFile);
  save_roster(folder / kRosterCopyFile, *load_roster(folder / kRosterFile));
}

}  // namespace meshtime
