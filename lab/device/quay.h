// Where one device leaves its frames for other hosts, until the ferry takes them.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "common/base/codec.h"
#include "lab/world/frames.h"
#include "lab/world/mine.h"

namespace meshtime::lab::processes {

/// Which of a frame's receivers must have it at once. The rest may take it with their next step.
struct Concern {
  enum class Who : std::uint8_t { nobody, addressee, all };

  DeviceId addressee = 0;
  Who who = Who::nobody;
  bool asks = false;  ///< They may answer.

  [[nodiscard]] bool is_for(DeviceId device) const {
    return who == Who::all || (who == Who::addressee && device == addressee);
  }
};

/// One frame, with its links to devices of other hosts.
struct Consignment {
  struct Label {
    Transmission transmission;
    Nanos serial = 0;
    Concern concern;
    /// It is no frame, but word that its sender has dealt with the receiver's question of that serial.
    bool passed = false;
  };

  Label label;
  std::vector<Link> links;
  ByteView bytes;

  void write(Writer& out) const;
  /// False if it is malformed. `bytes` then points into the input.
  bool read(Reader& in);
};

/// One process writes and one reads. Nobody waits, so either may be frozen or killed at any point.
class Quay {
 public:
  /// It is lost if there is no room.
  void put(const Consignment& consignment);
  /// Replaces `all` by those that wait, laid end to end.
  void take(Bytes& all);

 private:
  std::atomic<std::uint64_t> written_;
  std::atomic<std::uint64_t> taken_;
  std::array<std::uint8_t, 1U << 17U> ring_;
};

}  // namespace meshtime::lab::processes
