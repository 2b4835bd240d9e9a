// `clone`: two copies of the honest code under one key. It equivocates and forgets with no lie written by
// hand.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

/// The second copy starts with an empty disk, on a counter that is off by the lie's shift. By the variant, it
/// has the first one's boot or its own, and the two speak to everybody or to half the neighbours each.
class Clone final : public Liar {
 public:
  explicit Clone(const LiarSetup& setup);

  bool on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override;
  void on_outgoing(OutgoingFrame frame, Counter now) override;
  bool on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) override;
  bool on_dropped(std::uint32_t stamp_token, Counter now) override;
  [[nodiscard]] Counter next_timer() const override { return due_; }
  void on_timer(Counter now) override;

 private:
  [[nodiscard]] Counter skewed(Counter reading) const;
  void send(OutgoingFrame frame, std::uint32_t stamp_token, const std::vector<DeviceId>& deaf);
  void drain(Counter now);

  LiarSetup setup_;
  std::array<std::vector<DeviceId>, 2> deaf_;  ///< Those who do not hear the first copy, and the second.
  Device second_;
  Counter due_;
};

}  // namespace meshtime::lab
