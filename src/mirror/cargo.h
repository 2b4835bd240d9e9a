// Takes what has arrived out of a gateway's archive.
#pragma once

#include "inquiry/archive.h"
#include "mirror/messages.h"

namespace meshtime::mirror {

/// The next few megabytes of signed items. A cursor that the archive does not know stands for its beginning.
Haul load(const inquiry::Archive& archive, archive::Cursor after, bool with_tries);

}  // namespace meshtime::mirror
