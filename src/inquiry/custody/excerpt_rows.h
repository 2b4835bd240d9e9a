// An excerpt's rows follow from what it holds under its root, so that none can be added, moved or dropped.
// verifier/excerpt_rows.py is the same.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Empty if its file is sound, and has exactly those rows.
std::string problem_with_rows(const Archive& excerpt);

}  // namespace meshtime::inquiry
