// The one exchange by which logs move: "here are some entries; what do you have?" See
// docs/formats-records.md.
#pragma once

#include "device/log/cable.h"
#include "device/log/store/packed_entry.h"
#include "device/net/context.h"

namespace meshtime {

inline constexpr std::size_t kMaxInventory = 64;
/// A statement lists no more ranges than this of one set, and an inventory no more than the second in all.
inline constexpr std::size_t kMaxStatedRanges = 48;
inline constexpr std::size_t kMaxInventoryRanges = 128;
inline constexpr Nanos kLongestAcquaintance = 86'400 * kSecond;
inline constexpr std::size_t kMaxStatements = 40;
/// The most places that one request can have read again.
inline constexpr Seq kMaxSpan = 1024;

struct Request {
  /// Absent for the log of the last entries from the same sender.
  std::optional<LogId> log;
  /// It asks about every log of that device's from this one on, in the order of their ids.
  bool inventory = false;
  /// A holder answers with its receipt for the one entry, in place of a statement.
  bool wants_receipt = false;
  /// A gateway asks all others, and not just its partner.
  bool everywhere = false;
  /// The sender has started, erased or found damage since it last asked, so it may have fewer copies.
  bool shrunk = false;
  /// The sender's disk was empty, so a neighbour says how long it may have known the sender.
  bool lacking = false;
  /// With that: it has never started before, unless its whole folder has been put back.
  bool is_new = false;
  /// The sender can read nothing, so its holders answer for its entries.
  bool disk_dead = false;
  /// Two archives have the entries, so they are worth only room that is to spare.
  bool archived = false;
  /// A neighbour is to prove all that it has of `span`, and send none. One of 0.7 sends them all the same.
  bool wants_proof = false;
  std::optional<std::uint64_t> nonce;
  /// With a nonce. A neighbour sends these entries back, a holder further away proves that it has the first,
  /// and an archive reads them again before it answers. A statement that is cut short begins at its first
  /// place.
  RangeSet::Range span;
  Bytes checkpoint;       ///< In its short form, or empty.
  Bytes acknowledgement;  ///< A collector's, or empty.
  RangeSet spared;        ///< With that: the places which it does not free.
  /// Within `span`. An archive proves which entries it has at these places: see `proof_of`. A vehicle's
  /// holder has its far copy of the first proved before it answers, and states only what it has just proved.
  RangeSet compared;
  /// Its issuer has got the entries before this clear, so a holder need not if that is lost.
  Seq clear_before = 0;
  /// It takes back what it has said of the later ones.
  bool owed_again = false;
  /// From a vehicle: this other holder is the first to send the entry on.
  std::optional<DeviceId> lead;
  /// From a vehicle: these have not got out, so a holder answers for them again if it has been relieved.
  RangeSet still_owed;
  Bytes entries;  ///< See device/log/exchange/batch.h.
};

Bytes encode_request(const Request& request);
std::optional<Request> decode_request(ByteView bytes);

struct Place {
  LogId log;
  Seq seq = 0;

  friend std::strong_ordering operator<=>(const Place&, const Place&) = default;
};

/// What a device has now. Only the asker can check it.
struct Statement {
  DeviceId signer = 0;
  bool no_room = false;
  /// Of a request that went away from its sender: how it came, and how much further it should have gone.
  net::Path way;
  std::size_t short_by = 0;
  std::vector<LogHolding> logs;
  bool made_room = false;              ///< It has lately erased archived copies to make room.
  std::optional<Nanos> known_for;      ///< In whole seconds, and at most `kLongestAcquaintance`.
  std::optional<std::uint64_t> proof;  ///< See `proof_of`.
  RangeSet spread;                     ///< For a vehicle: the places that it has proved to be beyond a fall.
  /// It says nothing of places before the first, which is in the request's log, nor from the second on.
  Place from;
  std::optional<Place> until;
  bool disk_fails = false;  ///< With `no_room`: its disk is not full, so erasing would not help.
  /// Of an inventory: where each of its logs ended, if the last entries have been erased. Otherwise empty.
  std::vector<Seq> erased_ends;
  Bytes later;  ///< The lists of neighbours that were asked for, if any. See device/net/neighbour_list.h.

  /// Adds what there is room for of a log from `first` on, and sets `until` if that is not all. Logs are
  /// added in order.
  void list(const LogHolding& holding, Seq first);
  /// The places of a log that it speaks of, if it answers a request about that log.
  [[nodiscard]] RangeSet covers(const LogId& log) const;
};

/// A statement of one log. If that is too long to list whole, it begins at `first`.
Statement statement_of(DeviceId signer, const LogHolding& holding, Seq first);

/// What only a device that has the whole entry can work out for a fresh nonce. That of several is their sum.
std::uint64_t proof_of(const OpenedEntry& open, std::uint64_t nonce, const Scheme& scheme);

/// The same for all the entries at some places. It differs if any of those is a fork.
std::uint64_t proof_of(const EntrySignatures& signatures, const RangeSet& places, std::uint64_t nonce,
                       const Scheme& scheme);

/// Ties a statement to the request that it answers, so that no other will pass for it.
struct Challenge {
  DeviceId asker = 0;
  LogId log;
  std::uint64_t digest = 0;

  static Challenge of(DeviceId asker, const LogId& log, ByteView request, const Scheme& scheme);
};

/// Appends a statement under the MACs of `macs`, which are its signer's.
void write_statement(Writer& out, const Statement& statement, const Challenge& challenge, net::Macs& macs,
                     const net::Context& context);
/// Absent if the statement is not sound. A reader that is still `ok` can go on to the next.
std::optional<Statement> read_statement(Reader& in, const Challenge& challenge, net::Context& context);

inline bool is_by_a_live_key(const Receipt& receipt, const Roster& roster) {
  return roster.verify(receipt.holder, signed_bytes(receipt), receipt.signature);
}

/// The first byte of an answer.
enum class Reply : std::uint8_t {
  lacks,       ///< The request left out something that the receiver does not know. Anybody can forge this.
  receipt,     ///< Then a short receipt, and a statement too if its key has been retired.
  statements,  ///< Then statements, to the end.
  supply,      ///< Then one statement, and entries.
  stale,       ///< Then the epoch that the seal must cover. Anybody can forge this too.
};

inline Writer start_reply(Reply kind) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(kind));
  return out;
}

}  // namespace meshtime
