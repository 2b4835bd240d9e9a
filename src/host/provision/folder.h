// The key and roster files in a device's folder. Errors are BadInput, and name the file.
#pragma once

#include <filesystem>

#include "device/roster/roster.h"

namespace meshtime {

inline constexpr const char* kKeyFile = "key";
/// The key that a rotation will bring in. It becomes `key` once the old one is retired.
inline constexpr const char* kNextKeyFile = "key.next";
inline constexpr const char* kRosterFile = "roster";
/// A daemon's second copy, from which it starts if the first is damaged.
inline constexpr const char* kRosterCopyFile = "roster.copy";
inline constexpr const char* kRosterLockFile = "roster.lock";
/// Empty. It is there from the making of `key` until the first start.
inline constexpr const char* kUnstartedFile = "unstarted";
/// The public key of the mine that `meshtime join` named.
inline constexpr const char* kAuthorityFile = "authority";

/// Reads a roster file and checks it against the authority that it names. Refuses a draft.
RosterPtr load_roster(const std::filesystem::path& file, const Scheme& scheme = ed25519());
/// The same, but takes a draft too.
RosterPtr load_roster_or_draft(const std::filesystem::path& file, const Scheme& scheme = ed25519());
/// Replaces the file in one durable step.
void save_roster(const std::filesystem::path& file, const Roster& roster);

/// A device's roster, or its copy if that is damaged.
RosterPtr roster_or_its_copy(const std::filesystem::path& folder, const Scheme& scheme = ed25519());

/// Gives a folder the key of a device that has never run, and marks it so.
void write_first_key(const std::filesystem::path& folder, const KeyPair& key);
/// Removes that mark. True only if it was there, and is gone for good.
bool take_unstarted_mark(const std::filesystem::path& folder);

void pin_authority(const std::filesystem::path& folder, const PublicKey& authority,
                   const std::optional<PublicKey>& signer = {});
std::optional<PublicKey> pinned_authority(const std::filesystem::path& folder);
/// The authority's successor, if one was pinned with it.
std::optional<PublicKey> pinned_signer(const std::filesystem::path& folder);
/// True from `meshtime join` until the folder has a roster.
bool awaits_roster(const std::filesystem::path& folder);

struct DeviceFiles {
  DeviceId device = 0;
  KeyPair key;  ///< Live in `roster`.
  RosterPtr roster;
  std::optional<KeyPair> next_key;
};

/// Also throws if the device is not enrolled, or has no live key.
DeviceFiles load_device(const std::filesystem::path& folder, const Scheme& scheme = ed25519());

struct LiveKey {
  DeviceId device = 0;
  KeyPair key;
};

/// The key in `file`, or once that is retired the one beside it in FILE.next. Throws if neither is live.
LiveKey read_live_key(const std::filesystem::path& file, const Roster& roster);
/// The same, and throws unless it is a collector's.
LiveKey read_collector_key(const std::filesystem::path& file, const Roster& roster);

/// `key.next` if there is one, else `key`.
KeyPair newest_key(const std::filesystem::path& folder);

/// Brings a folder up to `roster`: saves it unless the folder's is as new, and drops a retired key for the
/// next. Throws if the folder is another mine's.
void update_folder(const std::filesystem::path& folder, const Roster& roster);
/// Sees to it that the folder has two sound copies of the roster on which its device would start.
void keep_two_rosters(const std::filesystem::path& folder);

}  // namespace meshtime
