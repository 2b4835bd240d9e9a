#include "host/linux/optional_service.h"

namespace meshtime {

void OptionalService::start(Port& port) {
  port_ = &port;
  try {
    service_ = open_();
  } catch (const std::runtime_error& error) {
    retry_at_ = host_now() + kRetryPeriod;
    return trouble_.note(error.what());
  }
  retry_at_ = listen_.interface.empty() ? HostTime::never() : host_now() + kRetryPeriod;
  trouble_.listen();
  trouble_.note("");
  service_->start(port);
}

void OptionalService::on_wake() {
  if (service_ && host_now() < retry_at_) return service_->on_wake();
  retry_at_ = host_now() + kRetryPeriod;
  if (listen_.follow_interface() && service_) std::exchange(service_, nullptr)->close(*port_);
  if (!service_) start(*port_);
}

}  // namespace meshtime
