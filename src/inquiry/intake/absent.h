// What an archive has been told of records that a source had retired before it could take them. Nobody signs
// that, so it only ever makes the archive claim less. The rows are in docs/formats-archive.md.
#pragma once

#include "device/record/tries.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {

inline constexpr Table kAbsentTable{'X'};
inline constexpr Table kAbsentTriesTable{'Y'};

using TryVisitor = std::function<void(DeviceId issuer, const KeyedStamp&)>;

void write_try(Writer& out, DeviceId issuer, const KeyedStamp& stamp);
/// Takes untrusted bytes, as far as they are sound.
void read_tries(ByteView tries, const TryVisitor& visit);

/// Rows for those of the `lacked` places that it has yet to note. None of their stamps is later than `until`.
archive::Items absent_items(const Archive& archive, archive::Places lacked, MeshTime until);
/// Rows for those of the tries whose entries it has never had.
archive::Items absent_try_items(const Archive& archive, ByteView tries);

struct Absences {
  bool is_told = false;           ///< Of any, though it may have them by now.
  std::optional<MeshTime> until;  ///< Absent if it has them all. Otherwise none that it lacks is later.
};
Absences absences_of(const Archive& archive);
/// Those of the rows of tries that arrive at these places.
KeyRange absent_try_keys(const LogId& log, const RangeSet& places);
/// It may have got some of them since.
void each_absent_try(const Archive& archive, const TryVisitor& visit);
void each_absent_try(Rows& volume, const KeyRange& keys, const TryVisitor& visit);

}  // namespace meshtime::inquiry
