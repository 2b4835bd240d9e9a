// The bytes of a roster file: a founding list, then signed updates. docs/formats-roster.md gives the layout.
#pragma once

#include "common/base/codec.h"
#include "device/roster/roster.h"

namespace meshtime::roster_format {

/// A founding list gains a calendar and places in format 2, further ratings in 3, a spare key in 4, sites in
/// 5, and in 6 the rule that its spare is guarded.
inline constexpr std::uint8_t kFormat = 6;
inline constexpr std::size_t kEntryBytes = 64;
/// The flags of an entry.
inline constexpr unsigned kVehicle = 1, kAnchor = 2, kCollector = 4, kGateway = 8, kParked = 16;
inline constexpr std::size_t kPlaceItemBytes = sizeof(DeviceId) + kMaxPlaceBytes;
inline constexpr std::size_t kMaxPayloadBytes = 768;  ///< Keeps an update within a frame of 1,024 bytes.
/// An update grows by a header each time that it is carried, so this bounds how deep merges nest.
inline constexpr std::size_t kMaxCarriedBytes = 2048;
inline constexpr std::size_t kMaxBranches = 256;
inline constexpr std::uint32_t kMaxVersion = 200'000;
inline constexpr std::size_t kMaxFileBytes = std::size_t{256} << 20U;
/// A roster that is still being put together, and that no device may run on.
inline constexpr std::uint32_t kDraftVersion = 0;
inline constexpr std::uint32_t kFirstVersion = 1;

/// What precedes the founding entries.
struct Header {
  std::uint32_t version = kFirstVersion;
  PublicKey authority{};
  TrueTime effective;
  MineRules rules;
  std::uint32_t devices = 0;
  std::vector<DeviceId> voters;
  std::uint32_t places = 0;  ///< How many items with a place follow the entries, in order of device.
  std::optional<PublicKey> spare;
  std::uint32_t site_bytes = 0;   ///< The size of the blocks of sites that follow the places.
  bool spare_is_guarded = false;  ///< Only it can replace itself.
};

enum class Change : std::uint8_t {
  enrol = 1,
  rotate,
  retire,
  revoke,
  reseat,
  new_era,
  calendar,
  place,
  gateway,
  spare,  ///< Only while no spare is guarded.
  successor,
  withdraw,
  site,
  survey,
  cover,
  rename,
  role,
  carry,  ///< One update of another branch, for the merge that follows.
  merge,
  guarded_spare,
  /// This and all above are for later releases, to say what an older program may safely pass over.
  first_optional = 128,
};

inline bool is_signed_by_spare(Change change) {
  return change == Change::successor || change == Change::guarded_spare;
}
/// Whether it changes who may sign.
inline bool names_a_key(Change change) { return change == Change::spare || is_signed_by_spare(change); }

struct Update {
  std::uint32_t version = 0;
  Digest previous{};
  TrueTime effective;
  Change change = Change::enrol;
  ByteView items;
  std::optional<TrueTime> signed_at;  ///< Absent before format 3.
};

/// 0 where items have no fixed size.
std::size_t item_bytes(Change change);

// No reader checks a signature. `write_entry` and `write_place` are for hosts, and throw BadInput.
void write_header(Writer& out, const Header& header);
Checked<Header> read_header(Reader& in);
/// What the authority signs for a founding list whose header and entries have this digest.
Bytes founding_message(const Digest& digest);

void write_entry(Writer& out, const RosterEntry& entry);
std::uint8_t flags_of(const RosterEntry& entry);
void set_flags(RosterEntry& entry, unsigned flags);
/// Up to the first zero byte.
std::string read_text(ByteView padded);
/// Both take `kEntryBytes` bytes.
RosterEntry read_entry(ByteView bytes);
PublicKey entry_key(ByteView bytes);
/// Checks the flags of entries laid end to end, and says whether any is an anchor.
Checked<bool> any_anchor(ByteView entries);

void write_calendar(Writer& out, const MineRules& rules);
void read_calendar(Reader& in, MineRules& rules);
void write_place(Writer& out, DeviceId device, const std::string& place);
/// Takes `kPlaceItemBytes` bytes.
std::string read_place(ByteView item);

/// The update without its signature, which is what the authority signs.
void write_update(Writer& out, const Update& update);
/// Leaves `in` at the signature.
Checked<Update> read_update(Reader& in);

}  // namespace meshtime::roster_format
