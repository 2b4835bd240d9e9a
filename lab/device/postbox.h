// One device's UDP sockets, which carry its frames and its cable.
#pragma once

#include <functional>
#include <vector>

#include "lab/device/board.h"

namespace meshtime::lab::processes {

/// In lockstep, frames go to a second, *quiet* socket, which wakes nobody and is read as they
/// fall due. A datagram that the host refuses is lost. Nothing blocks.
class Postbox {
 public:
  enum class Kind : std::uint64_t {
    frame,
    cable,
    passed,  ///< The sender has dealt with the receiver's question of that serial.
  };
  /// For `signal.link.to`.
  struct Letter {
    Kind kind = Kind::frame;
    Signal signal;
    ByteView bytes;
  };

  /// Binds the device's socket. The board and the scenario must outlive it.
  Postbox(const Board& board, const Scenario& scenario, DeviceNumber device, bool in_lockstep);

  /// In one system call.
  static void send(int socket, const Board& board, std::span<const Letter> letters);
  void send(std::span<const Letter> letters) const { send(fd(), *board_, letters); }
  /// Takes the letters of this run that have come. Their bytes last only for the call.
  void receive(bool quiet, const std::function<void(const Letter&)>& take);

  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  struct Envelope {
    std::uint64_t version = 3;
    std::uint64_t run = 0;
    Kind kind = Kind::frame;
    Signal signal;
  };

  const Board* board_;
  const Scenario* scenario_;
  DeviceNumber device_;
  Descriptor socket_;
  Descriptor quiet_socket_;
  Bytes buffer_;
};

}  // namespace meshtime::lab::processes
