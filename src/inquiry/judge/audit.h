// Checks a whole archive.
#pragma once

#include <atomic>

#include "inquiry/judge/judge.h"
#include "inquiry/judge/scrub.h"

namespace meshtime::inquiry {

struct AuditOptions {
  std::size_t threads = 1;
  Nanos allowed_delay = kAllowedDelay;
  bool afresh = false;                        ///< Believes nothing that was found in a large archive before.
  std::optional<std::uint64_t> reread_bytes;  ///< See `scrub`.
};

/// Each counts what has verified so far.
struct AuditCounts {
  std::atomic<std::uint64_t> records;
  std::atomic<std::uint64_t> entries;
  std::atomic<std::uint64_t> receipts;
  std::atomic<std::uint64_t> notes;
  std::atomic<std::uint64_t> devices;  ///< Whose logs are held.
};

/// Calls `report` from any thread, in no order. Memory grows with the numbers of logs and of accusations, but
/// not of records.
Scrubbed audit(const Archive& archive, const AuditOptions& options, AuditCounts& counts,
               const Report& report);

}  // namespace meshtime::inquiry
