// Keeps a program running that lies beside meshtimed. See host/os/child.h.
#pragma once

#include <sys/types.h>

#include <vector>

#include "host/linux/service.h"
#include "host/os/descriptor.h"

namespace meshtime {

class ChildService final : public Service {
 public:
  /// The program's name, and its arguments.
  using Words = std::vector<std::string>;
  /// Whether it is told of `Port::known_rosters`, as a briefing.
  enum class Told : std::uint8_t { nothing, rosters };

  ChildService(std::string purpose, Words words, Told told = Told::nothing)
      : words_(std::move(words)), told_(told), trouble_(std::move(purpose)) {}
  ~ChildService() override { stop(); }
  ChildService(const ChildService&) = delete;
  ChildService& operator=(const ChildService&) = delete;

  void start(Port& port) override;
  /// As `start`, but it does not wait until the program serves.
  void start_soon(Port& port) {
    port_ = &port;
    on_wake();
  }
  void close(Port& port) override {
    if (child_ != 0) port.unwatch(line_.get());
  }
  [[nodiscard]] HostTime next_wake() const override;
  void on_wake() override;
  void report(ipc::Report& report) const override { trouble_.report(report); }

 private:
  [[nodiscard]] bool owes_briefing() const;
  void brief();
  void spawn();
  void hear_child();
  void fail(std::string_view why);
  void stop();

  Words words_;
  Told told_;
  std::uint64_t briefed_ = 0;  ///< The edition that it has been sent.
  pid_t child_ = 0;
  Descriptor line_;  ///< The child ends when this closes, however the daemon dies.
  Port* port_ = nullptr;
  HostTime retry_at_ = HostTime::never();
  Trouble trouble_;
};

}  // namespace meshtime
