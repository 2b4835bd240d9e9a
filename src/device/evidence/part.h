// The parts of evidence, and their encodings. See docs/formats-evidence.md.
#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "device/evidence/grounds.h"
#include "device/evidence/v1/part.h"

namespace meshtime {

/// What a datum or a bearing is for, as in `Grounds`.
enum class Role : std::uint8_t { group, other, truth };

struct DatumPart {
  Role role = Role::group;
  std::shared_ptr<const Datum> datum;
};

/// Its freedom and its own ruler depend on who reads the counter, so `grounds_of` fills them in.
struct BearingPart {
  Role role = Role::group;
  Bearing bearing;
};

struct Part {
  std::variant<DatumPart, BearingPart, Mark, v1::ProvenCertificate, v1::StatedFix> content;
};

Bytes encode_part(Role role, const Datum& datum);
Bytes encode_part(Role role, const Bearing& bearing);
Bytes encode_part(const Mark& mark);

/// Whether the first release wrote these parts. `v1::grounds_of` sorts those.
bool is_version_1(std::span<const PartPtr> parts);
/// Sorts a record's parts into grounds. Throws NotProven if they conflict.
Grounds grounds_of(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster);

/// The seating of the voters that granted a lease, if the part shows one.
std::optional<std::uint32_t> mine_wide_seating(const Part& part);

}  // namespace meshtime
