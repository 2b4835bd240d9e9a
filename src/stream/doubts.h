// The stamps that an archive as a whole puts in doubt, which no one record can show.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::stream {

/// Each with its caution.
using Doubts = std::map<StampId, std::string>;

Doubts find_doubts(const inquiry::Archive& archive, std::size_t threads);

}  // namespace meshtime::stream
