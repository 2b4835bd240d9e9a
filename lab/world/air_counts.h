// What became of one radio's frames, for diagnosis.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "device/mac/radio.h"

namespace meshtime::lab {

/// What became of a frame at a receiver in range. Of several causes, the first here is counted.
enum class Fate : std::uint8_t {
  heard,
  asleep,
  other_channel,
  deaf,  ///< The radio was waking, switching or sending.
  collision,
  loss,
  fade,
  jam,
  other_traffic,  ///< Only an answer is lost to it.
};

/// Why a frame did not leave.
enum class Drop : std::uint8_t {
  air_busy,  ///< Or jammed.
  other_traffic,
  radio_busy,
  too_soon,
  work_not_done,
  queue_full,
  impossible,  ///< Too long, on no channel, timed on a radio that cannot, or an answer to nothing.
};

/// Trivially copyable, so that processes can share it.
struct AirCounts {
  static constexpr std::size_t kFates = 9;
  static constexpr std::size_t kDrops = 7;
  static constexpr std::size_t kKinds = 16;
  static constexpr std::size_t kDepartures = 3;
  static constexpr std::size_t kSize = kFates + kDrops + kKinds * kDepartures;

  std::uint64_t& operator[](Fate fate) { return all.at(static_cast<std::size_t>(fate)); }
  std::uint64_t& operator[](Drop drop) { return all.at(kFates + static_cast<std::size_t>(drop)); }
  std::uint64_t& sent(MessageKind kind, Departure departure) {
    return all.at(kFates + kDrops + static_cast<std::size_t>(kind) % kKinds * kDepartures +
                  static_cast<std::size_t>(departure));
  }
  /// Adds those that are not zero, under names that start with `air_`.
  void add_to(std::map<std::string, double>& figures) const;

  std::array<std::uint64_t, kSize> all{};
};

}  // namespace meshtime::lab
