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

struct KeyedStamp {
  EventName event{};
  StampId id;
};

/// One for each key that the entry signs.
std::vector<KeyedStamp> keyed_stamps(const Entry& entry);

}  // namespace meshtime
