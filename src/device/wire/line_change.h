// A line as it travels: whole, or as its difference from the member's last, which takes a third of the bytes.
#pragma once

#include <optional>

#include "device/wire/datum.h"

namespace meshtime {

/// As a change from `last` if one is given and that is shorter.
Bytes encode_line(const Line& line, const std::optional<Line>& last, MeshTime born);
/// Absent if it is malformed, or a change from another line than `held`.
std::optional<Line> decode_line(ByteView bytes, const std::optional<Line>& held, MeshTime born);

}  // namespace meshtime
