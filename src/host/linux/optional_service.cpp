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
  trouble_.listen();
  trouble_.note("");
  service_->start(port);
}

}  // namespace meshtime
