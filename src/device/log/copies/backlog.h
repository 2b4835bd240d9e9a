// The device's own stamps that no archive has: how fast they drain, and which neighbours bear them.
#pragma once

#include "device/health/health.h"
#include "device/log/store/log_store.h"

namespace meshtime {

class Backlog {
 public:
  /// Fewer entries than this are on their way, and get no forecast.
  static constexpr std::uint64_t kLong = 64;

  Backlog(const Context& context, const LogStore& store) : context_(context), store_(store) {}

  /// Called at least once for each beacon.
  void run();
  void on_receipt(DeviceId holder);

  /// At the pace of the last minutes. Absent unless it is long, and shrinks.
  [[nodiscard]] std::optional<Nanos> drains_in() const;
  /// It has been long for half an hour, as only in an outage.
  [[nodiscard]] bool is_old() const {
    return context_.has_gateways() && context_.now - short_at_ >= kDrainIsNewsAfter;
  }
  /// It would take a quarter of what a neighbour lends.
  [[nodiscard]] bool is_heavy() const { return !loads_.empty(); }
  /// In steps, how much of such a backlog a neighbour has been given.
  [[nodiscard]] std::uint64_t load_on(DeviceId holder) const;

 private:
  struct Count {
    Uptime at;
    std::uint64_t entries = 0;
  };

  const Context& context_;
  const LogStore& store_;
  std::array<Count, 11> counts_{};  ///< The latest last.
  Uptime short_at_ = context_.now;
  /// In entries. None falls, or a liar that keeps nothing would be given all.
  std::map<DeviceId, std::uint64_t> loads_;
};

}  // namespace meshtime
