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
  Peers(const Plan& plan, std::optional<Epoch> resumed, Stage& stage, Clients& clients, Logbook& logbook);

  [[nodiscard]] int fd() const { return socket_.get(); }
  /// Throws BadInput if, while this host is joining, another proves to be running something else.
  void take_messages();
  /// Call it about every 50 ms, from when this host's devices are ready. Throws BadInput past its patience.
  void tick(bool wants_answers);

  /// Present once the hosts have agreed on it. Its origin then moves only earlier, to keep up with the host
  /// whose clock runs fastest. So true time never goes back, and no host's clock is needed.
  [[nodiscard]] const std::optional<Epoch>& epoch() const { return epoch_; }
  /// The hosts that have not been heard to be ready, for people.
  [[nodiscard]] std::string awaited() const;

 private:
  struct Message;
  /// One reading of a running host's clock.
  struct Sample {
    Epoch epoch;
    Nanos round_trip = 0;
  };
  struct Contact {
    std::optional<HostTime> heard;
    bool lost = false;
  };

  [[nodiscard]] Message message() const;
  void send(HostIndex to, Message message);
  void on_message(const Message& message);
  void on_reply(const Message& reply);
  void join();
  void send_widths();
  void keep_in_touch(const Epoch& epoch);
  void note_lapse(const Epoch& epoch, HostTime now);
  [[nodiscard]] Nanos true_time(const Epoch& epoch, HostTime at) const;
  void log_touch(const Epoch& epoch, std::size_t host, HostTime at, bool regained);

  const Plan* plan_;
  std::optional<Epoch> resumed_;
  Stage* stage_;
  Clients* clients_;
  Logbook* logbook_;
  std::uint64_t mine_;  ///< A fingerprint of all that the hosts must agree on.
  Descriptor socket_;
  std::optional<HostTime> ready_since_;
  std::optional<Epoch> epoch_;
  std::vector<HostTime> waiting_at_;    ///< When each host was last heard ready for a new run.
  std::vector<std::uint32_t> cues_at_;  ///< How many shared cues each host last had.
  std::optional<HostIndex> guide_;      ///< The running host that this one takes the time from.
  std::vector<Sample> samples_;
  std::uint64_t calls_ = 0;
  std::vector<Contact> contacts_;
  std::optional<HostTime> called_;
  std::uint32_t overflowed_ = 0;  ///< Messages that the socket had no room for.
};

}  // namespace meshtime::lab::processes
