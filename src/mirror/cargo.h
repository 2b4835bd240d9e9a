// Takes what has arrived out of one archive, and puts it into another.
#pragma once

#include "inquiry/intake/intake.h"
#include "mirror/messages.h"

namespace meshtime::mirror {

/// The next few megabytes of signed items. A cursor that the archive does not know stands for its beginning.
Haul load(const inquiry::Archive& archive, archive::Cursor after);

/// Checks every signature, and is durable on return. Takes nothing that is unsigned.
void unload(std::vector<archive::Items> packs, const std::string& source, inquiry::Intake& intake);

}  // namespace meshtime::mirror
