// Joins the uplink to the rest of its device: what it reports on, and what carries its packets and reads its
// disk.
#pragma once

#include "device/log/lineage.h"
#include "device/node/device.h"
#include "device/net/uplink.h"

namespace meshtime {

class UplinkWiring final : private DeviceState {
 public:
  /// `keeper` and `lineage` must outlive this. So must `now`, which is the counter at the call in progress.
  UplinkWiring(const Identity& identity, const Timekeeper& keeper, Lineage& lineage, const Counter& now,
               CalendarTime calendar);

  /// Does what the uplink has asked for, but for its adverts, which it returns. The log may then have output.
  std::vector<Bytes> drain(DeviceOutput& output, Counter now);
  /// Takes on what the driver told the wiring that this one replaces.
  void inherit(const UplinkWiring& last, Counter now);
  void set_cable(bool up, Counter now);
  void set_collector(DeviceId collector, const KeyPair& key, Counter now);

  Uplink uplink;

 private:
  [[nodiscard]] Health health(Counter now) const override;
  [[nodiscard]] std::optional<MeshTime> time(Counter now) const override { return keeper_.answer(now).time; }
  [[nodiscard]] std::vector<NeighbourReport> neighbours(Counter now) const override {
    return keeper_.neighbours(now);
  }
  [[nodiscard]] std::vector<LogSpan> copies_of(DeviceId issuer) const override {
    return lineage_.copies_of(issuer);
  }

  const Timekeeper& keeper_;
  Lineage& lineage_;
  const Counter& now_;
  bool cable_up_ = false;
  std::optional<std::pair<DeviceId, KeyPair>> collector_;
};

}  // namespace meshtime
