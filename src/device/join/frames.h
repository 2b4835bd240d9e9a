// What a newcomer and its neighbours say to each other. docs/formats-roster.md has the bytes.
//
//   newcomer   knock ... knock ... knock           want            want
//   neighbour       word                 offer          pieces          pieces
#pragma once

#include <variant>

#include "device/roster/roster.h"

namespace meshtime::join {

/// A want names this many pieces, from the first that is lacking.
inline constexpr std::size_t kWindow = 16;
/// The most that a frame adds to a piece of the roster.
inline constexpr std::size_t kPieceOverhead = 18;

/// Names a mine, or a newcomer. It proves nothing, but a mistyped key has another.
std::uint32_t tag_of(const PublicKey& key);

struct Knock {
  std::uint32_t mine = 0;
  PublicKey key{};
  std::uint8_t channel = 0;  ///< On which the newcomer listens.
  friend bool operator==(const Knock&, const Knock&) = default;
};

/// What became of a knock. Anybody can forge it, so it is only for people.
struct Word {
  enum class Says : std::uint8_t { passed_on, no_gateway, key_ended, other_mine };
  std::uint32_t newcomer = 0;
  Says says = Says::passed_on;
};

/// A device's word that the authority's key has been replaced.
struct Succession {
  using Mark = std::array<std::uint8_t, 8>;

  std::uint32_t witness = 0;
  Mark update{};  ///< Of the last that has done so.
  Signature signature{};
};
/// Of each update that has, in order.
std::vector<Succession::Mark> successions_in(const Roster& roster);
/// What its signature covers.
Bytes signed_bytes(const Succession& succession, const PublicKey& newcomer);

struct Offer {
  std::uint32_t ticket = 0;  ///< Names the transfer.
  std::uint32_t newcomer = 0;
  PublicKey sponsor{};
  std::size_t roster_bytes = 0;
  std::size_t piece_bytes = 0;
};

// These two end in a MAC, under the key that the newcomer and its sponsor share.

struct Want {
  std::uint32_t ticket = 0;
  std::uint32_t train = 0;  ///< The one that it answers. The offer is the first.
  std::size_t held = 0;     ///< Bytes, from the start.
  std::uint16_t ahead = 0;  ///< Bit N is set if it has the piece N places after those.
};

struct Piece {
  std::uint32_t ticket = 0;
  std::uint32_t train = 0;  ///< The one that it ends, or 0 if more follow.
  std::size_t offset = 0;
  ByteView bytes;
};

/// Views point into the frame. It is empty for what is malformed, or of a kind that is unknown.
using Frame = std::variant<std::monostate, Knock, Word, Offer, Want, Piece, Succession>;

/// These take what `knock_body` gives.
Frame decode(ByteView body);
bool is_authentic(ByteView body, const SharedKey& key, const Scheme& scheme);

Bytes encode(const Knock& knock);
Bytes encode(const Word& word);
Bytes encode(const Succession& succession);
Bytes encode(const Offer& offer);
Bytes encode(const Want& want, const SharedKey& key, const Scheme& scheme);
Bytes encode(const Piece& piece, const SharedKey& key, const Scheme& scheme);

}  // namespace meshtime::join
