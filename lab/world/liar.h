// The seam through which a lie takes over a device. The honest code keeps running behind it.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "device/node/device.h"
#include "lab/world/radio.h"

namespace meshtime::lab {

struct LiarSetup {
  Identity identity;
  Happening lie;                     ///< Its `how` and `shift`.
  Counter now;                       ///< When the lie takes hold in this start of the device.
  Nanos elapsed = 0;                 ///< How long the lie had lasted by then: non-zero after a restart.
  std::uint64_t seed = 0;            ///< For all its random choices.
  std::vector<DeviceId> neighbours;  ///< Those in range at that moment.
  CalendarTime calendar;             ///< Its calendar's reading at `now`.
  /// What the honest code knows. Call it only from `on_frame`.
  std::function<KeeperReport(Counter now)> report;

  [[nodiscard]] std::uint64_t variant() const { return lie.variant > 0 ? lie.variant : seed >> 1U; }
  [[nodiscard]] Nanos shift_at(Counter reading) const { return lie.shift(elapsed + (reading - now)); }
};

/// Made when a lie starts or a lying device restarts, and dropped when either ends. Each default is honest.
/// It may use no clock, global or randomness but its seed, so that simulations repeat.
class Liar {
 public:
  virtual ~Liar() = default;

  /// Sees each frame before the honest code does. False keeps the frame from it.
  virtual bool on_frame(ByteView /*frame*/, Counter /*arrived*/, Counter /*now*/, std::uint8_t /*channel*/) {
    return true;
  }
  /// The same for each whole message, beacons too, after the radio has acknowledged it.
  virtual bool on_message(DeviceId /*from*/, MessageKind /*kind*/, ByteView /*body*/) { return true; }
  /// May change each message but a beacon that the honest code sends. False loses it.
  virtual bool on_parcel(Parcel& /*parcel*/) { return true; }
  /// May change each beacon before it is sealed. `followed` is what the honest code holds of its group.
  virtual void on_beacon(Beacon& /*beacon*/, const Datum* /*followed*/, Counter /*now*/) {}
  /// Takes each frame that the honest code wants to send, and appends to `frames()` what goes out instead.
  virtual void on_outgoing(OutgoingFrame frame, Counter /*now*/) { frames_.push_back({std::move(frame)}); }
  /// Sees the transmit timestamp of each frame with a token. False keeps it from the honest code.
  virtual bool on_sent(std::uint32_t /*stamp_token*/, Counter /*sent*/, std::size_t /*frame_bytes*/) {
    return true;
  }
  /// The same for a timed frame that did not leave.
  virtual bool on_dropped(std::uint32_t /*stamp_token*/, Counter /*now*/) { return true; }
  /// May change a request before the disk sees it, and a result before the honest code does.
  virtual void on_disk_request(DiskRequest& /*request*/) {}
  virtual void on_disk_result(DiskResult& /*result*/) {}
  [[nodiscard]] virtual Counter next_timer() const { return Counter::never(); }
  virtual void on_timer(Counter /*now*/) {}

  /// What to transmit. The driver takes and clears these after each call.
  std::vector<AirFrame>& frames() { return frames_; }
  /// Messages for the honest code's radio to deliver, which the driver takes in the same way.
  std::vector<Parcel>& parcels() { return parcels_; }

 private:
  std::vector<AirFrame> frames_;
  std::vector<Parcel> parcels_;
};

/// Leads a device's messages past whichever liar `current` gives, if any. `now` reads its counter.
inline Taps taps_for(const std::function<Liar*()>& current, std::function<Counter()> now) {
  return {[current, now = std::move(now)](Beacon& beacon, const Datum* followed) {
            if (Liar* liar = current()) liar->on_beacon(beacon, followed, now());
          },
          [current](Parcel& parcel) { return current() == nullptr || current()->on_parcel(parcel); },
          [current](DeviceId from, MessageKind kind, ByteView body) {
            return current() == nullptr || current()->on_message(from, kind, body);
          }};
}

using LiarFactory = std::function<std::unique_ptr<Liar>(const LiarSetup&)>;

}  // namespace meshtime::lab
