// Mesh time as a reference clock for chrony, so that the host's own clock can follow it.
#pragma once

#include "host/linux/config.h"
#include "host/linux/oscillator.h"
#include "host/linux/service.h"

namespace meshtime {

/// chrony's samples cannot say "this is not UTC". So proven UTC goes to one socket, and any other mesh time
/// to another, whose stratum in chrony's configuration is too high to be served.
class ChronyFeed final : public Service {
 public:
  ChronyFeed(ChronyConfig config, Oscillator& oscillator, ForeignClock& wall);

  void start(Port& port) override { port_ = &port; }
  [[nodiscard]] HostTime next_wake() const override { return next_sample_; }
  void on_wake() override;
  void report(ipc::Report& report) const override { trouble_.report(report); }

 private:
  ChronyConfig config_;
  Oscillator& oscillator_;
  ForeignClock& wall_;
  Port* port_ = nullptr;
  HostTime next_sample_;
  Trouble trouble_{"feeding chrony"};
};

}  // namespace meshtime
