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

  void start(Port& port) override;
  void close(Port& port) override {
    if (child_ != 0) port.unwatch(line_.get());
  }
  [[nodiscard]] HostTime next_wake() const override { return retry_at_; }
  void on_wake() override;
  void report(ipc::Report& report) const override { trouble_.report(report); }

 private:
  void spawn();
  void hear_child();
  void fail(std::string_view why);
  void stop();

  HttpConfig config_;
  std::filesystem::path folder_;
  pid_t child_ = 0;
  Descriptor line_;  ///< The child ends when this closes, however the daemon dies.
  Port* port_ = nullptr;
  HostTime retry_at_ = HostTime::never();
  Trouble trouble_{"the web page"};
};

}  // namespace meshtime
