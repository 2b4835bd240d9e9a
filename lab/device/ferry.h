// Carries one host's radio frames to the other hosts, many in a datagram, and lands theirs.
#pragma once

#include <netinet/in.h>

#include <deque>
#include <map>

#include "lab/device/lockstep.h"
#include "lab/device/postbox.h"

namespace meshtime::lab::processes {

/// It does for a frame from abroad what a sender on this host would, so only a radio that may hear the frame
/// costs a datagram. It also tells of each device that is behind, so that its neighbours abroad wait for it.
/// Otherwise their links would break. See journal/lab/ferry.md. Nothing blocks. For one thread.
class Ferry {
 public:
  struct Service {
    std::vector<sockaddr_in> ferries;  ///< Of every host.
    std::uint16_t self = 0;
    Nanos delay = 0;  ///< True time for which each datagram is kept back.
  };

  /// `socket` is bound to this host's address in the service. The board and the scenario must outlive it.
  Ferry(const Board& board, const Scenario& scenario, Descriptor socket, Service service);

  /// Sends what the devices have left on their quays. Call both a few times in a millisecond.
  void cross(Nanos now);
  void land(Nanos now);

 private:
  struct Manifest {
    std::uint32_t version = 1;
    std::uint32_t from = 0;
    std::uint64_t run = 0;
  };
  /// How far a device's neighbours on other hosts may go.
  struct Leash {
    std::uint64_t device = 0;
    Nanos until = kForever;
  };
  struct Shore {
    Writer cargo;
    Writer leashes;
    bool pressing = false;
  };
  /// A device of this host.
  struct Passenger {
    DeviceNumber device = 0;
    std::map<std::size_t, Nanos> hosts;  ///< That its frames have lately gone to, and when the last began.
    Nanos told = kForever;
    Nanos told_at = 0;
  };
  struct Crossing {
    Nanos at = 0;
    std::size_t host = 0;
    Bytes datagram;
  };

  void tell_lag(Passenger& passenger, Nanos now);
  void load(Passenger& passenger, const Consignment& consignment, Nanos now);
  void cast_off(std::size_t host, Nanos now);
  void land(ByteView datagram, Nanos now);
  void land(const Consignment& consignment, Nanos now);

  const Board* board_;
  const Scenario* scenario_;
  Descriptor socket_;
  Service service_;
  Lockstep lockstep_;
  std::vector<Passenger> passengers_;
  std::vector<Shore> shores_;
  std::deque<Crossing> crossings_;
  Nanos next_look_ = -kForever;
  Bytes waiting_;
  Bytes buffer_;
};

}  // namespace meshtime::lab::processes
