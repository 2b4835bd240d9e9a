// One destination of the radio's frames, with a socket that is made again when the network changes under it.
#pragma once

#include "host/linux/config.h"
#include "host/linux/service.h"
#include "host/linux/stamped_socket.h"

namespace meshtime {

class UdpLink {
 public:
  /// Either a multicast group on an interface, or a peer.
  struct Route {
    Address to;
    std::string interface;
    std::optional<Address> listen;
    bool hardware_timestamps = false;
  };

  /// A missing interface, address or route is waited for. Throws for anything else, unless it is a `spare`,
  /// which only listens until it is asked to send, and never complains.
  UdpLink(Route route, ForeignClock& wall, bool spare = false);

  /// `readable` should call `receive`.
  void start(RadioPort& port, std::function<void()> readable);
  void receive(const std::function<void(const Datagram&)>& take);
  /// Call before each beacon. Makes the socket again if its interface has changed, it cannot send, or it has
  /// long heard nothing.
  void tend(bool interfaces_changed);

  void send(ByteView frame, bool stamped = false);
  /// Of the last stamped frame: no later than any copy of it left.
  [[nodiscard]] RawTime departure(bool interfaces_changed) const;
  [[nodiscard]] bool awaiting_departure() const { return socket_ && plain_ && socket_->awaiting_driver(); }

  /// A spare sends for a while after it has heard an empty datagram.
  [[nodiscard]] bool sends() const { return socket_ && (!spare_ || host_now() < wanted_until_); }
  [[nodiscard]] bool is_spare() const { return spare_; }
  /// The address that this link's IPv4 multicast bears. With none on its interface, Linux borrows another's.
  [[nodiscard]] std::string source() const;
  [[nodiscard]] bool hears_nobody() const;
  [[nodiscard]] const std::string& name() const { return name_; }
  void report(ipc::Report& report) const { trouble_.report(report); }

 private:
  /// Throws if it cannot.
  void open();
  void reopen();
  void note(std::string_view problem);

  Route route_;
  ForeignClock& wall_;
  bool spare_;
  std::string name_;
  Trouble trouble_;
  RadioPort* port_ = nullptr;
  std::function<void()> readable_;
  std::optional<StampedSocket> socket_;
  int index_ = 0;       ///< Of the interface that the socket is bound to.
  bool plain_ = false;  ///< The driver's timestamps are early enough.
  bool failing_ = false;
  HostTime heard_ = host_now();
  std::uint64_t beacons_unheard_ = 0;  ///< This device's, since it last heard another's.
  HostTime opened_;
  HostTime wanted_until_;
};

}  // namespace meshtime
