// The liar that claims every role.
#pragma once

#include <deque>

#include "device/wire/gossip.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {

/// With shifted time, it poses as a datum member with a feed at the middle of the mine, founds groups of the
/// highest rank, proposes rival certificates, and endorses and votes for everything that it hears of.
class Usurper final : public Forger {
 public:
  using Forger::Forger;

  bool on_frame(ByteView frame, Counter arrived, Counter now) override;

 private:
  void on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) override;
  void back(const Certificate& certificate, std::vector<Endorsement> endorsements);
  void found(const Certificate& model, Counter now);
  void rival(Certificate certificate, Counter now);
  [[nodiscard]] Member self() const { return {setup().identity.device, setup().identity.boot}; }

  Reassembler heard_;
  std::vector<Member> neighbours_;
  std::optional<Certificate> latest_;
  std::deque<Digest> backed_;
};

}  // namespace meshtime::lab
