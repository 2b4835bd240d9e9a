// A frame as the emulated radios pass it around.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/base/ids.h"
#include "device/mac/radio.h"
#include "lab/world/layout.h"

namespace meshtime::lab {

/// Other bytes for some receivers, which only a liar sends.
struct Face {
  std::vector<DeviceId> receivers;
  Bytes bytes;
};

struct AirFrame : OutgoingFrame {
  std::vector<Face> faces;

  [[nodiscard]] const Bytes& bytes_for(DeviceId receiver) const;
  /// The length on the air: that of the longest face.
  [[nodiscard]] std::size_t air_bytes() const;
};

/// What a receiver's radio needs to know of a frame. Trivially copyable, so it can be a datagram's envelope.
struct Transmission {
  DeviceNumber sender = 0;
  std::uint8_t channel = 0;
  Departure departure = Departure::queued;
  bool drowned = false;  ///< An answer that is lost to other traffic.
  Nanos start = 0;
  Nanos end = 0;
  Nanos extra_delay = 0;  ///< This and the rest come from the `link` events on the sender.
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
};

struct Sending {
  Transmission transmission;
  AirFrame frame;
};

/// The instants of a frame's receive timestamps: none if it is lost, two if it is duplicated.
struct Arrivals {
  std::array<Nanos, 2> at{};
  std::size_t count = 0;
};

}  // namespace meshtime::lab
