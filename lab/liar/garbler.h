// The liar whose frames are malformed, or well signed and absurd.
#pragma once

#include "lab/liar/forger.h"

namespace meshtime::lab {

class Garbler final : public Forger {
 public:
  using Forger::Forger;

  void on_outgoing(OutgoingFrame frame, Counter now) override;

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) override;
  void mangle(Bytes& bytes);
  /// A number from anywhere in 0..most, often one of the ends.
  std::int64_t wild(std::int64_t most);
  void make_absurd(Beacon& beacon);
  [[nodiscard]] Bytes with_signed_noise(const Claim& claim);
};

}  // namespace meshtime::lab
