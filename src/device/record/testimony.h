// What a holder says of an entry's times, from its own link to the issuer and its own survey.
#pragma once

#include <functional>
#include <optional>

#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// The holder's answer for a reading of the issuer's counter: see `Timekeeper::answer_for`.
using AnswerFor = std::function<std::optional<Answer>(Counter)>;

/// The unsigned receipt for an entry. `on_arrival` is the holder's answer for the instant at which it first
/// had the whole entry: the sooner that is, the less an issuer can backdate.
Receipt testify(const Entry& entry, const Digest& hash, DeviceId holder, const Answer& on_arrival,
                const AnswerFor& answer_for);

/// What the receipt says of the counter reading of one of the entry's stamps.
ReadingBounds bounds_at_stamp(const Receipt& receipt, const Entry& entry, std::size_t index);

}  // namespace meshtime
