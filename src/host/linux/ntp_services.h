// NTP on a real host: a server as the source of an anchor's feed, and a server for the mine's computers.
#pragma once

#include "host/linux/config.h"
#include "host/linux/feed_gate.h"
#include "host/linux/oscillator.h"
#include "host/linux/stamped_socket.h"
#include "host/ntp/exchange.h"

namespace meshtime {

class NtpAnchor final : public Service {
 public:
  NtpAnchor(const NtpAnchorConfig& config, Oscillator& oscillator, ForeignClock& wall);

  void start(Port& port) override;
  [[nodiscard]] HostTime next_wake() const override { return next_poll_; }
  void on_wake() override;
  void report(ipc::Report& report) const override;

 private:
  void take(const Datagram& datagram);

  NtpAnchorConfig config_;
  Oscillator& oscillator_;
  StampedSocket socket_;
  FeedGate gate_;
  std::uint32_t server_name_;
  Port* port_ = nullptr;
  bool answering_ = false;
  std::optional<std::uint64_t> nonce_;  ///< Of the request that awaits its reply.
  int unanswered_ = 0;
  HostTime next_poll_;
  ntp::ReplyJudge judge_{config_.error};
};

class NtpServer final : public Service {
 public:
  NtpServer(const Address& listen, Oscillator& oscillator, ForeignClock& wall);

  void start(Port& port) override;
  void close(Port& port) override;

 private:
  Oscillator& oscillator_;
  StampedSocket socket_;
};

}  // namespace meshtime
