// One of the things that a real host runs on the daemon's loop.
#pragma once

#include <spdlog/spdlog.h>

#include <string>

#include "host/daemon/platform.h"

namespace meshtime {

/// Whatever could not be opened is tried again this often.
inline constexpr Nanos kRetryPeriod = 5 * kSecond;

/// Its constructor opens what it needs, and throws if it cannot.
class Service {
 public:
  virtual ~Service() = default;
  virtual void start(Port& port) = 0;
  /// Called before it is replaced while the device runs on.
  virtual void close(Port& /*port*/) {}
  [[nodiscard]] virtual HostTime next_wake() const { return HostTime::never(); }
  virtual void on_wake() {}
  /// Adds its warnings and counts.
  virtual void report(ipc::Report& /*report*/) const {}
};

/// Logs what is wrong with something, and that it has mended, at most once in 10 s, and keeps it for
/// `status`.
class Trouble {
 public:
  explicit Trouble(std::string subject) : subject_(std::move(subject)) {}

  /// Lets the next note through at once, as no other will follow it.
  void listen() { quiet_until_ = {}; }

  /// An empty `problem` means that all is well.
  void note(std::string_view problem) {
    present_ = problem;
    if (problem == logged_ || host_now() < quiet_until_) return;
    logged_ = problem;
    quiet_until_ = host_now() + 10 * kSecond;
    if (problem.empty()) {
      spdlog::info("{}: working again", subject_);
    } else {
      spdlog::warn("{}: {}", subject_, problem);
    }
  }

  void report(ipc::Report& report) const {
    if (!present_.empty()) report.warnings.push_back(subject_ + ": " + present_);
  }

 private:
  std::string subject_;
  std::string present_;
  std::string logged_;
  HostTime quiet_until_;
};

}  // namespace meshtime
