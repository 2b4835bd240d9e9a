// Keeps the program meshtime-http running, which lies beside meshtimed.
#pragma once

#include <sys/types.h>

#include "host/linux/config.h"
#include "host/linux/service.h"

namespace meshtime {

class HttpService final : public Service {
 public:
  HttpService(const HttpConfig& config, std::filesystem::path folder);
  ~HttpService() override { stop(); }
  HttpService(const HttpService&) = delete;
  HttpService& operator=(const HttpService&) = delete;

  void start(Port& /*port*/) override {}
  [[nodiscard]] HostTime next_wake() const override { return check_at_; }
  void on_wake() override;

 private:
  void spawn();
  void stop();

  HttpConfig config_;
  std::filesystem::path folder_;
  pid_t child_ = 0;
  Descriptor line_;  ///< The child ends when this closes, however the daemon dies.
  HostTime check_at_;
};

}  // namespace meshtime
