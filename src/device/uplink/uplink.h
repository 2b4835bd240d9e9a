// A device's part in carrying records and health to the surface. No I/O. Until it hears a gateway it sends,
// reads and computes nothing.
#pragma once

#include <memory>

#include "device/uplink/context.h"

namespace meshtime {

/// Not thread-safe. `now` is the counter at the call. What comes from other devices is untrusted.
class Uplink {
 public:
  /// `device` must outlive this.
  Uplink(Identity identity, const DeviceState& device, Counter now, CalendarTime calendar);
  ~Uplink();
  Uplink(const Uplink&) = delete;
  Uplink& operator=(const Uplink&) = delete;

  void set_credentials(RosterPtr roster, const KeyPair& key, Counter now);
  void on_advert(ByteView bytes, Counter now);
  /// Returns the reply, which is empty if it cannot pass the packet on.
  Bytes on_transfer(ByteView bytes, Counter now);
  /// With no answer from the neighbour, `reply` is empty.
  void on_transferred(std::uint64_t token, ByteView reply, Counter now);
  void on_read(DiskResult& result, Counter now);
  /// Must see every write that the device's log makes.
  void on_write(const DiskRequest& request, Counter now);
  void on_accusation(Counter now);
  /// Takes a collector's verified acknowledgement.
  void on_collected(const Acknowledgement& acknowledgement, Counter now);
  void on_timer(Counter now);

  // These matter only on a gateway. See `Device`.
  void set_cable(bool up, Counter now);
  void set_collector(DeviceId collector, const KeyPair& key, Counter now);
  void on_archived(std::uint64_t token, bool durable, Counter now);
  std::optional<DeviceId> on_cable(ByteView bytes, Counter now);
  [[nodiscard]] std::optional<MineReport> mine_report(Counter now) const;

  [[nodiscard]] Counter next_timer() const { return next_timer_; }
  UplinkOutput& output();
  [[nodiscard]] UplinkReport report() const;

 private:
  struct Parts;

  /// Ends every call: does what has fallen due.
  void finish();

  std::unique_ptr<Parts> parts_;
  Counter next_timer_ = Counter::never();
};

}  // namespace meshtime
