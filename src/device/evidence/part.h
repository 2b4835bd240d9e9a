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
  std::variant<DatumPart, BearingPart, Mark, Seam, v1::ProvenCertificate, v1::StatedFix> content;
};

Bytes encode_part(Role role, const Datum& datum);
Bytes encode_part(Role role, const Bearing& bearing);
Bytes encode_part(const Mark& mark);
Bytes encode_part(Seam seam);
/// 0 for any other part.
Seam seam_in(ByteView part);

/// A part's first byte is this or more, unless it is of version 1.
inline constexpr std::uint8_t kFirstPartKind = 0x20;

/// Sorts a record's parts into grounds, unless they conflict.
Checked<Grounds> sort_parts(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster);
Problem check_reading(const Reading& reading);
/// Gives what was concluded its era, and refuses it if it lacks the time that the reading has.
Checked<Answer> finish_answer(Answer concluded, const Reading& reading, const Roster& roster);

// The rest is for hosts.

/// Whether the first release wrote these parts. `v1::grounds_of` sorts those.
bool is_version_1(std::span<const PartPtr> parts);
/// As `sort_parts`, but throws NotProven.
Grounds grounds_of(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster);

/// The seating of the voters that granted a lease, if the part shows one.
std::optional<std::uint32_t> mine_wide_seating(const Part& part);

}  // namespace meshtime
