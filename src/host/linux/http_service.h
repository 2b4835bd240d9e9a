// Serves metrics over HTTP, and on a gateway the mine's page. Nothing can be changed through it.
#pragma once

#include "host/linux/config.h"
#include "host/linux/service.h"

namespace meshtime {

class HttpService final : public Service {
 public:
  HttpService(const HttpConfig& config, Platform& platform);
  ~HttpService() override;
  HttpService(const HttpService&) = delete;
  HttpService& operator=(const HttpService&) = delete;

  void start(Port& port) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace meshtime
