#pragma once

namespace meshtime::inquiry {

/// The detail of the open tail that follows a log which its issuer closed.
inline constexpr const char* kStoppedCleanly = "it stopped cleanly here, and may have run again unseen";

}  // namespace meshtime::inquiry
