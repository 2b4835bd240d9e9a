// The battery's level, from Linux's power_supply class.
#pragma once

#include <filesystem>
#include <future>

#include "host/linux/service.h"

namespace meshtime {

inline constexpr const char* kSuppliesFolder = "/sys/class/power_supply";

/// Any attribute may be missing, or fail to be read. Of several batteries it gives the emptiest.
Battery read_supplies(const std::filesystem::path& folder);

/// Reads on a thread of its own, as a gauge may hang on its bus. The level is then unknown.
class BatteryGauge final : public Service {
 public:
  void start(Port& port) override { port_ = &port; }
  [[nodiscard]] HostTime next_wake() const override { return wake_; }
  void on_wake() override;

 private:
  Port* port_ = nullptr;
  std::future<Battery> reading_;
  HostTime asked_;
  HostTime wake_;
};

}  // namespace meshtime
