// After a run: can each issued record still be read from some disk?
#pragma once

#include <memory>
#include <span>

#include "lab/sim/crew.h"
#include "lab/sim/surface.h"

namespace meshtime::lab {

/// Sets `recovered` where a disk or the archive gives the very bytes that the client got, and they verify.
/// Other bytes in the archive do not count as archived. `records` has the cheap digest of those bytes for
/// each row.
void recover_records(std::deque<check::StampRow>& rows, std::span<const Digest> records,
                     const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
                     const Surface& surface, Crew& crew);

}  // namespace meshtime::lab
