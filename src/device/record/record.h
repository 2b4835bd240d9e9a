// A record: one stamp of an entry, as a self-contained COSE_Sign1 message. See docs/formats-records.md.
#pragma once

#include <cstddef>

#include "device/record/entry.h"

namespace meshtime {

inline constexpr std::size_t kMaxRecordBytes = 512 * std::size_t{1024};

struct Record {
  Entry entry;
  std::size_t index = 0;  ///< Which of the entry's stamps this is the record of.

  [[nodiscard]] StampId id() const { return {entry.log, entry.seq, index}; }
  [[nodiscard]] const Stamp& stamp() const { return entry.stamps.at(index); }
};

/// The bytes that an entry's signature covers: COSE's Sig_structure.
Bytes signed_bytes(DeviceId issuer, ByteView payload);

/// The same entry and index always give the same bytes. An entry with no stamps is written with index 0.
Bytes encode_record(const Entry& entry, std::size_t index);
/// The same, for a caller that has `encode_payload(entry)` at hand.
Bytes encode_record(const Entry& entry, ByteView payload, std::size_t index);

/// For hosts. Checks the form alone; see verify/verify.h. The entry may have no stamps. Throws BadInput if
/// this is no COSE_Sign1 message at all, and NotProven unless `encode_record` gives exactly these bytes for
/// the result.
Record decode_record(ByteView bytes);

}  // namespace meshtime
