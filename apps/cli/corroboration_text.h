// What neighbours signed about a stamp, as `verify` and `explain` show it.
#pragma once

#include "exhibits.h"
#include "json.h"
#include "verify/verify.h"

namespace meshtime::cli {

void print_label_and_place(const VerifiedRecord& record, const Exhibits& exhibits);
/// The stamp's own bounds, then the neighbours', under a heading each.
void print_both_bounds(const VerifiedRecord& record, const Roster& roster);
/// Sets `label`, `device_name`, `place`, `issuers_word` and `neighbours`.
Json with_neighbours(const Json& json, const VerifiedRecord& record, const Exhibits& exhibits);

}  // namespace meshtime::cli
