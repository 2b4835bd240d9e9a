// The proof that the start of a log is safe at the surface, so that its issuer and holders may erase it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "device/record/receipt.h"

namespace meshtime {

inline constexpr std::size_t kMaxAcknowledgements = 8;

/// Every entry of `log` before `end` is archived.
struct Archived {
  LogId log;
  Seq end = 0;
};

/// Signed by a gateway or a collector in good standing.
bool is_from_the_surface(const Acknowledgement& acknowledgement, const Roster& roster);

/// Those among verified acknowledgements of one log that prove the most of it: one collector's, or two
/// gateways'. Empty if they prove nothing. The last ends where the proof does.
std::vector<Acknowledgement> best_proof(std::span<const Acknowledgement> verified, const Roster& roster);

/// Takes untrusted bytes that `write_acknowledgements` made.
std::optional<Archived> verify_archive_proof(ByteView proof, const Roster& roster);

/// At most `kMaxAcknowledgements`, all of one log.
void write_acknowledgements(Writer& out, std::span<const Acknowledgement> acknowledgements);
std::vector<Acknowledgement> read_acknowledgements(Reader& in);

}  // namespace meshtime
