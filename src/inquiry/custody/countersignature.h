// RFC 3161 time-stamp requests and replies, by OpenSSL.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/crypto/crypto.h"

namespace meshtime::inquiry {

inline constexpr std::size_t kMaxCountersignatureBytes = std::size_t{1} << 20U;

/// A request for a SHA-256 digest, which asks for the authority's certificate too.
Bytes countersignature_request(const Digest& root);

struct Countersignature {
  Bytes digest;
  std::string time;               ///< As in `2027-01-15T08:04:23.25Z`.
  std::int64_t unix_seconds = 0;  ///< The same, rounded down.
  std::optional<std::int64_t> accuracy_us;

  /// Its time and accuracy, for people.
  [[nodiscard]] std::string describe() const;
};

/// What an authority sent, as a whole reply: some send only the token, and some write it in base64.
Bytes as_reply(ByteView sent);
/// What a reply says, unverified. Throws NotProven if it is none, or the authority refused.
Countersignature read_countersignature(ByteView reply);
/// How far a reply is known to be as its authority sent it, from worst to best.
enum class Intact : std::uint8_t {
  no,
  unknown,  ///< It does not carry all the certificates that it needs.
  by_itself,
  as_checked,  ///< The very bytes that passed `check_countersignature`.
};
/// By the certificates in the reply, which anybody may have made. So it finds damage, and no forgery.
Intact is_intact(ByteView reply, const Digest& root);
/// Throws NotProven unless it is for this root, by a time-stamping authority that a certificate in the file
/// (PEM or DER) vouched for at the countersignature's own time.
void check_countersignature(ByteView reply, const Digest& root, const std::filesystem::path& trusted);

}  // namespace meshtime::inquiry
