// A broadcast radio made of UDP: multicast on interfaces, and a copy to each named peer.
#pragma once

#include <deque>

#include "host/linux/config.h"
#include "host/linux/oscillator.h"
#include "host/linux/service.h"
#include "host/linux/stamped_socket.h"

namespace meshtime {

class UdpRadio final : public Service {
 public:
  UdpRadio(const RadioConfig& config, const Oscillator& oscillator, ForeignClock& wall);

  void start(Port& port) override;
  void send(const OutgoingFrame& frame);
  [[nodiscard]] HostTime next_wake() const override {
    return sending_ ? sending_->give_up : HostTime::never();
  }
  void on_wake() override { report_sent(); }

 private:
  /// A socket of its own for each destination, so that each has its own transmit timestamp.
  struct Link {
    StampedSocket socket;
    Address to;
    Trouble trouble;
    bool unconnected = false;  ///< It is for a peer to which there has been no route yet.

    /// A connected socket hears only its peer.
    void connect();
  };
  struct Sending {
    std::uint32_t token = 0;
    std::size_t bytes = 0;
    HostTime give_up;
  };

  void receive(Link& link);
  void report_if_stamped();
  void report_sent();

  const Oscillator& oscillator_;
  Port* port_ = nullptr;
  std::deque<Link> links_;
  std::vector<Link*> order_;
  std::optional<Sending> sending_;
};

}  // namespace meshtime
