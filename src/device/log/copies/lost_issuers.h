// Finds the issuers that have gone while entries which this device signed for may still be exposed.
#pragma once

#include "device/log/store/log_store.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// Their witnesses then answer for those entries as the issuer did. Being wrong costs only air.
class LostIssuers {
 public:
  /// `on_lost` is called for each log that has such entries.
  LostIssuers(Context& context, const LogStore& store, const net::Surroundings& surroundings,
              std::function<void(const LogId&)> on_lost)
      : context_(context), store_(store), surroundings_(surroundings), on_lost_(std::move(on_lost)) {}

  /// Called at least once for each beacon.
  void run();
  /// An issuer says whether its disk is dead. It is as good as lost while that is so.
  void note_disk(DeviceId issuer, bool dead) {
    dead ? void(diskless_.insert(issuer)) : void(diskless_.erase(issuer));
  }
  /// When a lost issuer was last heard. Absent if it is not lost.
  [[nodiscard]] std::optional<Uptime> since(DeviceId issuer) const;

 private:
  struct Absence {
    Uptime since;
    bool lost = false;
  };

  [[nodiscard]] bool is_gone(DeviceId issuer, Nanos silence) const;

  Context& context_;
  const LogStore& store_;
  const net::Surroundings& surroundings_;
  std::function<void(const LogId&)> on_lost_;
  std::map<DeviceId, Absence> absent_;
  std::set<DeviceId> diskless_;
  Uptime look_at_;
  Uptime woke_at_ = context_.now;
};

}  // namespace meshtime
