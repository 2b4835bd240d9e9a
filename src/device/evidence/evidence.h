// The evidence behind an answer, and the one function that turns evidence into an answer.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/answer.h"
#include "common/base/bytes.h"
#include "device/roster/roster.h"

namespace meshtime {

/// Self-describing parts: datums, bearings on them or on true time, and a mark. An unchanged part is the same
/// pointer from call to call. Bearings change with each beacon; a datum is the same on many devices.
using Evidence = std::vector<SharedBytes>;

/// Whether a part is a datum, or a version 1 certificate, which neighbours are likely to hold already.
bool is_common_part(ByteView part);
/// The group whose time an answer gives, if this part holds its whole name. Otherwise 0. Nothing is checked.
GroupId group_in(ByteView part, const Roster& roster);

/// A decoded part whose signatures have been checked. Defined in device/evidence/part.h.
struct Part;
using PartPtr = std::shared_ptr<const Part>;

/// Decodes a part of the present version. The result may be cached by digest.
Checked<PartPtr> read_part(ByteView bytes, const Roster& roster);

/// What only the issuer can say about an answer.
struct Reading {
  DeviceId device = 0;
  BootId boot = 0;
  Counter counter;
  std::optional<MeshTime> time;  ///< Its mesh clock; absent if it was unsynchronized.
};

/// Recomputes an answer. It equals the issuer's in every field but `reason`. It is refused if the reading has
/// a time that the parts cannot bound.
Checked<Answer> answer_from(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster);

// The same two for hosts. They take version 1 too, check every signature in it, and throw NotProven.
PartPtr open_part(ByteView bytes, const Roster& roster);
Answer derive_answer(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster);

}  // namespace meshtime
