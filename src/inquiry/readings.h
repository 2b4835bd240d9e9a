// What an archive's list of sources says was not read.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// For an excerpt, those that its root covers.
std::vector<Finding> findings_on_sources(const Archive& archive);

}  // namespace meshtime::inquiry
