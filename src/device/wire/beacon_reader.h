// Reads untrusted beacons: first the outline, which needs no key, and then all that one echo's MAC proves.
#pragma once

#include <bitset>

#include "device/wire/beacon.h"

namespace meshtime {

/// Anybody could have made this up.
struct Outline {
  /// An echo as it travels.
  struct Entry {
    bool is_short = false;
    std::int64_t time = 0;  ///< Low bits if it is short, and otherwise the offset from the claim's instant.
    std::uint64_t echoed = 0;
    std::optional<std::uint8_t> holding;
    bool lacks_group = false;
    Need need = Need::introduction;
    bool chosen = true;
    std::size_t mac_offset = 0;  ///< Among the MACs.
  };

  DeviceId device = 0;
  std::uint8_t low_sequence = 0;
  BeaconTiming timing;
  std::bitset<256> tags;       ///< Of the devices that it echoes.
  std::optional<Entry> entry;  ///< The echo that seems to be for the reader.
  std::size_t content_bit = 0;
  std::size_t mac_byte = 0;
  std::optional<std::size_t> sequel_mac_byte;  ///< See `with_sequel`.
};

std::optional<Outline> outline_of(ByteView body, DeviceId reader, const BeaconFormat& format);
/// The outline of a turn and its sequel, whose bytes are then opened one after the other, as one body.
Outline with_sequel(Outline turn, std::size_t turn_bytes, const Outline& sequel);

/// What the reader must supply.
struct Knowledge {
  DeviceId reader = 0;
  SharedKey key{};
  std::uint64_t echoed_sequence = 0;  ///< The reader's own beacon that the entry names,
  std::uint64_t echoed_name = 0;      ///< and its `name_of`.
  Nanos expected_echo = 0;            ///< Roughly the time in a short echo.
  const Reference* held = nullptr;    ///< Of the last beacon opened from this sender.
  /// Roughly what the sender may claim on a new group: as in its last aside, and as the reader does itself.
  std::array<Reference::Part, 3> guesses;
};

enum class Opened : std::uint8_t {
  unproven,  ///< Forged, damaged, or not rebuilt rightly.
  absurd,    ///< From its sender, but with a field out of range.
  sound,
};

/// Decodes into `beacon`, whose buffers are reused, and `reference`. The outline must have an entry.
Opened open_beacon(ByteView body, const Outline& outline, const Knowledge& knowledge,
                   const BeaconFormat& format, const Scheme& scheme, Beacon& beacon, Reference& reference);

}  // namespace meshtime
