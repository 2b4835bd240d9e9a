// A gateway's question to far devices, and their answers. See docs/formats-questions.md.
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
  static constexpr std::size_t kMaxAsked = 512;

  std::uint64_t nonce = 0;  ///< Every answer's MAC covers it, and so is no older.
  bool in_detail = false;
  std::vector<Stop> tree;
  std::vector<DeviceId> vehicles;  ///< These are asked too, by every stop that has them in reach.
  PublicKey asker{};               ///< The client's own, so that no gateway can answer for a device.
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
constexpr std::size_t usual_answer_bytes(bool in_detail) { return in_detail ? 1024 : 64; }

Bytes encode_checkup(const Checkup& checkup);
/// An answer: those bytes, and a MAC under the key that its device and the asker have `agreed`.
Bytes seal_checkup(const Checkup& checkup, std::uint64_t nonce, const SharedKey& agreed,
                   const Scheme& scheme);
/// Takes an untrusted answer. Absent unless a device in good standing made it for this asker and nonce.
std::optional<Checkup> open_checkup(ByteView answer, std::uint64_t nonce, const KeyPair& asker,
                                    const Roster& roster);

}  // namespace meshtime
