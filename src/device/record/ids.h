// The names of logs, entries and stamps.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/base/codec.h"
#include "common/base/ids.h"

namespace meshtime {

enum class Stream : std::uint8_t {
  stamps = 0,   ///< Copied to neighbours.
  journal = 1,  ///< Trails and accusations, kept only by their author.
};

/// Each start of a device begins new logs, so no place in a log is used twice, whatever became of the disk.
struct LogId {
  DeviceId device = 0;
  BootId boot = 0;
  Stream stream = Stream::stamps;

  friend std::strong_ordering operator<=>(const LogId&, const LogId&) = default;
};

/// An entry's place in its log, from 0.
using Seq = std::uint64_t;
inline constexpr Seq kMaxSeq = (Seq{1} << 40U) - 2;
inline constexpr std::size_t kMaxStamps = 64;  ///< In one entry.

struct StampId {
  LogId log;
  Seq seq = 0;
  std::size_t index = 0;  ///< Among the entry's stamps.

  friend std::strong_ordering operator<=>(const StampId&, const StampId&) = default;
};

/// DEVICE-BOOT-SEQ-INDEX, such as `17-9f3a6c01d2e4b587-42-0`.
std::string to_string(const StampId& id);
std::optional<StampId> parse_stamp_id(std::string_view text);

/// Thirteen bytes that sort as the ids do.
void write_log_id(Writer& out, const LogId& log);
LogId read_log_id(Reader& in);

}  // namespace meshtime
