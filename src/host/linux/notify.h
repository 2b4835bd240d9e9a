// Telling systemd that the daemon is ready, and that its loop still turns.
#pragma once

#include "host/linux/service.h"

namespace meshtime {

/// Does nothing unless NOTIFY_SOCKET is set. Ready means that clients can connect, not that there is a time.
class Notifier final : public Service {
 public:
  Notifier();

  void start(Port& /*port*/) override { say_ready(); }
  void say_ready();
  [[nodiscard]] HostTime next_wake() const override { return next_ping_; }
  void on_wake() override;

 private:
  void tell(std::string_view state) const;

  std::string address_;
  Nanos ping_period_ = 0;
  HostTime next_ping_ = HostTime::never();
};

}  // namespace meshtime
