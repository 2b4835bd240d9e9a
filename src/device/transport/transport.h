// Messages as radio frames. The layout is in docs/formats-records.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/message.h"

namespace meshtime {

inline constexpr std::size_t kOldMinFrameBytes = 80;
inline constexpr std::size_t kOldMaxMessageBytes = 65'536;
/// The most that a fragment adds to the bytes that it carries.
inline constexpr std::size_t kFragmentOverhead = 9;

/// The kind of message that a frame belongs to. Absent for an empty frame, or another version or kind.
std::optional<MessageKind> frame_kind(ByteView frame);
/// True if it starts with the number of another version of the radio protocol.
bool is_old_other_version(ByteView frame);

/// Whether the sender has another frame right behind this one, for which a sleeping receiver should stay on.
bool more_follow(ByteView frame);
void set_more_follow(Bytes& frame, bool more);

/// The frames of one message, in order. The same message always gives the same frames, so a repeat fills the
/// gaps that the first try left. Needs `body.size() <= kOldMaxMessageBytes` and frames of `kOldMinFrameBytes` or
/// more.
std::vector<Bytes> split_message(MessageKind kind, ByteView body, std::size_t max_frame_bytes);

struct Received {
  MessageKind kind = MessageKind::beacon;
  ByteView body;  ///< Points into the frame, or into the reassembler until its next call.
  /// Of a frame that held the body's first 64 bytes, so nobody can make a signature seem to arrive early.
  Arrival arrival;
};

/// Turns untrusted frames back into messages. A message may come out more than once.
class Reassembler {
 public:
  static constexpr std::size_t kMaxPartials = 48;
  static constexpr std::size_t kMaxHeldBytes = 256 * std::size_t{1024};
  /// A message is given up this long after its first fragment to arrive.
  static constexpr Nanos kPatience = 3 * kSecond;

  /// The message that this frame completes, if any.
  std::optional<Received> add(ByteView frame, Counter arrived);
  /// The memory charged to unfinished messages.
  [[nodiscard]] std::size_t held_bytes() const { return held_; }

 private:
  struct Piece {
    std::size_t index = 0;
    Bytes bytes;
  };
  struct Partial {
    MessageKind kind = MessageKind::beacon;
    std::uint32_t tag = 0;
    std::size_t count = 0;
    Counter started;
    Arrival first;
    std::size_t held = 0;
    std::vector<Piece> pieces;  ///< By index.
  };

  std::optional<Received> add_fragment(MessageKind kind, ByteView frame, Counter arrived);
  void make_room(Counter now);
  void drop(std::vector<Partial>::iterator partial);

  std::vector<Partial> partials_;  ///< Oldest first.
  std::size_t held_ = 0;
  Bytes whole_;
};

}  // namespace meshtime
