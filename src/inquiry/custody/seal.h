// Seals: manifests that an archive keeps, so that what it held then can be countersigned and checked later.
#pragma once

#include "inquiry/archive.h"
#include "inquiry/custody/countersignature.h"
#include "inquiry/custody/item_log.h"

namespace meshtime::inquiry {

inline constexpr const char* kManifestFile = "manifest";
inline constexpr const char* kRequestFile = "manifest.tsq";
inline constexpr const char* kReplyFile = "manifest.tsr";

inline constexpr const char* kReplyIsDamaged =
    "its countersignature is damaged. Collect a sound copy, or give `seal` the reply again";

/// What the first lines of a seal's manifest say. They are not held against its root.
struct SealHead {
  std::filesystem::path folder;
  Digest root{};
  int version = 0;  ///< Zero if they cannot be read.
  Digest roster{};
  Digest sources{};
  std::optional<Manifest::Extension> extends;
  ItemLog log;  ///< Empty if a seal that it extends is gone.

  [[nodiscard]] bool may_cover(const Manifest& now) const {
    return roster == now.roster && sources == now.source_list.digest;
  }
};

/// Each comes after the one that it extends, and the longest lines last.
std::vector<SealHead> heads_of_seals(const Archive& archive);
/// A name for it in a catalogue, which changes with its files.
std::string memo_of_seal(const std::filesystem::path& folder);

struct Seal {
  std::filesystem::path folder;      ///< Named for its root.
  std::optional<Manifest> manifest;  ///< Absent if it cannot be read, or does not have that root.
  Bytes countersignature;            ///< An RFC 3161 reply; empty if there is none.
  ItemLog log;
};

/// Without its statements, it takes only the sources from its account.
Seal read_seal(const SealHead& head, bool with_statements = true);
/// Whether it has the text of each page that no earlier seal does.
bool has_its_pages(const Seal& seal, DeviceId device);
Intact reply_is_intact(const Seal& seal);
/// It must have passed `check_countersignature`.
void keep_reply(Seal& seal, const Bytes& reply);

/// Writes the manifest, its items, and a request for a countersignature. An archive that has not changed
/// gives the seal that it has already.
Seal make_seal(const Archive& archive, std::size_t threads);
std::vector<Seal> seals_of(const Archive& archive);
/// Mends the seals that `to` has. With `all` it takes the rest, and damaged ones too, so that the audit goes
/// on naming them. It must hold all that `from` does.
void copy_seals(const Archive& from, const Archive& to, bool all);
/// In hexadecimal: those of its seals, or the one that an excerpt was cut from.
std::vector<std::string> roots_of(const Archive& archive);

/// Visits the items of a device that a seal adds to those of any that it extends. False if its list is
/// damaged, so that they mean nothing.
bool sealed_items(
    const Seal& seal, DeviceId device, const ItemVisitor& visit = [](const Summary&) {});

}  // namespace meshtime::inquiry
