// What clients ask of a device's log, and what they get back.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "common/base/answer.h"
#include "common/crypto/crypto.h"
#include "device/log/log_report.h"
#include "device/record/receipt.h"

namespace meshtime {

/// How long a stamp waits for neighbours that are heard but do not sign, before its client is told so.
inline constexpr Nanos kInDoubtAfter = 20 * kSecond;

using RetryKey = std::array<std::uint8_t, 16>;

struct StampRequest {
  std::uint64_t ticket = 0;  ///< The caller's name for this request; it comes back in the result.
  Digest digest{};           ///< SHA-256 of the event.
  Counter at;                ///< The reading captured at the event.
  /// A request repeated with the same key gets the first stamp again, also after a restart.
  std::optional<RetryKey> retry_key;
  /// The boot that `at` counts from, if the caller knows. For an earlier one, only the retry key is looked
  /// up.
  std::optional<BootId> boot;
  std::string label;  ///< See device/record/label.h.
  /// Why it may get no new stamp, if so. Its retry key is still looked up.
  std::string refusal;
  /// Another key that finds the same stamp. A new one is issued only if neither has been used.
  std::optional<RetryKey> second_key;
};

/// The outcome of `stamp` or `get`.
struct StampResult {
  std::uint64_t ticket = 0;
  std::string error;  ///< Empty if the stamp was issued or found.
  std::string id;
  Answer answer;
  int copies = 0;                 ///< This disk, and the others that are known to have been given the record.
  Bytes record;                   ///< Self-contained.
  std::vector<Receipt> receipts;  ///< Those that this device has for the record's entry.
  /// With an error: the event is signed as `id`, but is not on enough disks, or its record is not here. With
  /// no `id`, its retry key may have been used. Any other error means that the event is in no log.
  bool in_doubt = false;
  /// With that: it was stamped as `id`, whose record is erased, as an archive has it. Asking again is no use.
  bool settled = false;
};

/// How much of its disk a device lends to its neighbours. Past these it declines their copies.
struct CopyLimits {
  std::uint64_t bytes_per_issuer = std::uint64_t{256} << 20U;
  std::uint64_t bytes = std::uint64_t{2} << 30U;
  /// Near this size, the device's own archived entries are erased. Others never are.
  std::uint64_t own_bytes = std::uint64_t{256} << 20U;
};

}  // namespace meshtime
