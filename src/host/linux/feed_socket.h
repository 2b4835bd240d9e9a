// The socket through which a GNSS or PPS bridge feeds an anchor. docs/formats-local.md has the format.
#pragma once

#include <filesystem>
#include <string_view>

#include "host/linux/feed_gate.h"
#include "host/linux/oscillator.h"
#include "host/linux/stamped_socket.h"

namespace meshtime {

/// When one of the host's clocks read `reading`, true time was within `error` of `time`.
struct FeedLine {
  bool wall_clock = false;  ///< CLOCK_REALTIME, not CLOCK_MONOTONIC_RAW.
  Nanos reading = 0;
  TrueTime time;
  Nanos error = 0;
  bool from_utc = false;
};

/// Throws BadInput, naming the cause.
FeedLine parse_feed_line(std::string_view line);

class FeedSocket final : public Service {
 public:
  /// The folder must be locked, so that a second daemon cannot displace the socket.
  FeedSocket(std::filesystem::path path, Oscillator& oscillator, ForeignClock& wall);
  ~FeedSocket() override;
  FeedSocket(const FeedSocket&) = delete;
  FeedSocket& operator=(const FeedSocket&) = delete;

  void start(Port& port) override;
  [[nodiscard]] HostTime next_wake() const override { return overdue_; }
  void on_wake() override;
  void report(ipc::Report& report) const override { gate_.report(report); }

 private:
  FeedPulse pulse_of(const FeedLine& line);

  std::filesystem::path path_;
  std::string folder_;  ///< Its identity.
  Oscillator& oscillator_;
  ForeignClock& wall_;
  std::optional<StampedSocket> socket_;
  Port* port_ = nullptr;
  FeedGate gate_{"the feed socket"};
  HostTime overdue_ = HostTime::never();
};

}  // namespace meshtime
