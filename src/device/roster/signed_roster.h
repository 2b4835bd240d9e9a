// Opening the bytes of a roster file.
#pragma once

#include "device/roster/roster.h"
#include "device/roster/shelf.h"

namespace meshtime {

/// Checks a roster file against the authority that it names, and gives its newest version. The roster reads
/// `file` in place, and holds `owner` to keep it alive. The shelf must outlive every later version.
Checked<RosterPtr> read_roster(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme,
                               RosterShelf* shelf = nullptr);

/// The file that holds this version and its history, or a part of that file.
Bytes roster_bytes(const Roster& roster, std::uint64_t offset = 0, std::size_t most = SIZE_MAX);

/// True if `roster` is `other`, follows from it, or has merged it.
inline bool includes(const Roster& roster, const Roster& other) {
  return roster.find(other.version(), other.head()) != nullptr;
}
/// True if each has an update that the other lacks.
inline bool have_parted(const Roster& a, const Roster& b) { return !includes(a, b) && !includes(b, a); }
/// The last version before their files differ, or 0 if they were founded apart.
std::uint32_t last_shared_version(const Roster& a, const Roster& b);

/// True if `device` may sign with `key` under this version.
bool is_live(const Roster& roster, DeviceId device, const PublicKey& key);

/// True if `key` founded the roster, or has signed an update as its signer. To be named shows nothing, as
/// anybody can name a public key.
bool has_signed(const Roster& roster, const PublicKey& key);

// The rest is for hosts.

/// As `read_roster`, but throws BadInput.
RosterPtr open_roster(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme = ed25519());
RosterPtr open_roster(Bytes file, const Scheme& scheme = ed25519());

/// The pin: throws NotProven unless the roster is this authority's.
void require_authority(const Roster& roster, const PublicKey& authority);

/// `device 17`, with its name if it has one.
std::string describe_device(const Roster& roster, DeviceId device);
template <class Devices>
std::string describe_devices(const Roster& roster, const Devices& devices) {
  std::string text;
  for (const DeviceId device : devices) text += (text.empty() ? "" : ", ") + describe_device(roster, device);
  return text;
}
/// A name or a place, safe to show on a terminal.
std::string printable(std::string text);

}  // namespace meshtime
