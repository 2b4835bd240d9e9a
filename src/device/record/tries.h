// A retry key names an event, and each stamp that signs it is one try of that event.
#pragma once

#include "device/record/entry.h"

namespace meshtime {

using RetryKey = std::array<std::uint8_t, 16>;
/// Stamps of one device that share this are one event.
using EventName = std::array<std::uint8_t, 16>;

/// Another content or label under the same key is another event.
EventName event_name(const RetryKey& key, const Digest& content, std::string_view label);

/// Adds a key to the entry's note, for the stamp that is added next.
void note_retry_key(Entry& entry, const RetryKey& key);

/// A reading of the issuer's counter, which a client took for an event.
struct EarlierCapture {
  BootId boot = 0;
  Counter at;
};

/// Adds the capture of an earlier start that came with the stamp that is added next. It gives that stamp no
/// time, but shows which other tries can have the event's.
void note_capture(Entry& entry, const EarlierCapture& capture);
std::optional<EarlierCapture> capture_of(const Entry& entry, std::size_t index);

/// Signs that these stamps, one bit for each index, have only the time of a call that may not have been the
/// first. Call it after the entry's last key.
void note_possible_retries(Entry& entry, std::uint64_t indexes);
/// Then its event came no later than its time, and perhaps long before.
bool may_be_a_retry(const Entry& entry, std::size_t index);

struct KeyedStamp {
  EventName event{};
  StampId id;
};

/// One for each key that the entry signs.
std::vector<KeyedStamp> keyed_stamps(const Entry& entry);

}  // namespace meshtime
