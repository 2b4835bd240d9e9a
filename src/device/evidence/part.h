// The parts of evidence, and their encodings. See docs/formats-time.md.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "device/bounds/fix.h"
#include "device/evidence/evidence.h"

namespace meshtime {

/// A certificate that is proven either for the whole mine or for its group.
struct ProvenCertificate {
  Certificate certificate;
  GroupId group = 0;
  std::vector<Vote> votes;                ///< A quorum, if it is mine-wide.
  std::vector<Endorsement> endorsements;  ///< Otherwise, enough of its members.

  [[nodiscard]] bool mine_wide() const { return !votes.empty(); }
};

/// A neighbour that had no say in a fix, as the issuer reports it.
struct LeftOut {
  DeviceId device = 0;
  std::uint8_t verdict = 0;  ///< A `Verdict`.
};

struct StatedFix {
  Fix fix;
  bool followed = false;  ///< Its subject is the group of the issuer's group interval.
  std::vector<LeftOut> left_out;
};

struct Part {
  std::variant<ProvenCertificate, StatedFix> content;
};

Bytes encode_part(const ProvenCertificate& proven);
Bytes encode_part(const StatedFix& stated);

/// The seating of the voters that signed a part, if it is a mine-wide certificate.
std::optional<std::uint32_t> mine_wide_seating(const Part& part);

/// A crossing whose points lie near `theirs`, on the neighbour's counter, and `mine`.
void write(Writer& out, const Crossing& crossing, Nanos theirs, Nanos mine);
Crossing read_crossing(Reader& in, Nanos theirs, Nanos mine);
void write(Writer& out, const Pulse& pulse, Nanos at);
Pulse read_pulse(Reader& in, Nanos at);

}  // namespace meshtime
