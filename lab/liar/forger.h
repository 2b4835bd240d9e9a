// The common ground of liars that rewrite whole messages.
#pragma once

#include "common/base/random.h"
#include "device/transport/transport.h"
#include "device/wire/beacon.h"
#include "lab/world/liar.h"

namespace meshtime::lab {

/// Adds `by` to every reading of the sender's counter, and to every time that it claims.
void shift(Beacon& beacon, Nanos by);
/// Shrinks every claim to a point: its middle, or its upper end.
void sharpen(Beacon& beacon, bool upper_end);

/// Puts the honest code's frames back together, and hands over each beacon, decoded.
class Forger : public Liar {
 public:
  explicit Forger(const LiarSetup& setup) : setup_(setup), random_(setup.seed) {}

  void on_outgoing(OutgoingFrame frame, Counter now) override;

 protected:
  /// Sends something in place of an honest beacon.
  virtual void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) = 0;

  [[nodiscard]] const LiarSetup& setup() const { return setup_; }
  [[nodiscard]] const Roster& roster() const { return *setup_.identity.roster; }
  [[nodiscard]] Nanos shift_at(Counter now) const {
    return setup_.lie.shift(setup_.elapsed + (now - setup_.now));
  }
  [[nodiscard]] Bytes sealed(const Beacon& beacon) const {
    return seal(beacon, setup_.identity.key, roster().scheme());
  }
  [[nodiscard]] Signature sign(ByteView message) const {
    return roster().scheme().sign(setup_.identity.key, message);
  }
  [[nodiscard]] std::vector<Bytes> split(MessageKind kind, ByteView body) const;
  void send(MessageKind kind, ByteView body, std::uint32_t stamp_token = 0);
  Random& random() { return random_; }

 private:
  LiarSetup setup_;
  Random random_;
  Reassembler own_beacons_;
  std::uint32_t stamp_token_ = 0;
};

}  // namespace meshtime::lab
