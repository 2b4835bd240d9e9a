// What clients ask of a device's log, and what they get back.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "common/base/answer.h"
#include "common/crypto/crypto.h"
#include "device/evidence/evidence.h"
#include "device/log/log_report.h"
#include "device/record/receipt.h"
#include "device/record/tries.h"

namespace meshtime {

/// How long a stamp waits for neighbours that are heard but do not sign, before its client is told so.
inline constexpr Nanos kInDoubtAfter = 20 * kSecond;

/// A device's ration of urgent stamps: so many at once, and one more for each such span.
inline constexpr Nanos kUrgentAtOnce = 8;
inline constexpr Nanos kUrgentEvery = 10 * kSecond;
inline constexpr Nanos kUrgentAfterARestart = 2;

/// As the boot of a request: its retry key is only looked up.
inline constexpr BootId kOnlyLookUp = 0;

struct StampRequest {
  std::uint64_t ticket = 0;  ///< The caller's name for this request; it comes back in the result.
  Digest digest{};           ///< SHA-256 of the event.
  Counter at;                ///< The reading captured at the event.
  /// A request that is repeated gets the first stamp again if the device has it, and else is another try.
  std::optional<RetryKey> retry_key;
  /// The boot that `at` counts from, if the caller knows. A keyed event of an earlier one gets no time.
  std::optional<BootId> boot;
  std::string label;  ///< See device/record/label.h.
  /// Why it may get no new stamp, if so. Its retry key is still looked up.
  std::string refusal;
  /// Another key that finds the same stamp. A new one is issued only if neither has been used.
  std::optional<RetryKey> second_key;
  std::optional<Bytes> data;  ///< The event itself, for the stamp to carry. `digest` is then ignored.
  bool urgent = false;        ///< Past the device's ration it is still an alarm, but overtakes nothing.
  /// For an `at` from before this start, which is below zero: what the host has kept of the last one.
  std::shared_ptr<const std::pair<Answer, Evidence>> recalled;
  bool at_call =
      false;  ///< The caller named no instant, so `at` is only when it asked, perhaps not for the first time.
  bool ends_a_span = false;  ///< It came with another request for the same file, at another instant.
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
  /// no `id`, an earlier try may be logged. Any other error means that this try is in no log, and that no
  /// other is known.
  bool in_doubt = false;
  /// With that: it was stamped as `id`, whose record is erased, as an archive has it. Asking again is no use.
  bool settled = false;
  std::optional<bool> clear;      ///< It is beyond any one fall. Only its issuer can say.
  std::optional<bool> delivered;  ///< A gateway has said that its archive has it. The same.
  std::optional<Bytes> data;
  bool urgent = false;
};

/// How much of its disk a device lends to its neighbours. Past these it declines their copies. One issuer's
/// share leaves the others room if it lies.
struct CopyLimits {
  std::uint64_t bytes_per_issuer = std::uint64_t{1280} << 20U;
  std::uint64_t bytes = std::uint64_t{2} << 30U;
  /// Near this size, the device's own archived entries are erased. Others never are.
  std::uint64_t own_bytes = std::uint64_t{256} << 20U;
  /// Near these, archived copies are erased. The rest is kept for an outage, in which nothing can be.
  std::uint64_t calm_bytes_per_issuer = std::uint64_t{256} << 20U;
  std::uint64_t calm_bytes = std::uint64_t{1} << 30U;

  [[nodiscard]] CopyLimits in_calm() const {
    return {std::min(bytes_per_issuer, calm_bytes_per_issuer), std::min(bytes, calm_bytes), own_bytes};
  }
  /// A larger disk lends half of itself, up to four times the above. Ten stamps a second for 96 hours take
  /// 2.5 GiB if each has an entry to itself, as on mains.
  [[nodiscard]] CopyLimits on_a_disk_of(std::uint64_t size) const {
    const std::uint64_t eighths =
        std::clamp<std::uint64_t>(4 * size / std::max<std::uint64_t>(bytes, 1), 8, 32);
    return {bytes_per_issuer * eighths / 8, bytes * eighths / 8, own_bytes};
  }
};

}  // namespace meshtime
