// After a run: can each issued record still be read from some disk?
#pragma once

#include <memory>
#include <span>

#include "lab/sim/crew.h"
#include "lab/sim/station.h"

namespace meshtime::lab {

/// Sets `recovered` where a disk gives the very bytes that the client got, and they verify. `records` has the
/// cheap digest of those bytes for each row.
void recover_records(std::deque<check::StampRow>& rows, std::span<const Digest> records,
                     const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
                     Crew& crew);

}  // namespace meshtime::lab
