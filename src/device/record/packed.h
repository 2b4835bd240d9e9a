// An entry as it is stored: its evidence is named by tag, so that each part is kept only once.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "device/record/entry.h"

namespace meshtime {

/// The start of a blob's digest. It only finds the blob: the entry's signature covers the whole of it.
using Tag = std::array<std::uint8_t, 8>;
Tag tag_of(ByteView blob, const Scheme& scheme);

/// The start of a part's tag. A wrong match only makes the entry's signature fail.
using ShortTag = std::array<std::uint8_t, 3>;
inline ShortTag short_tag(const Tag& tag) { return Reader(tag).array<sizeof(ShortTag)>(); }

/// Bytes that entries share: evidence parts, and packed terms.
struct Blob {
  Tag tag{};
  SharedBytes bytes;
};

Bytes pack_terms(const Terms& terms);

/// `blobs` are the entry's packed terms, then its parts.
Bytes pack_entry(const Entry& entry, std::span<const Blob> blobs);

/// What can be read of a packed entry without its blobs.
struct PackedHead {
  LogId log;
  Seq seq = 0;
  std::vector<Tag> tags;  ///< Of its terms, then its parts.
  Digest previous{};
  Signature signature{};
};

/// These two take untrusted bytes, and check no signature.
std::optional<PackedHead> peek_packed(ByteView packed);
std::optional<Entry> unpack_entry(ByteView packed, std::span<const Blob> blobs);
/// Whether it has an alarm, which takes no blob to tell. Nothing is verified.
bool is_urgent(ByteView packed);

}  // namespace meshtime
