// Holds frames until sleeping neighbours are listening. Beacons and records keep their own time.
#pragma once

#include <vector>

#include "device/links/links.h"
#include "device/node/outgoing_frame.h"

namespace meshtime {

class FrameGate {
 public:
  static constexpr std::size_t kMaxHeld = 1024;
  static constexpr std::size_t kLongestTrain = 8;

  explicit FrameGate(const Ratings& ratings) : ratings_(ratings) {}

  /// Takes all the frames of one message, or none if there is no room.
  void add(MessageKind kind, std::vector<Bytes> frames);
  /// Appends the frames that may go now: all of them, on a fast radio with no sleeping neighbour.
  void poll(const Links& links, Counter now, std::vector<OutgoingFrame>& out);
  /// False if the token is not this gate's. A train that began too late for its window goes again.
  bool on_sent(std::uint32_t token, Counter sent);
  [[nodiscard]] Counter next_timer() const { return due_; }

 private:
  struct Held {
    MessageKind kind = MessageKind::beacon;
    Bytes bytes;
    int tries = 0;
  };

  void release(std::size_t count, Counter now, std::vector<OutgoingFrame>& out);

  Ratings ratings_;
  std::vector<Held> held_;   ///< Votes first, and otherwise in order.
  std::vector<Held> train_;  ///< Those last released.
  Counter released_;
  bool in_window_ = false;
  Counter clear_at_;  ///< When the train should be over.
  Counter due_ = Counter::never();
};

}  // namespace meshtime
