// What the conductors of one mine say to each other: the time, shared cues, and the widths that choose
// `most_relied_on`. None of it can make a host run a command.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/run/plan.h"
#include "lab/run/stage.h"

namespace meshtime::lab::processes {

/// A run's name, and the instant on this host's clock at which its true time is 0 s.
struct Epoch {
  std::uint64_t run = 0;
  HostTime origin;
};

/// A new run that starts after `delay` of host time.
Epoch new_epoch(Nanos delay);

/// No call blocks. Messages may be lost, repeated or late.
class Peers {
 public:
  /// Binds this host's port. `resumed` is where the wall clock puts the run that the folder holds, if any.
  /// The other arguments must outlive it.
  Peers(const Plan& plan, std::optional<Epoch> resumed, Stage& stage, Clients& clients);

  [[nodiscard]] int fd() const { return socket_.get(); }
  /// Throws BadInput if, while this host is joining, another proves to be running something else.
  void take_messages();
  /// Call it about every 50 ms, from when this host's devices are ready. Throws BadInput past its patience.
  void tick(bool wants_answers);

  /// Present once the hosts have agreed on it. It never changes.
  [[nodiscard]] const std::optional<Epoch>& epoch() const { return epoch_; }
  /// The hosts that have not been heard to be ready, for people.
  [[nodiscard]] std::string awaited() const;
  /// The furthest that the first host's clock was surely seen to be from this one's, in host time.
  [[nodiscard]] Nanos worst_offset() const { return worst_offset_; }

 private:
  struct Message;
  /// One reading of a running host's clock.
  struct Sample {
    Epoch epoch;
    Nanos round_trip = 0;
  };

  [[nodiscard]] Message message() const;
  void send(HostIndex to, Message message);
  void on_message(const Message& message);
  void on_reply(const Message& reply);
  void join();
  void send_widths();

  const Plan* plan_;
  std::optional<Epoch> resumed_;
  Stage* stage_;
  Clients* clients_;
  std::uint64_t mine_;  ///< A fingerprint of all that the hosts must agree on.
  Descriptor socket_;
  std::optional<HostTime> ready_since_;
  std::optional<Epoch> epoch_;
  std::vector<HostTime> waiting_at_;    ///< When each host was last heard ready for a new run.
  std::vector<std::uint32_t> cues_at_;  ///< How many shared cues each host last had.
  std::optional<HostIndex> guide_;      ///< The running host that this one takes the time from.
  std::vector<Sample> samples_;
  std::uint64_t ticks_ = 0;
  Nanos worst_offset_ = 0;
};

}  // namespace meshtime::lab::processes
