// A service that the device can do without.
#pragma once

#include <functional>
#include <memory>

#include "host/linux/service.h"
#include "host/os/address.h"

namespace meshtime {

/// No optional service stops time or stamps: one that cannot be opened is named, and tried again.
class OptionalService final : public Service {
 public:
  /// Throws std::runtime_error if the service cannot be opened.
  using Open = std::function<std::unique_ptr<Service>()>;

  /// It is opened again whenever the interface that `listen` names is plugged in again.
  OptionalService(std::string name, Open open, Address listen = {})
      : open_(std::move(open)), listen_(std::move(listen)), trouble_(std::move(name)) {}

  void start(Port& port) override;
  [[nodiscard]] HostTime next_wake() const override {
    return std::min(retry_at_, service_ ? service_->next_wake() : HostTime::never());
  }
  void on_wake() override;
  void report(ipc::Report& report) const override {
    service_ ? service_->report(report) : trouble_.report(report);
  }

 private:
  Open open_;
  Address listen_;
  Trouble trouble_;
  Port* port_ = nullptr;
  std::unique_ptr<Service> service_;
  HostTime retry_at_;
};

}  // namespace meshtime
