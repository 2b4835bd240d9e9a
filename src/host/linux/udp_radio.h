// A broadcast radio made of UDP: multicast on interfaces, and a copy to each named peer.
#pragma once

#include <deque>
#include <set>

#include "host/linux/interfaces.h"
#include "host/linux/oscillator.h"
#include "host/linux/udp_link.h"

namespace meshtime {

class UdpRadio final : public Service {
 public:
  UdpRadio(const RadioConfig& config, const Oscillator& oscillator, ForeignClock& wall);

  void start(Port& port) override { attach(port); }
  void attach(RadioPort& port);
  /// Follows changes of the network. Each beacon does so by itself.
  void tend_links();
  void send(const OutgoingFrame& frame);
  [[nodiscard]] HostTime next_wake() const override {
    return sending_ ? sending_->give_up : HostTime::never();
  }
  void on_wake() override { report_sent(); }
  void report(ipc::Report& report) const override;

 private:
  /// A frame whose timestamp is that of its first copy.
  struct Sending {
    std::uint32_t token = 0;
    std::size_t bytes = 0;
    const UdpLink* first = nullptr;
    RawTime others_from;  ///< No other copy left before this.
    HostTime give_up;
  };

  void take(const Datagram& datagram, UdpLink& link);
  void take_notice(std::string_view name, std::string_view source, UdpLink& spare);
  void send_notices();
  void send_stamped(const OutgoingFrame& frame);
  void report_sent();

  const Oscillator& oscillator_;
  bool local_group_;
  std::string name_;  ///< In its notices, so that it knows its own when the network hands them back.
  RadioPort* port_ = nullptr;
  Interfaces interfaces_;
  std::deque<UdpLink> links_;  ///< Each spare follows the link that it stands in for.
  std::size_t turn_ = 0;
  std::optional<Sending> sending_;
  Trouble silence_{"the radio"};
  Trouble versions_{"a neighbour"};
  HostTime other_version_until_;
  std::uint64_t other_version_frames_ = 0;
  Trouble dropping_{"IPv4"};
  HostTime dropping_until_;
  /// Sources from which no frame has come since their last notice, and who sent it. Hosts can share an
  /// address.
  std::set<std::pair<std::string, std::string>> unheard_;
  HostTime next_notice_;
};

}  // namespace meshtime
