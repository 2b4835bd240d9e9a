// The one exchange by which logs move: "here are some entries; what do you have?" See
// docs/formats-records.md.
#pragma once

#include "device/log/cable.h"
#include "device/net/context.h"

namespace meshtime {

inline constexpr std::size_t kMaxInventory = 64;
inline constexpr std::size_t kMaxStatements = 40;
/// The most places that one request can have read again.
inline constexpr Seq kMaxSpan = 1024;

struct Request {
  /// Absent for the log of the last entries from the same sender.
  std::optional<LogId> log;
  /// It asks about every log of that device's, and not the one.
  bool inventory = false;
  /// A holder answers with its receipt for the one entry, in place of a statement.
  bool wants_receipt = false;
  /// A gateway asks all others, and not just its partner.
  bool everywhere = false;
  /// The sender has started, erased or found damage since it last asked, so it may have fewer copies.
  bool shrunk = false;
  std::optional<std::uint64_t> nonce;
  /// With a nonce. A holder sends these entries back, and an archive reads them again before it answers.
  RangeSet::Range span;
  Bytes checkpoint;       ///< In its short form, or empty.
  Bytes acknowledgement;  ///< A collector's, or empty.
  Bytes entries;          ///< See device/log/batch.h.
};

Bytes encode_request(const Request& request);
std::optional<Request> decode_request(ByteView bytes);

/// What a device has now. Only the asker can check it.
struct Statement {
  DeviceId signer = 0;
  bool no_room = false;
  /// Of a request that went away from its sender: how it came, and how much further it should have gone.
  net::Path way;
  std::size_t short_by = 0;
  std::vector<LogHolding> logs;
};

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

/// The first byte of an answer.
enum class Reply : std::uint8_t {
  lacks,       ///< The request left out something that the receiver does not know. Anybody can forge this.
  receipt,     ///< Then a short receipt.
  statements,  ///< Then statements, to the end.
  supply,      ///< Then one statement, and entries.
};

inline Writer start_reply(Reply kind) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(kind));
  return out;
}

}  // namespace meshtime
