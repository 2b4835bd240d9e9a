// A note in a journal that says how long that start's log of stamps was. An archive is complete only up to
// one.
#pragma once

#include "device/record/entry.h"

namespace meshtime {

struct SignedHead {
  enum class Occasion : std::uint8_t {
    routine,  ///< It goes with trails, which date it.
    asked,    ///< For a collector.
    closing,  ///< The log has ended.
  };

  Occasion occasion = Occasion::routine;
  Seq size = 0;
  // It was signed no earlier than these. Each is zero if it is unknown.
  MeshTime mesh_time;
  TrueTime true_time;

  friend bool operator==(const SignedHead&, const SignedHead&) = default;
};

Note head_note(const SignedHead& head);
/// Absent for any other note, or a malformed one.
std::optional<SignedHead> decode_head(const Note& note);

}  // namespace meshtime
