// What a mirror asks of a gateway, and what it gets. The bytes are in docs/formats-gateways.md.
#pragma once

#include "archive/keeper.h"
#include "archive/segment.h"
#include "common/base/time.h"
#include "inquiry/intake/arrears.h"

namespace meshtime::mirror {

inline constexpr std::size_t kMostAskBytes = 1024;
inline constexpr std::size_t kMostHaulBytes = 256U << 20U;
inline constexpr std::size_t kMostItems = 100'000;
/// This bit of a place is clear if version 0.5, which named none, began to fill that archive.
inline constexpr std::uint64_t kOwnPlace = 1;

/// Begins a `Haul::problem` that is about the mirror's archive or key.
inline constexpr std::string_view kGivesNothingUp = "gives nothing up to this archive, as ";

struct Ask {
  archive::Cursor after;
  std::uint32_t roster_version = 0;
  Digest roster_head{};
  bool waits = false;  ///< The answer may wait a few seconds for news.
  /// In place of news, it wants the next part of the old segments, and has read back all earlier parts.
  bool relieves = false;
  bool holds_retired = false;  ///< With that: it has read back all that the last answer listed.
  bool proves = true;          ///< By archive/proof.h, as version 0.5 did not.
  std::int64_t date_s = 0;     ///< Its host's, if it proves.
  /// The same, which of its key's archives it fills. That is its `Keeper::place`.
  std::uint64_t place = 0;
  bool wants_tries = false;               ///< Of the retired segments that the news passes over.
  std::optional<archive::Keeper> keeper;  ///< In a relief. Version 0.6 did not say.
  /// All before it is on the mirror's disk. It lags `after` while there are gaps. Version 0.7 did not say.
  std::optional<archive::Cursor> stored;
  bool is_stray =
      false;  ///< Its host knows that this is not the archive that is meant, so that counts for nothing.
};

struct Haul {
  std::string refusal;    ///< If it is not empty, nothing else counts.
  Bytes roster;           ///< If the asker may lack it.
  std::string addresses;  ///< Of the other gateways, as a gateway saves them, if they have changed.
  archive::Cursor cursor;
  bool at_end = false;
  MeshTime reached;     ///< At the end: when the gateway last noted that it was adding, if it has.
  bool skips = false;   ///< Some of what arrived is retired or lost.
  std::string problem;  ///< Some of it could not be read, and should be asked for again later.
  std::vector<archive::Items> packs;
  archive::Places retired;  ///< All, if that is new and it skips or ends. In a relief, those of one segment.
  /// With all of those: none of their stamps is later. Version 0.5 did not say.
  std::optional<MeshTime> retired_until;
  Bytes tries;                                  ///< For `inquiry::read_tries`, if they were wanted.
  bool knows_keepers = true;                    ///< It goes by `archive::Keepers`. Earlier versions did not.
  std::optional<inquiry::Shortfall> shortfall;  ///< In news that skips or ends. Version 0.7 did not say.
};

Bytes encode(const Ask& ask);
Bytes encode(const Haul& haul);
/// These take untrusted bytes, pass over any that a later version has added, and throw BadInput.
Ask decode_ask(ByteView bytes);
Haul decode_haul(ByteView bytes);

}  // namespace meshtime::mirror
