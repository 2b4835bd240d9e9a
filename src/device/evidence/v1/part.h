// The parts of evidence, and their encodings. See docs/formats-evidence-1.md.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "device/bounds/bearing.h"
#include "device/evidence/v1/certificate.h"
#include "device/evidence/v1/fix.h"

namespace meshtime::v1 {

/// A certificate that is proven either for the whole mine or for its group.
struct ProvenCertificate {
  Certificate certificate;
  GroupId group = 0;
  std::vector<Vote> votes;                ///< A quorum, if it is mine-wide.
  std::vector<Endorsement> endorsements;  ///< Otherwise, enough of its members.

  [[nodiscard]] bool mine_wide() const { return !votes.empty(); }
};

struct StatedFix {
  Fix fix;
  bool followed = false;  ///< Its subject is the group of the issuer's group interval.
  std::vector<LeftOut> left_out;
};

inline constexpr std::uint8_t kMineCertificate = 0x10, kGroupCertificate = 0x11;

inline bool is_certificate(ByteView part) {
  return !part.empty() && (part[0] == kMineCertificate || part[0] == kGroupCertificate);
}
/// Decodes a part and checks every signature in it. Throws NotProven.
std::variant<ProvenCertificate, StatedFix> open_part(ByteView bytes, const Roster& roster);

/// A crossing whose points lie near `theirs`, on the neighbour's counter, and `mine`.
Crossing read_crossing(Reader& in, Nanos theirs, Nanos mine);
Pulse read_pulse(Reader& in, Nanos at);

}  // namespace meshtime::v1
