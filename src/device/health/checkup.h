// A gateway's question to far devices, and their signed answers. See docs/formats-gateways.md.
#pragma once

#include "common/base/neighbour_report.h"
#include "device/health/health.h"

namespace meshtime {

/// A tree is a list of these: its root, and then each branch in the same way.
struct Stop {
  DeviceId device = 0;
  bool asked = false;       ///< Otherwise it only relays.
  std::uint32_t below = 0;  ///< The stops in its branches.

  friend bool operator==(const Stop&, const Stop&) = default;
};

/// What the gateway at the root of `tree` should ask, and by which ways.
struct Errand {
  static constexpr std::size_t kMaxStops = 2048;
  static constexpr std::size_t kMaxAsked = 256;

  std::uint64_t nonce = 0;  ///< Every answer signs it, and so is no older.
  bool in_detail = false;
  std::vector<Stop> tree;
  std::vector<DeviceId> vehicles;  ///< These are asked too, by every stop that has them in reach.
};

/// What has come of a client's errands since it last looked.
struct Gathered {
  struct Answers {
    std::uint64_t nonce = 0;
    Bytes bytes;  ///< Unchecked, and each `sized`. None if the errand was beyond its gateway's ration.
  };

  std::vector<Answers> answers;
  Nanos hop_time = 0;  ///< About what one answer takes, on this gateway's radio.
};

struct Checkup {
  static constexpr std::size_t kMaxNeighbours = 48;
  /// Spans are rounded to a tenth of a microsecond on their way, but `silent_for` to a millisecond.
  struct Details {
    Nanos running_for = 0;
    std::optional<BoundTerms> terms;
    std::vector<NeighbourReport> neighbours;
  };

  DeviceId device = 0;
  Health health;
  std::optional<Details> details;
};

/// What an answer usually takes. None takes more than twice that.
constexpr std::size_t usual_answer_bytes(bool in_detail) { return in_detail ? 1024 : 128; }

/// An answer is these bytes, and then its device's signature on `checkup_signed_bytes`.
Bytes encode_checkup(const Checkup& checkup);
Bytes checkup_signed_bytes(std::uint64_t nonce, ByteView checkup);
/// Takes an untrusted answer. Absent unless a device in good standing made it for this nonce.
std::optional<Checkup> open_checkup(ByteView answer, std::uint64_t nonce, const Roster& roster);

}  // namespace meshtime
